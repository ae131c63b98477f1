# A merge dropped an edit after the change's fork was forced off main and brought back

**Found by** one run of `test_every_merge_is_gits_with_shared_commits_rewinds_and_sweeps` on a busy machine.

**How it showed.** A change was written on a commit of main, and undid part of it. That commit was then forced off main. A later change brought it back, and was promoted. The first change was merged behind it without its undoing, so the tree was not the one that git makes, and it could land.

**Cause.** The gate finds a merge base without git, from the commits that the changes ahead share with this one. It looked only among the commits that the approval covers. The fork was on main at the approval, so it was not among them, and the base was too old.

**Fix.** `Assembler._shared` also looks for changes ahead that bring the parents of those commits.

**Test.** `test_or_one_that_was_forced_off_main_and_that_one_ahead_brings_back`.

**Cost.** Each merge looks up its commits' parents once more. That was not timed.
