# A waived, urgent repair of the jobs was never built

**Found by** an independent, model-run tester.

**How it showed.** A job's last labelled machine was retired. The edit that deleted the job was waived and promoted, and got no build. In a second case, the fix of a broken jobs file was the top of a stack, and the pause went on advising the commands that the admin had just run.

**Cause.** The pool was measured against main's jobs, whatever the first change needed. The repair of a broken file looked only at the first change, which was the fix's parent.

**Fix.** While the first change is a waived edit, the pool is measured against that edit's own builds. `min_workers` still holds.

A stacked repair is still not built. Its parent has no jobs that could test it and no waiver, and the audit demands that a waived change lands alone. The pause now names both changes, and says to approve the top commit by itself.

**Test.** `test_a_waived_edit_lands_in_a_pool_that_is_too_small_for_mains_jobs`, `test_the_pause_says_how_to_land_a_repair_that_depends_on_a_queued_change`.

**Cost.** If such an edit keeps failing its own jobs, its controls can't run. The gate then pauses and says so, in place of a verdict.
