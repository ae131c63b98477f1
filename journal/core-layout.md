# Laying out the core, the audit and the migrations

An outside review of 0.6.0 found that a newcomer could not tell from the code how a change fails. `core/` had 40 loose modules, and `core/verdicts/` had 25 more on five subjects. `State` was one long list of fields, many comments were fragments, and old rules of verdicts lived on in the core and the audit. This entry covers `core/`, `migrate/`, `audit/` and `coordinator/landing/`.

## Packages

Each package of the core now answers one question, and its docstring gives the order in which to read it. The core's own docstring follows two changes from their approval to their verdicts.

| Option | Outcome |
| --- | --- |
| The review's four packages: `proof/`, `health/`, `selection/` and `explain/` | Not enough. Lost builds fitted none of them, and about 30 modules would have stayed loose. |
| **Those four, and `losses/`, `landing/`, `pausing/` and `progress/`** | Chosen. What stays loose is the path of every event: the model, the records, the state, the gate, the planner and the rules. |
| A package for the model too | Not built. Most of the product imports `model`, `records` and `state`, and their paths already say what they are. |

Inside `proof/`, the modules on which the third promise rests come first, and those that only time its builds are named `*_planner`. The transitions stay in one `apply_*` module for each package, since one file would have over 1,500 lines.

## The state

| Option | Outcome |
| --- | --- |
| An object for each group of fields | Not built, though it was the first plan. A snapshot is `State` encoded, so nesting renames stored fields, and every old format would need a conversion. The test that compares 0.4.0's own state with ours, field by field, would have had to go through that conversion too. |
| Objects only for the fields that are new in format 7 | Not built. It would have nested a handful of fields, and left two styles side by side. |
| A chain of base classes, one for each group | Not built. It keeps the encoding, but a Struct can have only one base with fields, so the groups would seem to depend on each other. |
| **One flat class in eleven groups, each field with its invariant** | Chosen. Five fields have better names in the code, and keep their stored ones. |

## A landing's rules

The rule that a late pass calls a failure off has moved from the lander to `rules.py`. The three questions to other servers are one list, and one loop asks after each whether the landing still stands.

A push takes its own endings to the origin, and those were written a second time by hand. The two had drifted: on the origin, a merged change kept a waiver that it had not needed, and its reason not to return. Both now come from `landing/endings.py`. The simulator compares the two for each push that holds a failure, and had not caught that.

## Old rules

The plan was to delete the switches of old rules "once the migration restarts every open proof". It did not. A job that declares nothing had its builds voided, but one with `runs_all_tests` kept its failures and controls. `migrate/term.py` now excuses each earlier failure in the way that a guessed outage does, so it blames nobody and still counts against a landing.

Then `whole_results` and `outvoted_from` went from `Thresholds`, and three more numbers lost their value for "off". To check that, the simulators of 0.5.0 and 0.6.0 each played `outages` with seed 1, and their records were replayed before and after.

| Written by | Records | Queue and main at each verdict | Builds excused before | After |
| --- | --- | --- | --- | --- |
| 0.5.0 | 158,019 | The same | 1,841 | 2,236 |
| 0.6.0 | 184,953 | The same | 2,759 | 3,014 |

The review had found fewer excuses, and we expected the same. There are more, probably because the rule for short outages now applies to old records too. Either way a replay differs from what the old leader saw, which is why the proofs begin again.

The audit no longer restates the proofs of releases before 0.6.0, or the counts of 0.6.0's ladders. It lists them as unchecked, and still checks each such failure's build and prefix, and each landing's tree. Release 0.6.0's audit still checks them.

### What still knows of old formats outside `migrate/`

