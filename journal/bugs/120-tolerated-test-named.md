# The verdict named a tolerated or retried test

**Found by** an independent, model-run tester who ran jobs as teams write them.

**How it showed.** Main had a Node test that was marked "to do". A change broke another test, and its verdict named the first.

**Cause.** The first name won, in the output and in JUnit reports.

**Fix.** In the output the last name wins, since a job goes on after a failure that it tolerates or retries. Lines with TAP's `# TODO` don't count.
In reports, a skipped test does not count, and one that also passed is named only if no other failed.

The test that failed most often was considered. It is wrong when only the flaky test is retried, as in `a || a || a; b`. Reports keep their first name, by path and not by time:
a build has only that one, and builds that run in parallel would otherwise disagree on it.

**Tests.** `test_the_verdict_names_the_failure_that_ended_the_job`, with real pytest, and three in `tests/worker/test_failures.py`.

**A tolerated step after the broken one.** No order of names is right for both kinds of job, and the output does not say which failure counted. So the verdict on a pull request now lists every test that the deciding build names,
as `tollgate show` and the dashboard already did. The strict xfail demanded that the worker pick the right one, and `test_a_verdict_names_every_test_that_failed` replaces it.

**What is left.** The list includes the tolerated tests. The API's single `test`, and the line about a red main, still give the last name.
