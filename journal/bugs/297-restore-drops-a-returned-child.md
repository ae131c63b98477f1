# A restore dropped a queued child that had returned

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The child's id answered 410, though its pin was on the origin.

**Cause.** Recovery replayed overturns, then later endings, then pins. The child's appeal was still open when a later withdrawal was replayed, which barred it, so its pin passed for that of a refused return.

**Fix.** An ending carries its appeal as it stands, and a restore sets that before it replays anything. See [the decision](../restores-set-state.md). The comparison also showed that a queued change forgot that a later approval had replaced it, and so returned after all. The later change's ending now lists those.

**Test.** `test_a_child_that_has_returned_stays_queued`, and the two tests after it, in `tests/coordinator/test_restored_appeals.py`.

**Cost.** See the decision.
