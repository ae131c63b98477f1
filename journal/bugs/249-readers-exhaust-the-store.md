# One viewer's reads took the store to 42 GB

**Found by** an independent, model-run tester.

**How it showed.** 300 reads of the events at once lost the store its quorum.

**Cause.** Neither a read's bytes, nor their number, nor their repeats had a limit.

**Fix.** See [every read is bounded](../bounded-reads.md).

**Test.** `tests/cluster/test_greedy_readers.py`, under a cap on memory, and `tests/test_unsent.py`.

**Cost.** A page of events may be shorter than its `limit`.
