# The tests that 0.7.0 removed or changed

Release 0.7.0 deleted the sandbox's watches, the account of tests that a change owes, and all support for mixed pools. Their tests went too, and many others changed.
An independent, model-run reader, who wrote none of this, compared them by what they check, from 5a053da7 to 10200376. What follows is that reader's account.

I found no check dropped of a lost approval, of an untested landing or of the order of a proof's four steps. Most removed tests went with their features.
But some checks had been lost for behaviour that still exists, and are restored. **Some things that passed in 0.6.0 no longer do,** and the rows marked "looser" name each.

## Restored

| Tests | What they checked | Where that is now | Verdict |
| --- | --- | --- | --- |
| `worker/test_sandbox.py`, `test_credentials.py` | Hidden files stay hidden, and a job plants nothing. The tests were nearly unchanged, but now ran only sealed jobs. One with `sealed = false` gets other mounts. | `worker/test_unsealed_jobs.py` runs them all again. | Restored. All hold. |
| `worker/test_like_a_shell.py`: three jobs, and a cache that was moved out of the home | A rename, a hard link and `git clone -l` between the checkout and a folder of the machine. They had been edited to use the job's own `/tmp`. | `test_files_move_between_the_checkout_and_a_listed_folder` | Restored, and **fails**: a listed folder is another mount. That was 0.6.0's remedy for a cache. Strict expected failures. |
| The same file's other jobs, for a job that is not sealed | It does what a shell does. | `test_unsealed_jobs.py` | Restored. **Four fail as root,** since the checkout is always a mount of its own, so that the job may switch accounts. Strict expected failures. |
| `git/test_selection.py`, `coordinator/test_diffs.py`, `test_derived_bases.py`, and one test of `cluster/test_missed_outages.py` | A control shows its suspect's files: a large one, an edit that main has too, a change that main has in part, after a sweep, and with none of the suspect's content. `selects_tests` still makes such controls. | `coordinator/test_diffs.py`, with links and modes too, and that cluster test under both kinds | Restored. All hold. |
| `stories/test_selective_jobs.py`: a promotion voids a failed build | The failed tree keeps its base. | `test_a_failed_tree_keeps_its_base_through` | Restored for `selects_tests`. It holds through a failover, and **fails** when a promotion comes and goes, which gives the same tree a new candidate. Only a selector that misses the test can then land it. Strict expected failure. |
| `coordinator/test_diffs.py`: a parent is withdrawn while its child's debts are read | It does not land inside that child. Admission still waits at that point, now to read earlier failures. | `coordinator/test_what_is_approved.py` | Restored. It holds. |
| `pool/test_access.py`: a second process with a worker's name | The cell refuses it. The check went with the route of single workers. | `cell/test_hub.py`, for a machine's link | Restored. It holds. |
| Seed 9 of the hostile storms with moved shards | Every promise, and a queue that drains in time. It became an expected failure, which would also have hidden a breach. | `test_it_keeps_every_promise_and_does_drain_later` | Restored, with twice the time. **Looser** in that it misses the usual limit. |

## Looser

