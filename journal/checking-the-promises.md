# Checking the promises with three kinds of test

## Problem

The promises have to hold at every point where a leader can die, in every order of messages, and under any policy. A test on a
cluster reaches a few such points by luck, and takes seconds for each.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Who judges a run? | The core's own `rules`; the audit; a new referee | A referee that reads records as JSON and keeps a flat list of changes for each build, where the core keeps a tree. It also knows what workers really ran and what each patch really does. The audit needs real git, so it judges the tests of the real leader. |
| How are events ordered? | A clock with realistic delays; a random walk over whatever can happen next | The walk. Realistic delays seldom put a crash between two records of one step. Each seed draws its own weight for each fault, often zero, so that one frequent fault does not hide the others. |
| What does a crash keep? | Whole appends, as the store does; any prefix of a step's records | Any prefix. A large step is stored in several appends, so the core can't count on more. |
| What does the hostile policy do? | Only nonsense; nonsense between honest turns | Honest turns too. Otherwise there are few passes and failures to misuse. |
| Do stories get their own fakes? | Yes; the simulation's | The simulation's. Every story is then checked by the referee at every record. |
| How is the real leader stopped at an exact step? | Hooks in the product; signals to processes; wrappers round the store and `git push` | Wrappers, in one process. The product has no test-only code, and a test takes one or two seconds. |

## Bugs found

| bug | found by |
| --- | --- |
| An outage of the test system that began in mid-run got the head of the queue failed, under every policy. A pass that started later, but ended before the outage, cleared main. Now some pass must also end after the failure. `tollgate sim` with `scouted` gave the same p50, p99 and runs per change before and after, on `quiet` and `peak-messy`, seeds 11-13. | Reading, then a story |
| A clock that went back put off push retries and delayed builds by the whole jump. | Reading, then a story |
| Once every machine was on a build's list to avoid, each try went to the same machine. A timeout never repeated elsewhere, so the head never got a verdict. The list now holds the last two. | Simulation: 6 of 10,000 runs did not drain. Two were traced to this, and none stalls since. |
| A change that kills workers was never named if only a later change's builds were retried. | Simulation: 5 of 40,000 runs did not drain. Four were traced to this, and none stalls since. |
| `scouted` raised on a conflict in a void candidate whose ancestors had been archived. | Simulation: 6 of 40,000 runs |
| Within one batch, a key could be added to a queued change and also make a new one. | Reading, then a test |
| After a restore, a withdrawn parent landed inside its child. The child's pin did not name it. | Reading, then a test |
| An approval that was pinned but not stored was failed for its `parent`, which had merged and been archived meanwhile. | Random work on real git: 5 of 72 runs |
| A crash at the very end of a catch-up replaced the admin's list of lost changes with an empty one. | The leader killed at each step |
| A deposed leader could push a pin after its successor had read them. It stayed for the whole term, so a restore would have revived a withdrawn change. | The leader frozen at each step, in one run of several |
| With a path as the origin, a term that ended during a push killed the receiving git too. Its lock files blocked every later push. | Reading, then a test |
| The audit reported a false breach for two squashed siblings of one unapproved commit. | Random work on real git: 1 of 144 runs |

The simulation found no breach of a promise in the core. What it found were stalls and one exception.

## Wrong guesses

- I judged "a parent merges and is archived between the pin and the takeover" too unlikely to handle, and my fix for the withdrawn parent
  widened it to every stack. With snapshots made frequent, random work hit it in 5 of 72 runs and failed good changes.
- The first model pool always gave a shard the same worker. Six of the first 400 runs stalled because one machine died every time, which is the
  machine's fault and not the core's. The model now moves shards between tries, as the real pool does.
- A story required a flake storm to waste some worker time, and a later `scouted` wasted none. It now requires the reported waste to equal
  the time of the cancelled builds.

## The long run

`python -m tests.simulation --seeds 10000 --jobs 5`, on a shared 32-core machine. A run takes 50 to 100 ms of CPU.

| policies | commit | runs | failed | landings | changes failed | leaders | pushes by old leaders |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all four | 3afe71d | 40,000 | 11 | 265,681 | 125,172 | 361,417 | 4,606 |
| `classic`, `wide`, hostile | 8b5a327 | 30,000 | 0 | 200,062 | 95,694 | 271,373 | 3,457 |
| `scouted` | 6d443f3 | 10,000 | 0 | 65,719 | 29,567 | 90,093 | 1,154 |

