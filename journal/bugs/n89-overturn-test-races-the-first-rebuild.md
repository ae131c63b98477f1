# A test of overturns raced the gate's first rebuild

**Found by** CI, which refused a commit for it. An independent, model-run tester traced it.

**How it showed.** `test_nothing_returns_that_was_taken_back_and_each_author_is_told[gitea]` waited two minutes for an overturn, and gave up.

**Cause.** The test was at fault. A failed tree is first rebuilt a minute after its verdict, and next after four. The test had to fail six pull requests, take each back and restart the gate within that first minute. On a slow machine the first rebuild met the outage. Every story in that file had the same minute.

**Fix.** A rebuild now waits until the outage has ended, and so always meets a healthy service. A job is not told its build's purpose, so `tests/cluster/holds.py` asks the gate, and lets every other build run. No limit was raised, and no assertion changed.

**Options that lost.** Waiting for the second round passed the tester's run in 314 s, but only moves the race to four minutes. Holding by `TOLLGATE_KIND` was my first guess, and fails because a proof and a rebuild are both told `chain`.

**Test.** The story itself, with its restart held back until 75 s after the first verdict. It passes, and the old story failed that in the tester's run.

**What is left.** With 180 runnable processes on 32 cores, the two longest stories on Gitea ran into pytest's limit of 300 s. With 60 they took 112 and 123 s.

[Bug 272](README.md#pull-requests), which is the gate's, could fail the same test.
