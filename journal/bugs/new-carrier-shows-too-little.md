# Good changes landed one in each run, while the pool stood idle

**Found by** the project's own simulator, on one nameless day, just after debts had replaced companions.

**How it showed.** Seven changes had been in a failed build with a broken one, and had no build of their own. Each then waited a whole run at the front. The build that should have carried them passed, and was started again and again.

**Cause.** A build shows what its own change owes. The change behind them owed nothing, so its builds could never land them, and `scouted` did not know that.

**Fix.** A change that owes more than the one behind it gets its own build at once, as one that stands ahead of a suspect does (`policy/scouted/planning/allocate.py`).

**Failed attempt.** The first fix had a carrier show the debts of those that it carries. A carrier that then failed came to owe them itself, and so did its retry.
An independent, model-run tester of that fix showed one broken package pausing the gate for one good change after another, none of which had ever been queued with it. That fix is gone.

**Tests.** `test_the_queue_keeps_up_with_nameless_failures_that_move_on_any_day` with seed 8, and `test_a_build_does_not_show_what_only_a_change_ahead_owes`. The tester's script holds on a running gate.

**Cost.** A few more builds behind a broken change. That day's longest wait fell from 11.8 runs to 5.2.
