# The advice for a refused child was cut off, or failed

**Found by** an independent, model-run tester, on a real Gitea and in seeded graphs of branches.

**How it showed.** In three ways.

- A pull request that was approved by a review and refused got only a status of 240 characters. With a one-letter path that ended just after the command, and always lost the other remedy.
  A longer path cut the command itself, and `git rebase --onto origin/main` without its last word drops every commit that has been pushed.
- For a branch whose own commits were all merges, the advised `git cherry-pick` had nothing to pick, and failed. It happened in 62 of 500 graphs.
- `git cherry-pick` goes by dates. With two lines of work whose commits shared a second, as after a rebase, it picked a commit before its parent, and stopped at a false conflict.

**Fix.** A reason that does not fit in a status gets one comment for each head, which is edited if the reason changes. A status is never cut inside a command.
A branch of merges is told to start a new branch, and the pick has `--topo-order`.

**Test.** `test_a_reason_that_is_too_long_for_a_status_is_told_once_in_full`, `test_a_status_never_shows_part_of_a_command`, `test_a_branch_of_nothing_but_merges_gets_no_command` and
`test_the_advice_picks_commits_in_order_though_they_share_a_date`. Each failed before.
