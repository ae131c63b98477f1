# The report laid a pause's wait at rebuilds once it had ended

**Found by** an independent, model-run tester.

**How it showed.** After a pause of 75 s with promotions in it, the report gave 73% of the wait to rebuilds, and none to the pause.

**Cause.** Only a pause in force was known, and the time after a cancelled build counted as that build's.

**Fix.** The state keeps when the last 50 pauses began and ended. Any time in one of them in which a change had no build is the pause's. Notes in the leader's memory would have needed no stored field, but a failover loses them.

**Test.** `test_nor_once_the_pause_has_ended_even_under_another_leader`.

**Cost.** 100 numbers in a snapshot. A pause of under a second is left out.
