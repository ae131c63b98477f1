# Promises that the manual of 0.5.0 had lost

The manual was cut by a quarter for 0.5.0. An outside review then listed 17 promises that had vanished with no word in the changelog, and 23 contradictions. The list and its ids are not ours.

## Put back

Each was held against the code or a test of the suite, and is in the manual again. None had been broken. "By reading" marks a part for which we looked at the code alone.

| Id | Promise | Page | Evidence |
| --- | --- | --- | --- |
| W22 | The origin's password stays out of logs and command lines. | git | `test_a_password_reaches_the_host_and_no_command_line` |
| W23 | Refs that are set back are put back. | git | `test_a_fence_that_is_set_back_within_a_term_stops_landings_until_it_is_put_back` |
| W24 | The original store is refused, a store serves one branch, and urgent changes wait after a restore. | runbook | `test_a_restored_copy_and_its_original_do_not_take_turns`, `test_a_store_does_not_serve_another_branch`, and the last by reading |
| W25 | A bad backup changes nothing. | runbook | `test_a_bad_backup_or_a_live_leader_stops_a_restore` |
| W26 | Cells drop the connections of a replaced token. | runbook | `test_rotating_the_worker_token_ends_its_connections_but_no_build` |
| W27 | Workers take their jobs to another cell. | runbook | `test_a_machine_takes_its_jobs_to_another_cell_and_home_again` |
| W28 | A dead worker's build is lost in 2.5 s, and a namesake waits. | runbook | The time by reading, and `test_a_namesake_waits_while_a_busy_worker_looks_for_another_cell` |
| W29 | What a job can't reach, write or inherit | isolation | `test_the_gates_own_code_is_read_only`, `tests/cluster/test_isolation.py` |
| W30 | A wait for a port counts towards no timeout. | isolation | By reading: the wait now comes before the job starts. |
| W31 | `git fetch` works in a job, and a diff shows renames and undone edits. | jobs | `tests/worker/test_base.py`, `tests/coordinator/test_diffs.py` |
| W32 | A slow pattern does not match, and the store keeps 2,000 bytes. | jobs | `test_a_slow_pattern_neither_blocks_the_worker_nor_misses_the_last_line`, and the size by reading |
| W33 | Every `/merge` gets an answer. | pull-requests | `test_every_command_gets_one_answer` |
| W34 | Refusals are one line, logs are safe for a terminal, and a plain promotion stays behind urgent ones. | cli | `test_a_client_command_refuses_in_one_line`, `test_other_peoples_text_is_never_a_command_to_the_terminal`, `test_a_plain_promotion_does_not_put_an_urgent_change_behind_the_pause` |
| W35 | Events stop short of an ending that the origin lacks. | api | It came back with [a fix of the audit](bugs/new-audit-of-a-held-back-record.md). |
| W36 | What an approval covers never grows. | git | `tests/coordinator/test_what_is_approved.py`. [Bug 219](bugs/219-retry-after-unseen-forced-push.md) is about its edge. |
| W37 | The window's least size, and the notice about one change's error | policies, architecture | The size by reading, and `test_an_error_in_making_a_build_holds_up_only_that_change` |
| W38 | Each installation needs its own GitHub App. | github | By reading: `connect` sets the App's only webhook. The gates of one installation share that address. |

## Contradictions

| Ids | What holds now |
| --- | --- |
| C1, C3 | They differ from the project's first plan on purpose. People can withdraw and promote, a conflict needs no build, and only `classic` halves its window at each failure, which the page on policies now says. |
| C2 | A signalled job, a second start and a lost report were bugs 168, 169 and 183, and not assumptions. What remains of them is in the known issues. |
| C4, C9, C10 | The quick proofs are gone, and the figures were measured again for default settings. |
| C5 | The promise left out that a pull request is withdrawn when a check or a question is still open after `hold_seconds`. It now says so, which makes its wording weaker. The behaviour is that of 0.5.0. Without it, one unanswered question would hold the whole queue for good. |
| C6, C12 | The independent check asks more than the promises do, which its load allows. Its page now says so. |
| C7 | This was [bug 14](bugs/014-crawl-behind-slow-change.md) and a [loosened check](changed-tests.md). |
| C8, C11, C13 to C17, C19 to C23 | One page had dropped a condition that the other kept. The code agreed with the longer form, and both pages now have it. |
| C18 | `check --help` named two defaults for `--gate`. It now names the true one. |

The changelog of 0.5.0 also lacked three upgrade steps, which it now has: SIGTERM for jobs (W9), the pool's size (W12) and the audit of old squashes (W18).

The lesson is that a sentence which reads like detail may be a promise. Before a cut, list what the text promises, and compare that list afterwards.
