# A break of several tests was taken for an unsteady test

**Found by** an independent, model-run tester, as a simulated day that crawled.

**How it showed.** The job shuffles its tests and stops at the first failure, and each broken change fails 2 to 10 tests. With [the one rule](../one-rule.md) in place, the p99 wait of that day was still 1,516 minutes.

**Cause.** Each of those tests showed in only some builds, since another of them stopped the shard first. Blame took the other builds as alibis, and concluded that the test was unsteady and nobody's fault. So the broken change stayed in the chain, and every ladder behind it was void.

**Fix.** With a shuffled order, a build that a failure has stopped is no alibi for another test (`policy/scouted/likelihood.py`). The p99 is then 184 minutes, and an outside trial measured 190 for 0.4.0. Discounting the alibi only by the share of the shard that had not run did not cure the day.

**Test.** `test_a_break_of_several_shuffled_tests_is_not_taken_for_an_unsteady_one`.

**Cost.** Such builds clear nobody, so a hunt may need more probes.
