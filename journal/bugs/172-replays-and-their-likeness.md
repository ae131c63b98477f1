# A printed line turned main red, and a hidden replay passed a control

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A test printed `FROM-CACHE`, and the gate paused on a green main. A script that moved Go's cache and hid its output replayed a result in an outage.

**Cause.** The job's output was the only evidence of a replay.

**Fix.** The [tracer](168-status-0-after-a-signal.md) sees each program that starts (`sandbox/caching_tools.py`). A line fails a build of main only if its tool ran. A tool that starts with another cache than the job was given has the build repeated with `GODEBUG` or `GRADLE_OPTS`, whatever it prints.

**Test.** `test_a_line_like_gradles_has_only_main_run_again_and_fails_nothing` and `test_or_that_a_script_outside_the_tree_names_with_its_own_flags`. Go is real in these. Real Gradle was not run.

**Cost.** A job that moves such a cache loses its first builds of main.

**Left.** If part of the job is not traced, or it calls Docker or ssh, a line is believed only if the checkout has that tool's sources. It is also believed if Gradle runs and a test prints a nested build's line, since both come through Gradle's own output. A tool that the worker does not know [can still replay](../same-job.md#why-no-fix-covers-every-tool).

Left to try: disbelieve `(cached)` if every `go test` was seen to start with this build's `GODEBUG`. Gradle has no such proof, since a settings script can turn its cache on again.
