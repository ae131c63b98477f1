# A good change fails if another gate's pushes make the CI cancel its runs

**Found by** an independent, model-run tester, in the fix for [a CI that cancels older runs](new-ci-cancels-older-runs.md).

**How it showed.** Two gates shared such a CI, and one landed a change every 5 s. The other's good change needed 7 s, where main needed 1 s. It failed as `unbuildable`.

**Cause.** `note_push` in `ci/follower.py` knows only its own gate's pushes, so these losses look like those of a tree that the CI can't run.

**Fix.** Before it judges an error, the gate lists the origin's branches under `tollgate-ci/`. If another gate has a new one, the error counts as a cancel. Builds go on, and six such losses beside a passing main end in a pause that gives the remedy.
Having the gates take turns was dropped on paper, since it needs a lock between installations.

**A shortcut that was deleted.** That caution at first ended for the term once a build had outlived a push of either gate. A model-run reviewer showed that a quick run, heard only after the next push, ends it too: the slow change failed in 7 of 13 runs.
The gate knows when it hears of a pass, and not when the run ended. A longer margin would not do, since an outage can hold a report up for hours.

**A slow listing** still failed a good change, as the next tester showed, since the error counted if the host took over 5 s. It now counts as a cancel, if this leader has ever seen another gate's branch. A gate with no neighbour is not affected.

**Test.** `test_runs_that_another_gates_pushes_cancel_fail_no_good_change`, and the three after it.

**Cost.** Each error takes a listing of the origin. On a sound CI, a change whose runs end in an error pauses the gate, which names it, if a neighbour pushes during six of them. It would have failed. That is open, and `test_an_unrunnable_change_fails_though_a_neighbour_keeps_pushing` is the expected failure.

**What has no fix.** The push may be to another repository, or its branch may be gone before the error is heard.
The gate then sees a tree that gets no verdict six times while main passes, as it does for a tree that the CI can't run. The case `another` of that test is an expected failure.

**What is left to try.** A CI may also cancel in silence, which on a shared CI is just what a hang looks like. Taking each timeout after a neighbour's push for a cancel would end that wrong verdict.
It was not built, since nearly every change that hangs would then pause a gate that has a neighbour.

## Since 0.7.0

That guess is gone. It paused the gate for a change that the CI could never run whenever another gate was busy, and missed every push elsewhere. It also cost a listing of the origin's branches at each error.
Such a change now fails as `unbuildable`. So may a good one whose runs another gate keeps cancelling, until a rebuild overturns that. `ci/crowding.py` still goes by the gate's own pushes, which it knows of.
