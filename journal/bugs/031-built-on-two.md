# A pull request on two others landed the unapproved one

Found by an independent, model-run tester who tried public reports.

**How it showed.** It merged the branches of a refused and a queued pull request, and was queued at once.

**Cause.** The walk over its commits stopped at the first queued parent, which is right only for a straight stack.

**Fix.** Every commit is checked, from git's list and not the forge's, which GitHub cuts at 250.

**Test.** `test_a_pull_request_on_two_others_waits_for_both` in `tests/forge/test_stacks.py`.

**Cost.** That of [the push to a bottom](030-push-releases-stack.md).