| Tests | What they checked | Where that is now | Why |
| --- | --- | --- | --- |
| `test_a_good_change_survives_four_unlucky_runs`, and the proof in the promises, the referee and the audit | Four hangs in a row failed no good change. Three timeouts with a passed control between each two now fail it. | Two hangs in a pool of one build. `test_hangs_in_turn.py` demands an overturn after four. I added that its pull request lands, in pools of one, two and four builds. | Bug 93 demands a verdict within three hangs, so both can't hold. An approval without a pull request must be retried. |
| `cluster/test_selective_jobs.py`: a rule that demands a news file | A change without one fails. | A strict expected failure against `origin/main`. It passes against the true base. | Every file shows. **This is a new wrong pass under default settings.** The changelog has a step for it. |
| The same file: a job that chooses by lines, or by added files | An outage fails nobody. | A strict expected failure, and `cluster/test_overturns.py` | Its controls now run nothing. |
| The same file: a red package elsewhere | A broken change that adds a file still fails. | A strict expected failure | Its control shows every file, so the gate pauses. |
| Promise 4, the referee's `_check_selection`, and the audit | After a failure, no narrower pass landed that change or a later version. | Only under `selects_tests`, and only for that candidate. Other jobs see every file. | The redesign keeps no memory. |
| The independent check's `same_tests` and `job_base` | The same, from outside. Builds from before an upgrade had their bases checked too. | `job_base` demands every file, and `content` and `justified` lost their exemptions. | Stricter by default, but **no trial declares `selects_tests`**, so nothing outside checks its kept base or its controls. |
| K64's expected failure | No pause while an outsider takes one change's machines down. | `stories/test_outside_losses.py`: the pause still begins and names the change. It drops the name, and ends, only if builds of main are lost too. | The old case is that of a deadly change. It is an assumption now, and K64 is fixed only in part. |
| `_check_stall`, and the landmark `stalled` | The gate names a head that has waited four runs. Each 50 seeds had such a case. | A head is excused for up to 51 runs while results of its proof come. Each policy's 200 seeds must have a case. `coordinator/test_hold_ups.py` pins both ends. | The old check demanded bug 252. The exception is the gate's own, with a run of slack, except that any build of main counts. |
| The independent check's `stalls_show` | The same, from outside | Each result of a failed head's proof begins that time anew. `progress` still limits the whole wait, and five new doctored records are caught. | Bug 252 again |
| `test_gates_config.py` | The default gate's `[repo]` is the same among several. Another gate changes no gate's settings. | The second is as in 0.6.0. With several gates, an unset `may_read` now means an empty list, even in one repository. | U7's fix. The changelog has a step for it. |
| `worker/test_signals.py` | A signal to one process of a job loses the build, as any account. | With BPF. Without it, only signals to the group or the service, and a strict expected failure. | The tracer is deleted. |
| `forge/test_claims.py`, `test_blind_spells.py`, `test_newer_gitea.py`, and the fixture `team` (K14) | Nobody is asked about a commit that was made after an outage. | Only if it is built on a newer main. The fixture replaces a gate after a blind spell, so no later story meets the question. | The fix's stated cost: more questions, and no more landings. |
| `forge/test_stack_rules.py`, `test_requests.py` | Which requests lift a cancel before a squash by hand | None does. Some refusals became a question, which only a later request answers. | A person decides. |
| `policy/test_drawn_days.py`, `test_backlogs.py`, `test_untidy.py` | Limits on waits and on runs for each change | The same numbers, without rebuilds. Two are strict expected failures: 306 minutes against 295, and 1.403 runs against 1.4. | Rebuilds use only spare workers, and four looser limits on runs still count them. The two misses are open. |

## Kept, or gone with the feature

| Tests | What they checked | Where that is now | Verdict |
| --- | --- | --- | --- |
| `worker/test_neighbours.py`, `test_unseen_ports.py`, `test_home_notes.py`, `cluster/test_ports.py` | No job reaches another's server. Turns, locks, and the watches. | `test_sealed_network.py`, `test_host_lock.py`, `test_temporary.py` | Kept. The watches are gone. |
| `worker/test_temporary.py`, `test_leftovers.py` | Leftovers, locks in `/tmp`, and a full `/tmp` | Leftovers pass in more places. The others run unsealed, or in a listed folder. | Kept |
| The rest of the selection's tests, in `stories/`, `coordinator/`, `git/` and `upgrade/` | Debts, versions, stand-ins, widths and slow bases | `worker/test_every_file.py`, and the stories that still land no broken change | Gone with the feature |
| Group V's expected failures | A first verdict is right. | Tests that it is overturned. None of the old ones passed. | Gone with the feature |
| `worker/test_result_caches.py`, `ci/test_crowding.py` | The reading of output, and guesses about neighbours | The tools' switches keep their tests. What the guesses prevented is now a verdict that is overturned. | Gone with the feature |
| `pool/test_abilities.py`, `test_old_workers.py`, `git/test_roll_back.py`, two tests of `cell/test_hub.py` | Mixed pools, roll-backs, and single workers' links | `pool/test_protocol.py`. `test_labels.py` and `test_hub.py` have what was not about those. | Gone with the feature |
| The tests of restores, held orders and late requests | A restore acts at once, and replays orders. | An admin confirms it, and a pause lists doubtful orders. The rig confirms by itself, and `test_confirmed_restores.py` does not. One test of an old backup now runs `up --take-over`. | Kept, under the new rule |
| Stories with one failure and one pass | Other things | The same assertions, with a second pass | Kept |
| The audit's and the referee's other changes | | They add overturns, refusals and one clock. A rebuild is exempt only as a partner's probe is, since it lands nothing. | Kept |

