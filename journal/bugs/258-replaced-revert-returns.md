# A revert that was asked for again returned, and took wanted work off main

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** An outage gave a revert a pending verdict, and someone asked for the revert again. The first one was overturned later, returned, and removed the mended work.

**Cause.** Work was known by its commit, pull request and ref. Each request for a revert makes a new commit, with no ref.

**Fix.** Each approval gets a name for its work, and a revert's is the change that it undoes. A retry keeps that name. See [the one way in](../returns-by-construction.md).

**Test.** `test_a_second_revert_replaces_the_first` in `tests/coordinator/test_returns.py`.

**Cost.** A short string in each approval and pin.
