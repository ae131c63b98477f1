# Deleting a refused bottom released a top on its middle commit

Found by an independent, model-run tester of the forges.

**How it showed.** An approved top waited for a bottom whose first commit it shared. The bottom was refused and then deleted, and the top landed.

**Cause.** A deleted pull request has no events, so it showed neither its refusal nor when it had gone. Only its heads stayed its own.

**Fix.** A deleted pull request keeps each commit that it held before the other did. The way out is the usual rebase.

**Test.** `test_deleting_a_bottom_releases_no_top_on_its_middle_commit` in `tests/forge/test_stacks.py`.

**Cost.** One that shares a commit with an older, deleted pull request must be rebased, even if that was never refused.
