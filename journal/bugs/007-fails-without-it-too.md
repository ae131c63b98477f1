# A good change failed for tests that failed without it too

**Found by** an outside review of the design. A long outage of one package's service was a documented limit.

**How it showed.** In an outage of every test, a queued change to the docs passed. That counted as "other tests pass", and the first change failed after three runs.

**Cause.** The gate can't know that a witness ran any test.

**Fix.** That verdict is gone. If main fails the first change's tests at every width of diff, merging pauses and names the change, whose withdrawal ends the pause.

**Tests.** `test_a_change_with_no_tests_does_not_clear_an_outage`, and `test_tests_that_fail_without_a_change_pause_the_gate_until_it_is_withdrawn`.

**Cost.** One change that selects a broken package now stops the queue until someone acts. Main is also found red a round later: the simulated p99 of `hard` went from 115, 119 and 223 minutes to 158, 147 and 223, on seeds 101 to 103.
