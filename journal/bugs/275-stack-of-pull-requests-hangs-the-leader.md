# Confirming the failure of a stack of 32 pull requests hung the leader

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** When the bottom's pending verdict was confirmed, the coordinator used a whole core and answered nothing, for minutes.

**Cause.** `with_dependents` kept no set of what it had visited. Each layer is a child of every layer beneath it, so the walk took 2^(n-1) steps.

**Fix.** Walks over stacks use `core/walks.py`, which asks once for each change. See [the cost of stacks](../cost-of-stacks.md).

**Test.** The play `a_verdict_on_pull_requests_is_confirmed` in `tests/limits/test_growth.py`, which counts the walk's steps as `tell`.

**Cost.** None.
