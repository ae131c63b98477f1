# A fresh test of main was cancelled before it could pass

**Found by** an independent, model-run tester of the fix of [hung controls](new-hung-controls-outlast-outage.md). It was a gap in that fix.

**How it showed.** A quick lint hung in an outage, beside tests that take 15 s. Each fresh test was cancelled after 9 s, and a change still waited ten timeouts after the outage.

**Cause.** A build seemed to hang once it had outlasted the shortest timeout of any job.

**Fix.** It must also outlast the longest recent pass.

**Test.** `test_a_fresh_test_may_take_as_long_as_a_pass_has` fails without the fix. The tester's case now holds.

**Cost.** A fresh test starts later where passes take longer than a timeout. Another tester showed that one slow pass among the last 100 then held the queue for 76 s, and not 7. Before the first pass, the gap remains.
