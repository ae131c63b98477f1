# The landing of a deep, urgent stack felled one leader after another

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A stack of over 900 reached main, and no leader managed to record that. Each spun for about 40 s, by the tester's measure, and was replaced.

**Cause.** Each urgent change that ended had every named change's stack walked again, so one record cost about n³/3 steps. The record outlasted the lease, so it was never stored.

**Fix.** A change that lands after its parents can strand none, so it starts no walk. Other endings walk all the urgent stacks together, once. [A slow step](../slow-steps.md) no longer traps the gate either.

**Test.** The play `the_top_lands_as_urgent` in `tests/limits/test_growth.py`. With the old code, the steps of `Landed` for each link rose from 317 to 897 between depths of 25 and 100.

**Cost.** None.
