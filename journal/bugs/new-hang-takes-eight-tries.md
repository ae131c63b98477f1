# On a sound CI, a change that hangs takes eight tries

**Found by** an independent, model-run tester. The fix for [a CI that cancels older runs](new-ci-cancels-older-runs.md) caused it.

**How it showed.** With changes queued behind it, a change that hung took eight tries, where it had taken six.

**Cause.** `excuses_loss` in `ci/crowding.py` takes a timeout after a newer push for a cancel.

**Open.** Undoing that fix would fail good changes again, which is worse. Excusing only a reported error was dropped on paper, since a CI may cancel a run without a word. It is left to try excusing a timeout only if no other tree's build has outlived a push.

**Test.** `test_a_build_that_hangs_casts_no_doubt_on_the_ci` is an expected failure.
