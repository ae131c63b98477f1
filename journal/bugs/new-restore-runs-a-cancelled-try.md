# A try that was cancelled after the backup ran after a restore

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** It ran during the restore's own pause.

**Cause.** The origin knows nothing of tries.

**Fix.** A restore cancels the backup's unfinished tries, and says why.

**Test.** `test_a_restore_runs_no_try_that_may_have_been_cancelled`.

**Cost.** Those tries must be asked for again.
