# A restore lost the admins' orders if an urgent child had ended since the backup

**Found by** an independent, model-run tester.

**How it showed.** The backup held an urgent stack and another urgent change. The child was withdrawn, and a pause, a freeze and a drain were confirmed. After the restore all three were gone, and a change landed.

**Cause.** An [earlier fix](new-parent-stays-urgent.md) moves urgent changes past a parent that is no longer urgent, by a promotion. It did so in the middle of the catch-up. The backup's orders then looked newer than the origin's.

**Fix.** The gate reorders nothing until it has read main, which comes after any catch-up. Nothing is built or decided before that anyway. The gate's other acts of its own, which begin and end timed pauses, never counted as orders.

**Test.** `tests/coordinator/test_restored_orders.py`.

**Cost.** None.
