# Bugs

Each entry says who found a bug, how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. It describes the code of its day, and some fixes have since been replaced. [Known issues](../../docs/reference/known-issues.md) lists the bugs that are still open.

The numbers come from lists that outside, model-run testers made: 1 to 108 are bugs of 0.3.0, 109 to 135 of 0.4.0, 141 to 242 of 0.5.0, and 249 to 257 of 0.6.0, as is the second 235, and 258 to 334 of 0.7.0. A name that begins with `k`, or with `n` and a number, was known from the project's own records.
Any other was found while a release was being made, and its line names that release.

A bug that touches several components is listed once, under the one in which you would first look for it.

| Component | Its code, under `src/tollgate/` |
| --- | --- |
| [Selection of tests](#selection-of-tests) | `core/selection/`, `coordinator/merging/` |
| [Verdicts and proofs](#verdicts-and-proofs) | `core/proof/`, `core/health/`, `core/explain/` |
| [Lost builds and stalls](#lost-builds-and-stalls) | `core/losses/`, `core/progress/` |
| [The policy](#the-policy) | `policy/` |
| [Pauses and promotions](#pauses-and-promotions) | `core/pausing/` |
| [Approvals, retries and the API](#approvals-retries-and-the-api) | `coordinator/approvals/`, `coordinator/http/`, `coordinator/service/` |
| [Merges, squashes and the mirror](#merges-squashes-and-the-mirror) | `git/merge/`, `git/mirror/` |
| [Landings and the git host](#landings-and-the-git-host) | `coordinator/landing/`, `git/origin/` |
| [Pull requests](#pull-requests) | `forge/` |
| [A team's own CI](#a-teams-own-ci) | `ci/` |
| [Restores, take-overs and dry runs](#restores-take-overs-and-dry-runs) | `coordinator/restore/`, `coordinator/landing/` |
| [Upgrades](#upgrades) | `migrate/`, `protocol/` |
| [The store](#the-store) | `store/` |
| [Leadership](#leadership) | `coordinator/leadership/` |
| [Checkouts, LFS and submodules](#checkouts-lfs-and-submodules) | `worker/checkout/`, `worker/cache/`, `packs/` |
| [Jobs and their sandbox](#jobs-and-their-sandbox) | `worker/shell/`, `worker/sandbox/`, `worker/reaper/` |
| [Secrets and access](#secrets-and-access) | `worker/secrets/`, `runtime/` |
| [The pool, cells and workers](#the-pool-cells-and-workers) | `pool/`, `cell/`, `worker/link/` |
| [Several gates](#several-gates) | `installation/`, `pool/` |
| [Sign-in](#sign-in) | `coordinator/signin/` |
| [Webhooks](#webhooks) | `coordinator/webhooks/` |
| [Status, the report and the dashboard](#status-the-report-and-the-dashboard) | `coordinator/status/`, `coordinator/history/`, `dashboard/` |
| [Commands](#commands) | `cli/`, `local/` |
| [The audit](#the-audit) | `audit/` |
| [The test suite](#the-test-suite) | `tests/`, in the repository's root |

## Selection of tests

Most of these bugs were in the account of tests that a change owed, which [three kinds of job](../three-kinds-of-job.md) replaced.

- [001-undo-missing-from-diff](001-undo-missing-from-diff.md): A revert was missing from its own build's diff
- [002-neighbour-hides-failure](002-neighbour-hides-failure.md): A change that had failed landed on a pass that skipped its test
- [003-outside-move-forgets-failure](003-outside-move-forgets-failure.md): A pull, an arrival, a rewrite or a restore made the gate forget a failure
- [004-rename-hides-deletion](004-rename-hides-deletion.md): Git paired a deletion with another change's new file
- [006-stand-in-runs-no-test](006-stand-in-runs-no-test.md): A stand-in ran no test
- [014-crawl-behind-slow-change](014-crawl-behind-slow-change.md): The queue waits for a slow change's tests after it has landed
- [148-rebase-forgets-failed-tests](148-rebase-forgets-failed-tests.md): A rebased change landed without the test that it had failed
- [new-carrier-shows-too-little](new-carrier-shows-too-little.md): Good changes landed one in each run, while the pool stood idle (0.4.0)
- [new-companion-holds-good-change](new-companion-holds-good-change.md): A withdrawn change left a broken package in the diffs behind it (0.4.0)
- [new-control-runs-other-tests](new-control-runs-other-tests.md): Three controls that ran other tests than their suspect's (0.4.0)
- [new-ignored-submodule](new-ignored-submodule.md): The move of an ignored submodule landed untested (0.4.0)
- [new-move-forgotten-across-trees](new-move-forgotten-across-trees.md): A moved file that one tree had lost was never followed again (0.4.0)
- [new-owed-file-becomes-folder](new-owed-file-becomes-folder.md): A retry skipped its failed test once a file had become a folder (0.4.0)
- [new-part-reaches-main](new-part-reaches-main.md): A change's paths shrank when part of it reached main (0.4.0)
- [new-pushed-part-forced-off](new-pushed-part-forced-off.md): A failure's paths were lost when a pushed part was forced off main (0.4.0)
- [new-retried-stack-shows-everything](new-retried-stack-shows-everything.md): A retried stack made every diff show every file (0.4.0)
- [new-retry-skips-failed-test](new-retry-skips-failed-test.md): A retry landed a broken change (0.4.0)
- [new-stand-in-forgotten](new-stand-in-forgotten.md): A failure of a stand-in's test could be forgotten (0.4.0)
- [new-twin-control](new-twin-control.md): One outage failed a good change under a job that selects by status or by lines (0.4.0)
- [new-undo-approved-during-landing](new-undo-approved-during-landing.md): An undo that is approved while its parent lands was missing from a diff (0.4.0)
- [new-widened-diffs](new-widened-diffs.md): Three faults of the diff that shows every file (0.4.0)
- [new-widest-control-by-status](new-widest-control-by-status.md): One outage failed a good change if the job selects only modified files (0.4.0)
- [new-withdrawal-in-outage](new-withdrawal-in-outage.md): A withdrawal during an outage forgot a failure (0.4.0)
- [new-aborted-build-owes-nothing](new-aborted-build-owes-nothing.md): A change landed without the test that had filled the disk (0.6.0)
- [new-borrowed-bulk-stops-queue](new-borrowed-bulk-stops-queue.md): The queue stopped behind a change that was too large for the workers (0.6.0)
- [new-borrowed-failures-not-counted](new-borrowed-failures-not-counted.md): One lucky pass outweighs two failures with borrowed files (0.6.0)
- [new-doubted-failure-owes-nothing](new-doubted-failure-owes-nothing.md): A change landed without the test that had failed beside a full disk (0.6.0)
- [new-dropped-file-owes-nothing](new-dropped-file-owes-nothing.md): A version that leaves a file out skipped that file's failed test (0.6.0)
- [new-lower-commit-owes-nothing](new-lower-commit-owes-nothing.md): A failed change's lower commit landed without the failed test (0.6.0)
- [new-pass-without-failed-tests-votes](new-pass-without-failed-tests-votes.md): A pass that skipped the failed tests helped a change to land (0.6.0)
- [new-squash-forgets-dropped-file](new-squash-forgets-dropped-file.md): The squash of a failed fix skipped the tests of a file that the fix had put back (0.6.0)
- [new-true-base-hides-outage](new-true-base-hides-outage.md): With the manual's recipe for `pre-commit`, one outage failed every good change (0.6.0)
- [new-widened-build-never-starts](new-widened-build-never-starts.md): A widened build never started on a slow git host (0.6.0)
- [291-news-rule-always-passes](291-news-rule-always-passes.md): A rule such as "add a news file" always passed
- [new-second-run-stands-in-for-a-control](new-second-run-stands-in-for-a-control.md): A control's second run stood in for its tests (0.8.0)

## Verdicts and proofs

Ladders, sentries and witnesses have since [been deleted](../verdict-first.md#ladders-and-sentries-are-gone).

- [005-one-outage-fails-good-change](005-one-outage-fails-good-change.md): One short outage failed a good change
- [007-fails-without-it-too](007-fails-without-it-too.md): A good change failed for tests that failed without it too
- [008-green-main-called-red](008-green-main-called-red.md): A green main was called red
- [009-unsteady-test](009-unsteady-test.md): A test that failed half the time failed a good change
- [136-half-flaky-taken-for-outage](136-half-flaky-taken-for-outage.md): A test that fails half the time was taken for an outage (0.5.0)
- [141-hints-convict](141-hints-convict.md): A short ladder failed a good change with no whole control
- [142-silence-convicts](142-silence-convicts.md): A quiet rebuild and one outage failed a good change
- [143-tolerated-name-convicts](143-tolerated-name-convicts.md): A tolerated test and one outage failed a good change
- [145-witnesses](145-witnesses.md): Witnesses and stand-ins let one outage fail a good change
- [146-small-pools-weak-proof](146-small-pools-weak-proof.md): A small pool's proof was far weaker against chance
- [147-lucky-pass-lands](147-lucky-pass-lands.md): A change that mostly fails was run until it passed
- [149-new-test-meets-outage](149-new-test-meets-outage.md): An outage fails a good change whose new test alone needs the service
- [150-outage-says-fails-alone](150-outage-says-fails-alone.md): An outage made a verdict say "fails alone too"
- [151-proofs-without-end](151-proofs-without-end.md): A short ladder held the queue for 60 runs and more
- [152-ladders-await-names](152-ladders-await-names.md): Names and silences voided ladder after ladder
- [156-no-second-machine](156-no-second-machine.md): A timeout waited for a machine that the pool could not give
- [159-retry-gets-no-longer-limit](159-retry-gets-no-longer-limit.md): A retry after a timeout did not get the longer limit
- [160-red-main-grows-state](160-red-main-grows-state.md): The state grew without bound while main was red
- [161-nameless-jobs-crawl](161-nameless-jobs-crawl.md): The queue crawls if the job names no tests, or a change hangs only sometimes
- [267-queued-child-never-returns](267-queued-child-never-returns.md): A good child stayed failed if its parent was approved again while it was queued
- [268-doomed-top-bars-the-stack](268-doomed-top-bars-the-stack.md): One outage left a good stack failed, if its top was approved while its middle was queued
- [269-second-early-verdict](269-second-early-verdict.md): A commit that had used its return got a second early verdict, and stayed failed
- [k19-k54-verdicts-without-a-case](k19-k54-verdicts-without-a-case.md): Known limits of verdicts and pace that had no case
- [new-flaky-controls-put-proofs-in-turn](new-flaky-controls-put-proofs-in-turn.md): After a storm of flakes, verdicts came one after another, two runs apart (0.4.0)
- [new-hang-and-failure](new-hang-and-failure.md): A change that both hangs and fails held the queue (0.4.0)
- [new-hangs-and-scattered-flakes](new-hangs-and-scattered-flakes.md): Flaky hangs, and flakes of many tests, failed good changes (0.4.0)
- [new-probe-with-empty-diff](new-probe-with-empty-diff.md): A probe for a partner could have an empty diff (0.4.0)
- [new-probe-without-history](new-probe-without-history.md): Under squash, the search for a partner blamed the change's own parent (0.4.0)
- [new-proofs-slow-a-small-pool](new-proofs-slow-a-small-pool.md): In a small pool, proofs hold the queue for longer than is promised (0.4.0)
- [new-verdict-names-innocent-partner](new-verdict-names-innocent-partner.md): A verdict named an innocent change as the partner (0.4.0)
- [new-witness-from-a-policy](new-witness-from-a-policy.md): A policy's build of bare main served as a witness (0.4.0)
- [new-ladder-stalls](new-ladder-stalls.md): Stalls and runaways in the first ladder (0.5.0)
- [new-shrunk-pool-forgets-a-ladder](new-shrunk-pool-forgets-a-ladder.md): A pool that shrank forgot what a ladder had shown (0.5.0)
- [new-test-needs-others](new-test-needs-others.md): Short runs failed a change that only made a test need others (0.5.0)
- [new-control-lacks-mains-history](new-control-lacks-mains-history.md): A control lacked main's history, so main was called red (0.6.0)
- [new-controls-miss-the-outage](new-controls-miss-the-outage.md): One outage fails a good change whose controls never meet it (0.6.0)
- [new-first-change-waits-for-workers](new-first-change-waits-for-workers.md): Slow builds behind the first change could keep its proof from workers (0.6.0)
- [new-flakes-prolong-a-hang](new-flakes-prolong-a-hang.md): Flakes make a hang's proof take up to 24 timeouts (0.6.0)
- [new-fresh-test-cancelled-early](new-fresh-test-cancelled-early.md): A fresh test of main was cancelled before it could pass (0.6.0)
- [new-fresh-test-starves-fix](new-fresh-test-starves-fix.md): A fresh test of main took the last workers from its fix (0.6.0)
- [new-hang-limit-explodes](new-hang-limit-explodes.md): One slow pass gave a hanging change 1,024 times the limit (0.6.0)
- [new-hung-controls-outlast-outage](new-hung-controls-outlast-outage.md): Controls that hung in an outage held the queue long after it (0.6.0)
- [new-ladder-ignores-whole-passes](new-ladder-ignores-whole-passes.md): An outage and one flake failed a good change that had passed seven builds (0.6.0)
- [new-last-control-ends-too-early](new-last-control-ends-too-early.md): A last control counted though it had ended before the deciding failure (0.6.0)
- [new-old-pass-shown-as-fix](new-old-pass-shown-as-fix.md): In an outage, a change that had passed before it was shown as main's fix (0.6.0)
- [new-outages-restart-proofs](new-outages-restart-proofs.md): On days with outages, one change stayed first for over four hours (0.6.0)
- [new-outvoted-tree-slows-the-leader](new-outvoted-tree-slows-the-leader.md): A tree that had passed, but failed more often, used up the leader's processor (0.6.0)
- [new-push-fails-an-excused-change](new-push-fails-an-excused-change.md): A push failed a change by builds that its own landing excused (0.6.0)
- [new-quiet-test-moves-shard](new-quiet-test-moves-shard.md): A good change that moved a quiet test to another shard failed as hung (0.6.0)
- [new-sentries-pile-up](new-sentries-pile-up.md): Sentries piled up where jobs take turns on a machine (0.6.0)
- [new-slow-fix-cancelled](new-slow-fix-cancelled.md): On a red main, the build of a slow fix was cancelled again and again (0.6.0)
- [new-space-in-failed-tests-path](new-space-in-failed-tests-path.md): A space in a failed test's path let an outage fail a good change (0.6.0)
- [new-tally-forgotten](new-tally-forgotten.md): A tree that had failed five times landed on one or two passes (0.6.0)
- [314-quiet-suite-loses-its-limit](314-quiet-suite-loses-its-limit.md): A quiet suite lost its learnt limit for hangs
- [315-unlike-evidence-forgives-a-hang](315-unlike-evidence-forgives-a-hang.md): A change that hangs landed, since unlike evidence forgave its hangs
- [316-edit-wipes-out-failures](316-edit-wipes-out-failures.md): An unrelated edit of the server's file wiped out a tree's failures, or voided every build
- [k-withdrawal-ahead-wipes-out-failures](k-withdrawal-ahead-wipes-out-failures.md): A withdrawal ahead wiped out a change's failures
- [new-local-main-is-one-name](new-local-main-is-one-name.md): One person's approval from a local `main` kept another's change from returning (0.8.0)
- [new-edit-of-the-jobs-ends-appeals](new-edit-of-the-jobs-ends-appeals.md): An edit of the server's jobs left a wrong verdict standing (0.8.0)
- [new-appeal-dropped-after-a-pass](new-appeal-dropped-after-a-pass.md): An appeal was dropped just after its tree had passed (0.8.0)

## Lost builds and stalls

- [013-run-timed-by-two-clocks](013-run-timed-by-two-clocks.md): A failover from a leader with a slow clock hid stalls
- [080-endless-stall](080-endless-stall.md): One change could hold the queue for ever
- [122-shutdown-fails-good-change](122-shutdown-fails-good-change.md): A machine's shutdown counted against the change that it ran
- [123-preemption-pauses-the-gate](123-preemption-pauses-the-gate.md): Steady preemption paused the gate
- [140-stall-counts-a-pause](140-stall-counts-a-pause.md): A stall counted the time of a pause (0.5.0)
- [144-one-shard-proves-a-machine](144-one-shard-proves-a-machine.md): Full disks failed every good change as unbuildable
- [252-proof-called-a-stall](252-proof-called-a-stall.md): An ordinary proof was called a stall
- [k46-one-change-pauses-all](k46-one-change-pauses-all.md): One change or ref pauses everybody
- [new-deadly-change-on-one-machine](new-deadly-change-on-one-machine.md): A change that always took the same machine down was retried for ever (0.4.0)
- [new-deadly-tree-passed-elsewhere](new-deadly-tree-passed-elsewhere.md): A change that kills its worker was retried for ever (0.5.0)
- [new-no-fallback-policy](new-no-fallback-policy.md): A policy that raised or stopped held the queue for ever (0.6.0)
- [new-unbuildable-without-control](new-unbuildable-without-control.md): One outage failed a good change as `unbuildable` (0.6.0)
- [311-pause-for-workers-that-nobody-needs](311-pause-for-workers-that-nobody-needs.md): With `paths`, merging paused for workers that the first change did not need
- [312-oversized-build-blocks-the-queue](312-oversized-build-blocks-the-queue.md): A canary or a proof that the pool could never hold blocked every build behind it
- [313-waived-repair-is-never-built](313-waived-repair-is-never-built.md): A waived, urgent repair of the jobs was never built
- [319-ended-waiver-still-lands](319-ended-waiver-still-lands.md): An edit landed without main's jobs after its waiver had ended
- [new-red-main-keeps-a-broken-first-change](new-red-main-keeps-a-broken-first-change.md): While main was red, a first change that could not be merged held up those that could land (0.8.0)

## The policy

- [152-busy-days](152-busy-days.md): Busy days crawled if defects each failed several tests
- [new-burst-stops-wide](new-burst-stops-wide.md): A burst of approvals stopped an idle gate under `wide` (0.4.0)
- [new-nameless-day-falls-behind](new-nameless-day-falls-behind.md): With a job that names no tests, a busy queue fell behind (0.4.0)
- [new-outage-taken-for-a-run](new-outage-taken-for-a-run.md): After an outage in a new gate's first run, the policy slept for hours (0.4.0)
- [new-verdict-starves-in-long-queue](new-verdict-starves-in-long-queue.md): In a queue of thousands, the first change was never failed (0.4.0)
- [new-futures-restart-cancelled-controls](new-futures-restart-cancelled-controls.md): Another future restarted controls that had just been cancelled (0.5.0)
- [new-head-starved-under-classic](new-head-starved-under-classic.md): The first change could starve under `classic` (0.5.0)
- [new-hunt-names-a-forgotten-change](new-hunt-names-a-forgotten-change.md): The policy raised on a day with a storm of flakes (0.5.0)
- [new-old-builds-hold-later-landings](new-old-builds-hold-later-landings.md): A new policy took old builds to hold later landings (0.5.0)
- [new-planning-spins](new-planning-spins.md): Planning went round without end (0.5.0)
- [new-many-tests-look-unsteady](new-many-tests-look-unsteady.md): A break of several tests was taken for an unsteady test (0.6.0)

## Pauses and promotions

- [011-stacked-fix-never-lands](011-stacked-fix-never-lands.md): Under squash, a red main's fix never landed if it was the top of a stack
- [012-urgent-behind-plain-promote](012-urgent-behind-plain-promote.md): A plain promote held an urgent fix behind the pause
- [135-second-pause-replaces-first](135-second-pause-replaces-first.md): A second pause replaced the first
- [158-urgent-stack-waits](158-urgent-stack-waits.md): An urgent stack did not land in a freeze
- [213-freeze-ignores-corrected-clock](213-freeze-ignores-corrected-clock.md): A change landed in a freeze after the leader's clock was corrected
- [222-two-admins-share-a-pause](222-two-admins-share-a-pause.md): Two admins shared one pause, and the first to resume ended it for both
- [new-two-fixes-never-land](new-two-fixes-never-land.md): A red main that needed two fixes stayed red (0.4.0)
- [new-freeze-time-misread](new-freeze-time-misread.md): `pause` misread some times (0.6.0)
- [new-order-behind-a-slow-push](new-order-behind-a-slow-push.md): `resume` exited with 1 behind a slow push to main (0.6.0)
- [new-parent-stays-urgent](new-parent-stays-urgent.md): The parent of a withdrawn urgent change landed in a freeze (0.6.0)
- [new-promotion-passes-a-parent](new-promotion-passes-a-parent.md): A promotion put a doomed urgent change ahead of its parent (0.6.0)
- [new-resume-waited-for-a-landing](new-resume-waited-for-a-landing.md): A resume failed while the landing that it let go was waiting (0.6.0)
- [new-urgent-parent-lands-alone](new-urgent-parent-lands-alone.md): In a pause, a parent lands for an urgent change that then fails (0.6.0)

## Approvals, retries and the API

- [018-retry-lands-withdrawn-parent](018-retry-lands-withdrawn-parent.md): A retry of a child landed its withdrawn parent
- [019-after-dropped](019-after-dropped.md): `approve --after` on a queued commit dropped the condition
- [020-revert-resent](020-revert-resent.md): A revert that was resent and then withdrawn landed
- [024-purged-commit](024-purged-commit.md): A retry uploaded a commit that had been purged from the origin
- [026-doomed-child-blocks-retry](026-doomed-child-blocks-retry.md): A failed change could not be retried while its doomed child was queued
- [027-old-object-refused](027-old-object-refused.md): A sound commit was refused for an old object of main
- [032-parent-withdrawn-during-pin](032-parent-withdrawn-during-pin.md): A parent that was withdrawn while its child was being pinned landed inside the child
- [215-late-request-through-proxy](215-late-request-through-proxy.md): A request that came late queued a withdrawn commit again, or ended a later freeze
- [219-retry-after-unseen-forced-push](219-retry-after-unseen-forced-push.md): `retry` lands a secret that came and went while no leader ran
- [228-second-approver-cannot-withdraw](228-second-approver-cannot-withdraw.md): A second approver could not withdraw the change
- [233-retried-parent-fails-child](233-retried-parent-fails-child.md): Withdrawing and retrying a parent failed its queued child
- [239-openapi-is-incomplete](239-openapi-is-incomplete.md): `/openapi.json` lacked several requests
- [249-readers-exhaust-the-store](249-readers-exhaust-the-store.md): One viewer's reads took the store to 42 GB
- [258-replaced-revert-returns](258-replaced-revert-returns.md): A revert that was asked for again returned, and took wanted work off main
- [259-old-version-returns](259-old-version-returns.md): A replaced commit returned, since two approvals spelt its branch differently
- [262-approval-outlasts-a-withdrawal](262-approval-outlasts-a-withdrawal.md): With a slow forge, an approval that was sent before a withdrawal landed the commit
- [264-withdrawal-in-an-outage](264-withdrawal-in-an-outage.md): While the origin was away, the withdrawal of a failed change was dropped
- [265-orders-past-the-rows-size](265-orders-past-the-rows-size.md): While the origin was away, withdrawals past the 1,656th were dropped
- [270-withdrawal-by-an-old-id](270-withdrawal-by-an-old-id.md): A withdrawal by an old id succeeded while the commit landed under a new one
- [274-returns-one-a-push](274-returns-one-a-push.md): Overturned changes returned one to a push
- [k52-queue-order](k52-queue-order.md): Queue order in corners: no bug is left
- [new-after-forced-off-main](new-after-forced-off-main.md): A change landed though the one in its `after` had been forced off main (0.4.0)
- [new-approval-outlives-withdrawal](new-approval-outlives-withdrawal.md): An approval from before a withdrawal queued the commit again (0.4.0)
- [new-approval-races-landing](new-approval-races-landing.md): An approval went on covering a parent that landed while it was inspected (0.4.0)
- [new-batch-passes-queue-limit](new-batch-passes-queue-limit.md): One batch of approvals took the queue past its limit (0.4.0)
- [new-deep-retry-deposes-leaders](new-deep-retry-deposes-leaders.md): The retry of a deep stack deposed leader after leader (0.4.0)
- [new-forced-off-while-down](new-forced-off-while-down.md): `retry` brought back a commit that was forced off main while the gate was down (0.4.0)
- [new-holes-in-lost-history](new-holes-in-lost-history.md): `retry` could still bring back a commit that was forced off main (0.4.0)
- [new-limits-count-more-than-stated](new-limits-count-more-than-stated.md): Two limits counted more than their messages said (0.4.0)
- [new-odd-answers-and-inputs](new-odd-answers-and-inputs.md): A proxy's error ended `--wait`, and odd inputs got wrong errors (0.4.0)
- [new-resent-retry-drops-sibling](new-resent-retry-drops-sibling.md): A retry that was sent again left a failed sibling out (0.4.0)
- [new-retry-after-a-commit-came-and-went](new-retry-after-a-commit-came-and-went.md): `retry` brought back a commit that had landed and been forced off after the change ended (0.4.0)
- [new-revert-key-taken](new-revert-key-taken.md): An approval could pass for a revert (0.4.0)
- [new-stale-request-after-freeze](new-stale-request-after-freeze.md): A coordinator that woke from a freeze served requests whose senders had given up (0.4.0)
- [new-author-withdraws-in-outage](new-author-withdraws-in-outage.md): An author could not withdraw while the origin was down (0.6.0)
- [new-burst-over-tls-crawls](new-burst-over-tls-crawls.md): A burst of approvals over TLS crawls (0.6.0)
- [new-late-request-after-a-repeated-order](new-late-request-after-a-repeated-order.md): A late request undid a later order that had changed nothing (0.6.0)
- [new-orders-refused-in-outage](new-orders-refused-in-outage.md): A leader that started during an outage of the origin dropped withdrawals and pauses (0.6.0)
- [new-parent-withdrawn-during-lookup](new-parent-withdrawn-during-lookup.md): A parent that was withdrawn during its child's approval landed (0.6.0)
- [new-retry-drops-replaced-child](new-retry-drops-replaced-child.md): `retry` withdrew a queued child, and never approved it again (0.6.0)
- [new-retry-leaves-child-doomed](new-retry-leaves-child-doomed.md): `retry` reported success, and left a queued child to fail (0.6.0)
- [new-retry-leaves-grandchild-doomed](new-retry-leaves-grandchild-doomed.md): `retry` replaced one queued child, and left the next to fail (0.6.0)
- [new-shared-read-logs-a-fault](new-shared-read-logs-a-fault.md): A read that all its readers had left was logged as a fault (0.6.0)
- [new-waiver-of-a-failed-change](new-waiver-of-a-failed-change.md): No command took back the waiver of a failed change (0.8.0)
- [new-retry-brings-withdrawn-work](new-retry-brings-withdrawn-work.md): A retry landed a withdrawn commit, or dropped a child's `after` (0.8.0)
- [new-doomed-child-lets-a-late-approval-in](new-doomed-child-lets-a-late-approval-in.md): A child that could only fail let an undated approval of its withdrawn parent in (0.8.0)
- [278-mass-retry-never-ends](278-mass-retry-never-ends.md): A retry of 1,000 changes got nothing done on a busy leader
- [new-refused-pin-starves-approvals](new-refused-pin-starves-approvals.md): One commit whose pin the host refused kept all approvals out
- [new-repeat-over-a-later-order](new-repeat-over-a-later-order.md): A command carried its order out twice, over another admin's later order (0.7.0)
- [334-fix-after-revert-lands-alone](334-fix-after-revert-lands-alone.md): After a revert, the mended branch merges without its feature (open)

## Merges, squashes and the mirror

- [015-squash-reland-drops-work](015-squash-reland-drops-work.md): A reverted branch was reported merged without most of its work
- [016-switch-from-squash](016-switch-from-squash.md): After a switch from squash to merge, a stacked child lost its edit
- [017-fast-forward-conflicts](017-fast-forward-conflicts.md): Under squash, a fast-forward of main failed as a conflict
- [021-dropped-commits-come-back](021-dropped-commits-come-back.md): A queued change brought back commits that were forced off main
- [022-dates-out-of-order](022-dates-out-of-order.md): Commit dates out of order gave wrong answers about ancestry
- [023-revert-undoes-sibling](023-revert-undoes-sibling.md): Reverting a change that was merged by hand also undid a sibling's work
- [025-revert-wrong-answers](025-revert-wrong-answers.md): `revert` gave three wrong answers, and could undo twice
- [028-squash-title-and-merge](028-squash-title-and-merge.md): A squash lost a given title, and a merge commit's message and author
- [220-reworded-squash-loses-deletion](220-reworded-squash-loses-deletion.md): The child of a reworded squash merged without its deletion
- [k22-clean-merge-conflicts](k22-clean-merge-conflicts.md): Merges that seem clean can fail as conflicts: no bug
- [new-copied-trailer-relinked](new-copied-trailer-relinked.md): A copied trailer made commits count as merged (0.4.0)
- [new-folder-listings-fill-memory](new-folder-listings-fill-memory.md): The cache of folder listings took the leader to a gigabyte (0.4.0)
- [new-large-move-called-an-undoing](new-large-move-called-an-undoing.md): A move of over 1,000 edited files was called an undoing (0.4.0)
- [new-merge-of-main-undoes-parent](new-merge-of-main-undoes-parent.md): Under squash, a top undid its landed parent after a merge of main (0.4.0)
- [new-neighbour-merged-main](new-neighbour-merged-main.md): A good child failed because a queued branch had merged main (0.4.0)
- [new-operator-undone-with-a-rename](new-operator-undone-with-a-rename.md): An undone operator went unseen beside a renamed word (0.4.0)
- [new-queued-revert-undoes-nothing](new-queued-revert-undoes-nothing.md): A revert that was queued behind an edit of a union file undid nothing (0.4.0)
- [new-reland-loses-author](new-reland-loses-author.md): Under squash, work that lands again loses its author and message (0.4.0)
- [new-remark-hides-deleted-line](new-remark-hides-deleted-line.md): A long comment hid that a deleted line was back, and the child landed (0.4.0)
- [new-rewritten-squash](new-rewritten-squash.md): A child lost its edit after its parent's squash was amended or put back (0.4.0)
- [new-same-resolution-called-undone](new-same-resolution-called-undone.md): Under squash, a child that resolved a conflict as its parent did is refused (0.4.0)
- [new-squash-and-moved-files](new-squash-and-moved-files.md): Moved files misled the check for undone work in three ways (0.4.0)
- [new-too-many-steps-to-trace](new-too-many-steps-to-trace.md): A good child is refused after a wide move or edit of its parent's files (0.4.0)
- [new-undone-squash-unnoticed](new-undone-squash-unnoticed.md): A branch was merged without squashed work that main had undone (0.4.0)
- [new-damage-that-no-hash-caught](new-damage-that-no-hash-caught.md): Damage to a mirror that no hash caught (0.5.0)
- [new-full-disk-is-never-swept](new-full-disk-is-never-swept.md): A mirror that had filled its disk was never swept (0.5.0)
- [new-a-fork-that-was-brought-back](new-a-fork-that-was-brought-back.md): A merge dropped an edit after the change's fork was forced off main and brought back (0.6.0)
- [new-dead-reader-hides-commits](new-dead-reader-hides-commits.md): A reader that had died made commits count as missing (0.6.0)
- [new-reworded-squash-and-an-older-main](new-reworded-squash-and-an-older-main.md): The child of a reworded squash lost its deletion if it had merged an older main (0.6.0)
- [new-shortage-taken-for-damage](new-shortage-taken-for-damage.md): A shortage of memory cost a sound mirror, and spun the loop (0.6.0)
- [281-conflicts-hold-up-the-chain](281-conflicts-hold-up-the-chain.md): Conflicts in one lock file held up the whole chain

## Landings and the git host

- [010-refused-carry-hot-loop](010-refused-carry-hot-loop.md): A refused push that carried a change showed no pause
- [095-pace-at-failover](095-pace-at-failover.md): A failover exceeded pushes_per_minute
- [121-host-loses-merges](121-host-loses-merges.md): A failover of the git host lost merges in silence
- [124-lagging-fetches](124-lagging-fetches.md): Nothing merged while the host's fetches lagged
- [212-large-push-sent-for-ever](212-large-push-sent-for-ever.md): A push that timed out was sent again unchanged, with no pause shown
- [218-withdrawn-change-after-fail-back](218-withdrawn-change-after-fail-back.md): A withdrawn change was on main after the git host failed back
- [223-refusal-names-innocent-change](223-refusal-names-innocent-change.md): A host's refusal was laid at an innocent change
- [224-turn-to-push-held-or-missed](224-turn-to-push-held-or-missed.md): Under a pace, a trial of the host starved approvals, and a frozen standby stopped all pushes
- [226-pace-around-faults](226-pace-around-faults.md): A thawed leader pushed outside the pace, and trials left refs on the origin
- [227-lost-reply-and-large-parent](227-lost-reply-and-large-parent.md): A failed change read as queued after a lost reply, and `retry` left out a large parent
- [250-three-small-faults](250-three-small-faults.md): A failure shown late after a lost reply, an urgent change's parent, and Gitea's pages of jobs
- [273-withdrawn-commit-stays](273-withdrawn-commit-stays.md): A withdrawn commit stayed on the origin while its verdict was pending
- [k27-half-a-push](k27-half-a-push.md): A host that moved main and not the fence made a landing look like an outside push
- [new-branch-named-like-the-fence](new-branch-named-like-the-fence.md): A branch that was named like the fence stopped every landing (0.4.0)
- [new-old-error-hides-the-cause](new-old-error-hides-the-cause.md): The error of an outage that was over hid the present one (0.4.0)
- [new-lost-ref-never-finishes](new-lost-ref-never-finishes.md): Lost merges never reached their ref on a host that limits a push (0.6.0)
- [new-pins-go-one-by-one](new-pins-go-one-by-one.md): After a few refused pushes, missing pins went one to a push (0.6.0)
- [new-put-back-abandoned](new-put-back-abandoned.md): A new leader abandons a put-back of direct pushes (0.6.0)
- [new-put-back-never-smaller](new-put-back-never-smaller.md): The push that puts lost merges back timed out for ever (0.6.0)
- [k-random-refusals-fail-a-good-change](k-random-refusals-fail-a-good-change.md): A host that refused pushes at random could fail a good change
- [new-refused-ending-stops-every-landing](new-refused-ending-stops-every-landing.md): One title that the host refused stopped every landing
- [new-withdrawn-commit-waits-for-emptier-groups](new-withdrawn-commit-waits-for-emptier-groups.md): A withdrawn commit could stay under `@failed/` for hours
- [329-advice-breaks-gitea](329-advice-breaks-gitea.md): The advice to hide `refs/pull` broke Gitea's pull requests

## Pull requests

- [new-own-edit-is-an-unseen-change](new-own-edit-is-an-unseen-change.md): On GitHub, the gate's own edit kept a good pull request from returning (0.8.0)
- [030-push-releases-stack](030-push-releases-stack.md): A push to a stack's bottom released its top
- [031-built-on-two](031-built-on-two.md): A pull request on two others landed the unapproved one
- [033-repeated-webhook](033-repeated-webhook.md): A repeated GitHub webhook let an unreviewed bottom land
- [034-old-review-requeues](034-old-review-requeues.md): A review from before a withdrawal queued the commit again
- [035-cancel-taken-back](035-cancel-taken-back.md): Editing or deleting a `/cancel` took it back
- [036-one-status-two-gates](036-one-status-two-gates.md): One gate's green status opened another branch's merge button
- [037-line-comments](037-line-comments.md): Many line comments hid a `/cancel` on Gitea
- [038-two-checks-one-name](038-two-checks-one-name.md): On Gitea a failed check was hidden by another of its name
- [039-team-without-code](039-team-without-code.md): A Gitea team that may not write code could `/merge`
- [040-merged-by-hand](040-merged-by-hand.md): A pull request that was merged by hand ended as withdrawn
- [041-slow-forge-withdraws](041-slow-forge-withdraws.md): A slow forge, or a large pull request, got good changes withdrawn
- [042-twin-closed](042-twin-closed.md): Closing a duplicate withdrew its approved twin
- [043-connect-again](043-connect-again.md): Running `connect` again dropped the approvals that were waiting
- [044-command-in-review](044-command-in-review.md): A command in a review's text was ignored
- [045-listing-skips](045-listing-skips.md): A close between two pages hid another pull request
- [046-type-change](046-type-change.md): A file that became a link hid a protected file
- [047-token-in-outage](047-token-in-outage.md): In an outage of GitHub's API, a valid git token was not used
- [048-context-case](048-context-case.md): GitHub's contexts ignore case, and the gate's comparison did not
- [049-closed-twin-status](049-closed-twin-status.md): A closed pull request wrote over its merged successor's status
- [050-token-verdict-untold](050-token-verdict-untold.md): A pull request that a token queued was not told of a quick verdict
- [128-skip-ci-silences-neighbours](128-skip-ci-silences-neighbours.md): One change's `[skip ci]` silenced the run for its neighbours
- [129-partial-list](129-partial-list.md): A partial list of pull requests was taken as whole
- [130-late-delivery](130-late-delivery.md): A `/cancel` was missed if its failed delivery was listed late
- [131-github-limits](131-github-limits.md): The gate broke three of GitHub's limits, or let others spend them
- [134-untrue-answers](134-untrue-answers.md): A `/merge` got a wrong answer, or none
- [191-cancelled-then-squashed](191-cancelled-then-squashed.md): A cancelled pull request's commits landed after a squash by hand
- [192-marked-as-merged](192-marked-as-merged.md): A mark of "manually merged" cleared a refused commit
- [193-cancel-in-deleted-review](193-cancel-in-deleted-review.md): A `/cancel` in a review that was deleted at once was missed
- [199-far-date-on-main](199-far-date-on-main.md): A far-dated commit on main stopped every pull request on Gitea
- [260-cancel-of-admins-failure](260-cancel-of-admins-failure.md): The gate said that `/cancel` prevents a return, and ignored it
- [261-returns-after-a-draft-mark](261-returns-after-a-draft-mark.md): A pull request that left for a check landed after a draft mark or a failed check
- [263-retry-lands-a-dismissed-layer](263-retry-lands-a-dismissed-layer.md): A retry of a stack's bottom landed a layer whose approval was dismissed
- [271-says-that-it-cannot-return](271-says-that-it-cannot-return.md): A change that left for a check said that it could not return, and then landed
- [272-overturn-is-never-told](272-overturn-is-never-told.md): An overturn that came during a reading of its pull request was never told
- [k14-against-the-forges-rules](k14-against-the-forges-rules.md): A pull request can land against the forge's rules
- [k23-good-pull-request-withdrawn](k23-good-pull-request-withdrawn.md): A good pull request was withdrawn or never queued
- [k29-page-after-landing](k29-page-after-landing.md): A pull request's page is wrong after landing
- [k-a65-heads-never-seen](k-a65-heads-never-seen.md): A stack landed a refused commit that the gate had never seen as a head
- [k-a66-one-404](k-a66-one-404.md): Three lookups believed a single 404
- [k-b14-unseen-edits](k-b14-unseen-edits.md): On Gitea, two kinds of edit in an outage caused no question
- [new-404-for-everything](new-404-for-everything.md): A proxy's 404 was taken for a lack of rights (0.4.0)
- [new-admin-and-pull-request](new-admin-and-pull-request.md): An admin's approval and a pull request's were confused in silence (0.4.0)
- [new-answered-review-blocks](new-answered-review-blocks.md): An answered request for changes on another branch blocked that branch from main (0.4.0)
- [new-automatic-retarget](new-automatic-retarget.md): On GitHub, an approval for another branch counted for main after an automatic change of target (0.4.0)
- [new-bottom-inside-its-top](new-bottom-inside-its-top.md): A bottom that was squashed inside its top stayed open (0.4.0)
- [new-cancel-erased-unseen](new-cancel-erased-unseen.md): A `/cancel` that was deleted before the gate looked did not count (0.4.0)
- [new-cancel-of-a-token](new-cancel-of-a-token.md): A `/cancel` of a token's approval, or of a retried child, was ignored (0.4.0)
- [new-closed-layer-releases-top](new-closed-layer-releases-top.md): Closing a layer that was aimed at another layer released its top (0.4.0)
- [new-deleted-bottom-releases-top](new-deleted-bottom-releases-top.md): Deleting a refused bottom released a top on its middle commit (0.4.0)
- [new-duplicate-stays-green](new-duplicate-stays-green.md): An open duplicate kept the green status of a squash that was reverted (0.4.0)
- [new-edit-into-cancel](new-edit-into-cancel.md): An older comment that was edited into a /cancel was ignored (0.4.0)
- [new-false-claims](new-false-claims.md): A pull request was held as built on one that never had its commit (0.4.0)
- [new-far-date-stops-gitea](new-far-date-stops-gitea.md): On Gitea, a squash with a date past the year 9999 stopped every pull request (0.4.0)
- [new-first-rules-for-stacks](new-first-rules-for-stacks.md): The first rules for stacks and spent requests had nine holes (0.4.0)
- [new-forge-settings](new-forge-settings.md): A change of `queue_on` or `label` withdrew the queue, or landed old reviews (0.4.0)
- [new-green-after-revert](new-green-after-revert.md): A reverted squash kept its green status when it was proposed again (0.4.0)
- [new-hand-squash-lands-again](new-hand-squash-lands-again.md): A pull request that was squashed by hand landed again behind its revert (0.4.0)
- [new-hand-squash-then-edit](new-hand-squash-then-edit.md): A pull request that was squashed by hand fails if main then edits its lines (0.4.0)
- [new-heads-in-a-hidden-log](new-heads-in-a-hidden-log.md): A top landed a bottom's unseen head where Gitea's log of pushes lacked it (0.4.0)
- [new-heads-that-came-and-went](new-heads-that-came-and-went.md): A top landed a bottom's commit that had been its head only while the gate was not looking (0.4.0)
- [new-hidden-dependency](new-hidden-dependency.md): A pull request landed though it depended on an open issue that the gate could not read (0.4.0)
- [new-innocent-top-held](new-innocent-top-held.md): A top was withdrawn or held for a pull request that gave no reason to (0.4.0)
- [new-label-taken-for-a-gate](new-label-taken-for-a-gate.md): On GitHub, a label that begins with tollgate/ counted as another gate (0.4.0)
- [new-late-status](new-late-status.md): A dead leader's delayed status stayed on a merged pull request (0.4.0)
- [new-line-comment-in-a-fault](new-line-comment-in-a-fault.md): A comment on a line of the diff withdrew a change while its timeline could not be read (0.4.0)
- [new-mutual-wait-loop](new-mutual-wait-loop.md): Pull requests that waited for each other put the gate in a hot loop (0.4.0)
- [new-older-request-lands-withdrawn](new-older-request-lands-withdrawn.md): A waiting pull request landed what had been taken back beneath it (0.4.0)
- [new-outage-ends-after-its-404](new-outage-ends-after-its-404.md): On Gitea, an outage that ended just after a 404 withdrew a pull request (0.4.0)
- [new-outage-pauses-for-ended-change](new-outage-pauses-for-ended-change.md): An outage of the forge paused the gate for a change that had ended (0.4.0)
- [new-pulls-switched-off](new-pulls-switched-off.md): Switching pull requests off for a while withdrew every queued one (0.4.0)
- [new-push-not-recorded](new-push-not-recorded.md): On Gitea a plain `/merge` was refused for good after a close, a push and a reopening (0.4.0)
- [new-push-while-marked-merged](new-push-while-marked-merged.md): A commit that was pushed as its pull request was marked as merged counted as cleared (0.4.0)
- [new-rebased-head-sheds-refusal](new-rebased-head-sheds-refusal.md): A rebased copy of a refused commit landed after an approval of the commit beneath it (0.4.0)
- [new-reopened-stale-ref](new-reopened-stale-ref.md): On Gitea a reopened bottom did not hold what was pushed while it was closed (0.4.0)
- [new-reverted-carrier](new-reverted-carrier.md): A pull request whose work had been reverted was marked as merged (0.4.0)
- [new-review-before-rewind](new-review-before-rewind.md): A review from before a forced push brought back what that push removed (0.4.0)
- [new-second-approval-withdraws](new-second-approval-withdraws.md): On Gitea, a second approval withdrew what a `/merge` in the first had queued (0.4.0)
- [new-second-review-race](new-second-review-race.md): On Gitea, approving twice could withdraw the pull request (0.4.0)
- [new-shared-head-releases-top](new-shared-head-releases-top.md): A split-off bottom, or one that merged its top, released that top (0.4.0)
- [new-stale-state-and-name](new-stale-state-and-name.md): A reopening during a reading voided a `/merge`, and a renamed gate repeated its comments (0.4.0)
- [new-token-refused-for-twin](new-token-refused-for-twin.md): A token's approval was refused as nobody's head (0.4.0)
- [new-too-late-untold](new-too-late-untold.md): A `/cancel` that came during the push got no answer (0.4.0)
- [new-twin-objections](new-twin-objections.md): A `/cancel` on a closed twin, or a dismissed request for changes on a twin, did not count (0.4.0)
- [new-unreadable-bottom-in-a-private-fork](new-unreadable-bottom-in-a-private-fork.md): A top landed the old commit of an unreadable bottom in a private fork (0.4.0)
- [new-unreadable-bottom-moved-on](new-unreadable-bottom-moved-on.md): A top landed the commit of an unreadable bottom that had been closed or amended (0.4.0)
- [new-whole-aimed-at-its-part](new-whole-aimed-at-its-part.md): Aiming the whole at its split-off part withdrew the part (0.4.0)
- [new-asked-in-vain](new-asked-in-vain.md): Asking again withdrew good pull requests, and held the queue once for each (0.5.0)
- [new-blind-spells-missed](new-blind-spells-missed.md): Three blind spells were not noticed (0.5.0)
- [new-squash-advice-fails](new-squash-advice-fails.md): The advice for a refused child was cut off, or failed (0.5.0)
- [new-cancel-before-twinship](new-cancel-before-twinship.md): A `/cancel` on a top withdrew its good bottom (0.6.0)
- [new-cancel-lost-with-its-push](new-cancel-lost-with-its-push.md): A twin lost a `/cancel` if the log lacked the push that followed it (0.6.0)
- [new-cancel-of-a-renamed-writer](new-cancel-of-a-renamed-writer.md): A deleted `/cancel` was missed if its writer was renamed at once (0.6.0)
- [new-key-writes-a-comment](new-key-writes-a-comment.md): An approval's key was posted unescaped by the gate's account (0.6.0)
- [new-merge-by-hand-clears-too-much](new-merge-by-hand-clears-too-much.md): A squash by hand cleared work that main did not have (0.6.0)
- [new-objection-lost-at-a-squash](new-objection-lost-at-a-squash.md): A stack landed the commits of a cancelled pull request that was squashed by hand (0.6.0)
- [new-top-first-lifts-cancel](new-top-first-lifts-cancel.md): A cancelled commit landed if the top's pull request was opened first (0.6.0)
- [new-twin-cancel-lost-after-a-detour](new-twin-cancel-lost-after-a-detour.md): A twin's `/cancel` was missed if the twin came back or left the branch (0.6.0)
- [new-unseen-cancel-on-a-squash](new-unseen-cancel-on-a-squash.md): A top landed unasked after an outage had hidden a `/cancel` on its squashed bottom (0.6.0)
- [new-void-request-lifts-cancel](new-void-request-lifts-cancel.md): A request that never counted lifted a `/cancel` (0.6.0)
- [new-writer-lifts-cancel](new-writer-lifts-cancel.md): A writer who may not merge lifted a `/cancel` (0.6.0)
- [new-renewed-requests](new-renewed-requests.md): Six more ways in which a return after a check went wrong (0.8.0)
- [new-parent-or-new-version](new-parent-or-new-version.md): A dropped commit returned, and a parent replaced its own child (0.8.0)
- [new-amended-child-returns](new-amended-child-returns.md): The old version of a child returned, if its parent edits the same file (0.8.0)
- [new-one-authors-queue](new-one-authors-queue.md): One author's approvals by commit id stalled the leader (0.8.0)
- [new-retry-lands-a-replaced-change](new-retry-lands-a-replaced-change.md): A retry took along a change that had been replaced (0.8.0)
- [new-two-pending-layers](new-two-pending-layers.md): A layer that left for its own check forgot its parent (0.8.0)
- [new-withdrawal-misses-a-failed-holder](new-withdrawal-misses-a-failed-holder.md): A withdrawal succeeded while its commit was about to return inside another change (0.8.0)
- [new-cancel-while-held](new-cancel-while-held.md): A `/cancel` was ignored while a token's approval waited for a place in its class (0.8.0)
- [new-admins-key-names-a-pull-request](new-admins-key-names-a-pull-request.md): An admin's key was read as a pull request's number (0.8.0)
- [new-refusal-holds-up-a-try](new-refusal-holds-up-a-try.md): On GitHub, a reader's `/try` kept a maintainer's from starting (0.7.0)
- [333-spent-try-cancel-is-refused](333-spent-try-cancel-is-refused.md): A `/try cancel` that had worked was refused later

## A team's own CI

- [176-nameless-workflow-lands-early](176-nameless-workflow-lands-early.md): A Gitea workflow with no name landed a change while one of its jobs still ran
- [177-late-failure-voids-nothing](177-late-failure-voids-nothing.md): A build landed after the CI had reported its failure
- [178-late-failure-unheard](178-late-failure-unheard.md): A late failure went unheard after a restart, or without webhooks
- [179-missing-content-lands-on-ci](179-missing-content-lands-on-ci.md): On a team's own CI, a change landed without its LFS content
- [180-unrun-check-fails-good-change](180-unrun-check-fails-good-change.md): A check that was skipped, or that only waited for a runner, failed a good change
- [181-controls-built-another-way](181-controls-built-another-way.md): An outage of the CI's cache failed every good change
- [182-other-workflow-holds-pass](182-other-workflow-holds-pass.md): A skipped job of another Gitea workflow kept every build from passing
- [183-pass-by-one-of-two-runs](183-pass-by-one-of-two-runs.md): A build passed on the first of two runs, or on a rerun
- [184-control-selects-no-test](184-control-selects-no-test.md): A CI that selects tests ran none in a control
- [185-jenkins-passes-at-checkout](185-jenkins-passes-at-checkout.md): Jenkins's plugin for Gitea passed a build at its checkout
- [186-buildbot-on-github](186-buildbot-on-github.md): Buildbot's reporter for GitHub landed nothing
- [187-passed-build-waits](187-passed-build-waits.md): A passed build waited for its timeout
- [188-actions-need-first-coordinator](188-actions-need-first-coordinator.md): On Gitea Actions, losing the first coordinator stopped all merging
- [jobs-that-share-a-name](jobs-that-share-a-name.md): Jobs that share a check's name (0.5.0)
- [new-ignored-builds-blamed](new-ignored-builds-blamed.md): A filter in a team's CI failed good changes as unbuildable (0.5.0)
- [new-second-run-of-a-check](new-second-run-of-a-check.md): A check passed while another run of it had failed, or had yet to end (0.5.0)
- [new-ci-cancels-older-runs](new-ci-cancels-older-runs.md): A CI that cancels older runs failed a good change (0.6.0)
- [new-far-date-in-a-workflow](new-far-date-in-a-workflow.md): A far-dated edit of a workflow kept every build on Gitea Actions from passing (0.6.0)
- [new-hang-takes-eight-tries](new-hang-takes-eight-tries.md): On a sound CI, a change that hangs takes eight tries (0.6.0)
- [new-hook-outage-fails-good-changes](new-hook-outage-fails-good-changes.md): With a team's CI, the outage of a hook failed every good change (0.6.0)
- [new-late-failure-of-another-run](new-late-failure-of-another-run.md): On GitHub, a late failure in a run that no push began paused the gate (0.6.0)
- [new-moved-submodule-blamed-for-mains-content](new-moved-submodule-blamed-for-mains-content.md): On a team's own CI, content that main lacked failed a good change (0.6.0)
- [new-neighbours-pushes-cancel-runs](new-neighbours-pushes-cancel-runs.md): A good change fails if another gate's pushes make the CI cancel its runs (0.6.0)
- [new-second-late-failure-dropped](new-second-late-failure-dropped.md): A second late failure left no trace (0.6.0)
- [new-two-pendings-with-no-link](new-two-pendings-with-no-link.md): A CI that wrote `pending` twice with no link lost every build (0.6.0)
- [new-unconfirmed-pass-blames-change](new-unconfirmed-pass-blames-change.md): An outage of Gitea's webhooks failed a change whose jobs all passed (0.6.0)
- [292-made-parent-meets-a-push-rule](292-made-parent-meets-a-push-rule.md): Under `[ci]`, a host's rule on paths refused every build, and `check` found nothing

## Restores, take-overs and dry runs

- [new-two-gaps-in-the-fixes-of-restores](new-two-gaps-in-the-fixes-of-restores.md): An unseen `/cancel` of a failed pull request, and the refs of 0.7.0 (0.8.0)
- [051-take-over-after-dry-run](051-take-over-after-dry-run.md): A take-over after a dry run dropped verdicts, and landed a withdrawn commit
- [052-other-branchs-backup](052-other-branchs-backup.md): Another branch's backup was restored without a word
- [053-damaged-backup](053-damaged-backup.md): A damaged backup was accepted, and wiped the store
- [054-backup-during-catch-up](054-backup-during-catch-up.md): A backup from the middle of a catch-up corrupted the next restore
- [055-restore-seen-in-dry-run](055-restore-seen-in-dry-run.md): Looking at a backup in a dry run rewrote its merged changes
- [056-dry-run-commit-gone](056-dry-run-commit-gone.md): A dry run's change whose commit was gone stopped the queue
- [057-shown-ending-undone](057-shown-ending-undone.md): A change that was shown as withdrawn landed after a restore
- [058-older-fence](058-older-fence.md): A fence that had gone back was not noticed
- [061-orders-lost-in-restore](061-orders-lost-in-restore.md): A restore lost promotions, pauses and drains
- [063-second-restore-without-refs](063-second-restore-without-refs.md): A second restore without the refs gave a merged change's id again
- [064-backup-takes-cells](064-backup-takes-cells.md): Looking at a backup took the live gate's cells
- [066-resent-resume](066-resent-resume.md): A resent `resume` also ended a restore's pause
- [067-event-indexes-reused](067-event-indexes-reused.md): A restore gave old indexes to new events
- [216-restore-loses-pause-or-failure](216-restore-loses-pause-or-failure.md): A restore lost a confirmed pause, or forgot a failure on a widened diff
- [217-store-and-refs-go-back](217-store-and-refs-go-back.md): A withdrawn change landed after the store and the gate's refs went back together
- [221-backup-replaces-live-gate](221-backup-replaces-live-gate.md): A backup that was started for a look took the branch from the live gate
- [k03-k48-restores-and-the-store](k03-k48-restores-and-the-store.md): The known limits of restores and the store
- [new-backup-newer-by-approval](new-backup-newer-by-approval.md): Refs that lacked only an approval or an order passed for current (0.4.0)
- [new-confirm-ends-freeze](new-confirm-ends-freeze.md): Confirming changes ended a freeze, and a dry run's restore got stuck (0.4.0)
- [new-dry-run-copies-lfs](new-dry-run-copies-lfs.md): A dry run copied a fork's LFS content to the origin (0.4.0)
- [new-failure-forgotten-by-procedures](new-failure-forgotten-by-procedures.md): A restore, a take-over and the upgrade each forgot a failure (0.4.0)
- [new-intact-refs-called-stale](new-intact-refs-called-stale.md): An outside move of main made intact refs look stale (0.4.0)
- [new-later-changes-owe-a-push](new-later-changes-owe-a-push.md): After a restore, one good change after another paused the gate (0.4.0)
- [new-pull-hides-merges](new-pull-hides-merges.md): After a `git pull` and push, a restore without the gate's refs lost merges (0.4.0)
- [new-restore-changes-verdict](new-restore-changes-verdict.md): A restore lost an approval, and changed three kinds of verdict (0.4.0)
- [new-restore-garbles-figures](new-restore-garbles-figures.md): A restore garbled waits, projects and trends (0.4.0)
- [new-restore-guess-blames](new-restore-guess-blames.md): A restore failed a good change for a landing that no build of it had shown (0.4.0)
- [new-restore-leads](new-restore-leads.md): Six ways in which a restore or an old store went wrong (0.4.0)
- [new-revision-lost-in-push](new-revision-lost-in-push.md): A failure's last explanation could be missing after a restore (0.4.0)
- [new-take-over-ends-a-pause](new-take-over-ends-a-pause.md): A take-over ended an admin's pause (0.4.0)
- [new-restore-hides-a-shown-ending](new-restore-hides-a-shown-ending.md): A restore hid a withdrawal that had been acknowledged, and moved the time of a landing (0.5.0)
- [new-restore-trusts-old-declaration](new-restore-trusts-old-declaration.md): A restore went by the backup's `runs_all_tests`, and a broken change landed (0.5.0)
- [new-copy-passes-for-live-gate](new-copy-passes-for-live-gate.md): A copy passed for the live gate, by a copied lease or one leftover address (0.6.0)
- [new-drain-lost-at-second-restore](new-drain-lost-at-second-restore.md): A second restore lost a stopped gate's drain (0.6.0)
- [new-drain-lost-in-new-store](new-drain-lost-in-new-store.md): A restore into a new store lost a stopped gate's drain (0.6.0)
- [new-ended-pause-returns](new-ended-pause-returns.md): A restore brings back a pause that has ended (0.6.0)
- [new-held-withdrawal-dropped](new-held-withdrawal-dropped.md): A held withdrawal was dropped if the leader changed just after a catch-up (0.6.0)
- [new-held-withdrawal-of-unknown-id](new-held-withdrawal-of-unknown-id.md): A held withdrawal of an unknown id was dropped, or hit a later change (0.6.0)
- [new-late-failure-after-a-restore](new-late-failure-after-a-restore.md): After a restore or a take-over, a CI's late failure caused no pause (0.6.0)
- [new-late-take-over](new-late-take-over.md): A late copy of `take-over` replaced the live gate (0.6.0)
- [new-merges-lost-in-a-dry-run](new-merges-lost-in-a-dry-run.md): Merges that the host lost during a dry run passed for a forced push (0.6.0)
- [new-old-review-after-a-restore](new-old-review-after-a-restore.md): After a take-over or a restore, a review that had not counted landed its pull request (0.6.0)
- [new-old-store-outgrows-origin](new-old-store-outgrows-origin.md): An old store passed for current after a restart in an outage (0.6.0)
- [new-reordering-hides-orders](new-reordering-hides-orders.md): A restore lost the admins' orders if an urgent child had ended since the backup (0.6.0)
- [new-replaced-copy-takes-branch-back](new-replaced-copy-takes-branch-back.md): A replaced gate took the branch back when its link healed (0.6.0)
- [new-replaced-gate-answers](new-replaced-gate-answers.md): A replaced gate answered from its stale store while the origin was away (0.6.0)
- [new-restore-forgets-patch](new-restore-forgets-patch.md): A restore forgot a failed change's patch (0.6.0)
- [new-restore-led-by-an-old-standby](new-restore-led-by-an-old-standby.md): A withdrawn change landed after a restore that an old standby led (0.6.0)
- [new-restore-revives-ci-build](new-restore-revives-ci-build.md): A restore brought an ended build of a CI back to life (0.6.0)
- [new-stray-pin-at-a-restore](new-stray-pin-at-a-restore.md): At a restore, the late pin of an unanswered approval outranked a later change (0.6.0)
- [new-take-over-merges-every-squash](new-take-over-merges-every-squash.md): A take-over merged another gate's last 2,000 squashes again (0.6.0)
- [new-take-over-owes-no-main](new-take-over-owes-no-main.md): After a take-over, no build could start (0.6.0)
- [new-uncompared-store-answers](new-uncompared-store-answers.md): A leader answered from a store that it had never compared with the origin (0.6.0)
- [295-restore-overturns-a-confirmed-verdict](295-restore-overturns-a-confirmed-verdict.md): A restore of a day-old backup overturned a confirmed verdict
- [296-restore-withdraws-in-doubt](296-restore-withdraws-in-doubt.md): A restore with one coordinator down withdrew every pending verdict's change
- [297-restore-drops-a-returned-child](297-restore-drops-a-returned-child.md): A restore dropped a queued child that had returned
- [298-late-request-after-a-restore](298-late-request-after-a-restore.md): After a restore, a late request undid a withdrawal
- [299-restore-loses-an-appeals-list-and-jobs](299-restore-loses-an-appeals-list-and-jobs.md): A restore ended the appeals whose quarantine list or jobs the backup lacked
- [300-overturn-never-pushed](300-overturn-never-pushed.md): An overturn that its leader did not push never reached the origin
- [266-dry-run-confirms-a-withdrawal](266-dry-run-confirms-a-withdrawal.md): A dry run confirmed a withdrawal, and the change landed after a restore
- [new-dry-run-mute-without-origin](new-dry-run-mute-without-origin.md): A dry run's new leader gave no answers while the origin was away
- [new-restore-forgets-an-open-question](new-restore-forgets-an-open-question.md): With Gitea, a restore landed a cancelled pull request
- [new-restore-forgets-a-queued-trees-failures](new-restore-forgets-a-queued-trees-failures.md): A restore forgot the failures of a queued tree
- [new-restore-runs-a-cancelled-try](new-restore-runs-a-cancelled-try.md): A try that was cancelled after the backup ran after a restore
- [new-restore-confirms-out-of-order](new-restore-confirms-out-of-order.md): After a restore, a verdict was confirmed on steps that were out of order
- [new-archived-twice](new-archived-twice.md): A change was archived twice, which ended the leader's term

## Upgrades

- [new-renamed-field-under-one-protocol](new-renamed-field-under-one-protocol.md): A renamed field stopped a gate that was upgraded from 0.7.0 (0.8.0)
Roll-backs and pools of mixed releases [ended with 0.7.0](../one-protocol.md).

- [059-endings-before-upgrade](059-endings-before-upgrade.md): A take-over lost the endings from before an upgrade from 0.1.0
- [060-install-under-workers](060-install-under-workers.md): Upgrading as written failed a good change
- [062-roll-back-to-0-1](062-roll-back-to-0-1.md): The roll-back to 0.1.0 lost a queued change, and called a merged one withdrawn
- [214-roll-back-after-ladder](214-roll-back-after-ladder.md): The roll-back to 0.4.0 never caught up once a ladder's build had decided a change
- [new-restore-fails-relanding](new-restore-fails-relanding.md): After an upgrade, a restore failed a change that landed forced-off work again on purpose (0.4.0)
- [new-roll-back-drops-approval](new-roll-back-drops-approval.md): A roll-back dropped a parent that was approved again (0.4.0)
- [new-unit-variables-and-old-confirm](new-unit-variables-and-old-confirm.md): Jobs inherited the unit's settings, and `--confirm` ended an old leader's freeze (0.4.0)
- [new-upgrade-brings-back-forced-off](new-upgrade-brings-back-forced-off.md): A top that was queued across the upgrade brought back its forced-off bottom (0.4.0)
- [new-upgraded-dry-run-keeps-nothing](new-upgraded-dry-run-keeps-nothing.md): An upgraded dry run kept no copy of the commits that it had queued (0.4.0)
- [new-old-worker-repeats-run](new-old-worker-repeats-run.md): An old worker started a job twice under one `TOLLGATE_RUN` (0.6.0)
- [new-roll-back-loses-only-pause](new-roll-back-loses-only-pause.md): A roll-back lost the only pause in force (0.6.0)
- [new-roll-back-unsets-variables](new-roll-back-unsets-variables.md): After a roll-back, a job tested nothing (0.6.0)

## The store

- [065-member-at-new-host](065-member-at-new-host.md): Replacing a member at a new host stopped the store
- [125-no-leader-on-a-slow-link](125-no-leader-on-a-slow-link.md): On a slow or lossy link, one restart left no leader
- [127-slow-store-untold](127-slow-store-untold.md): A slow store held merging up, and `status` did not say so
- [new-dial-given-up](new-dial-given-up.md): A store member logged a traceback when another gave up a dial (0.4.0)
- [new-one-bad-etcd-disk](new-one-bad-etcd-disk.md): One flipped bit on one etcd member's disk landed a withdrawn change (0.4.0)
- [new-damaged-store-refused-a-restore](new-damaged-store-refused-a-restore.md): A damaged store asked for a restore, and refused it (0.6.0)
- [new-two-machines-one-member](new-two-machines-one-member.md): Two live machines behind one member's name lose a confirmed write (0.6.0)
- [new-wrong-backup-in-outage](new-wrong-backup-in-outage.md): A short loss of quorum let another gate's backup wipe the store (0.6.0)

## Leadership

- [085-main-moved-too-large](085-main-moved-too-large.md): One move of main outgrew a row, and killed every leader
- [086-slow-origin-no-leader](086-slow-origin-no-leader.md): With a slow origin, every new leader resigned
- [087-work-outlasts-lease](087-work-outlasts-lease.md): Work that outlasted the lease deposed every leader in turn
- [088-one-input-ends-every-term](088-one-input-ends-every-term.md): One accepted input ended every term
- [089-full-disk-kills-node](089-full-disk-kills-node.md): A full disk made logging raise, which ended the process
- [090-sick-leader-keeps-leading](090-sick-leader-keeps-leading.md): A leader with a full disk, or that nobody could connect to, kept leading
- [094-healthz-without-store](094-healthz-without-store.md): An idle leader's /healthz was 200 after the store had died
- [new-leader-loses-large-packets](new-leader-loses-large-packets.md): A leader whose large packets were lost kept leading (0.4.0)
- [new-leader-may-not-push](new-leader-may-not-push.md): A leader that could fetch but not push kept leading (0.4.0)
- [new-starved-leader](new-starved-leader.md): A leader without the memory for one merge stopped the queue (0.6.0)
- [new-wait-for-swallows-a-cancellation](new-wait-for-swallows-a-cancellation.md): A leader's term could not end while the bridge waited for the store (0.8.0)
- [275-stack-of-pull-requests-hangs-the-leader](275-stack-of-pull-requests-hangs-the-leader.md): Confirming the failure of a stack of 32 pull requests hung the leader
- [276-urgent-stack-fells-every-leader](276-urgent-stack-fells-every-leader.md): The landing of a deep, urgent stack felled one leader after another
- [277-deep-stack-stalls-the-leader](277-deep-stack-stalls-the-leader.md): Confirming the failure of a deep stack's bottom felled one leader after another
- [280-archive-damaged-twice](280-archive-damaged-twice.md): A leader whose copy of the archive was damaged twice gave 503 for ten minutes

## Checkouts, LFS and submodules

- [069-checkout-keeps-owner](069-checkout-keeps-owner.md): A reused checkout kept an earlier job's owner
- [070-mapped-edit-stays](070-mapped-edit-stays.md): On tmpfs, an edit through mmap stayed in later checkouts
- [072-dropped-content-lands](072-dropped-content-lands.md): Content that its server had dropped still landed
- [077-expired-login](077-expired-login.md): The operator's expired login failed a good change
- [082-cache-only-grows](082-cache-only-grows.md): A machine's cache grew until the disk was full
- [084-checkout-differs-from-clone](084-checkout-differs-from-clone.md): A checkout differed from a clone in three corners
- [109-file-times](109-file-times.md): A stale generated file landed
- [110-origin-is-the-change](110-origin-is-the-change.md): A job that asked its remote for the default branch checked nothing
- [111-base-content-missing](111-base-content-missing.md): A job could compare with its base only where the cache happened to have it
- [162-shared-checkout-passes-broken-change](162-shared-checkout-passes-broken-change.md): A shared checkout passed a broken change
- [163-shared-checkout-cannot-rename](163-shared-checkout-cannot-rename.md): A job could not rename a folder of a shared checkout
- [164-shared-checkout-hides-scripts](164-shared-checkout-hides-scripts.md): A shared checkout hid the job's scripts from its worker
- [165-shared-checkout-and-old-workers](165-shared-checkout-and-old-workers.md): A shared checkout and one old machine stopped the queue
- [k15-damaged-base-blob](k15-damaged-base-blob.md): A damaged blob of the base could mislead a job's diff
- [new-checkout-keeps-flags](new-checkout-keeps-flags.md): A reused checkout kept a folder's flags and its time (0.4.0)
- [new-slow-or-undelivering-server](new-slow-or-undelivering-server.md): Two more kinds of server held the queue for ever (0.4.0)
- [new-tree-fits-nowhere](new-tree-fits-nowhere.md): A change that fitted on no disk held the queue (0.4.0)
- [new-layer-changed-from-outside](new-layer-changed-from-outside.md): A shared checkout was trusted for ever (0.5.0)
- [new-tree-given-up-too-soon](new-tree-given-up-too-soon.md): Builds were lost when their tree could not be made at once (0.5.0)

## Jobs and their sandbox

- [new-seal-has-routes-of-its-own](new-seal-has-routes-of-its-own.md): A seal had routes that the machine lacked, and refuses late (0.8.0)
The tracer and the watches of ports and homes have since given way to [sealed jobs](../sealed-jobs.md).

- [068-neighbours-server](068-neighbours-server.md): A job tested its neighbour's server
- [071-cache-behind-link](071-cache-behind-link.md): A linked cache broke git in every job
- [073-files-left-in-home](073-files-left-in-home.md): A job left files that the gate then ran or read
- [076-tight-disk](076-tight-disk.md): A tight disk failed good changes
- [078-port-restart-loop](078-port-restart-loop.md): A test that bound its own port again was restarted for ever
- [079-frozen-worker-keeps-port](079-frozen-worker-keeps-port.md): A frozen worker kept its turn at a port
- [081-full-disk-never-freed](081-full-disk-never-freed.md): A disk that a job had filled was never freed
- [083-isolation-fails-good-jobs](083-isolation-fails-good-jobs.md): Isolation failed good jobs
- [112-not-told-that-it-is-ci](112-not-told-that-it-is-ci.md): A job was not told that it is CI
- [113-job-switches-account](113-job-switches-account.md): A test that dropped root could not reach its checkout
- [114-control-is-another-job](114-control-is-another-job.md): A control was another job than the build it was compared with
- [117-root-in-a-user-namespace](117-root-in-a-user-namespace.md): In a rootless container, a job could not delete a folder of its home
- [119-no-sigterm](119-no-sigterm.md): A cancelled job kept its lock
- [120-tolerated-test-named](120-tolerated-test-named.md): The verdict named a tolerated or retried test
- [166-whole-run-replays-short-run](166-whole-run-replays-short-run.md): A whole run replayed a short run's pass
- [167-plugin-in-inner-pytest](167-plugin-in-inner-pytest.md): The pytest plugin printed into a test's own pytest
- [168-status-0-after-a-signal](168-status-0-after-a-signal.md): A job that answered SIGTERM with status 0 passed
- [169-second-start-skips-tests](169-second-start-skips-tests.md): A second start skipped the tests that the first had taken
- [170-pass-on-anothers-leftovers](170-pass-on-anothers-leftovers.md): A change passed on what a failed one had left
- [171-lock-in-the-home](171-lock-in-the-home.md): A lock in the home kept nobody out
- [172-replays-and-their-likeness](172-replays-and-their-likeness.md): A printed line turned main red, and a hidden replay passed a control
- [173-unrelated-full-disk](173-unrelated-full-disk.md): An unrelated disk excused every failure
- [174-job-stops-its-worker](174-job-stops-its-worker.md): A job that sent its worker SIGTERM was retried without end
- [175-short-run-with-no-test](175-short-run-with-no-test.md): A short run of Go passed with no test
- [k21-k30-k34-k35-k51-k53-k56-limits-of-jobs](k21-k30-k34-k35-k51-k53-k56-limits-of-jobs.md): Known limits of jobs that were tried again, and stay
- [new-build-starts-twice](new-build-starts-twice.md): A build that started twice could skip tests of a shared queue (0.4.0)
- [new-cached-control](new-cached-control.md): A control replayed a cached pass (0.4.0)
- [new-clearing-up-times-out](new-clearing-up-times-out.md): A job that had passed was reported as timed out (0.4.0)
- [new-free-ports-restart-jobs](new-free-ports-restart-jobs.md): Suites that pick free ports were restarted for nothing (0.4.0)
- [new-gate-linked-to-a-cache](new-gate-linked-to-a-cache.md): A job could change the gate's Python through uv's cache (0.4.0)
- [new-helper-hides-system-python](new-helper-hides-system-python.md): A credential helper in a virtual environment hid the system's Python from jobs (0.4.0)
- [new-job-user-umask](new-job-user-umask.md): With a job user and a strict umask, no build ran (0.4.0)
- [new-job-users-home-lasts](new-job-users-home-lasts.md): With `--job-user`, a broken change passed on what an earlier job had installed (0.4.0)
- [new-junit-glob](new-junit-glob.md): A `junit` glob that could match no report was taken without a word (0.4.0)
- [new-last-line-unread](new-last-line-unread.md): A job's last line could go unread, so its failure pattern was missed (0.4.0)
- [new-lock-in-the-home](new-lock-in-the-home.md): A lock in the home kept no other job out (0.4.0)
- [new-no-memfd-in-conda](new-no-memfd-in-conda.md): No job ran under Conda's Python (0.4.0)
- [new-out-of-memory](new-out-of-memory.md): A job that was killed for its neighbours' memory had failed its tests (0.4.0)
- [new-roots-folders-in-the-jobs-home](new-roots-folders-in-the-jobs-home.md): A root worker left folders in the job account's home that jobs could not write in (0.4.0)
- [new-sandbox-meets-a-deletion](new-sandbox-meets-a-deletion.md): A sandbox failed to start while another gate's folder was being deleted (0.4.0)
- [new-setsid-under-job-control](new-setsid-under-job-control.md): No job's status came back if the shell had job control (0.4.0)
- [new-short-temporary-folder](new-short-temporary-folder.md): A `/tmp` that was short before a job failed a good change (0.4.0)
- [new-stray-with-reused-id](new-stray-with-reused-id.md): A stray process could outlive the search for it (0.4.0)
- [new-unreadable-calls](new-unreadable-calls.md): Turns at a port were off in silence if the worker could not read its job's memory (0.4.0)
- [new-job-moves-its-cache](new-job-moves-its-cache.md): A job that chose its own cache had its controls replayed (0.5.0)
- [new-other-accounts-in-and-out](new-other-accounts-in-and-out.md): A job's other account could not run git, and outsiders could read an idle checkout (0.5.0)
- [new-second-job-of-another-account](new-second-job-of-another-account.md): With `--job-user`, a worker could run only one job (0.5.0)
- [new-stopped-job-cannot-call](new-stopped-job-cannot-call.md): A job that was started again could not give back its lock (0.5.0)
- [new-note-names-a-mount](new-note-names-a-mount.md): A lost build's note named a file that the job had not written (0.6.0)
- [new-own-signal-taken-for-outsiders](new-own-signal-taken-for-outsiders.md): A job's own signal lost every build (0.6.0)
- [new-shards-wait-in-turn](new-shards-wait-in-turn.md): Shards that wait for each other ran in turn, and turned main red (0.6.0)
- [new-signal-to-a-stranger](new-signal-to-a-stranger.md): A signal to a stranger lost a job's build (0.7.0)
- [new-uv-keeps-a-folders-wheel](new-uv-keeps-a-folders-wheel.md): A change passed on the wheel that an earlier job had built for uv (0.7.0)
- [new-npm-keeps-the-trees-tarball](new-npm-keeps-the-trees-tarball.md): A change to a tarball in the tree passed on npm's copy of the old one (0.7.0)
- [new-compiler-cache-misses-a-header](new-compiler-cache-misses-a-header.md): A change that added a header passed on ccache's old object (0.7.0)
- [new-sccache-servers-share-a-folder](new-sccache-servers-share-a-folder.md): Several servers of sccache shared one folder (0.7.0)
- [new-link-local-address-refused](new-link-local-address-refused.md): A sealed job could not reach a link-local IPv6 address (0.7.0)
- [new-keepalives-never-leave](new-keepalives-never-leave.md): A sealed job's TCP keepalives never left the machine (0.7.0)
- [new-lent-cache-outlives-a-crash](new-lent-cache-outlives-a-crash.md): A lent cache was used again after a crash (0.7.0)
- [new-maven-hashes-the-repository](new-maven-hashes-the-repository.md): The pruning would not know a repository under a newer Maven (0.7.0)
- [new-bun-keeps-the-trees-tarball](new-bun-keeps-the-trees-tarball.md): A change to a tarball in the tree passed on Bun's copy of the old one (0.7.0)
- [282-gos-shared-build-cache](282-gos-shared-build-cache.md): Go's shared build cache landed a broken header, or made a good main red
- [283-caches-of-ccache-pip-cargo-bun](283-caches-of-ccache-pip-cargo-bun.md): A broken change landed on what another job had left for ccache, pip, Cargo or Bun
- [284-caches-of-uv-maven-npm](284-caches-of-uv-maven-npm.md): A broken change landed on what another job had left for uv, Maven or npm
- [285-spoiled-lent-cache](285-spoiled-lent-cache.md): A power loss, a link or a dead worker's job spoiled a lent cache
- [286-cache-behind-two-links](286-cache-behind-two-links.md): A job could not write a cache that lay behind two links
- [287-hidden-engine-skips-tests](287-hidden-engine-skips-tests.md): Docker was hidden without a word, so its tests were skipped and a break landed
- [288-job-tests-the-operators-clone](288-job-tests-the-operators-clone.md): With an editable install, jobs tested the operator's clone
- [new-other-clones-are-swapped-too-eagerly](new-other-clones-are-swapped-too-eagerly.md): The fix for editable installs broke jobs that had none (0.8.0)
- [290-venv-in-tmp](290-venv-in-tmp.md): A virtual environment in `/tmp` silently became its base Python
- [289-only-the-last-line-counts](289-only-the-last-line-counts.md): In a job of several lines, only the last could fail it
- [293-quarantine-excuses-too-much](293-quarantine-excuses-too-much.md): A quarantine excused a broken teardown, or switched off other tests
- [294-quarantine-recipes](294-quarantine-recipes.md): The quarantine's recipes for Bazel and Gradle failed ordinary jobs
- [322-service-out-of-reach](322-service-out-of-reach.md): A service behind a NAT rule, or on a late abstract socket, was out of reach
- [323-network-lacks-settings-and-addresses](323-network-lacks-settings-and-addresses.md): A job's network lacked the machine's settings and addresses
- [324-relay-runs-out](324-relay-runs-out.md): Many lookups or connections exhausted the relay
- [325-udp-differs](325-udp-differs.md): UDP differed in a seal
- [326-relay-drops-what-a-call-carries](326-relay-drops-what-a-call-carries.md): The relay dropped the caller's address, passed descriptors and keepalive
- [new-quarantine-without-a-file](new-quarantine-without-a-file.md): An edit of a quarantined test's own file was excused, if that file spelled no part of its name
- [332-failing-try-is-lost](332-failing-try-is-lost.md): A failing try reads as `lost` on a tight disk (open)

## Secrets and access

- [074-secrets-reach-jobs](074-secrets-reach-jobs.md): A job inherited a password, and read a stopped gate's token
- [075-borrowed-login](075-borrowed-login.md): Any author could have the gate's login fetch a private repository
- [118-jobs-own-secret](118-jobs-own-secret.md): A job's own secret was posted on the pull request
- [126-erased-login](126-erased-login.md): One 401 erased the account's stored password
- [194-marked-secrets-reach-the-log](194-marked-secrets-reach-the-log.md): Secrets that the manual says are masked reached the log
- [195-secret-from-a-file](195-secret-from-a-file.md): A secret from a file reached the log, and so the pull request
- [196-cloud-logins](196-cloud-logins.md): A job read the account's logins for clouds and clusters
- [197-other-accounts](197-other-accounts.md): Any local account read the source and the logs, and pushed to the server of `up`
- [301-connection-strings-reach-a-try](301-connection-strings-reach-a-try.md): A try got the passwords in connection strings, and the log showed some
- [302-try-gets-a-withheld-secret](302-try-gets-a-withheld-secret.md): A try got a withheld secret after a restore, or after `up` had dropped its gate's table
- [303-secret-of-another-job](303-secret-of-another-job.md): A secret that one job named was unguarded in the others
- [304-second-mount-shows-secrets](304-second-mount-shows-secrets.md): A job read the admin's token and `~/.ssh` through a second mount of the same disk
- [305-sockets-and-logins-in-a-trys-reach](305-sockets-and-logins-in-a-trys-reach.md): A try reached sockets on a read-only volume, tokens under `/usr`, and the logins of Docker and conda
- [306-tokens-that-the-mask-missed](306-tokens-that-the-mask-missed.md): The log showed a token from a sealed job's own file, from a renewed file, or in a common encoding
- [310-shortened-token](310-shortened-token.md): The log showed most of a token that pytest had shortened
- [n45-n46-secrets-that-nothing-names](n45-n46-secrets-that-nothing-names.md): A secret that nothing names reaches the log
- [k31-credentials-missed](k31-credentials-missed.md): A job could read credentials that the hiding missed
- [new-credentials-elsewhere](new-credentials-elsewhere.md): A job read listed credentials that were not in their usual place (0.4.0)
- [new-job-user-sees-credentials](new-job-user-sees-credentials.md): With a job user, only their modes kept the worker's credentials from jobs (0.4.0)
- [new-unreadable-token-file](new-unreadable-token-file.md): A token file that was unreadable for a moment ended every node (0.4.0)
- [new-secret-from-a-file](new-secret-from-a-file.md): A secret that a job read from a file was posted (0.5.0)
- [new-bare-header-unmasked](new-bare-header-unmasked.md): A header's secret reached the log if no space followed its colon (0.6.0)
- [new-deleted-folder-comes-back-open](new-deleted-folder-comes-back-open.md): A node made its deleted folder again, open to every account (0.6.0)
- [new-known-secrets-crowd-out-traced](new-known-secrets-crowd-out-traced.md): A worker with many secrets did not learn those that a job traced (0.6.0)
- [new-lock-of-up-readable](new-lock-of-up-readable.md): Another account could hold the lock of `up` (0.6.0)
- [new-list-of-urls-unmasked](new-list-of-urls-unmasked.md): The passwords in a list of URLs were not masked (0.7.0)
- [new-masked-path-hides-its-file](new-masked-path-hides-its-file.md): A fetched secret leaks if the path of its file is masked too (0.6.0)
- [new-masks-erase-a-log](new-masks-erase-a-log.md): The masks erased a log that the job had written (0.6.0)
- [new-masks-stop-learning](new-masks-stop-learning.md): The masks stopped learning, and missed three forms of trace (0.6.0)
- [new-slow-masks](new-slow-masks.md): A job's output could stall its worker in the masks (0.6.0)
- [new-unreadable-file-keeps-tokens](new-unreadable-file-keeps-tokens.md): A token stayed valid for good if its new file could not be read (0.6.0)
- [new-unreadable-token-ends-worker](new-unreadable-token-ends-worker.md): A token file that was unreadable for a moment ended the worker (0.6.0)

## The pool, cells and workers

- [317-dead-mount-freezes-workers](317-dead-mount-freezes-workers.md): A dead mount that no job used froze every worker of the machine
- [318-side-build-fills-its-machine](318-side-build-fills-its-machine.md): A try that filled its machine stopped the queue, or failed a good change
- [320-frozen-reaper-holds-the-queue](320-frozen-reaper-holds-the-queue.md): A frozen reaper held the queue, while its worker counted as live
- [321-wait-for-a-turn-reads-as-running](321-wait-for-a-turn-reads-as-running.md): A job that waited for another gate's job read as running
- [091-sick-cell-keeps-workers](091-sick-cell-keeps-workers.md): A cell that was cut off, or had a full disk, kept its workers
- [092-second-process-takes-name](092-second-process-takes-name.md): With two cells, a second process took a worker's name
- [093-hang-repeats-on-one-machine](093-hang-repeats-on-one-machine.md): A hang was retried on the same machine, once for each of its workers
- [k28-k50-machines-and-memory](k28-k50-machines-and-memory.md): K28 and K50: judging machines, and resources that grow
- [new-drain-after-failover](new-drain-after-failover.md): A drain just after a failover was told that its machine did not exist (0.4.0)
- [new-one-refusal-stops-a-machine](new-one-refusal-stops-a-machine.md): One restarted worker could stop all of its machine's (0.4.0)
- [new-worker-loses-large-packets](new-worker-loses-large-packets.md): Workers stayed on a cell whose way to them lost large packets (0.4.0)
- [new-a-tmpfs-was-refused-as-a-folder](new-a-tmpfs-was-refused-as-a-folder.md): A worker refused a tmpfs of its own as its folder (0.6.0)
- [new-cell-shuts-job-user-out](new-cell-shuts-job-user-out.md): A cell's restart shut `job_user` out of a worker's folder (0.6.0)
- [new-copying-links-cut-short](new-copying-links-cut-short.md): A killed worker never finishes copying its linked files (0.6.0)
- [new-killed-while-unsharing](new-killed-while-unsharing.md): A worker that was killed left its installation linked to a cache (0.6.0)
- [new-workers-damage-their-installation](new-workers-damage-their-installation.md): Workers that started together damaged their own installation (0.6.0)
- [new-batch-too-large-for-a-cell](new-batch-too-large-for-a-cell.md): A batch of orders could be larger than a cell takes

## Several gates

- [029-another-gates-trailer](029-another-gates-trailer.md): A gate named its own innocent change for another gate's landing
- [189-cancel-in-another-repository](189-cancel-in-another-repository.md): A `/cancel` in one repository withdrew another's pull request
- [190-gate-loses-its-forge](190-gate-loses-its-forge.md): A second gate silently had no forge
- [200-linked-cache](200-linked-cache.md): Two repositories' jobs shared a cache that lay behind two links
- [201-second-gate-selects-no-tests](201-second-gate-selects-no-tests.md): The manual's job ran no test on a second gate
- [202-gate-name-reused](202-gate-name-reused.md): A reused name landed approvals in another repository
- [203-paused-gate-holds-the-pool](203-paused-gate-holds-the-pool.md): A paused gate kept the idle pool from the others
- [204-other-gates-checkout-fills-disk](204-other-gates-checkout-fills-disk.md): Another gate's idle checkout failed a good change
- [205-first-gate-sighup](205-first-gate-sighup.md): SIGHUP for the first `[[gates]]` table killed every coordinator
- [206-share-on-barred-machine](206-share-on-barred-machine.md): A gate's part lay idle on the machine that its retry avoids
- [207-drain-other-gates](207-drain-other-gates.md): Other gates started builds on a drained machine
- [208-labels-and-a-move-to-ci](208-labels-and-a-move-to-ci.md): Gates held workers that another gate needed
- [209-procedures-under-gates](209-procedures-under-gates.md): Two procedures failed under `[[gates]]`
- [210-front-and-its-gates](210-front-and-its-gates.md): The front said that a gate was starting when it was not
- [new-both-give-a-machine-up](new-both-give-a-machine-up.md): Two gates that wanted one busy machine both gave it up (0.6.0)
- [new-deadly-change-pauses-another-gate](new-deadly-change-pauses-another-gate.md): One gate's deadly change paused another gate (0.6.0)
- [new-frozen-through-a-restore](new-frozen-through-a-restore.md): A coordinator that was frozen through one gate's restore never served that gate again (0.6.0)
- [new-hint-names-no-default-gate](new-hint-names-no-default-gate.md): The gate's own hint ended another gate's freeze (0.6.0)
- [new-inherited-max-builds](new-inherited-max-builds.md): Each gate took the whole of an inherited `ci.max_builds` (0.6.0)
- [new-other-repositorys-caches](new-other-repositorys-caches.md): Another repository's home caches filled the disk, and a good change failed (0.6.0)
- [new-removed-gate-counts-as-gated](new-removed-gate-counts-as-gated.md): A removed gate's branch counted as gated for good (0.6.0)
- [new-seclusion-beside-idle-machine](new-seclusion-beside-idle-machine.md): A build waited for another gate's job beside an idle machine (0.6.0)
- [new-upgrade-locks-out-a-gate](new-upgrade-locks-out-a-gate.md): The upgrade locked a second gate out of the origin that `up` serves (0.6.0)
- [new-try-lost-to-another-gate](new-try-lost-to-another-gate.md): A try was lost because other gates won its workers (0.7.0)

## Sign-in

- [new-userinfo-down-at-sign-in](new-userinfo-down-at-sign-in.md): One outage of userinfo let a locked account keep its rights (0.8.0)
- [new-take-over-signs-out-its-admin](new-take-over-signs-out-its-admin.md): A take-over told its own admin only that their sign-in was refused (0.8.0)
- [198-chosen-username](198-chosen-username.md): Someone who chose another's address as their user name could withdraw that person's changes
- [232-providers-habits](232-providers-habits.md): Sign-in failed with the habits of common providers
- [240-sign-out-leaves-tabs](240-sign-out-leaves-tabs.md): Signing out did not end the sign-in
- [254-sign-out-at-a-stopped-gate](254-sign-out-at-a-stopped-gate.md): Signing out on a stopped gate's page left the sign-in valid
- [new-logout-leaves-a-session](new-logout-leaves-a-session.md): `logout` left a session under another address (0.6.0)
- [new-lookalike-address](new-lookalike-address.md): An address with the Kelvin sign withdrew another person's change (0.6.0)
- [new-namesake-withdraws](new-namesake-withdraws.md): A signed-in person withdrew a namesake's change (0.6.0)
- [307-removed-person-keeps-rights](307-removed-person-keeps-rights.md): A removed person kept their rights, since every odd answer passed for an outage
- [308-restore-undoes-a-sign-out](308-restore-undoes-a-sign-out.md): A restore undid a sign-out
- [309-sign-ins-cut-short](309-sign-ins-cut-short.md): Sign-ins that had worked were refused or cut short by Keycloak, Entra ID, Google and Dex
- [n50-last-answer-stands-for-good](n50-last-answer-stands-for-good.md): In an outage of the provider, its last answer stood for the whole session
- [new-removed-person-stays-signed-in](new-removed-person-stays-signed-in.md): A person whom the provider removes stays signed in (0.6.0)
- [new-signed-out-reads-in-a-stall](new-signed-out-reads-in-a-stall.md): A signed-out session could read while the store stalled (0.6.0)
- [new-signed-out-session-reads](new-signed-out-session-reads.md): A signed-out session could still read (0.6.0)

## Webhooks

- [211-webhook-ids-of-old-gates](211-webhook-ids-of-old-gates.md): Gates shared webhook ids
- [230-pause-behind-freeze-not-posted](230-pause-behind-freeze-not-posted.md): Webhooks hid the gate's own pause behind an admin's
- [231-webhook-repeats-after-200](231-webhook-repeats-after-200.md): A webhook that got 200 with a slow body was repeated for ever
- [new-take-over-drops-undelivered](new-take-over-drops-undelivered.md): A take-over drops the endings that the old gate had not delivered to a webhook (0.6.0)
- [new-webhook-address-not-as-written](new-webhook-address-not-as-written.md): A webhook's address was not used as written (0.6.0)
- [new-webhooks-after-take-over](new-webhooks-after-take-over.md): Webhooks told of an inherited pause under a new id, and of a refusal late (0.6.0)

## Status, the report and the dashboard

- [105-status-hides-reason](105-status-hides-reason.md): `status` hid the reason after a restore
- [106-clearing-time](106-clearing-time.md): The backlog's clearing time contradicted its own rates
- [107-a-changes-page](107-a-changes-page.md): A change's page said things that were not true
- [108-report-and-plot](108-report-and-plot.md): The report, the plot and a pause's text misled
- [235-ended-pause-explains-nothing](235-ended-pause-explains-nothing.md): The report laid a pause's wait at rebuilds once it had ended
- [235-pause-laid-at-rebuilds](235-pause-laid-at-rebuilds.md): The report laid a pause's wait at rebuilds
- [236-pages-name-no-gate](236-pages-name-no-gate.md): Pages and dialogs named no gate
- [237-backlog-and-countdown](237-backlog-and-countdown.md): The backlog's trend and a suspect's countdown misled
- [238-red-main-advises-withdrawal](238-red-main-advises-withdrawal.md): A red main's pause advised a useless withdrawal
- [241-page-at-another-name](241-page-at-another-name.md): A page whose coordinator died said that no coordinator answers
- [242-authors-link-and-retry-advice](242-authors-link-and-retry-advice.md): An author's link listed others, and a landed retry still advised a retry
- [255-flakes-in-controls](255-flakes-in-controls.md): A test that flaked in controls was not listed
- [256-main-is-another-branch](256-main-is-another-branch.md): A gate of another branch spoke of main, and hid a mistyped job
- [257-small-faults-of-the-page](257-small-faults-of-the-page.md): Five small faults of the dashboard
- [new-hidden-endings-counted](new-hidden-endings-counted.md): `report` and `trends` counted endings that were not yet shown (0.4.0)
- [new-index-after-two-restores](new-index-after-two-restores.md): After two restores, `search` and `report` lacked changes for good (0.4.0)
- [new-search-misses-full-ref](new-search-misses-full-ref.md): `search` missed a ref as `show` prints it (0.4.0)
- [new-short-outage-listed-as-flakes](new-short-outage-listed-as-flakes.md): A short outage was listed as proven flakes (0.4.0)
- [new-total-counts-twice](new-total-counts-twice.md): A listing counted a change twice if it ended meanwhile (0.4.0)
- [new-dashboard-behind-plain-proxy](new-dashboard-behind-plain-proxy.md): The dashboard's buttons failed behind a plain-HTTP proxy (0.6.0)
- [new-dashboard-request-held-back](new-dashboard-request-held-back.md): A request of the dashboard that a proxy held back undid a later order (0.6.0)
- [new-status-shows-backups-main](new-status-shows-backups-main.md): `status` showed the backup's main after a restore (0.6.0)
- [328-status-says-nothing-is-queued](328-status-says-nothing-is-queued.md): Between two leaders, `status` said that nothing was queued
- [330-worker-time-and-link-to-a-control](330-worker-time-and-link-to-a-control.md): A class showed 499,890 hours of worker time, and a link to a control showed another build
- [235-drained-report-omits-a-pause](235-drained-report-omits-a-pause.md): Once the queue had drained, the report laid no wait at a pause
- [331-small-faults-of-the-dashboard](331-small-faults-of-the-dashboard.md): Five smaller faults of the dashboard

## Commands

- [096-down-misses-nodes](096-down-misses-nodes.md): `down` missed the nodes of an interrupted `up`
- [099-up-taken-port](099-up-taken-port.md): `up` could not bring back a node whose port was taken
- [100-up-worker-lease](100-up-worker-lease.md): `up` did not apply every edit
- [101-up-kills-builds](101-up-kills-builds.md): An upgrade with `up` killed every running build
- [102-check-hidden-refs](102-check-hidden-refs.md): `check` passed an origin that hides the gate's refs
- [103-units-and-sqlite](103-units-and-sqlite.md): The systemd units did not fit what `init` writes
- [104-logs-of-a-scout](104-logs-of-a-scout.md): `logs` crashed on a scout of one shard
- [229-resume-believes-leaderless-status](229-resume-believes-leaderless-status.md): `resume` believed a status without a leader
- [234-wait-gives-up](234-wait-gives-up.md): `--wait` gave up though the change merged
- [k58-small-things](k58-small-things.md): Small things in logs
- [new-approve-prefers-a-tag](new-approve-prefers-a-tag.md): `approve` took a tag for the branch of the same name (0.4.0)
- [new-check-and-ticket-hook](new-check-and-ticket-hook.md): `check` failed a host that wants a ticket in each commit (0.4.0)
- [new-check-misses-and-crashes](new-check-misses-and-crashes.md): `check` passed a host that requires linear history, and crashed on a mistyped host (0.4.0)
- [new-down-meets-reused-id](new-down-meets-reused-id.md): `down` failed on a busy machine (0.4.0)
- [new-up-cannot-mend](new-up-cannot-mend.md): `up` could not mend a gate that had no leader (0.4.0)
- [new-dry-run-refuses-moved-origin](new-dry-run-refuses-moved-origin.md): In a dry run, `up` refused its own origin on a new port (0.6.0)
- [new-json-prints-controls](new-json-prints-controls.md): `--json` printed terminal controls (0.6.0)
- [new-pause-from-another-home](new-pause-from-another-home.md): An unconfirmed `pause` that is repeated from another home makes a second pause (0.6.0)
- [new-pause-repeated-as-told](new-pause-repeated-as-told.md): Repeating an unconfirmed `pause` left pauses behind, and `resume --all` ended only one (0.6.0)

## The audit

- [097-audit-false-breaches](097-audit-false-breaches.md): `audit` reported breaches that had not happened
- [098-audit-missed-breaches](098-audit-missed-breaches.md): `audit` passed dropped content, a second landing and a reused build id
- [225-audit-spans-restore](225-audit-spans-restore.md): An audit that spanned a restore reported breaches that had not happened
- [new-audit-file-back-and-moved](new-audit-file-back-and-moved.md): `audit` called a right refusal a breach, after a deleted file came back and was moved (0.4.0)
- [new-audit-forgotten-rewind](new-audit-forgotten-rewind.md): After a restore, `audit` called an earlier forced push a breach (0.4.0)
- [new-audit-moved-and-edited-work](new-audit-moved-and-edited-work.md): `audit` passed work that was dropped from a moved file or an edited line (0.4.0)
- [new-audit-of-a-blind-merge](new-audit-of-a-blind-merge.md): The audit called a right refusal a breach (0.4.0)
- [new-audit-of-a-dry-run](new-audit-of-a-dry-run.md): `audit` blamed a dry run for the live gate's landings (0.4.0)
- [new-audit-of-a-fresh-forced-push](new-audit-of-a-fresh-forced-push.md): An audit laid a forced push at the gate (0.6.0)
- [new-audit-of-a-held-back-record](new-audit-of-a-held-back-record.md): The audit reported a breach while a push got no reply (0.6.0)
- [new-audit-of-a-restored-proof](new-audit-of-a-restored-proof.md): The audit rejected a right proof after a restore (0.7.0)
- [279-audit-stops-on-a-trimmed-record](279-audit-stops-on-a-trimmed-record.md): The audit called a sound, trimmed record malformed
- [new-audit-rejects-overturn-of-an-edit](new-audit-rejects-overturn-of-an-edit.md): The audit rejected a right overturn of an edit of the jobs (0.8.0)

## The test suite

- [n89-overturn-test-races-the-first-rebuild](n89-overturn-test-races-the-first-rebuild.md): A test of overturns raced the gate's first rebuild
- [new-merge-test-lacks-a-rule](new-merge-test-lacks-a-rule.md): The comparison with git lacked one of the gate's rules (0.8.0)
- [new-tests-that-race-or-hide](new-tests-that-race-or-hide.md): Three smaller faults of the tests (0.8.0)
- [k62-k65-loosened-tests](k62-k65-loosened-tests.md): Tests that were loosened, that pass by their seeds, or that skip
- [new-inner-pytest-deletes-old-runs](new-inner-pytest-deletes-old-runs.md): A test hung while its job deleted an earlier run of the suite (0.4.0)
- [new-large-trees-failed-once](new-large-trees-failed-once.md): A test of large trees failed once (0.4.0)
- [new-mypy-fails-on-python-3-15](new-mypy-fails-on-python-3-15.md): `scripts/test` ran no test on Python 3.15 (0.4.0)
