# A gate's part lay idle on the machine that its retry avoids

**Found by** an independent, model-run tester.

**How it showed.** After one failed build, a gate held no worker beside four idle ones, until its rival's builds ended.

**Cause.** The rival counted only workers, and was within its part.

**Fix.** After a worker lease, a rival cancels builds on machines that the waiting build can use, even within its part, if enough workers are idle elsewhere (`Fairness._in_the_way`). Letting the retry use the barred machine would have weakened verdicts.

**Test.** `test_gates_change_places_if_the_part_of_one_lies_on_a_machine_that_it_must_avoid`.

**Cost.** The rival runs those builds again.

**What stays open.** A rival's foremost build never gives way, so a retry may wait up to one run for it (`test_a_retry_gets_the_only_machine_that_it_may_use_from_a_foremost_build`).
We tried letting it give way, in the pool of those tests, with two machines for 1,800 simulated seconds. The rival's builds took 120 s, and each retry failed after 30 s and then avoided its machine. Retries rose from 15 to 45, but the rival finished no build where it had finished 15.
A running shard can't move, so one of the two must lose time. Waiting is the choice in which one gate's failures can't stop another gate.

Since 0.7.0 it [gives way once](../outside-losses.md).
