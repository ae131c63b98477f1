# The tests that 0.8.0 removed or changed

A second, model-run reader, who wrote none of these changes, compared the tests, the audit, the simulator's referees and the promises by what they check, from 1e6dfb28 to 600527d4. What follows is that reader's account.

Most removed tests went with the shared caches, the proof by three hangs and the renewed requests. Several checks had been lost for behaviour that still exists, and are restored. **One change is not accepted, and still stands.**

## Not accepted: the live trial's job

`verification/trial.py` now declares `sees_every_file` for its job. That was done after a trial overran, and a fault test's workload may not change for that reason. The declared job does run as every job did in 0.7.0. But a job that declares nothing is the default, it now has a second run on the true base, and no live trial puts that through faults any more.

I took the declaration out again. On four busy cores, two of the five tests of `tests/verification/test_live.py` then failed, in one run each:

| Test | Breach | What I saw |
| --- | --- | --- |
| `test_a_job_that_selects_by_diff_...` | `pending_ends` | Six verdicts were still pending after the 200 s of drain. Its author had seen five. |
| `test_changes_that_the_host_refuses_...` | `short_rule` | A rightly failed change lacked the fourth step. Its last control reported its tests' pass 0.16 s before the deciding failure. With the declaration, the test passed in one run. |

The second may be the gate's fault. Most likely only the control's second run outlasted the failure, and `job.sh` tests nothing in that run. Nor does a real job that selects by its diff. I did not prove this cause.

So no small edit restores the check, and the declaration stays. To mend it, find whether a control's second run may count as outlasting a failure, and run a trial whose job declares nothing.

## Lost, and restored

| Where | What had been lost | Now |
| --- | --- | --- |
| `audit/appeals.py`, `_grounds` | Any change that a restore brought back could return, even one that had merged or been withdrawn. | Only one that had failed, or left for a check. It has a test. |
| `audit/appeals.py`, `_repeats` | For an edit of the jobs, any passed chain build counted, even if it had skipped jobs. | It must be whole, and of the same tree. |
| `simulation/schedule.py`, `_drain` | After a seed had overrun, the calm stopped counting the time in which the first change hung under a learnt limit, however often it hung. | It excuses at most the six timeouts for each change that the manual states. That is still **looser** than 0.7.0, whose limit was wrong: it left no room for hangs of half an hour. |
| `test_any_other_ending_of_the_change_that_returned_is_final` | It was removed with no successor. | It is in `coordinator/test_returns_after_checks.py`, on real leaders. |
| `test_restored_like_live.py` | It compared only the first commit of `covers`, so a restore could lose any other. | It leaves out only the commits of merged changes. The suite's 12 seeds pass. |
| `test_a_restore_knows_what_has_happened_since_the_verdict` | The mutation "a restore keeps a withdrawal" went unnoticed, since a second record now brings back the reason. | The test also reads `called_off`, and notices it. |
| `test_but_not_an_agents_or_a_container_engines` | An agent's socket no longer had to be absent, though only an engine's has a decoy. | It must be absent. |
| Three new expected failures, in `test_same_network.py` and `test_growth.py` | They accepted any error, and so a broken set-up. | They accept only a failed assertion. |

## Accepted

