# A change that always took the same machine down was retried for ever

**Found by** the project's seeded simulation, with seed 4000322 and the hostile policy.

**How it showed.** The pool had two machines, and each build needed both. The first change lost about 700 builds, and the gate never paused.

**Cause.** The pause needed losses on three machines, or on all of a smaller pool, so that one bad machine can't bring it about. The shard that killed its worker was always placed on the same one.

**Fix.** Ten losses in turn pause the gate on any number of machines (`core/lost_builds.py`). Retries avoid the machine of the last loss, so one bad machine can do that only if no build can run without it.

**Test.** `test_a_change_that_keeps_taking_the_same_machine_down_pauses_the_gate_too`.

**Cost.** In so small a pool, a machine that fails under ten builds in a row pauses the gate, and the pause names an innocent change. Nobody is failed.
