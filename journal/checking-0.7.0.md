# Checking the promises of 0.7.0 from outside

An independent, model-run tester, who wrote none of the gate, recorded what clients sent and got back while nodes were killed, frozen, cut off and wiped under load. It then held each record against the requirements and the manual.
It read the record's field names, and other source only to explain what a run had shown.

**No run lost an approval, landed an untested tree, broke the queue's order, or failed a change on the wrong prefix.** There were [five finds](#the-finds), none of them a wrong verdict or landing. Pace could not be judged, and three early runs ended before their queue or their proofs had.

## The two checkers

- [`verification/`](../verification/README.md) is the project's own. This check gave it a team's own CI (`--ci`), outages that are aimed at one change (`--aimed`), and a Gitea under load and faults (`forge --load`).
  Before that, no run provoked an overturn, and `pending_ends` took any stated reason for a cleared change's staying out.
- The **history checker** was written by earlier testers, is not ours, and is not in this repository. Each node has its own network namespace and disk, faults overlap at random, and it can hold a push inside the origin while it strikes.
  Its copy needed 20 edits for 0.7.0, each with a written reason, and got new stories and checks for this release's features. Three edits accept what it had refused before: a pending verdict on fewer results, a return that no client asked for, and a suspect's builds going on after its verdict. In each case it now checks the rule that took the old one's place. The whole of its old proof applies when a verdict is confirmed.
  A second reader found 16 of the first 17 as strict, or as following a changed promise. The other excused any `status` without figures. It was narrowed as that reader proposed, and then showed find 5. The 18th drops a job's report that has no time, which that reader found slightly weaker, so those are counted: there were two, of a build that was lost and of one whose ending went with a restore. The 19th orders a confirmation that a restore brings back by the jobs' own log, and the 20th applies the check of partners to a revert. Those two have had no second reader.

## The promises, and what covers each

A name in code is a check of `verification/`. **H** is the history checker.

