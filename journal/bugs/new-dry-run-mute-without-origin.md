# A dry run's new leader gave no answers while the origin was away

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** Every request got 503, and a withdrawal was dropped. 0.7.0 answered.

**Cause.** A reorganisation inlined a method that the dry run overrode, and no test covered it.

**Fix.** The dry run sets that fact after `load`, which can't be renamed unnoticed.

**Test.** `test_a_new_leader_answers_while_the_origin_is_away`.

**Cost.** None.
