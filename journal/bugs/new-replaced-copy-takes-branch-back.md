# A replaced gate took the branch back when its link healed

**Found by** an independent, model-run tester.

**How it showed.** A restored gate was cut off from the origin. The operator gave it up, and had a new gate take over. When the link healed, the first took the fence unasked, and the live gate was refused.

**Cause.** A restore entitled a store to any fence of its gate, however much later another copy had taken that.

**Fix.** The fence now names its gate's home, which cured the tester's own case. Three other ways to the same end were left, and each now entitles a store to one holder only:

- A copy that could read but not push had begun its catch-up. It may replace only the fence that it was compared with.
- A `take-over` that got 503 while the origin was away stayed in force. It is now forgotten, unless the gate had been refused, and then it counts only against that holder.
- A take-over that was cut short left a mark in the store. The mark now names the copy that the admin meant.

**Tests.** `test_a_copy_that_was_replaced_while_cut_off_is_refused`, and the two that follow it.

**Cost.** `take-over` must be run again if the origin fails before the gate has first read it, or if the holder changes meanwhile.

**Limit.** A restored copy that has never read the origin goes by its home alone. If its successor has the same store or the same coordinators' addresses, it counts as an ordinary restore of that one.
