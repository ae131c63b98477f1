# Other gates started builds on a drained machine

**Found by** an independent, model-run tester.

**How it showed.** They did so just after the drain, after a restart of the gate that took it, and once that gate had been stopped.

**Cause.** Cells held claims back from idle gates. A new leader's first claim had no drains. And a stopped gate's drains were only in the cells' memory, for ten minutes.

**Fix.** A drain is claimed at once, before it is confirmed, and cells pass it on at once. They keep it until its gate is removed. Each leader keeps the other gates' drains in its notes in the store, and tells a cell that has yet to hear from those gates.

The new order of messages showed a starvation in the test of gates that race. Two gates each took a turn for their own, since one went by what it was owed now and the other by its last claim. The wider build lost each time. A gate now takes no earlier turn than it has claimed.

**Test.** `test_an_idle_gate_keeps_off_a_machine_that_another_has_drained` and `test_a_stopped_gates_drain_outlasts_a_restart_of_every_node`.

**Cost.** A stopped gate's drain lasts until that gate is started or removed. The answer to `drain` does not wait for the other gates, so they miss a drain while its gate's leader is cut off from every cell.
