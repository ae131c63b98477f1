# After a roll-back, a job tested nothing

**Found by** an independent, model-run tester.

**How it showed.** After an upgrade, a job named its queue of tests after `$TOLLGATE_RUN`, as the changelog asks. After the roll-back all builds shared one queue, and a broken change landed. A diff from `$TOLLGATE_TRUE_BASE` was empty likewise.

**Cause.** Release 0.4.0 sets neither variable, and the steps said only to remove the settings that it doesn't know.

**Fix.** The steps now put back the configuration and the jobs' scripts from before the upgrade. The recipes write `${TOLLGATE_RUN:?}` and `${TOLLGATE_TRUE_BASE:?}`, so a script that is overlooked fails. No code can do more, since only the earlier release runs by then.

**Test.** The project has none, since only the procedure changed. The tester's case was run again with the new step.

**Cost.** None.