The 11 are the stalls and exceptions above. The later runs use the same seeds, after the fixes.

## Removing each safety check

With the list in `tests/mutations/core.py`, `python -m tests.mutations` removes one check at a time from a copy of the source, and names the first test that fails.
Of the first 93 checks, 12 went unnoticed at first (†). Each got a test, and was then removed again with only the relevant tests run.
None goes unnoticed now. The list is every `require` in `core/rules.py` plus checks picked by reading, so it is not exhaustive. The checks of the store,
the pool and the worker are not in it.

The two "under way" checks in `rules.py` repeat the planner's own, and the check of a failure's prefix follows from the others unless a crash
splits the records of an outside push. They stay, so that `rules.py` is enough by itself.

Of the 67 checks in the core, the stories notice 62 and the simulation 55. Five that the simulation misses tell a broken change from a
broken main or test system: its referee can't tell an outage from a flake.

| in `core/` | check | first story to fail | the simulation |
| --- | --- | --- | --- |
| `rules.py` | check_extension: nothing can be built on that candidate | `test_a_void_build_stays_void_when_the_old_order_returns` | promise 4 |
| `rules.py` | check_extension: the change is not queued | `test_a_candidate_keeps_the_queues_order_and_holds_only_queued_changes` | promise 4 |
| `rules.py` | check_extension: a candidate keeps the queue's order | `test_a_candidate_keeps_the_queues_order_and_holds_only_queued_changes` | promise 4 |
| `rules.py` | check_start: a void candidate can't be built | `test_a_void_build_stays_void_when_the_old_order_returns` | promise 4 |
| `rules.py` | check_start: only a build of bare main has the kind `main` | `test_a_change_cannot_pose_as_bare_main` | raises |
| `rules.py` | landing_steps: another landing is under way † | `test_nothing_else_is_decided_while_a_push_is_in_doubt` | - |
| `rules.py` | landing_steps: a landing needs a build | `test_only_a_passed_chain_build_lands` | - |
| `rules.py` | landing_steps: only a chain build lands anything | `test_only_a_passed_chain_build_lands` | promise 1 |
| `rules.py` | landing_steps: the build has not passed | `test_only_a_passed_chain_build_lands` | raises |
| `rules.py` | landing_steps: the build is void | `test_a_void_build_stays_void_when_the_old_order_returns` | raises |
| `rules.py` | landing_steps: the build is not on top of what lands before it | `test_each_pass_of_a_landing_must_be_on_top_of_the_last` | promise 1 |
| `rules.py` | landing_steps: a landing may not pass a queued change | `test_a_landing_may_not_pass_a_queued_change` | promise 1 |
| `rules.py` | landing_steps: too many changes for one commit | `test_a_pass_carries_no_more_than_max_carry` | promise 1 |
| `rules.py` | check_rejection: a landing is under way † | `test_nothing_else_is_decided_while_a_push_is_in_doubt` | - |
| `rules.py` | check_rejection: an earlier change has not ended | `test_only_the_head_is_failed_and_only_on_what_has_landed` | promise 3 |
| `rules.py` | check_rejection: the build's prefix is not what has landed † | `test_a_failure_on_a_change_that_came_and_went_blames_nobody` | - |
| `rules.py` | check_rejection: the build is void | `test_a_void_build_stays_void_when_the_old_order_returns` | - |
| `rules.py` | check_rejection: it blames nobody | `test_only_a_failed_chain_build_fails_a_change` | raises |
| `rules.py` | a result needs a running build | `test_a_second_failed_shard_restarts_nothing` | promise 4 |
| `rules.py` | a result names a real shard | `test_skipped_job_taken_for_a_pass__a_misaddressed_result_is_dropped` | promise 4 |
| `rules.py` | a result comes from the shard's worker | `test_skipped_job_taken_for_a_pass__a_misaddressed_result_is_dropped` | promise 4 |
| `rules.py` | a result is for the build's tree | `test_skipped_job_taken_for_a_pass__a_misaddressed_result_is_dropped` | promise 4 |
| `rules.py` | a shard reports once | `test_skipped_job_taken_for_a_pass__every_shard_of_the_attempt_must_pass` | promise 4 |
| `rules.py` | a pass needs every shard | `test_changes_are_built_in_parallel_and_land_in_order` | promise 4 |
| `rules.py` | a pass has no failed shard | `test_a_failed_stack_in_the_middle_spares_its_neighbours` | promise 4 |
| `rules.py` | a child needs its parents ahead | `test_a_child_that_fails_with_its_parent_does_not_shrink_the_window_again` | promise 2 |
| `rules.py` | a failure under a failing main blames nobody | `test_everyone_is_ejected__a_broken_shared_service_pauses_the_gate_and_blames_nobody` | - |
| `rules.py` | a timeout must repeat | `test_with_one_machine_a_second_timeout_decides` | promise 3 |
| `rules.py` | a timeout must repeat elsewhere | `test_timeouts_on_one_slow_machine_blame_nobody` | promise 3 |
| `rules.py` | blame needs a green main | `test_a_pass_on_a_main_in_doubt_clears_nothing` | - |
| `rules.py` | blame needs a pass that started later | `test_the_first_failed_shard_frees_the_others_and_the_verdict_waits` | - |
| `rules.py` | blame needs a pass that ended later | `test_everyone_is_ejected__a_pass_from_before_the_outage_does_not_clear_main` | - |
| `planner.py` | squash carries nothing | `test_carrying_can_be_off` | promise 1 |
| `planner.py` | a landing waits for the last | `test_changes_are_built_in_parallel_and_land_in_order` | raises |
| `planner.py` | a landing obeys pauses | `test_host_refuses_the_merge__the_one_refused_change_can_be_withdrawn` | does not drain |
| `planner.py` | a verdict waits for a landing | `test_nothing_else_is_decided_while_a_push_is_in_doubt` | raises |
| `planner.py` | a verdict obeys pauses | `test_an_admins_pause_holds_verdicts_back_and_outlives_the_leader` | promise 5 |
| `planner.py` | a verdict needs main read just now | `test_a_failure_is_not_reported_on_a_main_that_has_moved_unnoticed` | promise 3 |
| `brakes.py` | enough workers | `test_too_few_workers_hold_back_a_pass` | promise 5 |
| `brakes.py` | an admin's pause | `test_host_refuses_the_merge__the_one_refused_change_can_be_withdrawn` | promise 5 |
| `brakes.py` | only urgent changes pass a pause | `test_host_refuses_the_merge__the_one_refused_change_can_be_withdrawn` | promise 5 |
| `brakes.py` | the origin answers | `test_no_verdict_is_given_while_the_origin_is_down` | does not drain |
| `brakes.py` | a dry run decides nothing | `test_a_dry_run_builds_and_decides_nothing` | promise 5 |
| `requests.py` | a key is taken once | `test_head_moves_around_the_approval__only_the_approved_commit_lands` | promise 2 |
| `requests.py` | a key names one commit | `test_head_moves_around_the_approval__only_the_approved_commit_lands` | - |
| `requests.py` | a commit inside a queued change is refused | `test_unapproved_change_lands_inside_another__the_approval_says_what_it_covers` | promise 2 |
| `requests.py` | a contained change is a parent | `test_a_child_that_fails_with_its_parent_does_not_shrink_the_window_again` | promise 2 |
| `requests.py` | no withdrawal during its push | `test_withdraw_and_promote_wait_for_the_outcome_of_a_push` | promise 2 |
| `requests.py` | no promotion during a push | `test_withdraw_and_promote_wait_for_the_outcome_of_a_push` | promise 2 |
| `requests.py` | a promotion takes parents along | `test_a_promotion_takes_queued_parents_along` | promise 2 |
| `requests.py` | only a queued change is withdrawn or promoted | `test_a_change_that_has_merged_cannot_be_withdrawn_or_promoted` | raises |
| `gate.py` | a move of main is noticed | `test_direct_push_during_a_build__all_builds_are_void_and_nobody_is_blamed` | does not drain |
| `gate.py` | main is not judged during a push † | `test_main_is_not_taken_for_moved_while_the_gates_own_push_is_in_doubt` | promise 1 |
| `gate.py` | changed jobs void builds | `test_changed_jobs_void_every_build_and_every_pass` | does not drain |
| `gate.py` | a shard has its own worker | `test_a_placement_needs_its_own_worker_for_each_shard_and_the_first_one_wins` | - |
| `gate.py` | the first placement wins | `test_duplicates__one_entry_one_landing_one_verdict` | promise 4 |
| `gate.py` | an ended build does not start | - | does not drain |
| `gate.py` | an ended build is not lost | - | promise 4 |
| `gate.py` | another merge result voids | `test_a_pass_is_void_if_a_new_leader_merges_it_differently` | a landmark is missing |
| `gate.py` | a new leader settles stored results | - | does not drain |
| `gate.py` | a live build is not archived | - | raises |
| `apply.py` | an ending voids what stood on it | `test_withdrawing_the_middle_change_lets_the_others_land` | promise 4 |
| `apply.py` | a new main voids all | - | promise 4 |
| `apply.py` | a landing or promotion voids other branches | `test_urgent_fix_goes_first__it_lands_while_the_paused_queue_keeps_its_order` | promise 4 |
| `apply.py` | a new main is untested | `test_a_pass_on_a_main_in_doubt_clears_nothing` | - |
| `ledger.py` | an ended build frees its workers | `test_changes_are_built_in_parallel_and_land_in_order` | does not drain |
| `ledger.py` | void builds are cancelled | `test_withdrawing_the_middle_change_lets_the_others_land` | does not drain |

