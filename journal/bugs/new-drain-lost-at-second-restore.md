# A second restore lost a stopped gate's drain

**Found by** an independent, model-run tester, in the fix for [drains in a new store](new-drain-lost-in-new-store.md).

**How it showed.** A gate was restored into a new store. Later it was stopped, and restored from a backup older than its drain. After a restart, another gate built on the drained machine.

**Cause.** `SharedDrains.load` took the backup's row for proof that the drains were saved. So the row that outlasts restores was never written in the new store.

**Fix.** A new leader that finds a row of drains writes both once. One that finds none writes none, or an empty row would override a backup that is restored later.
The gate may also stay stopped between the two restores. A restore therefore keeps the drains of the backup that it replaces, in a row that counts until the gate leads.

**Test.** `test_they_outlast_a_later_restore_of_an_older_backup` and `test_they_outlast_restores_between_which_their_gate_never_leads`.

**Cost.** One write for each term. Until the gate leads, a machine that either backup has as drained stays so.