## What I did not read or run

- Of most of the old `coordinator/test_diffs.py`, I read only the names and assertions. Of `signin/`, `store/` and the pool's renamed outcomes, I read only the deleted lines and the new assertions.
- I did not read `upgrade/rolling.py`, the makers of fixtures, the dashboard's tests, or the adapted copies of outside cases. I read new tests only where they replace old ones.
- I compared the 84 removed mutations by name, and looked into seven. I ran none.
- I ran only the tests that I restored, once each, as root. The search for a partner under `selects_tests` still has no test of its diff on real git.

## Changed after that reading

A second, model-run reader has since read these edits, and found no check lost. The keeper's death has a test of its own. The edit to `stories/test_appeals.py` has been replaced by the score, below.

| Test | Change |
| --- | --- |
| `pool/test_shutdown.py`, a job that is signalled on a machine that stays | It spares the keeper of the job's network, whose death loses the build. |
| `dashboard/test_gates_page.py`, a mistyped job | The banner must speak of diffs for a job that declares nothing, and must not for one that declares its kind. |
| `coordinator/test_revert.py`, a carried landing | The carried builds are lost, where they used to fail, since one pass no longer makes up for a failure. |
| `coordinator/test_restore.py`, recovered endings | It lets the appeal lapse, so that the failed change is archived. |
| `coordinator/test_appeals.py`, a commit that was forced off main | It waits for a rebuild to end, and not for any spare build. |
| `stories/test_appeals.py`, a stop after longer than a pass | The try is spoilt and given back, where it had failed. The bound on luck is 0.7%, from 0.6%. |
| `signin/test_tokens.py` and `worker/test_large_trees.py` | They read the same values from changed types. |

## The second reading: pending verdicts, the policy and the cluster's limits

A second, model-run reader, who wrote none of this work, read every edit and deletion of a test, a mutation, a referee, the audit, the independent check and the promises, from 3cb73294 to a2be8e22. This is its account.

The five promises are word for word as they were. The outage at every offset passes under `confirm_first` with the same offsets and assertions. By default it ends with the good change merged, and so does the short rule's worst case.
The ladders' tests, referee and mutations went with the ladders, and the audit still checks an old ladder's record.

### Restored