| file | check | first test to fail |
| --- | --- | --- |
| `coordinator/desk.py` | an answer waits for the store | `test_no_answer_leaves_before_the_pin_and_the_record` |
| `coordinator/engine.py` | effects wait for the store | `test_nothing_is_dispatched_or_pushed_before_its_record` |
| `coordinator/engine.py` | a read proves leadership | `test_a_leader_that_freezes_there_and_wakes_later_changes_nothing` |
| `coordinator/admission.py` | archived keys are looked up | `test_an_archived_change_answers_as_it_did_before` |
| `coordinator/admission.py` | a batch takes a key once † | `test_two_new_commits_in_one_batch_cannot_share_a_key` |
| `coordinator/admission.py` | a key that was just added is taken | `test_one_key_never_comes_to_name_two_changes` |
| `coordinator/admission.py` | a batch takes a commit once | `test_one_batch_with_repeats_and_stacks_makes_each_change_once` |
| `coordinator/admission.py` | an archived parent that failed stays needed | `test_after_may_name_an_archived_change` |
| `coordinator/admission.py` | a pin names the parents | `test_a_withdrawn_parent_does_not_return_inside_its_child_after_a_restore` |
| `coordinator/lander.py` | a push with no answer is looked into | `test_a_write_that_gets_no_answer_is_settled_by_the_same_leader` |
| `coordinator/lander.py` | an old leader's late pins are swept | `test_a_pin_that_an_old_leader_pushes_late_is_deleted` |
| `coordinator/lander.py` | a landing is merged again first † | `test_a_pass_does_not_land_if_the_new_leaders_git_merges_differently` |
| `coordinator/lander.py` | a pin outlives its change's stored ending † | `test_no_row_snapshot_or_deleted_pin_gets_ahead_of_the_record` |
| `coordinator/takeover.py` | a new leader moves the fence | `test_an_old_leader_may_still_push_until_the_fence_moves` |
| `coordinator/takeover.py` | the fence says that a push happened | `test_a_leader_that_is_killed_there_loses_and_repeats_nothing` |
| `coordinator/takeover.py` | the fence names this landing | `test_an_earlier_landing_on_the_fence_is_not_taken_for_the_one_in_doubt` |
| `coordinator/takeover.py` | a deposed leader leaves the fence alone † | `test_a_leader_whose_election_is_not_stored_leaves_the_fence_alone` |
| `coordinator/takeover.py` | an old store is noticed † | `test_a_restored_store_catches_up_and_merges_nothing_again` |
| `coordinator/takeover.py` | a pin's merged parents are not waited for | `test_an_approval_known_only_by_its_pin_does_not_wait_for_a_parent_in_the_archive` |
| `coordinator/takeover.py` | a restore skips used build ids † | `test_a_restored_store_catches_up_and_merges_nothing_again` |
| `coordinator/snapshots.py` | a row tells only of a stored ending † | `test_no_row_snapshot_or_deleted_pin_gets_ahead_of_the_record` |
| `coordinator/snapshots.py` | a gap in the record is refused | `test_a_gap_in_the_record_stops_a_new_leader` |
| `git/origin.py` | a push needs the fence as it was | `test_a_woken_old_leader_changes_nothing` |
| `git/origin.py` | a later epoch's fence is never replaced | `test_a_woken_old_leader_changes_nothing` |
| `git/origin.py` | a landing needs its base | `test_an_outside_push_is_never_overwritten` |

