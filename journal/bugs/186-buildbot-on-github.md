# Buildbot's reporter for GitHub landed nothing

**Found by** an independent, model-run tester.

**How it showed.** Every passing build was lost as two runs of one name.

**Cause.** The reporter links first to the build request and then to the build. The gate knew only Jenkins's pair of links.

**Fix.** One `#/buildrequests/N` may go with one build of the same Buildbot.

**Test.** `test_a_status_passes_by_one_run_that_has_begun`.

**Cost.** None.
