# Steady preemption paused the gate

**Found by** an independent, model-run tester, in the simulator and with five kills of real workers.

**How it showed.** With a fifth of the workers preempted an hour, the gate paused until an admin resumed it, and named a tree that had passed.

**Cause.** Five lost builds in a row made a tree deadly, however long they had run and whatever else had happened to it.

**Fix.** The losses must be beyond what the pool's own rate explains, and the tree must never have passed. [spot-machines](../spot-machines.md) has the design and its figures.

**Test.** `tests/stories/test_preemption.py`.

**Cost.** A tree that takes its machine down only at the end of a run costs 13 builds, where it cost five.