### Merges in memory, sweeps and grouped pins

A review added 19 of their checks to the list. Of the first 16, seven went unnoticed: two forks, a draft's id, a tree with an old mode, a void
future, and three of the sweep. Each now has a test that fails without it. One of the seven had a test already, which almost never swept.

`tests/coordinator/test_merges.py` compares every candidate that could land with plain git, under shared commits, merges of main, rewinds,
failovers and a sweep every second. 66 runs gave no disagreement. Reading found three faults, and a test then showed each:

| fault | now |
| --- | --- |
| Git 2.39 takes a missing root tree for an empty one. A merge onto a lost tree came out clean, with every old file deleted, or as a conflict. | Both trees are looked for on the disk after each of git's merges. |
| Git calls histories unrelated when a commit is missing, which failed the change for a conflict. | It is an error, and the merge is made again. |
| The last builds of bare main stay for good, and kept a candidate for every landing since: 359 after 400 changes. | They keep only their own: 4. |

The first two need a damaged mirror, or a merge that waits through a whole sweep.

## Tests that changed with the code they test

Each was read by someone other than its author.

| change | as strict as before? | done |
| --- | --- | --- |
| The leaders' rig counts pins from tag messages | No: a ref with no pins could have been left behind. | The last check again requires that no ref is left. |
| A gathering counts as `push unpin` | Yes. The layout with single pins still stops at a deletion. | Nothing |
| `test_landing.py` (both), `test_over_http.py` | Yes. They compare ids in place of ref names, or follow a new signature. | Nothing |
| The full-disk test | No: approvals now arrive in quarantine, so nothing tested the clean-up after a fetch of main. | A second test does. |
| `safety_checks.py` drops "a snapshot is not ahead of the record" | Yes. A snapshot is now made from stored records alone, and its test stays. | Nothing |
| The sweep test, in place of dropping all old merges | Stricter, but it fakes the size that starts a sweep, as the old one nearly did. | A test fills the room. |
| `covers` in place of `is_ancestor` | Yes. The case of an unknown commit went with the function. | Nothing |
| The lost-merge test | No: it passed on an error from using one id as tree and as commit. | It loses only the commit, and found the second fault above. |
| The Gitea suspect test | It gained the merge button, and lost the status. | It requires `pending`. |
| The alerts test, a guard's and SQLite's set-up, the checkout tests | Yes. They were moved or extended. | Nothing |
| Outside check: `refused_push` counts from the first refused landing | Yes. The check is new, and a refused trial push lands nothing, so no verdict can depend on it. | Nothing |
| Outside check: `content` skips `lib/` | Yes. That folder is new, and `plain_merge` compares the whole tree. | Nothing |
| Outside check: `justified` asks git | Yes. A timeout needs a job that hung on that tree, and `timeouts` checks the rest. Only git's `~` suffix is ignored. | Nothing |
| Outside check: `pins` asks whether any ref of the gate reaches the commit | Stricter in time, as it watches throughout. Looser in that a child's pin covers for its parent's. That is what the promise needs, and the leaders' tests check ids. | Nothing |
| Outside check: a wrong token may get 401 or 403 | No | It must get 401. |

**A frozen leader's test failed 3 times in 90** with grouped pins, on one crowded core. The old leader's late push gave a queued change a
second pin, which is harmless and goes when the change ends. The test waited for exactly three pins, so it was wrong. It now waits for the
ids of exactly the three queued changes, and passed 90 of 90.
