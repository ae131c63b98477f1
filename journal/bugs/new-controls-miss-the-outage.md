# One outage fails a good change whose controls never meet it

**Found by** an independent, model-run tester of the core, in four ways, each on real processes. Release 0.5.0 has them too.
Two have their own entries: [`unbuildable`](new-unbuildable-without-control.md), and [the recipe for `pre-commit`](new-true-base-hides-outage.md). All tests are in `tests/cluster/test_missed_outages.py`.

## Controls that select other tests

**How it showed.** A change added a folder, deleted one or edited only a README, so its job ran every test, and an old one met an outage. The controls ran one package, and passed.

**Cause.** The gate assumes that a diff which shows more selects more. These jobs run everything for a diff that they can't place, and a control's stand-ins, restored files or last landings gave them one that they could.

**Fix, for tests that are named by path.** A control's diff also shows the file with which each failed test's name begins. It does so only where it may differ from the suspect's: the suspect adds or deletes a file, or the control has the last landings. The tester's three cases, with the real pytest, now pass.

**Cost.** Not timed. Such a control may run more tests, though only ones that the suspect ran. A lint that goes by the made base also sees those files, and pauses the gate if main's own version fails it. A second tester showed that with the manual's recipe. The fix stays, since a wrong verdict is worse than a pause, and the gate [can't tell that from an outage](new-true-base-hides-outage.md). `test_a_broken_change_fails_though_its_failed_tests_file_is_unclean_on_main` is an expected failure.

**Still open** where the job names no test, or the name holds no path from the top of the checkout, as with Go, Gradle, Bazel or `cd api && pytest`. None of these has been tried:

- Let no pass at another width outweigh a control that failed the same named test. That covers the README, and not the other two. The doubt about main, and its retests, would have to keep to that width.
- Ask for one control with every file in its diff. That covers all three, and costs a run of the whole suite for each verdict.
- Have the worker report whether the named test ran.

**Test.** `test_nor_one_that_fails_a_test_which_only_the_suspects_own_diff_selects` failed without the fix. For a name with no path it is an expected failure.

## An outage of the cache of results

**How it showed.** A job needed its cache of results, and turned it off in builds of main, as the manual asked. One outage of that cache failed five changes of five.

**Cause.** Every control on workers runs with its caches off. [On a team's CI](181-controls-built-another-way.md) a control must also pass as a chain build.

**Still open.** The manual now says to carry on without the cache, or to call it in builds of main too. No fix has been tried in code. Left to try: have each control pass in both ways, as on a CI. That doubles every control, also for jobs with no such cache, and the second run needs its own checkout, `TOLLGATE_RUN` and time limit.

**Test.** `test_nor_an_outage_of_the_cache_of_results` is an expected failure, and passes with the manual's remedy.
