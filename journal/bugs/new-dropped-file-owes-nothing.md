# A version that left a file out skipped that file's failed test

**Found by** an independent, model-run tester. 0.5.0 has it too.

**How it showed.** One commit edited `lib` and `app`, and failed app's test. Amended to edit only `lib`, with the same author and title, it landed without that test. So did a commit on top that undid the edit of `app`.

**Cause.** `apply_debts.failed_with` leaves out the change's own files, since a retry holds them. A later version may not.

**Fix.** A change's names also keep its commit, and one more row keeps its paths. A later version owes that commit's files unless it has all of those paths (`versions.left_out`).

**What was not chosen.** Both were only argued. If every later version owed them, each amended change would take the slower verdict for borrowed files. Asking git for the old paths fails once that commit is pruned, and a plain rebase would then show every file.

**Cost.**

- Every change that has failed a build leaves rows. Before, one that had failed alone on main left none. An approval that matches takes one more read.
- A version that drops a file borrows it, so a broken one takes one more build. If the old commit is gone from the origin and the mirror, its diff shows every file.
- That goes for any new commit of a change of 100 files or more, or of one whose failure a restore brought back, since only a sample of their paths is known. It also goes for a parent that is retried without its failed child.
- To drop the file of a package that is broken on main no longer gets a change past that package.

**Tests.** `test_a_version_that_leaves_a_file_out_still_shows_it` and the two that follow it.

**A regression that stays.** An independent, model-run tester showed that a change which touched a package that is broken on main leaves that debt to its good bottom commit, and to the same patch under a new title. Each pauses the gate until main is mended, where 0.5.0 landed them. The older bug landed a broken change, which is worse. Left to try: owe no dropped file if main explains every failure.
