# A branch was merged without squashed work that main had undone

This is what was left of the bug in which a branch that landed again after its revert was reported merged without its content.

**Found by** four independent, model-run testers in turn, on real processes.

**How it showed.** A feature is squashed, and main then undoes it. A branch that is built on the feature merges, and the feature is not on main. The undoing was beside a later edit and had another message than `git revert`'s,
or was partial and still queued, or was queued while the feature was too, or the branch was on the feature's first commit.

**Cause.** The gate looked for signs of an undoing, and took their absence for proof that there was none.

**Fix.** It now looks for the work itself, and refuses wherever it can't see it. See [undone work](../undone-work.md).

**Test.** `tests/git/test_undone_work.py`, `tests/coordinator/test_authors_habits.py`, and `test_a_branch_is_not_merged_without_work_that_main_has_undone`, which was expected to fail.

**Cost.** More refusals of good branches, which must merge main. The decision's file has the numbers.

**Failed attempts.** Three rounds of looking for more signs were each broken by the next tester. The first version of the new rule missed the revert of a stack's second squash, which the widened property test found.
A tester then showed two more silent drops: a removed line that came back a line lower, and a new file that a note replaced. That tester also showed false refusals for a deleted neighbour and for others' edits of the file,
two inputs that held up all approvals for minutes, and false alarms of the audit for a child's own edits. Each now has a test, but for the two slow inputs, whose scripts were run again.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), and the rules of likeness are gone.
