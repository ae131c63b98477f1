# `report` and `trends` counted endings that were not yet shown

**Found by** the project itself, as a gap in [an earlier fix](057-shown-ending-undone.md).

**How it showed.** While the origin took no push, `show` had a change as queued, and the report and the dashboard's plots had it as failed or merged. A restore could then take that count back.

**Cause.** Both are summed from the record, which has the ending before the origin does.

**Fix.** The report leaves out those changes and their builds, as it does queued ones. The trends take them out of their periods, and count them as queued. Stopping the trends at the first hidden ending, as the events do, would have frozen the plots for a whole outage.

A maximum can't be taken back, so a period with other verdicts may show a hidden one's wait as its longest. The backlog's rate and `/metrics` at first still counted an ending when it was decided. They now wait too, which `test_nor_is_it_counted_in_the_backlog_or_the_metrics` shows. An ending that was hidden at a failover is not counted by the new leader's metrics.

**Test.** `test_an_ending_is_not_shown_while_the_origin_lacks_it`.

**Cost.** A report passes the queue's ids to its two queries. Not measured.

An independent, model-run tester of that fix found two gaps. `tollgate_queued` left out hidden endings, so it was 0 while `status` said 3. And the backlog counted one once a snapshot had archived it. Both now go by the number of hidden endings, as `status` does. The same test checks the gauge, and the tester's script checked the archived case.
