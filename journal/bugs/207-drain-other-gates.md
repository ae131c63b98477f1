# Other gates started builds on a drained machine

**Found by** an independent, model-run tester. Another found the fault in the first fix.

**How it showed.** They did so just after the drain, after a restart of the gate that took it, and once that gate had been stopped.

**Cause.** Cells held claims back from idle gates. A new leader's first claim had no drains. And a stopped gate's drains were only in the cells' memory, for ten minutes.

**Fix.** Each gate keeps its drains in one row of the store, which the others read every second (`SharedDrains`). A gate places builds only within 2.5 s of the start of such a reading, and a drain is confirmed 2.5 s after it was stored.
The row is in no backup, so restoring one gate shows the others no older drains. The coordinator lists the gates that use workers in its folder, so the row of a removed gate counts for nothing.
Cells still pass a drain on at once. What they recall of a past leader counts only for a gate that has no row, as one that 0.5.0 last led.

**Failed attempt.** Each leader first kept a copy of the others' drains, and told the cells. Copies have no order, so a gate that had been stopped brought back a drain that had ended. A leader that was cut off from every cell told nobody.

That attempt showed a starvation in the test of gates that race. Two gates each took a turn for their own, since one went by what it was owed now and the other by its last claim. The wider build lost each time. A gate now takes no earlier turn than it has claimed.

**Test.** The tests with `drain` in their names, in `tests/cluster/test_several_gates.py` and `tests/pool/test_fairness.py`.

**Cost.** With `[[gates]]`, `drain` and `undrain` take 2.5 s, and each leader makes one more read a second. A stopped gate's drain lasts until that gate is started or removed.
A reading that takes longer than 2.5 s still counts for 0.25 s, or a slow store would stop every build. Only the cells then tell of a new drain in time.
