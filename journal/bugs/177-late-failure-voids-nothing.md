# A build landed after the CI had reported its failure

**Found by** a model-run review of the design.

**How it showed.** A pass and then a failure were reported during a pause, and `resume` landed that build. A failure that came between a landing's intent and its push did not stop the push.

**Cause.** A late failure only paused the gate, and that pause called no landing off.

**Fix.** `Gate.pass_doubted` puts the report on record and voids the candidate, after the landing has been called off. For a control it voids the suspect's candidate. Before a landing, a second run's start or error does the same, with no pause.

Nothing can be voided while its push is under way, and the host may refuse that push. So each landing also looks at the stored checks of its builds.

**Test.** The first three tests of `tests/ci/test_late_reports.py`.

**Cost.** The builds on top of a doubted one are built again.
