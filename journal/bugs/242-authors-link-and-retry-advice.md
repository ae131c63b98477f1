# An author's link listed others, and a landed retry still advised a retry

**Found by** an independent, model-run tester of the dashboard.

**How it showed.** The link of `ann` also listed the changes of `joanna`. A failed change advised `tollgate retry` after its retry had landed.

**Cause.** The link used the search for a part of a name. A change's page knew nothing of later approvals of its commit.

**Fix.** The link asks for the whole name (`exact_author`). A change's story names the later change (`approved_again_as`), and the page links to that in place of the advice and the button.

**Test.** The last two tests of `tests/dashboard/test_true_pages.py`.

**Cost.** The page of a change that did not merge makes one more query of the catalog.
