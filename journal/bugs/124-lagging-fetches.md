# Nothing merged while the host's fetches lagged

**Found by** two independent, model-run testers, of public reports and of the cluster under faults.

**How it showed.** With fetches served by a replica 1.5 s or more behind, the gate paused again and again, approvals got 503, and nothing merged.

**Cause.** The leader took its own previous fence for tampering. Each repair made a newer fence, which the next fetch lacked too.

**Fix.** A fetch that shows anything unexpected is [believed only if the primary agrees](../host-goes-back.md). That also covers replicas that copy refs one by one, a new leader's first read, and the read after a refused push.

**Test.** `tests/git/test_replicas.py`, and `test_merging_goes_on_while_fetches_lag_and_a_new_leader_moves_the_fence_once`.

**Cost.** A dry-run push for each such fetch. A new leader waits out the lag, up to twice.
