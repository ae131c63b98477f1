# The independent testers' cases on 0.7.0

Independent, model-run testers wrote a script for most bugs that they found in 0.3.0 to 0.6.0. Each drives a real gate from outside, and says that the promise holds, that it fails, or that it can't tell.
They are not in this repository. Another such tester, who wrote none of the code, ran all 317 for this release, the slow ones included. This is that tester's account.

**I found no regression that the manual does not state.** The manual's known issues gained bug 171 from this run. Three cases still show their bug, one could not tell, and three have lost their input.

## Totals

These runs were on commit 9742c0f9, as root, eight at a time. The machine's 32 cores were shared, with a load that was mostly between 40 and 160.

| The unchanged cases | Count |
| --- | --- |
| Hold | 220 |
| Fail | 4 |
| Can't tell | 93 |

| The 97 that do not hold unchanged | Count |
| --- | --- |
| Hold as a copy that follows 0.7.0's procedures | 88 |
| Hold once their surroundings on the test machine are changed | 2 |
| Show a known issue or a documented limit | 3 |
| Have lost their input | 3 |
| Still can't tell | 1 |

Most keep their job's script, or a flag, in the machine's `/tmp`, which a sealed job does not see. For about 50 of those I ran the copy before the unchanged case, to save time.

**On the later commit 9c0ad608,** after most of the code had moved, I ran 161 again, as copies where there is one: the cases of the bugs that were open in 0.6.0, and then the quickest. All hold but that of bug 147, which again could not tell. The two cases of known issues in selection were not repeated, but for one variant, and there was no time for the slower half.

A second, model-run reader read the edits. It found those of the harnesses and the listed folders as strict as the originals, and the copies of bugs 8, 101, 133, 149, 171 and 201 weaker or of less use. Each of those says how, below. After that reading, the copy of bug 149 gained its check of the landing.

## Cases with an outcome of their own

| Bug | Case | Unchanged | Outcome |
| --- | --- | --- | --- |
| 8 | `k39_false_red_main.py` | fails | **A known issue, and an upgrade step.** Its rule about news files turns a green main red until it compares with the true base, and then holds, which shows only that the remedy works. That copy fails on 0.3.0, and holds on 0.6.0, which had the variable. Its other variant needs a break to land unseen, which the default now prevents. Under `selects_tests` it pauses the gate, as the known issues say. |
| 14 | `k40_slow_change_crawl.py` | can't tell | **A known issue.** By default every file shows, so every build runs the slow tests, and nothing ended for 111 s, against a limit of 18. Under `selects_tests` it was 71 s, since the failed tree keeps its base. |
| 79 | `port_frozen_worker.py` | can't tell | **Its input is gone.** It freezes a job during its turn at a port, and sealed jobs take no turns. By the testers' notes, it could not tell on 0.6.0 either. |
| 87 | `deep_restore.py` | can't tell | The copy answers a 428. It was too slow once, landing 2,577 of its 5,000 changes in 420 s, and held in a second run. On 0.3.0 the copy fails. |
| 91 | `cell_disk_full.py` | can't tell | **Its input is gone.** It fills a cell's disk with logs, and a cell now deletes the oldest first. The other case of that name fills the disk from outside, and holds. |
| 101 | `up_upgrade_restarts_builds.py` | can't tell | **Its input is gone.** This upgrade ends the running builds, as the changelog says. A copy that adds `sealed` lands every change and exits with 0, but only because it looks for no other end than `lost`. Its control, an edit under `up`, holds. |
| 133 | `github_cases.py query-time` | can't tell | By the testers' notes, it could not tell on 0.6.0 either. [The reviewed copy](bugs/131-github-limits.md) holds, with 95 queries in its busiest minute, where 151 is a breach. It is weaker, since it would pass on only 31. On 0.4.0 the copy fails. |
| 147 | `a2_one_pass_outweighs_failures.py` | can't tell | **It could not tell, in four runs of a copy that lists a folder.** It wants 80 changes in 250 s, and three runs managed 40, 46 and, on the later commit, 78. In the other, under the heaviest load, the 13th change had no verdict after 90 s. I did not find why. None of those 176 changes landed on one pass after a failure. On 0.6.0 the copy could not tell once, and failed once. |
| 171 | `a38_lock_in_home_keeps_nobody_out.py` | can't tell | **It shows again, by design, and is now a known issue.** A sealed job has its own home, so a lock there keeps nobody out, and the broken change landed. With the upgrade's `sealed = false` it holds, which shows only that the remedy works. That copy fails on 0.5.0. |
| 174 | `a48_job_stops_its_worker_for_ever.py` | can't tell | A host without isolation now counts as one worker, so the copy makes its two machines two hosts, and waits for two workers. It holds. On 0.5.0 the copy fails. |
| 194 | `wrapped_base64_secret.py` | can't tell | It ran out of time twice. Some other gate's job was waiting to run alone on this host. With a host lock of its own, the case held in 12 s. |
| 200 | `linked_cache_shared_by_repositories.py` | can't tell | Its cache is a link into the machine's `/tmp`, which a sealed job does not see. The unchanged case holds when its folder is elsewhere. |
| 201 | `second_gate_selects_no_tests.py` | can't tell | It read its job from the manual, which now has a safer one. The copy has the old line, and holds. So it does not test today's recipe. On 0.5.0 the copy fails. |

