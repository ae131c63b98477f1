# A withdrawal during an outage can forget a failure

**This is open.**

**Found by** its author, and shown in the simulator by an independent, model-run reviewer of the tests.

**How it shows.** G breaks a test that only W's paths select, and fails behind W. An outage then pauses the gate over W, which has never passed. W is withdrawn, the outage ends, and G lands on its own diff.

**Cause.** That withdrawal gives up W's paths. Otherwise a package that is broken on main would keep the gate paused for each change that had failed behind W.

**Why no fix keeps both.** Until the outage ends, every build gives the same result as it would if W's tests were broken on main and G were good. A gate that ever lands G without those tests in the second case does so in a long enough outage too.

| Option | Against it |
| --- | --- |
| Never give paths up | It is safe. But withdrawing W would then not end the pause, and each change behind it would need a rebase unless main is mended. |
| Give them up only once G has passed by itself, and main has failed them again | It covers an outage of all tests, but not one of W's. It costs about six runs. It was not built. |
| Drop them with no withdrawal | It was built, and a tester [broke it](new-companion-holds-good-change.md). |

G would have landed just the same if W had never been queued. For the same reason, a good change stays paused if W was withdrawn before its pause, or overtaken by a promotion.

**Tests.** `test_a_withdrawal_that_ends_the_pause_of_an_outage_forgets_no_failure` and `test_a_good_change_lands_though_a_withdrawn_one_ahead_touched_a_red_package` are expected to fail. No gate can pass both for every length of outage.

**Cost.** None, since nothing was changed for it.
