# After a roll-back, a job tested nothing

**Found by** an independent, model-run tester.

**How it showed.** After an upgrade, a job named its queue of tests after `$TOLLGATE_RUN`, as the changelog asks. After the roll-back all builds shared one queue, and a broken change landed. A diff from `$TOLLGATE_TRUE_BASE` was empty likewise.

**Cause.** Release 0.4.0 sets neither variable, and the steps said only to remove the settings that it doesn't know.

**Fix.** The steps now put back the configuration and the jobs' scripts from before the upgrade. The recipes write `${TOLLGATE_RUN:?}` and `${TOLLGATE_TRUE_BASE:?}`, so a script that is overlooked fails. No code can do more, since only the earlier release runs by then.

**Test.** The project has none, since only the procedure changed. The tester's case was run again with the new step.

**Cost.** None.

**Old workers under a new leader** had the same gap if a script, and not the command, read such a variable or ref. Giving them no builds would break the promise that two releases share a pool. So the leader now puts shell steps before the command, for whatever that worker lacks (`pool/old_workers.py`). That costs about ten short processes on a gate whose branch is not `main`. The first draft copied the worker's stand-in origin, which in 0.4.0 is the checkout itself, and a pruning fetch lost the refs. `tests/pool/test_old_workers.py` and `test_a_script_that_may_read_a_new_variable_does_not_run_without_it` show it. Real workers of 0.4.0 and 0.5.0 were run, and earlier ones were not.

**Still open, with no fix.** After a roll-back no code of this release runs, so only the procedure protects a script. On a real gate of 0.4.0, a script that diffs from `$TOLLGATE_TRUE_BASE` landed a broken change, which this release failed. `test_a_script_finds_the_true_base_after_a_roll_back` is the expected failure. The suite has no old release, so it only replays that one's variables in a shell.
