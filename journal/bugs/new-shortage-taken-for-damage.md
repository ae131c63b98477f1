# A shortage of memory cost a sound mirror, and spun the loop

**Found by** an independent, model-run tester.

**How it showed.** In the logs of runs that took a leader's memory away, a `git fsck` died of a signal and the mirror was deleted. It may hold the last copy of pushes that the host has lost. Those runs also logged tens of thousands of `MemoryError`s from the sidecar's reader.

**Cause.** Any failure of `fsck` counted as damage, and so did a pack that could not be opened for want of file descriptors. By reading, the same went for unpacking the store's copy of a commit, which fails its change. The sidecar's socket stayed readable after a failed read, so the loop called the reader again at once.

**Fix.** `gave_no_verdict` tells a git that died or ran short from one that complained, and such a check now raises. The exception is a commit graph that fails its own checksum, since that can crash git. A sidecar whose answer finds no memory is lost, and the next call starts another.

**Test.** `tests/git/test_shortage.py` and `test_an_answer_that_there_is_no_memory_for_is_lost_at_once`. The unpacking has no test of its own.

**Cost.** Damage that crashes `fsck`, and that no checksum finds, is no longer repaired by itself. None of the damage in `tests/git/test_damage.py` is of that kind.
