# After an upgrade, a restore failed a change that landed forced-off work again on purpose

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** 0.3.0 landed a commit, and someone forced it off main. Long after the upgrade, a branch that held it was approved. After a take-over, that change failed for bringing the commit back.

**Cause.** An ending of an earlier release does not say which approvals came after it, so the catch-up took every pin for an earlier one.

**Fix.** Every old ending came before the first ending of format 4, which gave 0.4.0 a bound. That left a change which was approved after the upgrade, but before any had ended.
Now the first approval of format 4 is a bound too. Each has the field `title_given`, which no older one has, so the pins that 0.4.0 has already written serve as well.

**Tests.** `test_and_keeps_that_commit_through_a_restore`, and `test_one_from_before_the_upgrade_does_not_get_a_landed_commit_back` for the other side.

**Cost.** None.

**Options that lost.** An outside study compared a pin's time with the old endings' times. A clock that ran ahead would then let an old approval bring forced-off work back.
A format number in each pin would tell nothing of the pins that exist. The first attempt had wrongly concluded that a pin does not show which release wrote it.
