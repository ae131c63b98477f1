# A fence that had gone back was not noticed

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** After a `push --mirror` or a host's snapshot, endings stayed missing from the origin. Under squash, a child landed without its deletion.

**Cause.** Only the fence's epoch was compared, and endings and squashes were restored only for a fence that was missing.

**Fix.** A leader accepts only a fence that it wrote last. The record keeps the newest commit of endings, so a new leader can compare too. If they differ, a background
task writes each ending that the origin lacks, from the archive as well, 500 to a push. Squashes are linked again whenever main is not at the fence's last landing. A
fence of the copy that a restore replaced is repaired in the same way.

**Test.** `test_a_fence_that_has_gone_back_is_repaired` and `test_a_fence_from_before_a_restore_that_is_put_back_is_repaired`.

**Cost.** After an upgrade, a restore or a dry run, the leader reads the ids of all endings once. That was not timed.
