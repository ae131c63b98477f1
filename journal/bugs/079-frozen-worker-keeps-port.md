# A frozen worker kept its turn at a port

**Found by** an independent, model-run tester of the workers.

**How it showed.** After SIGSTOP of one worker, every job of the machine that needed the port waited until it woke.

**Cause.** The worker's own process held the lock.

**Fix.** The job's reaper waits for the turn and holds it, and gives it up when the worker has been silent for a lease.

**Test.** `test_a_frozen_worker_does_not_keep_its_turn`, before and after the job's start.

**Cost.** One more exchange with the reaper for each job.

**The outside case** waits for a line of the log that has since been reworded. An independent, model-run tester's copy holds three times of three, and shows the bug on 0.3.0. A second one found it as strict: it shows the bug three times of three if the fix is taken out.
