# A leader's term could not end while the bridge waited for the store

**Found by.** The tests of returns, which hung at their end.

**How it showed.** A leader was stopped just as the bridge withdrew a change, and its tasks never ended.

**Cause.** On Python 3.11, `asyncio.wait_for` raises the inner error in place of a cancellation that comes at the same moment. The bridge took that for the store's trouble, and carried on.

**Fix.** The outbox uses `asyncio.timeout`. Other callers of `wait_for` were not changed.

**Test.** None forces that moment. It showed in two of three runs of `test_a_failed_pull_request_stays_out_after_a_step_that_is_undone`.

**Cost.** None.
