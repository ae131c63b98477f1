# After a roll-back, a job tested nothing

**Found by** an independent, model-run tester.

**How it showed.** After an upgrade, a job named its queue of tests after `$TOLLGATE_RUN`, as the changelog asks. After the roll-back all builds shared one queue, and a broken change landed. A diff from `$TOLLGATE_TRUE_BASE` was empty likewise.

**Cause.** Release 0.4.0 sets neither variable, and the steps said only to remove the settings that it doesn't know.

**Fix.** The steps now put back the configuration and the jobs' scripts from before the upgrade. The recipes write `${TOLLGATE_RUN:?}` and `${TOLLGATE_TRUE_BASE:?}`, so a script that is overlooked fails. No code can do more, since only the earlier release runs by then.

**Test.** The project has none, since only the procedure changed. The tester's case was run again with the new step.

**Cost.** None.

**Still open.** Under a new leader, an old worker still runs a job whose script, and not its command, reads such a variable (`test_a_script_that_may_read_a_new_variable_does_not_run_without_it`). Giving old workers no builds would break the promise that two releases share a pool. The leader could set the variables in front of the command that it sends them, which was not tried.
