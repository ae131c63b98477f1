# Overturned changes returned one to a push

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** At six pushes a minute, 9 of 61 changes had returned after 103 s. Those are the tester's figures.

**Cause.** Each return waited for the admission of the last.

**Fix.** Up to 1,000 are on their way at once, and share admission's batches. In the same case, all 61 had returned after 51 s.

**Test.** `test_no_return_waits_for_the_push_of_another` in `tests/coordinator/test_returns.py`.

**Cost.** Changes that return together are no longer queued in the order of their old ids. A stack still takes a push for each layer.
