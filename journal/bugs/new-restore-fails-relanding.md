# After an upgrade, a restore failed a change that landed forced-off work again on purpose

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** 0.3.0 landed a commit, and someone forced it off main. Long after the upgrade, a branch that held it was approved. After a take-over, that change failed for bringing the commit back.

**Cause.** An ending of an earlier release does not say which approvals came after it, so the catch-up took every pin for an earlier one.

**Fix, in part.** Every old ending came before the first ending of this release, which gives the bound.

**Still open.** A change that is approved after the upgrade, but before any has ended, still loses the commit. It fails, and can be approved again. A pin does not say which release wrote it.

**Test.** `test_and_keeps_that_commit_through_a_restore`. Its case with no new ending is expected to fail.

**Cost.** None.

**Failed attempts.** None.
