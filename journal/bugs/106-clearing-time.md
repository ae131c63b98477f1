# The backlog's clearing time contradicted its own rates

**Found by** an independent, model-run tester of the dashboard.

**How it showed.** With 103 queued, and 37 approved and 40 ended in 30 s, it "should clear in about 39s". A stalled queue "should clear in about 4s".

**Cause.** The pace came from the forecast alone, the approvals from the lower of two noisy rates, and nothing looked at a stall.

**Fix.** If the gate had a line throughout the window, the time is at least what the endings allow. It is given only if endings outnumber the approvals to come by a quarter, or by more than chance. A burst counts as over only if approvals have clearly slowed, and the sentence then says so. A stall has no estimate, for the queue or for a change.

**Test.** The tests of level backlogs and of a stall in `tests/coordinator/test_backlog.py`. One compares the stated time with the simulated one.

**Cost.** A backlog that shrinks very slowly is said not to clear.

**What else was tried or weighed.** The rate of endings alone was too hopeful, since they come in bunches: it gave 4,400 s for a backlog that took 6,600 s, and 1.7 h for one of 2.5 h.
