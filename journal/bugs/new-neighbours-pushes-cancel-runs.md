# A good change fails if another gate's pushes make the CI cancel its runs

**Found by** an independent, model-run tester, in the fix for [a CI that cancels older runs](new-ci-cancels-older-runs.md).

**How it showed.** Two gates shared such a CI, and one landed a change every 5 s. The other's good change needed 7 s, where main needed 1 s. It failed as `unbuildable`.

**Cause.** `note_push` in `ci/follower.py` knows only its own gate's pushes, so these losses look like those of a tree that the CI can't run.

**Open.** It was found too late for an attempt. A gate could count the other gates' new branches on the origin as pushes. That would excuse the losses, but the build would end only if the gates also took turns.

**Test.** `test_runs_that_another_gates_pushes_cancel_fail_no_good_change` is an expected failure.
