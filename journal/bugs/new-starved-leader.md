# A leader without the memory for one merge stopped the queue

**Found by** an independent, model-run tester.

**How it showed.** Only the leader had a memory limit, and two changes edited one file of 15 MB. `git merge-tree` failed at each try. Nothing landed and nothing paused, while two standbys could have made the merge.

**Cause.** The assembler tried again without end, and no reason to make way looked at merges.

**Fix.** `FrontTrouble` counts the failures to merge the first change, make its base or pack its tree. Three in a row begin the pause `cant_build`, which ends by itself. The leader then asks each peer to make that merge, and resigns if one does and its own next try fails (`leadership/merge_trial.py`).

`Assembler.trouble` could not serve for this, since any other build's success clears it. Resigning without a trial would let equally tight coordinators take turns for ever.

At first the trial only merged, so a leader that could merge but not pack passed it, and stayed. It now also packs what the merge adds to main.

**Tests.** `test_a_leader_that_cant_merge_pauses_and_makes_way_only_for_one_that_can` and `tests/coordinator/test_failed_packs.py`.

**Cost.** While the pause lasts, each standby tries the merge and its pack every 15 s. A standby of 0.5.0 does not know the trial, and gets no turn.
