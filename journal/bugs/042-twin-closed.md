# Closing a duplicate withdrew its approved twin

Found by an independent, model-run tester who tried public reports.

**How it showed.** Two pull requests had one head, and both were approved. The first was closed, and the second said that it was withdrawn.

**Cause.** They share one change, and only the first was asked about it.

**Fix.** Every open pull request with that head is asked. If the first has left and another stands, the change stays. A `/cancel` on any that was asked for withdraws it. An ending for a twin's closing spends no request.

**Test.** `test_closing_one_twin_leaves_the_other_queued_and_cancelling_either_does_not` in `tests/forge/test_requests.py`.

**Cost.** One more ruling for each twin.
