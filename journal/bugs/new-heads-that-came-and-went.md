# A top landed a bottom's commit that had been its head only while the gate was not looking

Known from the project's own records, as a stated limit. An independent, model-run tester of the forges showed it after a restore.

**How it showed.** The bottom was amended twice, or pushed to and closed, while the gate was down or since its backup. The top then landed the bottom's first commit.

**Cause.** Gitea erases earlier pushes at a force push, and at a change of target too. GitHub lists no plain push. A bottom that could not be read was known only by its present head.

**Fix.** If a pull request shows a commit that the gate has not seen it hold, or has changed its target, the gate reads the pushes to its branch from the repository's activity. For one that can't be read, git says which commits it holds.

**Test.** `test_a_head_that_came_and_went_while_the_gate_was_down_is_found_in_the_log_of_pushes` and `test_a_top_waits_for_a_bottom_that_has_never_been_readable` in `tests/forge/test_stacks.py`. The restore is in `test_a_restore_takes_back_no_cancel_no_refusal_and_no_past_head`.

**Cost.** One or two more calls for each push of several commits.

Taking heads from webhooks was rejected, since the gate gets none while it is down. The first attempt skipped the log at a gate's first listing, and the test caught that.

A second tester broke the first version in three ways. A bottom that went back to a known head was not read: after a gap, every changed pull request now is. A failed reading was repeated from a later date: the first date is now kept (`tests/forge/test_claims.py`). The third stayed open: Gitea's log leaves out users who hide their activity, and no other call lists pushes. Waiting whenever the log lacks a push was rejected, since the gate could not say for which commit, or until when. `test_a_head_that_came_and_went_is_found_though_its_author_hides_her_activity` was expected to fail if the gate is down. Since 0.5.0 the gate [asks a person](../blind-spells.md) instead.

A third tester showed that both conditions for reading the log were wrong. The gap had to last two minutes, so a bottom that went back to a known head in a short outage was missed. And the log was skipped if the
timeline named only known commits. The conditions are gone: the log is read with each history, and a history is read again whenever the list of pull requests can't rule out a force push. On Gitea that is each one that has changed.
`test_a_head_that_came_and_went_in_a_short_outage_is_found` shows both.

Heads are now also taken from webhooks, and from those that GitHub failed to deliver. That covers private forks on GitHub (`test_a_head_that_came_and_went_in_a_private_fork_is_found_in_a_lost_webhook`), and hidden authors on Gitea while the gate is up.

The rest can't be learnt. In `experiments/gitea_traces.py`, none of the 102 routes that answered the gate named a hidden author's dropped head. The log did for a visible author, and for a site admin.
So a top on that head looks like any pull request with two commits of its own, and a safe rule would hold all of those for good. The same tester showed that the log is lost with a branch's old name, if that is renamed while the gate is down.
Guessing the old name from the commits was rejected: a top's branch can start at the same commit, and the bottom would then own the top's work.

The renamed branch was fixed later, and the rest was narrowed: see [new-heads-in-a-hidden-log](new-heads-in-a-hidden-log.md).

These repairs were measured together with those for erased cancels, forced pushes and a second gate, by `python -m experiments.pull_requests --count 6`, in three alternating runs on 32 idle cores.

| For each pull request | 53d508d | c11ef82 |
| --- | --- | --- |
| Gitea, calls | 91.3, 91.0, 94.3 | 114.3, 113.5, 114.8 |
| Gitea, median seconds from review to merged | 2.87, 3.24, 3.30 | 3.66, 3.27, 3.26 |
| GitHub's stand-in, queries | 8.3 in each | 9.3 in each |
| GitHub's stand-in, REST calls | 9.5, 9.3, 9.5 | 12.5, 12.0, 12.2 |
| GitHub's stand-in, median seconds | 3.35, 3.42, 3.50 | 3.93, 3.93, 3.91 |

A tester counted 2,600 to 3,200 calls for 30 approvals at once on Gitea, against 1,300 before. Each change of a pull request is now read twice at most, and that burst was not counted again.
