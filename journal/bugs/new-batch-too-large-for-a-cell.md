# A batch of orders could be larger than a cell takes

**Found by.** An independent, model-run tester of 0.7.0, by reading.

**How it showed.** It has not been seen on a running gate. A cell that stalled briefly would have lost its link.

**Cause.** A batch was cut at 1,000 messages, whatever their size, and each order repeats the quarantine list.

**Fix.** A batch also ends at 1 MiB.

**Test.** `tests/test_connection.py`.

**Cost.** Each message is encoded by a call of its own.
