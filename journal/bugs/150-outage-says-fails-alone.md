# An outage made a verdict say "fails alone too"

**Found by** an independent, model-run tester.

**How it showed.** A change that fails only with a partner was said to fail alone, since an outage began just after its verdict.

**Cause.** One failed probe was enough, or two if the job names no tests.

**Fix.** It takes a failed probe, a whole pass of the same commit of main without the change, and another failed probe, in turn.

**Test.** `test_nor_does_one_that_fails_the_same_test`.

**Cost.** One whole build and one shard more for each broken change, on idle workers.
