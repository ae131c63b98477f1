# A top was withdrawn or held for a pull request that gave no reason to

An independent, model-run tester of the forges found the first, and another gave the lead for the second.

**How it showed.** A bottom was opened and approved after its top was queued, and the top was withdrawn. A closed backport that had moved between two releases held up a pull request for main.

**Cause.** Only a queued change cleared a commit, and the bottom can't be queued behind a change that contains it. Any change of target counted as a move away from main.

**Fix.** A bottom that may land clears its commits for a top that is already queued. While it only waits for a check, the top is held. The gate reads which target was left.

**Test.** `test_a_bottom_that_is_opened_and_approved_after_its_top_was_queued_lands_with_it` and `test_one_that_moved_between_two_other_branches_holds_up_nothing` in `tests/forge/test_stacks.py`.

**Cost.** One more ruling before such a landing.

A second tester showed that under squash such a bottom stayed open, which is [fixed](new-bottom-inside-its-top.md).
