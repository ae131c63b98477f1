# A pull request whose work had been reverted was marked as merged

Found by an independent, model-run tester of the forges.

**How it showed.** Under `squash`, its commit landed inside an admin's change, which was then reverted. At its next approval the gate marked it as merged, and closed its issue.

**Cause.** The gate looked for the change that had carried it, and never asked whether main still had the work.

**Fix.** An open pull request is left open if merging it would change main again.

**Test.** `test_one_that_landed_inside_another_is_not_closed_once_that_is_reverted` in `tests/forge/test_stacks.py`.

**Cost.** One merge in the mirror, in that case only.
