# A printed line turned main red, and a hidden replay passed a control

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A test printed `FROM-CACHE`, and the gate paused on a green main. A script that moved Go's cache and hid its output replayed a result in an outage.

**Cause.** The job's output was the only evidence of a replay.

**Fix.** The [tracer](168-status-0-after-a-signal.md) sees each program that starts (`sandbox/caching_tools.py`). A line fails a build of main only if its tool ran. A tool that starts with another cache than the job was given has the build repeated with `GODEBUG` or `GRADLE_OPTS`, whatever it prints.

**Test.** `test_a_line_like_gradles_has_only_main_run_again_and_fails_nothing` and `test_or_that_a_script_outside_the_tree_names_with_its_own_flags`. Go is real in these.

**Cost.** A job that moves such a cache loses its first builds of main.

**A tool's own tests could still print the line.** Two rules now cover that. A `go test` that starts with the build's own `GODEBUG` can replay nothing, so it does not count as having run. And Gradle indents what a test prints, so an indented line is ignored once a task's line has stood at the margin. `test_a_test_of_go_may_print_a_line_like_gos` and `test_only_an_earlier_jobs_result_is_a_replay_wherever_the_chunks_end` show them. With Gradle 9.3.1 and JUnit, in one run each, a test that printed the line passed a build of main, and a true replay failed one.

**Left.** If part of the job is not traced, or it calls Docker or ssh, a line is believed if the checkout has that tool's sources. It is also believed if Gradle runs and another program of the job prints its line at the margin, which has a strict xfail. A Gradle daemon's line comes through the same pipe, and a settings script can turn its cache on again, so no switch proves the line false. Left to try: have the gate's init script report each task that Gradle takes from its cache. A tool that the worker does not know [can still replay](../same-job.md#why-no-fix-covers-every-tool).

A cache that the worker does not know can also replay results in a control, and so hide an outage. `test_a_cache_that_the_worker_does_not_know_hides_no_outage_from_main` is the expected failure.

## Since 0.7.0

The worker no longer reads a job's output for Go's and Gradle's replays, nor follows the tools that it starts. Each rule for telling a real line from a quoted one had left a way to turn main red.
The tools' switches stay. A script outside the tree that moves a cache and sets its own flags is now like any cache that the worker does not know: it can hide an outage from a control, and that verdict is overturned later.
Only the two lines that the gate's own switches for a short run cause are still read, since a whole run that replays a short one could land a break.
