# A copied trailer made commits count as merged

Found by an independent, model-run tester of the first fix.

**How it showed.** A squash was cherry-picked onto main, or main was rebased, and the leader restarted. A queued change ended as merged with none of its content.

**Cause.** The repair of an older fence, new in this release, linked every commit with trailers into the history of squashes.

**Fix.** It links only commits that the gate itself committed, and none if main has lost the fence's last landing. That still believed a cherry-pick by a bot with the gate's address,
so the record must now have the commit too, or be landing it. Only a store that is catching up after a restore goes by the address, and by the gate that the trailers name. That rules out a bot's cherry-pick from another gate's branch.

**Test.** `test_a_copied_trailer_makes_nothing_count_as_merged` in `tests/git/test_squash.py`, and `test_a_copy_that_a_bot_commits_with_the_gates_address_is_no_squash` in `tests/coordinator/test_squashed_work.py`.

**Cost.** If the fence is lost after `committer_email` has changed, the earlier squashes are not linked. Their children must then merge main.

**Still open.** A catch-up believes such a bot's copy of this gate's own squash, or of one that names no gate (`test_nor_is_a_bots_copy_a_squash_at_a_restore`). The origin's endings can't settle it, since they are lost with the fence. Merging each change again and comparing the trees could, and was not tried.
