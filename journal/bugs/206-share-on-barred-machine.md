# A gate's part lay idle on the machine that its retry avoids

**Found by** an independent, model-run tester.

**How it showed.** After one failed build, a gate held no worker beside four idle ones, until its rival's builds ended.

**Cause.** The rival counted only workers, and was within its part.

**Fix.** After a worker lease, a rival cancels builds on machines that the waiting build can use, even within its part, if enough workers are idle elsewhere (`Fairness._in_the_way`). Letting the retry use the barred machine would have weakened verdicts.

**Test.** `test_gates_change_places_if_the_part_of_one_lies_on_a_machine_that_it_must_avoid`.

**Cost.** The rival runs those builds again. Its foremost build never gives way, so a retry may still wait for that one.
