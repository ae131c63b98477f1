# A copied trailer made commits count as merged

Found by an independent, model-run tester of the first fix.

**How it showed.** A squash was cherry-picked onto main, or main was rebased, and the leader restarted. A queued change ended as merged with none of its content.

**Cause.** The repair of an older fence, new in this release, linked every commit with trailers into the history of squashes.

**Fix.** It links only commits that the gate itself committed, and none if main has lost the fence's last landing. That still believed a cherry-pick by a bot with the gate's address,
so the record must now have the commit too, or be landing it. Only a store that is catching up after a restore goes by the address, and by the gate that the trailers name. That rules out a bot's cherry-pick from another gate's branch.

**Test.** `test_a_copied_trailer_makes_nothing_count_as_merged` in `tests/git/test_squash.py`, and `test_a_copy_that_a_bot_commits_with_the_gates_address_is_no_squash` in `tests/coordinator/test_squashed_work.py`.

**Cost.** If the fence is lost after `committer_email` has changed, the earlier squashes are not linked. Their children must then merge main.

**At a restore.** A catch-up still believed such a bot's copy of this gate's own squash, or of one that names no gate. The origin's endings can't settle it, since they are lost with the fence. A squash that the record lacks is now linked only if merging its changes again gives its tree (`git/merge/remaking.py`).
The endings that a catch-up reads from trailers had the same mistake. Those of another gate now count for nothing, and neither do those of an altered squash that names no gate and no queued change. One that names this gate did land once, so its change stays merged, with a note that main has only an altered copy. To queue it again could bring back a secret that a rewrite had purged.

**Its tests.** `test_nor_is_a_bots_copy_a_squash_at_a_restore`, `test_a_restore_without_refs_does_not_take_a_partial_copy_for_the_work`, and for the other side `test_but_it_knows_a_stack_of_real_squashes_again`.

**Its cost.** A restore whose refs are lost merges up to 2,000 squashes again, and asks the origin twice for those whose commits are gone. This was not timed. A real squash is not linked if git now merges it otherwise, or if it edits the lines of a parent that is not linked.
