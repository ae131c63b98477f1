# On a red main, the build of a slow fix was cancelled again and again

**Found by** an independent, model-run tester, in the rule that gives the first change the workers of slow builds behind it. No release had it.

**How it showed.** In a pool of one or two builds, a fix that took 55 s against a usual 2 s never finished, so the gate never named it.

**Cause.** While main is red, the first change's builds and controls are always waiting.

**Fix.** The rule rests while main is red, when the first change can get no verdict anyway. A build that hangs then keeps its workers until its timeout, as in 0.5.0.

**Test.** `test_on_a_red_main_a_slow_build_behind_it_may_be_the_fix`.

**Cost.** On a red main, a build that hangs keeps its workers until its timeout. That was not timed.
