# A retry landed a withdrawn commit, or dropped a child's `after`

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** A retry of a parent took along a child that held a commit which had been approved and withdrawn since. It also renewed a child's oldest approval, and so lost the `after` of its latest.

**Cause.** It looked for withdrawals only among a change's needs, and chose children in the order of their ids.

**Fix.** It looks at every commit that a change covers, and renews the latest approval. It also skips a child that a later approval is known to have replaced.

**Test.** `test_a_retry_brings_no_commit_that_was_withdrawn_since` and the next, in `tests/coordinator/test_returns.py`.

**Cost.** One more read of the store for each retry.