| What had been lost | Where it is now | Result |
| --- | --- | --- |
| Every story that is told build by build had moved under `confirm_first`, so none ran under the default. | Those with the fixtures `begin` or `gate` run in both orders, and the others under the default. Nine that count the full proof's builds or fail a sound tree by hand keep `confirm_first`, as do two tests of the list of flakes. | All hold. |
| A clock that goes back does not upset a proof's rounds. | `stories/test_full_proof.py` | **It failed:** a large pool started 145 to 200 builds, where a ladder had taken 10 to 36. That is fixed. |
| The large pool's stories with `runs_all_tests`, and the outage at every offset under the default with that and with `runs_named_tests` | `test_large_pools.py`, `test_one_outage.py` | All hold. |
| Twenty suspects leave most of the pool to the queue. A change that passes one run in five fails within 20 runs, which had been raised to 30. | `test_large_pools.py` | Both hold. |
| Controls on a newer base do not count, grounds do not outlive their prefix, hung controls do not pile up, and a trial with no news rests. | `test_short_rule.py`, `test_full_proof.py`, `test_deep_chains.py` | All hold. |
| A broken change's many failures are no flakes. Under `[ci]` the full proof comes first. | `coordinator/test_flakes.py`, `ci/test_results.py` | Both hold. |
| A job reaches a new socket in a listed folder at its first try. | `worker/test_sealed_network.py` | It holds. |

### Looser

| What | How | Judgement |
| --- | --- | --- |
| An overturn took 11 passes in a row. | It takes a score. A change that fails half its runs gets through 0.5% of the time, down from 0.7%. | Accepted |
| A tree whose hanging rebuilds are always stopped lost its appeal within four rounds. | Such stops end no round, so it is rebuilt on spare workers until the appeal's deadline. The test had dropped its check of an end, and now checks that deadline. | Accepted. It costs only spare workers, and the promises say so. |
| A large pool's proof took 12 failures, and a whole pass voided it. | It takes 8, as a small pool's does, and 4 more for each pass. | It follows from deleting the ladders. |
| A flapping service left none of 40 good changes undecided. | It may leave 12 of 400. | Accepted. The old seeds were lucky: those 400 give 8 at 3cb73294, and 4 now. |
| A service that fails every fourth control confirmed no pending verdict. | It must now fail every second one. The rule and its test are both new. | Accepted, since the proof must end in a suite that merely flakes. It still asks for all that 0.6.0's plain proof did. |
| Six stories of a first change that waits for its proof, and the cluster's two of a full proof, run only under `confirm_first`. | A pending verdict ends that wait. `cluster/test_pending_verdicts.py` kills the leader under the default. | Accepted |
| A flapping service failed none of 3,000 slower good trees in a small pool (`lab/test_one_cause.py`). | It is a strict expected failure. I found 2 wrong verdicts in the first 683, and 3 in 881 under `confirm_first`. | **Not accepted.** No redesign calls for it, and the full proof itself has become worse. It is an open bug. Another test still limits the rate to 1%. |
| The promises assume that the gate's refs and every coordinator's disk are not lost together. | Old verdicts now leave the store. | It follows from the bounded store, and it is a weaker guarantee. |
| With `selects_tests`, a broken change that adds a file pauses merging beside a red package. | It was moved from the known issues to the promises' assumptions. | **Not accepted,** since 0.6.0 failed that change. It is an open bug again, and no longer an assumption. |

The only other new expected failure is for pip's cache, and that case had no test before. Several others now pass, and the limits on waits are tighter.
The coordinator's tests that now wait for a confirmation, or accept an early verdict, keep their assertions. The mutation for the order of heavy approvals went with a condition that was redundant.
An exemption from the short rule's veto for nameless controls was taken back after I had questioned it.

### What nothing checks

- The audit accepts a lapse for any reason. The referee accepts one whenever the tree has timed out.
- Only stories check the short rule's vetoes by other suspects' controls and by nameless failures. The referee, the audit and the independent check do not.

I read new tests only where they replace old ones. I ran the stories that I changed and four mutations, and not the whole suite.

After that reading, the flapping test's expected failure went with its fix. Its 3,000 seeds then took over the suite's limit of five minutes, so they run as twelve tests, with the same seeds and the same check. The third reading found that so.

## The third reading: five features, and the bound on pending verdicts

A second, model-run reader, who wrote none of this work, read every edit of an existing test, referee, audit check, mutation and benchmark from a2be8e22 to ee255c4a. This is its account.