## Cases that hold as a copy

No limit or judgement was changed in these. The edits are the changelog's own steps:

- **A folder:** `TOLLGATE_SHOW` lists the one folder through which the case talks to its jobs.
- **428:** a request that gets that answer is sent again with `Tollgate-Seen`. No case about late requests does so for its late one.
- **`sealed`:** the job gains that key at an upgrade, or in place of `locks_in_home`.

Each copy holds on 9742c0f9. The last column is its result on the release that had the bug, where it should fail.

| Bug | Case | Unchanged | Edit | The copy on the old release |
| --- | --- | --- | --- | --- |
| 1 | `undo_in_queue.py` | can't tell | 428 | 0.3.0: fails |
| 2 | `broken_neighbour_hides_failure.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 2 | `k9_void_failure.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 3 | `arrival_forgets_failure.py` | can't tell | 428 | 0.3.0: fails |
| 3 | `pull_merge_forgets_failure.py` | can't tell | 428 | 0.3.0: fails |
| 3 | `k10_forgotten_base.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 5 | `one_outage_fails_good_change.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 5 | `k17_outages.py two_outages` | can't tell | A folder, any 428 | 0.3.0: fails |
| 6 | `k18_stand_in_without_tests.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 7 | `docs_change_clears_outage.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 7 | `k17_outages.py one_outage` | can't tell | A folder, any 428 | 0.3.0: fails |
| 9 | `k16_unsteady_test.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 10 | `refused_carry_hot_loop.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 11 | `squash_stacked_fix_never_lands.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 16 | `squash_to_merge_loses_childs_edit.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 16 | `squash_to_merge.py` | can't tell | 428 | 0.3.0: fails |
| 16 | `merge_method_switch.py` | can't tell | 428 | 0.3.0: fails |
| 18 | `retry_lands_withdrawn_parent.py` | can't tell | 428 | 0.3.0: fails |
| 21 | `rewound_main_comes_back.py` | can't tell | 428 | 0.3.0: fails |
| 22 | `future_dated_commit_merges_twice.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 23 | `revert_undoes_a_sibling.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 24 | `retry_of_purged_commit.py` | can't tell | 428 | 0.3.0: fails |
| 25 | `revert_wrong_answers.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 26 | `retry_blocked_by_doomed_child.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 28 | `squash_loses_title_and_author.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 29 | `other_gates_id_is_blamed.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 40 | `merged_by_hand.py` | can't tell | A folder | 0.3.0: fails |
| 54 | `backup_during_catch_up.py` | can't tell | 428 | 0.3.0: fails |
| 55 | `restore_seen_in_dry_run.py` | can't tell | 428 | 0.3.0: fails |
| 56 | `k4_dry_run_no_pin.py mirror` | can't tell | A folder, any 428 | 0.3.0: fails |
| 57 | `k2_ending_comes_back.py` | can't tell | 428 | 0.3.0: fails |
| 57 | `withdrawal_shown_then_lands.py` | can't tell | 428 | 0.3.0: fails |
| 59 | `takeover_after_upgrade.py` | can't tell | `sealed`, 428 | 0.3.0: fails |
| 61 | `k1_restore_loses_orders.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 63 | `restore_twice_without_refs.py` | can't tell | 428 | 0.3.0: fails |
| 68 | `k11_neighbours_server.py port abstract` | can't tell | A folder, any 428 | 0.3.0: fails |
| 72 | `k12_dropped_content.py down denies slow submodule_down in_submodule new_leader` | can't tell | A folder, any 428 | 0.3.0: fails |
| 73 | `k32_files_left_in_home.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 77 | `k20_server_trouble.py expired_token` | can't tell | A folder, any 428 | 0.3.0: fails |
| 80 | `k37_endless_stall.py checkout` | can't tell | A folder, any 428 | 0.3.0: fails |
| 80 | `k37_endless_stall.py drip` | can't tell | A folder, any 428 | 0.3.0: fails |
| 80 | `k37_endless_stall.py no_web` | can't tell | A folder, any 428 | 0.3.0: fails |
| 85 | `main_moved_too_large.py --how restore` | can't tell | 428 | 0.3.0: fails |
| 88 | `deep_folder_crash_loop.py` | can't tell | A folder, any 428 | 0.3.0: fails |
| 92 | `second_process_takes_name.py` | can't tell | A folder | 0.3.0: fails |
| 97 | `audit_trimmed.py` | can't tell | 428 | 0.3.0: fails |
| 99 | `k49_nothing_restarts.py port cell_port` | can't tell | A folder, any 428 | 0.3.0: fails |
| 116 | `tool_cases.py turbo-go` | can't tell | A folder | 0.4.0: fails |
| 119 | `cancelled_job_keeps_its_lock.py` | can't tell | A folder | 0.4.0: fails |
| 126 | `outage_of_logins_erases_the_password.py` | can't tell | A folder | 0.4.0: fails |
| 130 | `github_cases.py late-delivery` | fails | A folder | 0.4.0: fails |
| 141 | `short_ladder_needs_no_whole_control.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 142 | `quiet_rebuild_and_one_outage.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 143 | `tolerated_test_and_one_outage.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 146 | `b1_hangs_fail_good_change.py` | fails | A folder | 0.5.0: fails |
| 148 | `a7_rebase_skips_failed_test.py` | can't tell | A folder | 0.5.0: fails |
| 150 | `b44_outage_says_fails_alone.py` | can't tell | A folder | 0.5.0: fails |
| 151 | `short_ladder_with_shared_queue.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 154 | `tolerated_test_voids_every_ladder.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 155 | `quiet_sentries_void_every_ladder.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 157 | `short_ladder_with_labels.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 158 | `urgent_stack_waits_out_freeze.py --thin` | can't tell | A folder, any 428 | 0.5.0: fails |
| 159 | `retry_gets_no_longer_limit.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 168 | `a35_job_exits_0_on_sigterm.py` | can't tell | A folder | 0.5.0: fails |
| 169 | `a36_second_start_skips_queued_tests.py` | can't tell | A folder | 0.5.0: fails |
| 187 | `outage_of_a_minute_stalls_two_hours.py` | can't tell | A page's new place | 0.5.0: fails |
| 193 | `cancel_in_deleted_review.py` | fails | A folder | 0.5.0: fails |
| 195 | `a53_secret_from_a_file_in_the_log.py` | can't tell | A folder | 0.5.0: fails |
| 196 | `a55_job_reads_cloud_credentials.py` | can't tell | A folder | 0.5.0: fails |
| 207 | `drain_other_gate.py` | can't tell | 428 | 0.5.0: fails |
| 207 | `other_gate_ignores_drain.py` | can't tell | 428 | 0.5.0: fails |
| 209 | `restore_one_gate_as_written.py` | can't tell | A page's new place | 0.5.0: fails |
| 212 | `large_push_never_gets_smaller.py` | can't tell | 428 | 0.5.0: fails |
| 213 | `freeze_ignores_corrected_clock.py` | can't tell | A folder, any 428 | 0.5.0: holds, then fails |
| 217 | `a86_refs_set_back_with_backup.py` | can't tell | A folder | 0.5.0: fails |
| 217 | `a87_old_store_copied_without_refs.py` | can't tell | A folder | 0.5.0: fails |
| 223 | `refusal_names_innocent_change.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 224 | `signing_and_pace_starve_approvals.py` | can't tell | A folder, any 428 | 0.5.0: fails |
| 227 | `retry_skips_large_parent.py` | can't tell | 428 | 0.5.0: fails |
| 243 | `go_server_on_a_fixed_port.py` | can't tell | `sealed`, a folder | 0.6.0: fails |
| 243 | `machine_has_a_seccomp_listener.py` | can't tell | A folder | 0.6.0: fails |
| 243 | `server_built_for_32_bits.py` | can't tell | `sealed`, a folder | 0.6.0: fails |
| 243 | `socket_linked_into_place.py` | can't tell | A folder | 0.6.0: fails |
| 248 | `cost_concurrency.py` | can't tell | A folder | 0.6.0: fails |

On its old release, bug 213's case is erratic: the unchanged one held there in its one run.

## Passes that could have been empty

A job that can't see its flag may never meet the case's trigger. So I also ran the copy of each case that holds unchanged but uses such a folder, or whose script was edited. Those 37 copies hold, with two remarks.

The copy of bug 93's `hang_repeats_on_one_machine.py` **failed once, with six hangs,** under the heaviest load. It held in two later runs, as did the unchanged case. Its time limit is 5 s, and a good tree that times out turns the rule of three off, but I did not keep the record that would show whether one had.

One copy needed more than a folder. In `a6_new_test_meets_an_outage.py`, of bug 149, the outage now reaches the job and fails the good change. The copy is weaker: it accepts that if the verdict is overturned and the commit then lands, and both happened.

All 37 also ran on the release that had the bug. They fail there, but for `flapping_outage.py`, of bug 146, which draws at random and held in its one run.

## What broke without a step in the changelog

Nothing did. Every edit has its step, but for three cases that read pages of the manual by their paths.
One step says too little: a rule such as "add a news file" does not only always pass against `origin/main`. If main has no such file yet, it always fails, and merging pauses.

