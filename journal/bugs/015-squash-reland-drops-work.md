# A reverted branch was reported merged without most of its work

Found by three independent, model-run testers, each in plain use.

**How it showed.** Under `squash`, a feature landed and was reverted. Its author added a fix to the same branch. The verdict was "merged", and only the fix reached main.

**Cause.** Only our side of the merge descended from the private history. A branch that had merged main got two merge bases, and git made one of them that held the feature. A branch that had not merged main counted its first commit as merged for good.

**Fix.** The gate works out the bases itself, so a branch that has merged main lands whole. One that has not is refused with what to do, or fails at assembly if the revert was still queued. See [merging across squashes](../merging-across-squashes.md).

**Test.** `tests/coordinator/test_squashed_work.py`, and `tests/coordinator/test_authors_habits.py`. One outside case expected the second kind to merge. A copy of it follows the refusal's advice, and then demands the same tree. The copy still fails on 0.3.0.

**Cost.** A new 409, and about 30 ms for each stacked change under `squash`.

**Failed attempts.** The first check gave up when a later edit conflicted with the reverted lines, and took a renamed file for an undone one. An independent, model-run tester of the first fix showed both. Another then showed three faults of the second: a later look-alike passed for the reverted file moved, a revert by hand went unseen while it was queued, and one that had been reverted still counted.
