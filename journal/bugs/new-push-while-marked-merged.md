# A commit that was pushed as its pull request was marked as merged counted as cleared

Found by an independent, model-run tester of the forges.

**How it showed.** Under `squash`, on Gitea, the author pushed between the gate's reading and its call. The pull request showed as merged with that commit, nobody was told, and a top then landed it.

**Cause.** The call takes no expected head, and the gate believed its own mark.

**Fix.** A pull request that the gate itself marked clears nothing unless its head's change merged. The gate also comments that the later commit has not landed. Gitea can't reopen it.

**Test.** `test_a_push_that_comes_as_a_squash_is_marked_as_merged_is_not_cleared` in `tests/forge/test_newer_gitea.py`.

**Cost.** None.

The next tester showed that comment after the later commit had landed too (`test_a_later_push_that_has_landed_too_is_not_said_to_be_left_out`).