| What | Why it stays |
| --- | --- |
| Four records of ladders, and two purposes of builds | `/v1/events` and the archive still serve them. Their contents are now plain dictionaries. |
| `Build.is_of_ladder`, which three places ask | A ladder's build of main may have run only some tests, so a replay must not take its pass for main's. |
| `passes_to_overturn`, which is 0 in old terms | A replay must not open an appeal for a verdict that its leader took as final. |
| `MainMoved.covers`, and a `Resumed` that names no pause | Each takes a few lines of `apply`. A step in `migrate/` would need the core's private transitions. |
| Fields with a default for old data | A comment says so where the field is declared. That is all the code there is. |
| The audit's reading of old records | It shares no code with the gate, on purpose. |

## Words

| Was | Is |
| --- | --- |
| `Doubt`, `state.doubt` | `MainTrouble`, `state.main_trouble` |
| A proof's `doubts` | `counterevidence` |
| `doubt_main`, `pass_doubted` | `main_may_have_moved`, `pass_contradicted` |
| `Order`, and the old `Proof` | `Proof`, and `FourSteps` |
| `Trial`, `ShortStarts` | `FullProofPlanner`, `ShortRulePlanner`. A trial is now only a push that asks the host. |
| `sides`, `Side`, `aside` | `side_builds`, `SideBuild`, `side_build` |
| `binds`, `is_outvoted` | `has_failed_a_test`, `lacks_passes` |
| `Bar`, `Grounds` | `VerdictContext`, `ShortRuleBuilds` |
| A planning "pass" | Planning, or a step. A pass is now only a build's. |

"Appeal", "advice", "probe", "sequel" and an admin's "orders" stay, since records, the API or the fence carry them. Each has one meaning in the core, and is defined where it is declared.

## Sizes

| Package | Modules before | After | Lines before | After | Lines of code before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `core/` | 89 | 87 | 13,343 | 13,753 | 9,313 | 9,326 |
| `migrate/` | 5 | 5 | 310 | 344 | 199 | 213 |
| `audit/` | 24 | 19 | 3,514 | 3,078 | 2,788 | 2,414 |
| `coordinator/landing/` | 12 | 11 | 2,040 | 2,092 | 1,592 | 1,606 |
| All | 130 | 122 | 19,207 | 19,267 | 13,892 | 13,559 |

Lines of code leave out blank lines, comments and docstrings. The counts are at 41a155ea and a598b2b0, and include one small fix of restores that landed between them. **The aim of ending smaller was missed, by 60 lines.** The code is 333 lines shorter, and whole sentences and the packages' maps took that back. The review's budget for the core was 8,900 lines, before appeals, quarantine, classes, side builds and the jobs file were added.

There was little dead code. Vulture and a search for fields that nothing reads found two methods and one counter. Coverage was not used: under it, the simulation's tests were too slow to finish. Some modules are still small, mostly where the state imports one and its neighbours import the state, so that a join would make a cycle.

`Gate` and `apply` are still long. Each is one table, of events and of records, and a split would only have hidden that.

## Checks

The moves, the deletions and the renames were each checked against the digests of simulated days, with seed 1. They are of every record, but for the thresholds in `elected`. None changed, and the longer days took at most 4% more time.

| Day | Records | Digest | Processor seconds before | After |
| --- | --- | --- | --- | --- |
| `field` | 161,773 | 3246ae16edff | 40.8 | 42.3 |
| `outages` | 172,703 | ee76d1084f4f | 74.1 | 74.1 |
| `spot`, with `rerun_lost_shards` | 129,841 | 5f0e4e635553 | 45.3 | 46.6 |
| `peak-faults` | 164,660 | d5fd93046f0a | 33.1 | 33.8 |
| `small`, with failovers and a cluster's delays | 4,877 | 562c999236e3 | 6.9 | 6.7 |
| `tiny`, with squashes | 699 | f900e401fce0 | 1.6 | 1.6 |
| `smoke`, under `wide` | 1,110 | 04789c223f75 | 0.5 | 0.6 |

The times are of one run each, on a busy machine.

A change to the timing of proofs then altered the large days. The last move, of `diffs.py`, and the last edits of the proofs' planners were checked against the new digests: 176e98a7d67d for `field`, and fd5a8e1186dc for `outages`.
