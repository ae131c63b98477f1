# A pull request that a token queued was not told of a quick verdict

Found by an independent, model-run tester of the clients.

**How it showed.** It failed at once for a conflict, and its status still said that it was not queued.

**Cause.** The bridge learnt of such a change only by finding it in the queue.

**Fix.** The service tells the bridge of each change that it makes.

**Test.** `test_a_tokens_quick_verdict_is_told` in `tests/forge/test_spent_requests.py`.

**Cost.** None.
