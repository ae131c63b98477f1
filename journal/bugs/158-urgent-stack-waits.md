# An urgent stack did not land in a freeze

**Found by** an independent, model-run tester.

**How it showed.** In a freeze, with a short pool or a thin chain, an admin promoted a regression test and its repair with `--urgent`. The test's change was built again without end, and the repair never was.

**Cause.** The policy counted on an ordinary change's pass to carry both, and the pause held that pass back.

**Fix.** In a pause, no ordinary change carries an urgent one (`Planner.may_carry`). The last urgent change always gets its own build, since a pause may begin at any time.

**Test.** `test_an_urgent_stack_lands_in_a_pause_though_an_ordinary_change_could_carry_it`.

**Cost.** That build and its copies, where a later one would have done.
