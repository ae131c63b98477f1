# A restore into a new store lost a stopped gate's drain

**Found by** an independent, model-run tester, in the second fix of [bug 207](207-drain-other-gates.md).

**How it showed.** Another gate built on the drained machine.

**Cause.** The row of drains was kept out of backups, so that no restore brought back an older one. Only its own gate's leader wrote it again.

**Fix.** The store keeps a second row, which backups have. It counts only where the first is missing. A drain that came after the backup still reaches the others only once its own gate has caught up.

**Test.** `test_a_new_store_has_the_backups_drains_before_their_gate_leads`.

**Cost.** One more row for each gate.
