# A test of large trees failed once

**Found by** one run of `tests/worker/test_large_trees.py` on a loaded machine, whose output was not kept. The cause is not known.

**What was tried.** The file then passed 70 times in a row: on a shared machine, with three runners on one core, with its processes stopped at random for up to 6 s, and with the garbage collector off.
The words of each fault were the same in five traced runs, so its patterns don't seem to rest on timing.

**What is left.** A dying `git index-pack` may hold a deleted pack for a moment, so that the leader's disk still looks full. The worker asks again then, so that should not fail the test. Keep the output if it fails again.

**Cost.** None: nothing was changed.
