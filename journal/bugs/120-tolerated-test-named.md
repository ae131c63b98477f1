# The verdict named a tolerated or retried test

**Found by** an independent, model-run tester who ran jobs as teams write them.

**How it showed.** Main had a Node test that was marked "to do". A change broke another test, and its verdict named the first.

**Cause.** The first name won, in the output and in JUnit reports.

**Fix.** In the output the last name wins, since a job goes on after a failure that it tolerates or retries. Lines with TAP's `# TODO` don't count.
In reports, a skipped test does not count, and one that also passed is named only if no other failed.

The test that failed most often was considered. It is wrong when only the flaky test is retried, as in `a || a || a; b`. Reports keep their first name, by path and not by time:
a build has only that one, and builds that run in parallel would otherwise disagree on it.

**Tests.** `test_the_verdict_names_the_failure_that_ended_the_job`, with real pytest, and three in `tests/worker/test_failures.py`.

**What is left.** A job that runs a tolerated step after a failed one has that step's test named. Names are only hints, and the build's page lists them all. That case is a strict xfail.
