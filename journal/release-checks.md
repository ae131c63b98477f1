# The last checks of 0.5.0

An independent, model-run tester, who wrote none of the code, ran the outside cases and reviewed the last changes to tests and checkers. It found no new bug in the gate.

## The outside cases

All 182 cases ran once on 3fc84150, slow ones included, seven at a time on ten cores of a shared machine. The runs that leave each trigger out were not made.

| Groups | Cases | Hold | Show their bug | Could not tell |
| --- | --- | --- | --- | --- |
| Jobs, infrastructure and tools | 20 | 20 | 0 | 0 |
| Forges | 5 | 5 | 0 | 0 |
| Still open from 0.3.0 | 2 | 0 | 2 | 0 |
| Fixed bugs of 0.3.0 | 155 | 150 | 0 | 5 |
| All | 182 | 175 | 2 | 5 |

Three changes to the source came later. The first 20 cases also hold on 28e7f9e9, which has two of them. On the code of b191ec58, which has all three, those 20 and 36 more about workers, cells and upgrades ran once, and all hold. The others did not run again.

These are the seven exceptions. Each copy ran once, and changes only what its row says. Nobody else has read these copies, and they did not run on an older release.

| Bug | First result | Cause | Copy |
| --- | --- | --- | --- |
| [8](bugs/008-green-main-called-red.md) | Both parts show the bug. | A broken neighbour pauses the gate, which is a known issue. The other part's job applies a rule to the made diff. | That other part holds if the job uses `TOLLGATE_TRUE_BASE`, as the manual says. |
| [14](bugs/014-crawl-behind-slow-change.md) | It shows the bug. | It is a known issue. Nothing ended for 26 s, and the case allows 18. | None was made. |
| 55 | It could not tell. | A bare resume gets 409 while two pauses are in force, as the changelog says. | It names the restore's pause, and holds. |
| 57, a withdrawal that was shown | It could not tell. | Its bare resumes end neither of two pauses, so the change never ends. | The first resume names the restore's pause. It holds. |
| 61 | Two parts hold, and that of the pause could not tell. | It gets the same 409. | It names the restore's pause, and all three parts hold. |
| 97, a trimmed record | It was stopped after 1,200 s. | It fills the record by repeating one pause, and a repeat now writes nothing. | It pauses and resumes in turn, and holds. |
| 99 | Neither part could tell. | The script's own `bind` failed, right after it killed the node that had the port. | It waits for all of that node's threads, and both parts hold. |

## Changed tests

| Commit | Judgment |
| --- | --- |
| b5abfa16, a sweep's threshold | It is slightly looser, since it now takes its baseline from the estimate that it tests. With 1 GiB added to that estimate, the old test fails, and all tests of the mirror and the pins pass. Both versions notice a sweep that always comes, one that never comes, and an estimate without its factor of 256. Neither noticed a threshold of zero. The test has since got a bound on that baseline, as the tester advised. |
| b5abfa16, what a sweep keeps | It is stricter. It notices the mutation "what was pushed outlasts a sweep", whose last witness was the unsteady test. |
| 20412a57 | Each test is as strict or stricter. They only gain assertions and inputs, and keep the old inputs. No mutation was dropped. Seven name other tests, and one moved from the pruning of a cache to the code that its name describes. All eight were run, and a test noticed each. |
| adc16ec7 | It tightens the core and changes no checker. Both of its new tests fail without it. |
| b191ec58 | It changes no checker. Two tests of the storm are only renamed, and the new seed fails without the fix. The referee still lets a build that lands nothing join shards of two offers, which the gate should no longer do. |

## Two false alarms

Commit 5422d8fc mends two checkers. Both alarms were replayed on the code before it, and both were false.

**Seed 771277, the referee.** The storm made one worker end one shard twice, as a timeout and then as a failure. The gate stored the first, from the seated worker, so that result was the build's own.
The referee now accepts either ending, also when it counts a change's timeouts. It still demands the seated worker, one attempt and one tree.

**Seed 771287, the audit.** The pool had 219 workers at the intent, and needed 3. The leader was replaced before it stored the end of the pause.
The audit is looser in one case: it excuses an intent if an election follows at the very same time. A true breach could leave the same record, and the audit already excused it when the election was the first later record. In simulation, the referee still checks the pool's real size.

The tester then broke the gate in three ways, and played seeds 0 to 199 of the storm with the policy `wide`. The old checkers and the new caught exactly the same seeds.

| Breach | Seeds caught |
| --- | --- |
| None | 0 |
| Too few workers stop nothing. The referee's check was off, so that only the audit could notice. | 18 |
| A result is taken from another worker. | 6 |
| A result is taken for another tree. | 9 |

## After the last fix

The maintainer ran these on 817de996, the last commit that changed the source.

| Check | Result |
| --- | --- |
| The 20 outside cases about jobs, infrastructure and tools | All hold. |
| The [independent check's](independent-check.md) loads B and M, on seeds 32 and 35 | There was no breach, in 306 and 437 changes. B had no calm stretch for `no_crawl` to judge. |
| [The storm](seeded-storms.md) | No run of 14,000 failed. |

All 1,059 mutations had run on 7b9a7ad7, in about half an hour on ten cores. One went unnoticed: that each offer is a new run. It has a test now. On 817de996, eight about offers and witnesses ran, and each was noticed.
