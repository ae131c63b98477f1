# A retry uploaded a commit that had been purged from the origin

Found by an independent, model-run tester of the core.

**How it showed.** A withdrawn commit was collected on the origin. `retry` pinned it from the mirror, and it landed.

**Cause.** The origin was asked only for commits that the mirror lacked, and the mirror drops none.

**Fix.** Admission asks the origin for a commit that the mirror already has, unless a queued change holds it. A fetch with `--depth=1` into a throwaway repository makes git ask, and brings no files. Plain approvals get the same check.

**Test.** `test_a_commit_that_was_purged_from_the_origin_is_refused` in `tests/coordinator/test_what_is_approved.py`.

**Cost.** One more fetch for a batch with such commits, beside the reading of main. Not measured.
