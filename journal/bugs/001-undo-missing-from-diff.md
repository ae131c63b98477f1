# A revert was missing from its own build's diff

**Found by** an independent, model-run tester who worked as a new user, and by an outside review of the design.

**How it showed.** A job tested only what changed. A revert of a recent landing, or a stacked undo of a queued change, had an empty diff. It ran no test, landed and broke main.

**Cause.** The core assumed that an older base selects more. A diff compares content, so an edit and its undo cancel out. The simulator models a diff as a set of changes, and could not see that.

**Fix.** The leader lists the paths that each change in a build, and each landing since its base, touches. Where base and tree agree on one, it gives the job a base that differs (`coordinator/merging/job_bases.py`, `git/merge/selection.py`).
[The design](../what-a-diff-shows.md) has the rest.

**Tests.** `tests/coordinator/test_diffs.py`, on real git. Its random queues have undos, renames, withdrawals, promotions and pushes.

**Cost.** The leader compares base and tree once for each build. That was not timed.

**What is left.** If main has renamed a file, and two queued changes then edit and restore it under its old name, the new name does not show.
