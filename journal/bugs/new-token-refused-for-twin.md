# A token's approval was refused as nobody's head

Found by the project's own test, on a loaded machine.

**How it showed.** A commit had just stopped being one pull request's head, and become another's. The answer was 409, "not the head of an open pull request".

**Cause.** The gate listed the pull requests only if it knew no head with that commit, and it still knew the old one.

**Fix.** It always lists them first.

**Test.** `test_a_refused_head_does_not_land_through_a_twin` in `tests/forge/test_stacks.py`, which meets the race only now and then.

**Cost.** One more listing for each approval by a token. Not timed.
