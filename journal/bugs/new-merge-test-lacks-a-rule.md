# The comparison with git lacked one of the gate's rules

**Found by** a whole run of the suite on release 0.7.0, in which `test_every_merge_is_gits_with_shared_commits_rewinds_and_sweeps[1-squash]` failed once. It then passed 96 times.

**How it showed.** The gate refused a merge that git makes, in a run that had set main back twice. That could have been a wrong verdict.

**The hunt.** I played 300 new seeds under `squash`, with main set back after a quarter of the approvals in place of a tenth, and logged each difference. Two seeds had one. My first guess had been that main moved between the test's merge and the gate's. It had not: in both, the gate gave the note "a merge would drop some of the edits on top of it".

| Seed | Git's direct merge | Git's merge right after the lost parent |
| --- | --- | --- |
| One | Keeps a file that the child had deleted, since main got it back in another squash. | Deletes it. |
| The other | Deletes a file that the child had deleted, and had then brought back by merging main. | Keeps it. |

**Cause.** The test was at fault. Both refusals follow the rule for [a child of a lost squash](220-reworded-squash-loses-deletion.md), which the manual states: unless those two merges agree, the change fails as a conflict. In the first seed, git's merge would have put wrong work on main. In the second, the branch itself both deletes and restores the file, and no gate can tell which was meant. The test's model knew the gate's two other refusals, and not this one. It met it only when a push fell between a child's approval and its merge, which depends on timing.

The first failure's output is lost, so nothing proves that it was this one. It has the same signs, and the hunt found no other kind.

**Fix.** The model accepts that refusal only if main really lacks the named commit, and plain git gives two different results.

**Test.** `test_a_change_that_undoes_part_of_a_lost_squash_is_refused_only_since_git_would_keep_that` forces that order. The old model fails it.

**Also seen.** One of the 300 compared 11 merges, where the test demands 13. So many rewinds had made the gate refuse most approvals.
