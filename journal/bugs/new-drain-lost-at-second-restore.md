# A second restore loses a stopped gate's drain

**Found by** an independent, model-run tester, in the fix for [drains in a new store](new-drain-lost-in-new-store.md).

**How it showed.** A gate was restored into a new store. Later it was stopped, and restored from a backup older than its drain. After a restart, another gate built on the drained machine.

**Cause.** `SharedDrains.load` takes the backup's row for proof that the drains are saved. So the row that outlasts restores is never written in the new store.

**Open.** It was found too late for a fix to be tested. What is left to try is to have each new leader write both rows once.

**Test.** `test_they_outlast_a_later_restore_of_an_older_backup` is an expected failure.