No test or mutation that a2be8e22 had was deleted, and no limit on waits was raised: the allowance for a proof fell from 0.75 runs to 0.5, and the two limits that counted it twice keep their values. Two expected failures now pass.
The five promises are word for word as they were, but the bound on pending verdicts is weaker.

### The bound on pending verdicts

The promises said that every pending verdict ends within a day. It did so by lapsing, so a day of failing controls overturned a right verdict and queued a broken change.
Failing controls were meant to do neither, and yet each verdict was meant to end within a stated bound. Both can't hold, since without passing controls the gate may neither confirm a verdict nor overturn it.

I accept the choice, because the change stays failed meanwhile, says that it is not confirmed, and holds up nobody. A proof that comes first would pause the gate for as long. But **each of the two aims is met only in part:**

- There is no bound while controls keep failing and nothing lands. The promises still began with "Every pending verdict ends within a day", and now give the condition first. The known issues have it too.
- Once a change has landed after the first day, a failing control does make the proof lapse, and the change is queued again. It still needs seven passes.

The audit's limit follows the new bound, so it is **looser** while controls fail. It works that bound out from the record, and a doctored record that overstays it is caught. The audit and the referee now also refuse a lapse that has no cause.

### Two files that the first reading did not name

Both were cut in 34b135eb, which replaced debts with three kinds of job.

| Tests | What they checked | Where that is now | Verdict |
| --- | --- | --- | --- |
| `stories/test_borrowed_files.py`: all 14 | A change keeps the paths that it failed with, and is not blamed for what they alone do. Outages, flakes and a lucky pass change no ending. | No build borrows files. `test_selective_jobs.py` has the withdrawn partner, the red package and the withdrawal in an outage. `test_one_outage.py` and `test_lucky_passes.py` have the rest. | Gone with the feature. I found no check lost. |
| `coordinator/test_restored_verdicts.py`: 16 of 21 | After a restore or a take-over, a change still runs the tests that it failed. An unrelated push adds nothing to its diff. The five about stacks and forced pushes are unchanged. | A job that declares nothing sees every file, whatever the store holds. `test_diffs.py` has the push. **Nothing checked the base that `selects_tests` keeps.** | Restored, below. |

### Restored

| What had been lost | Where it is now | Result |
| --- | --- | --- |
| Under `selects_tests`, a failed tree keeps its base through a restore. | `coordinator/test_diffs.py` | It holds if the backup has the landing of the change ahead. **It fails if that came later,** which 0.6.0 survived. Only a selector or a pattern in `paths` that misses the test can then land the tree. It is an open bug, with two strict expected failures. |
| A hang ahead of a long queue can lose a third of its builds at no cost. The story had come to run only with late builds turned off. | `stories/test_short_starts.py` runs it with them too. | It holds. |
| The mutation for an edit of the jobs file in a merge that is not saved. It went with the code that it named. | `mutations/jobs_file.py`, on the new code | A test notices it. |

### Accepted

