# A dry run copied a fork's LFS content to the origin

Found by an independent, model-run tester of the forges.

**How it showed.** The origin had the objects after a dry run had queued the pull request.

**Cause.** The copy did not look at `dry_run`.

**Fix.** In a dry run such a pull request waits, and is not queued.

**Test.** `test_a_dry_run_copies_nothing` in `tests/forge/test_forks.py`.

**Cost.** None.
