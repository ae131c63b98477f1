# On a sound CI, a change that hangs takes eight tries

**Found by** an independent, model-run tester. The fix for [a CI that cancels older runs](new-ci-cancels-older-runs.md) caused it.

**How it showed.** With changes queued behind it, a change that hung took eight tries, where it had taken six.

**Cause.** `excuses_loss` in `ci/crowding.py` takes a timeout after a newer push for a cancel.

**Fix.** After a build has hung among others, the CI gets one at a time, and a pass of main no longer ends that. So every later try runs alone, and counts.
With three changes behind it, the test's hang took 9 tries and 14 rounds of hanging builds before, and takes 6 and 10 now.

| Dropped, on paper | Why |
| --- | --- |
| Excusing only a reported error | A CI may cancel a run without a word. |
| Excusing a timeout only if no other build has outlived a push | All the builds behind a hang hang too, so none does. |

**Test.** `test_a_hang_takes_six_tries_and_a_silent_cancel_fails_nobody`.

**Cost.** After any such hang, no second build starts until a change's build has a result. So the first build after the verdict runs alone.
