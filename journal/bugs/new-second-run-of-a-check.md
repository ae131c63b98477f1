# A check on a team's CI passed while another run of it had failed, or had yet to end

**Found by** an independent, model-run tester, and by reading what each forge keeps.

**How it showed.** A build passed by the first of two jobs that wrote one status, by one of two workflows of one name on Gitea 1.25, by a check run that its App had overwritten, and by a rerun after a failure that never reached `POST /v1/checks`.

**Cause.** The gate took the runs that it could see for all that there were.

**Fix.** [A check stands for one run](../checks-from-the-forge.md#one-check-one-run), and a source that could hide another passes nothing. A run that shows only after the pass pauses the gate.

**Tests.** `tests/ci/test_one_run.py`, and three in `tests/forge/test_ci_checks.py` that were strict xfails.

**What is left.** Changes can land before such a late run has ended. That has a strict xfail.
