# A pull request that was merged by hand ended as withdrawn

Found by an independent, model-run tester of the clients.

**How it showed.** The webhook came before the gate's next read of main. The change was withdrawn as closed, and those on top of it failed.

**Cause.** Any state but open counted as closed.

**Fix.** Before it withdraws for a close or a merge, the gate reads main, which ends an arrived change as merged. After a squash or a rebase by hand the commit has not arrived. If merging it changes nothing, the change stays and lands as an empty commit, so its children keep their parent. Otherwise it is withdrawn, with that reason.

**Test.** `test_a_bottom_that_is_merged_by_hand_ends_as_merged_and_its_top_lands` in `tests/forge/test_stacks.py`.

**Cost.** One read of main for each close of a queued pull request.

Ending a squashed one as merged with no landing was rejected: the audit holds every merged change to its commit or to a build.
