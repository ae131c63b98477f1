# An appeal was dropped just after its tree had passed

**Found by** a storm, while 0.8.0 was being made.

**How it showed.** The last round's opening build passed, and the queue took the workers from the rest. The clock then jumped a day, the three days of waiting were over, and a wrong verdict stood.

**Cause.** The deadline did not ask how the round was going.

**Fix.** A round whose opening build has passed gets three more days, once, unless its score has fallen as far as would end a round. A first draft asked for a score of zero or more, and the same storm dropped a sound tree at -3, since long builds that were stopped count as failures.

**Test.** `test_a_round_whose_tree_has_passed_outlasts_the_three_days_of_waiting`, and seed 17 of `--appeals` under `classic`.

**Cost.** In a pool that never has spare workers, such an appeal stays open for three days longer.
