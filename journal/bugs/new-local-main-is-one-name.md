# One person's approval from a local `main` kept another's change from returning

**Found by.** The project's own records listed it as a limit.

**How it showed.** Any later approval with the ref `main` counted as a new version (N10).

**Cause.** The ref was the name of the work.

**Fix.** The gate's branch, `main`, `master` and `HEAD` name only that author's work. A change that returns still goes to the back, since nothing may reorder the queue.

**Test.** `test_a_later_approval_replaces_only_the_same_work` in `tests/coordinator/test_returns.py`.

**Cost.** None.
