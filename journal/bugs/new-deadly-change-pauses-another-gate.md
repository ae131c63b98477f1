# One gate's deadly change paused another gate

**Found by** an independent, model-run tester.

**How it showed.** Two gates shared their machines. A change of one took its machine down in each run. The other gate paused, and named its own innocent change.

**Cause.** A gate pauses once at least five builds of a tree in a row have lost a machine. It can't see whose job did that, and nothing kept the two jobs apart.

**Fix.** After two such losses, a tree's builds are secluded (`pool/seclusion.py`). The gate reserves machines in its claim, the others start nothing there, and the build starts once their jobs there have ended. So the last losses before a pause are the gate's own doing.
The count comes from the record, and outlasts a failover. Only one build of a gate has machines emptied for it at a time, and the builds behind it go on elsewhere.

**Rejected.** Not counting a loss on a shared machine would never pause the guilty gate in a small pool. A first version counted the losses in the pool's memory, which a failover would have cleared.

**Test.** `tests/pool/test_seclusion.py`. On real processes, with one machine and with two, the old code paused the innocent gate in one of the two runs. The new code paused only the guilty gate in both, after 13 losses, and the innocent change merged.
In one of two earlier runs of the new code, the guilty gate had not yet paused after 17 losses and 170 s, when the run ended. The innocent change had merged there too.

**Cost.** A secluded build waits at least a second, and up to the length of another gate's run. Other gates can't use the rest of its machines meanwhile.

**Still open.** Seclusion keeps away only the gates of one installation. Anything else that takes a change's machines down, build after build, pauses the gate and names that change. The gate gets the same losses as from a deadly change, and nothing fails.
`test_machines_that_another_gates_change_takes_down_do_not_pause_this_gate` has such losses, and is an expected failure.

Since 0.7.0 the gate [tries main alone](../outside-losses.md) during that pause, and that test is replaced by `test_outside_losses.py`.
