# A bottom that was squashed inside its top stayed open

Found by an independent, model-run tester of the forges.

**How it showed.** It was opened and approved after its top was queued. Its work landed, and it said "already in main" for good.

**Cause.** A commit that a queued change holds gets no change of its own, so there was no ending to tell.

**Fix.** The gate finds the first landing on main that holds the head. If that change covered it, and landed after the pull request was asked for, the gate says so, closes its issues and marks it as merged. Nothing is stored, so a new leader does the same.

**Test.** `test_a_bottom_that_lands_inside_its_top_is_closed` in `tests/forge/test_stacks.py`.

**Cost.** One git call for each look at a pull request that was asked for and has no change that is queued or merged. Not timed.

Its status is not green. The gate shuts a green status again after a revert only for a commit with a change of its own.

The first version wanted a request that still stood, so a bottom whose `/cancel` came during the push was told "Cancelled". The next tester found that, and `test_a_bottom_that_lands_inside_its_top_is_not_told_that_it_was_cancelled` shows it.
