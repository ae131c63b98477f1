# A withdrawal during an outage forgot a failure

**Found by** its author, and shown in the simulator by an independent, model-run reviewer of the tests. No release has it.

**How it showed.** G broke a test that only W's paths select, and failed behind W. An outage then paused the gate over W. W was withdrawn, the outage ended, and G landed on its own diff.

**Cause.** That withdrawal gave up W's paths. Otherwise a package that is broken on main keeps the gate paused for each change that has failed behind W.

**Fix.** No debt is ever given up, and the simulator's referee has no excuse left.

**Why the pause must stay.** Until the outage ends, every build gives the same result as it would if W's tests were broken on main and G were good. A gate that ever lands G without those tests in the second case does so in a long enough outage too.

| Also considered | Against it |
| --- | --- |
| Give up only a change that never passed | It was built. W has not passed in the story above either. |
| Give up only once G has passed by itself, and main has failed W's paths again | It was built as a trial. Under all three policies it freed G from a red package, and landed a broken G when W's tests were down for eight rounds of builds. An outage of four was too short for that. |
| Drop the paths with no withdrawal | It was built, and a tester [broke it](new-companion-holds-good-change.md). |

**Tests.** `test_a_withdrawal_that_ends_the_pause_of_an_outage_forgets_no_failure`. `test_a_good_change_lands_though_a_withdrawn_one_ahead_touched_a_red_package` is expected to fail, and no gate can pass both for every length of outage.

**Cost.** If main really fails W's tests, or a lint of W's files, withdrawing W no longer frees the changes that failed behind it. Someone must mend main, or withdraw and rebase each of them.