| Promise | Checked by |
| --- | --- |
| 1. Main advances only to a tree that passed, on that base. An outside push is never overwritten. | `passed`, `same_base`, `content`, `plain_merge`, `forward`, H |
| 2. An approval is never lost, and ends once, in queue order. Keys, withdrawals, retries, reverts and stacks hold. | `never_lost`, `stable`, `merged_once`, `queue_order`, `keys`, `withdrawals`, `retries`, `reverts`, `stacks`, H |
| 3. A change fails only on exactly what landed ahead of it, with the four steps, 8 failures and 6 controls. | `exact_prefix`, `justified`, `in_turn`, `control_after`, `beyond_chance`. Only H counts them in a small pool. |
| 4. Void and lost builds never count. | `void_stays_void`, `true_passes`, `outside_push_voids`, H |
| 5. Without a quorum or enough workers, or in an admin's pause, merging pauses. | `no_quorum`, `too_few_workers`, `admin_pause`, H |
| A node with an old or empty disk catches up first. A restore loses nothing that was confirmed. | All checks, across those faults, and `restores` |
| Builds on top of a dropped change are cancelled. No worker, job or pin leaks. | H, `pins`, `one_job_at_a_time` |
| Every read reflects all earlier answers. Events never change. Webhooks come in order, signed. | H |
| A pending verdict meets the short rule, or in a small pool the four steps and four failures. It says that it is pending. | `short_rule`, `pending_ends`, H |
| Every pending verdict ends: confirmed by the full proof, overturned, or lapsed for a cause. | `pending_ends`, H |
| No verdict comes first under `[ci]` or `confirm_first`, or for a change that is urgent or has returned. | `short_rule`, `returns`, H |
| An overturn takes 11 passes with caches off, and clears no broken change. | `overturns`, H |
| A change that is cleared while pending returns once, with its child, unless it was withdrawn or approved anew. A pull request returns too. | `pending_ends`, `returns`, `all_cleared`, H |
| A try runs main's jobs on main plus its commit, gets no secret, decides nothing, and ends truly. Its key and the limit for each person hold. | H |
| A quarantine outlasts failovers and restores. A build gets the list of its planning, without the tests whose files it edits. | H |
| A class never has more than its cap queued. A 429 makes no change, and each held commit gets its turn. | H |
| An edit of the jobs file passes main's jobs and its own, unless it was waived, and nothing carries it. Later changes pass the new jobs. An invalid file fails. | H |
| A job with `paths` has passed wherever a landing's diff touches them, or has a file that no pattern matches. | H |
| A job that does not vote reports truly, ends, and decides nothing. | H |
| A pull request lands only if it and all beneath it are cleared, and then it does land. | `only_cleared`, `all_cleared`, `true_endings` |
| The queue moves, or `status` says why not. | `progress`, `stalls_show`, `pauses_end`, `no_crawl`, H. See [pace](#pace-could-not-be-judged). |

**No check here covers these:**

- Whatever takes a day or a large record: a proof's lapse after a day, the later rounds of rebuilds, a quarantine's expiry, retention and the limits on sizes.
- The passes that a failed tree owes, since these loads' defects fail every time. The longer proof of a test that has flaked. The bound of 16 runs at the front.
- That only the *first* 8 builds count for the short rule. The checks ask instead for 8 failures and no pass. That a short outage, or failing controls on main, put the full proof first.
- Turns among a class's authors, a retry's 429, and classes, tries or `squash` on pull requests. That tries use only spare workers, and what they can reach besides one secret.
- The pytest plugin, `selects_tests`, short runs, labels, a broken jobs file on main, signing and sign-in.
- GitHub, a CI that writes statuses, an outage of the forge, upgrades, and more than one machine.

The bottom of [the checker's page](../verification/README.md#promised-and-not-checked-here) lists what it leaves out by itself.

## The runs

This is every run, but for two that the tester stopped for mistakes in its own set-up. "Pending" counts the verdicts that came before their proof, and then how many of those were overturned.

| Load | What it has |
| --- | --- |
| Features | H, on 18 to 24 workers: a jobs file with edits, `paths`, a job that does not vote, and partitions. With TLS, on etcd, it also has a restore. |
| Large | H, on 48 or 54 workers with one shard, so that the short rule applies. Partitions, and a service that flaps. |
| Gates | H, with two gates on one pool, TLS, partitions, killed processes of one gate, and a restore of each |
| CI | `trial --ci --shards 2 --aimed 1`, with lost replies, a flapping service, a killed, frozen or wiped leader, and a lost quorum or a restore |
| Gitea | `forge --load`, on etcd, with `merge` |
| Workers | `trial` on the gate's own workers, with an old or wiped disk, a partition, a killed leader and a restore |

The loads of H also draw tries, a class's floods, quarantines and aimed outages, and their nodes are killed, frozen, wiped and damaged at random, 7 to 14 s apart on average.

| Commit | Seed | Load | Store, method | Changes | Faults | Pending | Breaches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9742c0f9 | 8000 | Workers, 48 | etcd, merge | 200 | 5 | 5, 0 | Time ran out, with 78 queued and 2 pending (a) |
| | 8001 | Features, TLS | etcd, merge | 41 | 6 | 8, 2 | None (b) |
| | 8002 | CI | etcd, merge | 74 | 4 | 0 | 8 `no_crawl` (c) |
| | 8003 | Gitea | etcd, merge | 12 | 2 | | None |
| | 8004 | Large | etcd, merge | 90 | 5 | 12, 4 | None (b) |
| | 8005 | Gates | SQLite, squash | 69 | 13 | 4, 1 | None (b), but it showed find 1 |
| 1354b4f2 | 8101 | Features, TLS | etcd, merge | 71 | 20 | 4, 0 | One of pace (d), and find 5 |
| | 8102 | Features | SQLite, squash | 52 | 15 | 7, 2 | One of pace (d) |
| | 8103 | Large | etcd, merge | 66 | 11 | 10, 3 | None |
| | 8104 | Gates | SQLite, squash | 58 | 10 | 9, 4 | Two of pace (d). Its pending verdicts ended late, but ended. |
| | 8105 | CI | etcd, squash | 47 | 5 | 0 | Find 2 left 39 queued |
| | 8106 | Gitea | etcd, merge | 39 | 7 | | None |
| | 8107 | Workers, 12 | etcd, merge | 91 | 6 | 7, 0 | 48 `no_crawl`. Time ran out with 7 pending, and 3 wrong verdicts not yet overturned (d). |
| e28f9520 | 8201 | Features, TLS | etcd, squash | 64 | 16 | 7, 3 | None |
| | 8202 | Features | SQLite, merge | 51 | 19 | 6, 1 | None |
| | 8203 | Large, with a restore | SQLite, squash | 60 | 12 | 7, 0 | Find 3 |
| | 8204 | Gates | etcd, merge | 90 | 21 | 13, 8 | None |
| | 8205 | CI | SQLite, merge | 58 | 5 | 0 | 8 `no_crawl` (c) |
| | 8206 | Gitea | etcd, merge | 15 | 3 | | None |
| | 8301 | Features, `confirm_first` | SQLite, merge | 54 | 11 | 0 | None (b) |
| 744eae36 | 8307 | Workers, 12 | etcd, merge | 91 | 6 | 8, 3 | 6 `no_crawl` (e) |
| | 8308 | Workers, 48 | etcd, squash | 103 | 5 | 9, 3 | 2 `no_crawl` (e) |
| 6846f370 | 8309 | H, with an edit of the server's jobs | SQLite, merge | 60 | 10 | 9, 1, and 5 lapsed | None |
| | 8310 | H, with a forced push and full disks | etcd, merge | 32 | 10 | 3, 2 | None |
| 9c0ad608 | 8501 | Features, TLS | etcd, merge | 40 | 20 | 6, 0 | None |
| | 8502 | Features | SQLite, squash | 49 | 12 | 6, 0 | None |
| | 8503 | Large, with a restore | etcd, merge | 47 | 7 | 3, 1 | None (b) |
| | 8504 | Gates | SQLite, squash | 51 | 17 | 3, 2 | None |
| | 8505 | CI | etcd, squash | 62 | 5 | 0 | 4 `no_crawl` (c) |
| | 8506 | Gitea | etcd, merge | 52 | 9 | | None |
| | 8601 | Large, with two restores | SQLite, merge | 87 | 10 | 13, 4 | None |
| | 8602 | Features, TLS, a red main | etcd, squash | 66 | 9 | 6, 2 | Find 5 |
| a6e8234d, the final source | 8801 | Features, TLS | etcd, squash | 62 | 12 | 8, 0 | None |
| | 8802 | Features | SQLite, merge | 53 | 18 | 8, 4 | None |
| | 8803 | Large, with a restore | SQLite, squash | 77 | 8 | 12, 6 | None |
| | 8804 | Gates | etcd, merge | 65 | 15 | 8, 3 | None (b) |
| | 8805 | CI | SQLite, merge | 64 | 5 | 0 | 6 `no_crawl` (c) |
| | 8806 | Gitea | etcd, merge | 37 | 7 | | None |

- (a) The tester allowed 300 s to drain, and the hanging change alone took 140 s of that. The pool stayed full, so neither pending proof was yet overdue: see find 4.
- (b) After an edit of H that this record showed to be needed. The same record was judged again.
- (c) On a team's own CI every verdict waits for its full proof. With room for 6 or 8 builds, a change stayed first for up to 35 s, and the check wants two or three endings in about 20.
- (d) Another gate's job [held the host](#pace-could-not-be-judged) for 100 s or more. Rebuilds use only spare workers, and that pool had none.
- (e) Each slow stretch ended in the verdicts on broken changes, while runs took three times their length.

### Were the checks exercised?

These are totals over the runs of H, which had 1,455 changes, 307 faults and 19 restores.

| What | Count |
| --- | --- |
| Pending verdicts | 172: 114 confirmed, 53 overturned and 5 lapsed. None was left open. |
| Their grounds, checked by the jobs' own log | 50 by the short rule, and 111 by the four steps. A restore had lost the events of the rest. |
| Overturns of a confirmed verdict | 15 |
| Changes that returned | 68, of which 28 followed a parent. 18 rightly stayed out. |
| Tries | 32 passed, 31 failed, 21 were cancelled and 14 went with a restore. 6 were lost, all before find 1 was fixed. 74 requests got 429. |
| A class with a cap of 3 | 717 answers of 429, and never more than 3 queued |
| Quarantines | 16, with the lists of 2,341 jobs. 222 of those held an edit of the test's file. |
| Edits of the jobs file | 13 landed, 6 of them on a waiver. 10 failed their own jobs or main's, and 6 were invalid. |
| Landings and `paths` | 225 needed the job, and 148 skipped it |
| A job that does not vote | 557 results, of which 219 were failures of changes that merged |

H also forged 87 kinds of wrong history from three of these records, and its checks caught each. `tests/verification` does the same for the project's own checker.

## The finds

1. **A try was lost with no fault, when another gate won its workers.** Both gates of one run showed it, and a script without faults showed it again. It is [fixed](bugs/new-try-lost-to-another-gate.md), and that script now holds. No check caught it: a count of lost tries looked wrong, and the check came afterwards.
2. **A plain promotion stays behind an urgent change, and the manual did not say so.** Under `squash`, with main red and an urgent change first, the pause then lasts while `status` goes on advising that same promotion. `--urgent` lands the fix, as the manual now says. The trial's own story fell into this, and now uses `--urgent` there.
3. **The audit raised a false alarm after a restore.** A verdict was pending at the restore, and the backup held its first builds. The gate confirmed it with those, rightly by the jobs' own log, and `tollgate audit` then reported a violation, since it knew only the builds since the restore. It is [fixed](bugs/new-audit-of-a-restored-proof.md). Only that one record showed it: a script on a small pool did not.
4. The manual's "after 8 runs" for a pending proof counts a run as at least 30 s, which it said only of rebuilds. With jobs of a few seconds, a verdict in a full pool therefore stays pending for four minutes.
5. The manual said that a new leader's `status` gives only a reason until it has compared its store with the origin. In two runs it first gave figures, by its last fetch, and then only the reason. No figure was stale.

## Pace could not be judged

All runs had 6 cores of a machine whose load was mostly 70 to 140, on 32 cores, and 30 to 60 in the last six. Jobs of 3 s took about 7 s, and at times over 20. So a breach of `no_crawl`, or of the history checker's rule for 60 calm seconds, says little, and neither does their silence. No check was changed for that. The crawl on a team's own CI is the exception: it showed in all four such runs that drained, at any load, so expect it.

**A wrong guess.** In one run, ten builds showed as running for 100 s after a restore, and no job had begun. That looked like a fault of the restore. But two other gates on the machine stood still over the same seconds. Someone else's gate had a job that was not sealed, which [has its host to itself](../docs/operate/jobs.md#jobs-that-are-not-sealed). Later runs had a `TOLLGATE_HOST_LOCK` of their own.
