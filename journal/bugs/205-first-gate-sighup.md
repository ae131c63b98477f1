# SIGHUP for the first `[[gates]]` table killed every coordinator

**Found by** an independent, model-run tester.

**How it showed.** An operator added a gate as the manual says, and all three coordinators died of the signal.

**Cause.** Only a coordinator that had started with `[[gates]]` handled SIGHUP.

**Fix.** The command blocks the signal until it has a handler. A lone coordinator reads the file, and if that now has gates, it resigns and executes itself again. It can't simply go on, since the gates are forked before any thread starts.

**Test.** `test_a_lone_coordinator_takes_on_gates_at_sighup_and_outlasts_the_loss_of_its_sockets`.

**Cost.** The default gate has one failover.
