# A failover from a leader with a slow clock hid stalls

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** The old leader's clock was a day behind. After the failover the usual run time went from 3 s to 40,487 s. The threshold for a stall grew with it, and `wide` started nothing for over ten minutes.

**Cause.** A run's length was one leader's time of its end, less another's time of its start.

**Fix.** For a build that started in an earlier term, the length is the one that its workers measured (`core/trend.py`).

**Test.** `test_a_run_is_not_timed_by_two_leaders_clocks`.

**Cost.** Such a build's length leaves out its checkout.

**What is left.** Times that are only shown, such as how long a change has waited, still differ by the two clocks' error.