| What | How it changed | Why no check is lost |
| --- | --- | --- |
| A dead webhook's backlog, in `coordinator/test_webhooks.py` | It waits for the confirmation, and expects one more event if the verdict came first. | The count is still exact, and the record decides which is right. The receivers must still hear the same six events. |
| `policy/test_untidy.py`, a landed test that fails half the time | It gained seed 6. | It needs a day on which that change lands. At 30 changes a run only seed 2 had one, and the gate now fails the change there, as it may. I played all twelve days before and after. The old seeds and limits stay, and the new day must meet them too. |
| Seven more numbers that `apply` may read, in `stories/test_thresholds.py` | `KEPT_EXCERPTS`, `KEPT_SHARDS`, `KEPT_SIDES`, `MAX_NAMED_TESTS`, `MOST_SECRET_NAMES`, `MOST_SHARDS` and `MOST_WAIVERS` | Each is the size of a stored list, which is what that list allows, and the test pins its value. Two also bound a safeguard: tries are kept from the latest 1,000 names of retired secrets, and a retry must run the jobs of its latest 32 failed shards. |
| The referee, with `paths` or a jobs file | It works out from the origin which jobs had to run. It asks whether main was red in the shards that ran, and compares a rebuild's shards at its end. | In any other gate a landing still needs every shard, and no defect belongs to one shard. |
| `benchmarks/gates.py crowd` | It ends at each gate's first ending, and goes on past a gate that gives no answer. | Its test still demands that every gate merges, and `day` drains and audits several gates. But a crowd's backlogs no longer drain, and **its waits leave out the gates that starved,** so read them beside `gates_that_merged`. |
| Two honest lapses in `audit/test_pending.py` | Each gained a cause. | One without a cause is now a breach, with its own case. |
| The storms' time to drain | It is doubled, if only rebuilds are left when the old time is up. | The queue, pending verdicts and every other build keep the old limit, and rebuilds must still end. It is **looser** for rebuilds, of which a hang's each take a whole timeout. |
| The storms with overturns | They run in two halves. | The seeds are the same, and each half must have half of the cases. |
| A played day, in the lab's driver | It ends only once the gate has read the origin again, or a limit has passed. | The audit that follows is unchanged. |
| A proof across an edit of the quarantine list | It must have one list, where it had to have the new one. | A finished proof now stands, unless its own test was just quarantined, and a new story has both cases. Tests still notice all five mutations of that file. |
| Three stories of suspects that give only an exit status | They went with that way of timing a proof, which lost. | They checked speed alone, and one of a second flake replaces them. |
| `policy/test_new_policy.py` | It asks the new leader whether a build is kept. | The assertion is the same, and the old copy was out of date. |
| Renamed limits and arguments, fakes, and the text of eight mutations | They follow the code. | Their assertions are the same. |

### Two passes that show little

The bar `WORTH_A_BUILD` was [set to 0.015](timing-of-proofs.md) because two seeded tests pass with it, and not with 0.010 or 0.012. Neither test was edited, so no check is lost, but I don't accept either pass as evidence.
One is the backlog's limit of 1.4 runs a change, whose expected failure went, and which passes by a hair. The other, in `lab/test_verdicts.py`, demands that none of 40 suspects ends undecided amid lost builds. The bar's author found that 1 to 3% do, so it passes by the luck of its seeds.

### What nothing checks

- With `paths` or a jobs file, the referee demands only `min_workers`, or else one worker, for a verdict. It does not work out how many a build needs.
- No test restores a backup that was taken while the job declared another kind.

Of the new tests, I only looked for those that assert nothing or sleep for a fixed time, and found none. I ran the tests that I restored and six mutations, and not the whole suite.

Three edits came after that reading. Another model-run reader found that they lose no check. A spy in `coordinator/test_merges.py` passes on a new argument. And a story that leaves a pull request unreadable now gives the next story a new gate, as one that leaves a blind spell does. Without that, the gate rightly asked for a second request in a later story, whenever the two shared a process. The storms' check of stalls now leaves out a pause that has ended even while a second one lasts, as the gate and the runbook do. It had counted the first again.

## The fourth reading: the whole release again, and the last moves

A second, model-run reader, who wrote none of this work, read up to 889858a5. This is its account.

I compared the test functions of 5a053da7 with today's by their syntax trees. At 75f0fe5f, 280 of 3,392 had no like successor, and 264 had lost or changed an assertion or a mark. Of 1,005 mutations, 99 had gone by name at 804eaeee, and six more since.

- **I read myself** each changed assertion and mark, up to its first 170 characters, and the changed numbers in the seeded tests. I read about 35 of the deleted tests, most of which the rows above do not name, and the names of all deleted mutations. Since 804eaeee I read every edit of the tests, the referee, the audit and the independent check, apart from imports, comments and new files.
- **I took from the earlier readings** that the files about debts, ladders, watches and mixed pools went with their features, and their account of the helpers and referees before 804eaeee.