| Change | Why |
| --- | --- |
| `set +e` in the worker tests' helpers, and in three cluster tests | Those jobs run exactly as before. Real gates, the recipes and `test_any_line_can_fail_a_job` use the new default. |
| `test_merges.py` accepts one more refusal | Only if main lacks the named commit, and plain git gives two results. The manual states that rule, and a new test forces it. Nothing proves that this was the failure that had been seen by chance. |
| `test_restored_like_live.py` restores late only if no appeal's outage is on | A last round rightly fails in an outage. The restores inside the history still come up to six days late. Its other corrections only add to what it compares. |
| `test_what_was_forced_off_main_is_not_built_again` | It no longer demands that a rebuild be planned, and still notices its mutation. |
| The forge's outages hold rebuilds, and timeouts raise `TimeoutError` | No assertion changed, and expected failures are stricter. |
| The tests and mutations of shared caches, remembered secrets, `MOST_DROPS` and three hangs | Their code is gone. Their successors demand more, and five expected failures now must pass. |
| Tests that were reversed: an edit of the jobs ends no appeal, a restore writes no withdrawal, and one kind of return does not use up the other | Each asserted the bug that was to be fixed. Another test still reads "Still failed". |
| The audit and the referees accept a return after a check, a rebuild under edited jobs, and another day for a proof after a restore | The manual states each. Under edited jobs, the audit can't compare which jobs were skipped. Both now refuse a proof by three hangs, except in a record of format 7. |
| `test_a_frozen_reaper_is_replaced_...` gives its first job a longer lease | Only where that job merely prepares an idle reaper. The job under test keeps its lease. |
| The other new expected failures | Each is strict, and shows an open bug. None replaces a passing test of 0.7.0, but **a closed port's late refusal in a seal is a new bug,** which [the network's fix](same-network.md) chose as the lesser. Another, a title that the host refuses, passed for a while, until its fix was undone for hiding titles from a scan for secrets. |

Two promises are narrower, on purpose. A later approval by the same author of the same files can now keep a change from returning, since in doubt it stays out. And after a restore, a pull request that was waiting needs `/merge` even if a command had asked for it. The other edits of `docs/promises.md` promise as much or more.

## Copies of outside cases

I ran each once on 0.7.0, and once on the new code.

| Bug | What the copy changes | On 0.7.0 | Now | Verdict |
| --- | --- | --- | --- | --- |
| 300 | It learns of the overturn from the metrics, and demands that the API shows it before the restore. | Shows the bug | Holds | As strict. |
| 282 | It waits 900 s for a verdict, in place of 240. | Shows the bug | Holds, in 379 s | As strict about the verdict. The original could not tell, since a cold build took about 50 s on busy cores. |
| 292 | It declares `sees_every_file`. | **Could not tell,** since 0.7.0 refuses that key | Holds | Not accepted as it was. With the key left out for 0.7.0, it shows the bug there. It holds only in that `check` now names the cause, which the original accepts too. The change still does not land. |
| 146 | Its counter is in a listed folder, and its pool holds one build, in place of six. | Shows the bug | Holds | As strict for a pool of one build. It says nothing of a pool of six. |

## Mutations

Of 68 mutations that are new or quote new lines, I ran 33. Thirty were noticed, and these were not:

| Mutation | Why | Now |
| --- | --- | --- |
| "a restore keeps a withdrawal" | See above. | Noticed. |
| "no teardown is excused" | It removed only one of two guards of the same case. | It removes the whole check, and is noticed. |
| "a withdrawal passes on" | It had moved to `in_its_place`, which serves only held orders and a return that comes during a withdrawal. | It has moved again, to a line whose loss a test notices. |

No test that I ran notices a broken `in_its_place`. The runner also copies no manual, so the tests of recipes fail in its copy, and it can then name no witness in `test_quarantine.py` that comes after them.

I did not read the tests that are wholly new, except for their expected failures and the two that are named above, nor did I run `large_tools.py`.

## After that reading

A third model, which wrote none of these, read the later edits.

| Test | Edit | Verdict |
| --- | --- | --- |
| The live trials | Four have their own configuration back, once [a control ran only once](bugs/new-second-run-stands-in-for-a-control.md). The selective one keeps `sees_every_file`. | **Not accepted for that one.** Undeclared, on overloaded cores, its proofs ended in time in one run of four. It is a known issue. |
| `test_random_returns.py` | A child that is approved again on a failed parent counts as carrying it, as it does at its first approval. | Accepted. The parent then shares the child's fate, and the check that nothing banned lands is the same. |
| `test_temporary.py` | It looks for files and for two folders of its own, and no longer for every entry. | Accepted. Other tests' listening sockets show there by design. |
| `test_withheld.py` | A clone is named by another variable than `PWD`. | Accepted. `PWD` no longer leads to a clone, and a new test says so. |
