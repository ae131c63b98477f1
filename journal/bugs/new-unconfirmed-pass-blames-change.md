# An outage of Gitea's webhooks failed a change whose jobs all passed

**Found by** an independent, model-run tester.

**How it showed.** The change edited a matrix so that the gate could not count its legs. With no webhooks, it failed as `unbuildable`.

**Cause.** Main's builds now pass with no webhook, so the change's lost builds looked like its own fault.

**Fix.** A pass that the gate can't confirm counts against no tree. That also holds for one whose start was never reported.

**Test.** `test_passes_that_the_gate_cannot_confirm_pause_and_blame_nobody` and `test_a_pass_whose_fellow_jobs_the_forge_does_not_show_loses_the_build`.

**Cost.** After six or more such losses beside a passing main, the gate pauses until someone resumes it.
