# A check on a team's CI passed while another run of it had failed, or had yet to end

**Found by** an independent, model-run tester, and by reading what each forge keeps.

**How it showed.** A build passed by the first of two jobs that wrote one status, by one of two workflows of one name on Gitea 1.25, by a check run that its App had overwritten, and by a rerun after a failure that never reached `POST /v1/checks`.

**Cause.** The gate took the runs that it could see for all that there were.

**Fix.** [A check stands for one run](../checks-from-the-forge.md#one-check-one-run), and a source that could hide another passes nothing. A run that shows only after the pass pauses the gate.

**Tests.** `tests/ci/test_one_run.py`, and three in `tests/forge/test_ci_checks.py` that were strict xfails.

**A second tester** tried the fix on a real Gitea 1.25, and found four more faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A namesake workflow was overlooked if it had a merge key, a tab before a comment, a closing `---`, a repeated anchor or a null name. | Gitea runs all five. The gate misread two, and took a file that PyYAML refuses for one that does not run. | Merges and nulls are read. A file that can't be parsed counts if its text holds the workflow's name. Counting every such file would let one odd tab stop a repository. |
| Every build was lost for jobs `test` and `test-e2e` in two unnamed workflows, for a namesake that runs only on main or tags, or for any workflow whose name begins with an expression. | Names were compared by their start, and filters were ignored. | Whole names are compared, and a filter counts where it plainly leaves the gate's branches out. |
| A pass with no `run` ended a check that had begun with one. | A missing `run` matched any. | It loses the build. |
| A failover lost each build that had one workflow passed, and another with over 30 s to go. | The webhooks of the first had gone to the last leader. | The stored check says that a reading verified it. Its state alone would not do, since a posted pass has the same. |

A setting for Jenkins, which allowed two links to a run, let two jobs pass for one again. [Its links are now recognised](../checks-from-the-forge.md#jenkinss-two-links), and the setting is gone.

**What is left.** In three cases the gate gets exactly what one sound job may send: a second job has yet to report, no report of a failed run arrived before its rerun, or two jobs begin together with one link and no `run`. Each has a strict xfail.