### Restored

| What had been lost | Where it is now | Result |
| --- | --- | --- |
| Under `selects_tests`, a search for a partner shows the change's file on a main that has the same edit. | `coordinator/test_diffs.py` | **It failed.** The probe's diff was empty, so it passed with no tests, and could have named the wrong partner. No verdict rests on a probe. I fixed it, and nobody else has read that fix. |
| The audit lists old proofs as unchecked, and only written stories showed what it still checks. | `upgrade/test_old_audits.py` doctors each landing's tree and each failure's prefix in what all six releases wrote. | It catches every one. |
| The audit takes no control that ran only some shards. The test went with the ladders. | `audit/test_proofs.py` | It holds. |
| The mutation for a test that fails before its build ends | `mutations/verdicts.py` | A test notices it. |

I also ran 48 mutations, among them those whose form the last moves had changed. No test noticed "only a whole pass proves a machine", which now has a story. Nothing tested the core's own refusal of a tree that lacks passes, in 0.6.0 either, so that has one too.
**Nearly 100 mutations have no recorded test that notices them.** I ran none of those to its end. For the core's refusal of a tree that the host refuses, I stopped after six minutes in which no story had noticed.

### Looser

| What | How | Judgement |
| --- | --- | --- |
| The audit checked the controls of releases 0.3.0 to 0.5.0, and the counts of 0.6.0's ladders. | It lists them as unchecked. | Accepted. The four deleted stories about controls have successors for today's proof. |
| A lock in the home or in `/tmp` kept another job out. | It does so only in a listed folder, or for a job that is not sealed. The first reading called that kept. | **By default a broken change can land.** It is in the known issues now. |
| A pass from before an upgrade landed, and running builds went on. | Both are built again. | Accepted. The changelog says so. |
| A storm gave up after 300 s without progress. | It waits for up to a run or an hour, if only proofs that have each wasted two builds are left. | Accepted, since the queue keeps the old limit. The new one comes from the gate's own numbers. |
| Eleven benchmarks had a smallest run. | They are experiments, which nothing runs. I did not run them. | Accepted. Those runs judged no speed, but one was the only replay of a real history. |

### Accepted

| What | Why no check is lost |
| --- | --- |
| Two expected failures about a restore now demand every file, and not the old base. | Every file includes all that the old base showed. The case whose backup has the landing still demands the exact diff, and a fourth case is new. |
| The tests of a store's first origin and machine, and of who dismissed a review | The earlier readings do not name them. Those facts are no longer stored. An admin now confirms such a store, and a person answers such a question. |
| The audit counts a backup's failures towards a pending verdict. | Only those of the same tree, jobs and quarantines count, and two doctored records are caught. |
| The independent check excuses a late overturn, skips two checks on a team's own CI, and promotes a fix as urgent. | The first two apply only to new stories. The third follows the manual, since a plain promotion stays behind an urgent change. |

The rewrite of the promises since 08a47a3b drops and weakens nothing. Two open bugs have left the known issues since then: the base that a restore forgot is fixed, and the three failing storms were faults of the harness.

### The copies of outside checks

I read their edits, and ran none of them.

- The checker of histories is as strict, except where 0.7.0 changed a promise. One edit excused any status without a main, and was narrowed after I had questioned it. Another drops a job's line that lacks its time, which could also drop the evidence of a breach. Its short rule does not check that the eight failures are the first eight, nor the vetoes by an outage or by main's controls.
- The check of a rolling upgrade is as strict, except that running builds are now lost.
- The cases' edits for sealed jobs and late requests are as strict. **Four cases are weaker.** Those of bugs 8 and 171 apply the remedy, so they do not show that the default is right. That of bug 149 accepts a failure which is overturned, and that of bug 133 passes on fewer queries than a breach takes. The case of bug 101 no longer shows anything, and that of bug 201 tests an old manual's recipe.
