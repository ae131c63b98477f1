# A resent `resume` also ended a restore's pause

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** With an admin's pause after a restore's, one request that was sent twice ended both.

**Cause.** The request named no pause, and the runbook relied on sending it twice.

**Fix.** Each stored pause has an id, which `status` gives and the command sends. A request with no id never ends a restore's pause that has outlasted a resume.

**Test.** `test_a_resume_that_is_sent_again_ends_no_other_pause` and `test_a_late_copy_of_a_resume_does_not_end_a_later_freeze`.

**Cost.** 0.3.0's command can't end such a pause, and the status says so. A late copy of a request with no id can still end a later freeze.

**What did not work.** At first a request with no id ended only the newest pause. That left every script stuck that pauses, backs up, restores and resumes, so it ends the
earlier ones again.
