# The backlog's trend and a suspect's countdown misled

**Found by** an independent, model-run tester of the dashboard.

**How it showed.** A backlog was called shrinking as it grew. Another "will not clear" 14 s before it did. The countdown to a suspect's verdict started again.

**Cause.** The direction came from two whole run times, which could hold the endings of an earlier backlog. The second sentence assumed that approvals would go on, and they stopped. The countdown covered only the builds that were running, while a verdict takes several rounds.

**Fix.** A backlog is shrinking only by what has happened since the queue was last empty, and not if it clearly grew in the last half of the window. Nothing can foresee the end of approvals, so that sentence now gives the time for what is queued first, and then states its condition. The note about a suspect gives no time, and says that more rounds may follow.

**Test.** `test_a_backlog_that_has_only_grown_since_the_queue_was_empty_is_not_shrinking` and `test_it_is_told_of_the_suspect_and_of_the_builds_that_decide_it`.

**Cost.** None is known. A change's range of expected times stays, and still moves as rounds are added.
