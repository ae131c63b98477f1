# A stale generated file landed

**Found by** an independent, model-run tester.

**How it showed.** A change edited a source and not the file that make generates from it. It failed in every fresh clone. At the gate it failed twice, passed and landed.

**Cause.** A reused checkout kept the times of files that it did not rewrite. After a failed build the worker restored the generated file, which made it newer than its source.

**Fix.** Each checkout gives every file and folder a new time, [in a clone's order](../file-times.md).

**Test.** The `times` commands of `tests/worker/test_like_a_clone.py`, and `test_times_follow_the_paths_and_the_index_has_them`.

**Cost.** A reused checkout of 500,000 files takes about two and a half times as long.
