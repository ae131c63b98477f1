# A promotion put a doomed urgent change ahead of its parent

**Found by** the seeded simulation, once [new limits for hangs](new-quiet-test-moves-shard.md) had changed the course of one seed. No release has it.

**How it showed.** An urgent change had two parents, and one was withdrawn. The next ordinary promotion moved the urgent change ahead of the other. It was bound to fail, so nothing landed wrongly.

**Cause.** A promotion keeps the urgent changes in front, and assumed that their parents are urgent too. Since 0.6.0, a parent loses that mark once its child can't land.

**Fix.** A promotion keeps the whole queue up to the last urgent change in front.

**Test.** `test_a_promotion_leaves_a_doomed_urgent_change_behind_its_parent`.

**Cost.** Such a parent stays ahead of the promoted change.
