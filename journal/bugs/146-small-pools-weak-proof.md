# A small pool's proof was far weaker against chance

**Found by** an independent, model-run tester.

**How it showed.** One sick machine, a flapping service or a test that began to fail half of all runs failed 2 to 9% of the good changes that it struck in a quiet queue.

**Cause.** Two or three failures and two passes were enough, unless the test was already known to flake.

**Fix.** The [plain proof](../one-rule.md) takes 8 failures or 6 timeouts, and 6 passes, begun at uneven times. Each result that disagrees adds more. If all failures were on one machine, the controls go there.

**Test.** `test_chance_seldom_fails_a_good_change_in_any_pool`, `test_a_good_change_survives_four_unlucky_runs_and_lands_on_as_many_passes`.

**Cost.** See [the decision](../one-rule.md#measured).
