# Controls

**Partly superseded** by [one-rule](one-rule.md), [three-kinds-of-job](three-kinds-of-job.md) and [outages](outages.md). A control is still a build of the suspect's exact prefix. The rule of a verdict, the stand-in files and the excusing of outages have all changed.

This replaces the rule in [blaming-main](blaming-main.md).

## The problem

An outside review failed 5 of 36 good changes with a service that was down for 2 s. Any later pass cleared main, so an outage that had just ended
was invisible. With a job that selects by diff, main alone has nothing to test: an outage or a red main failed 8 of 8.

## The rule

A control builds the suspect's exact prefix, on a base that differs in the suspect's paths. It must start before the build that decides. If one outage
explains both the first failure and the deciding one, the control started between them and fails too. That needs only the order of records, and no clock.

| option | why not |
| --- | --- |
| A control with every build | It doubles the work. |
| Any pass without the change | A selective job ran other tests there. |
| A control on main's tree | It survives rebuilds of the chain, but lacks the tests that the changes ahead bring. |
| Only the shard that failed | Tests may move between shards. |
| Dispatch both together | The records of their starts can swap, and each swap costs a run. So the own build waits for the control's start. |

These were argued and not built. `classic` now needs a second failure like the others, so it has stopped failing changes for one flake.

A file that the change adds is not in the control's tree. Leaving it out gives many changes an empty diff, which passes any outage. Showing it as deleted breaks
`pytest $(changed files)`. So the nearest existing file of the same folder and type stands in.

## What it costs

`scouted` as it was at b315528, simulated. Waits are in minutes.

| workload, seed | p50 before | after | p99 before | after | runs per change before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `field`, 1 | 56.6 | 56.8 | 73.3 | 72.7 | 2.19 | 2.34 |
| `field`, 2 | 55.4 | 54.9 | 84.6 | 84.6 | 2.16 | 2.36 |
| `field`, 3 | 56.5 | 57.1 | 82.3 | 79.7 | 2.15 | 2.33 |
| `real-going`, 1 | 56.3 | 58.2 | 88.4 | 88.4 | 1.77 | 1.98 |
| `midday`, 1 | 43.3 | 43.7 | 69.5 | 69.6 | 2.80 | 3.02 |
| `quiet`, 1 | 35.0 | 35.0 | 66.7 | 66.7 | 1.24 | 1.32 |

We had hoped for 0.04 runs a change, and it is about 0.2. A control that flakes or straggles holds up the whole queue, so a long queue gets two or three copies.
And that policy names a suspect on each prefix that it thinks likely. With at most two copies, and less sharing of bases, p99 on `field`, 1 was 81.9.
When 2% of shards straggle, 5 of 12 seeds of a small day had a p99 over 2.5 runs, against 1 before. We did not find the cause of all of them.

## Outages that never make main red

Main is red when controls fail for several changes. An outage shorter than a run is often over before any of its failures reaches the head. Each failure then made a suspect,
and each acquittal rebuilt the chain, so the queue crawled. Now, once one such tree passes, six or more builds in a row that failed alike are excused together,
and the policy is made anew without them. The figures are p99 in runs, before and after that change, for 400 changes at 60 a run, seed 1.

| outages | `scouted` before | after | `wide` before | after |
| --- | --- | --- | --- | --- |
| None | 1.8 | 1.8 | 2.8 | 2.8 |
| One of 0.7 runs | 5.4 | 2.1 | 3.7 | 3.7 |
| One of 2 runs | 4.3 | 4.3 | 5.0 | 5.0 |
| Ten of 0.1 runs | 6.7 | 3.0 | 11.9, and one wrong verdict | 5.3 |
| Four of 0.6 runs | 7.9 | 8.0 | 41.0 | 7.5 |

While main is red, the queue is built again as soon as a retest has outlasted the failures. That saves most of a run, and blames nobody.

## On a running gate

With 3 s jobs and a service that was down for 2 s in every 6, none of 46 good changes failed in three plays, and the one broken change did, with no partner named.
`scouted` had drained its queue when the last outage ended.

`python benchmarks/real_history.py` at b315528 played this project's last 130 commits and 6 planted breaks, with both of its outages. All 130 merged and all 6 failed, no partner
was named, and the audit passed. Passes took 1.2 to 63 s, the longest through the hanging service. There were 567 builds, of which 45 were controls, and the
median wait was 62 s. The job only compiles each changed package, and its silence is a sleep.

## Wrong guesses

All but the first came from trials of `verification/` with a selective job, and no simulation had shown them.

- We assumed that copies of a build die apart. One outage of the pool took five at once, and paused the gate over their change. Only losses in a row count now.
- The tests of the last landings counted as those of another change. One broken test among them made main red for good. They now stand in only when the queue has no other change.
- Every new folder got the same stand-in, so one broken package looked like failures for several changes. Retests now vary it, once other tests pass.
- Any change that passed on a red main was shown as its fix, though its diff merely skipped the test. Main must now fail its tests after that pass began.
- Two failures during an outage used up a promoted fix's tries. The head is now tried as often as main.

## Limits

Two outages that strike the first failure and the deciding build, and spare the control, can fail a good change. So can a long outage of a service that only one queued change needs:
its verdict then says that its tests fail without it too. Several changes that lack something which the job demands look like a red main, unless one of main's last eight commits has it.
A new gate now takes those from the history that it found. With no such commit, it can't tell them from an outage, and pauses.

## A broken stand-in kept the head first without end

A selective trial on a loaded machine ended almost no change for about 175 s. A trial that first pushed a broken package, `left-s0`, showed the same. Every new
folder got that package as its stand-in, so main turned red. A retest with the next stand-in passed and cleared the doubt, but the next round tested the other
changes with the first stand-in again, and main turned red again every 11 s. Controls now start from the highest stand-in that has passed on today's main.

Of three such trials before the change, one was still in that loop when its time ran out. Of three after it, two drained, in 78 and 88 s, and none looped. The
third ended with its last change paused: a lone change has no other whose pass would let its stand-in vary. All of them still broke `no_crawl`, since each new
main finds the broken stand-in anew, which took 8 to 16 s with jobs of 0.5 s.

Now the state keeps the stand-in from main to main. A failed control moves it on, and so does a quicker copy that passes. It moves only once until some build has passed:
otherwise a long outage would lead to a package without tests, whose pass would fail a good change. So a lone change gets two stand-ins, and the tests of the last landings.
If all three fail, it pauses until another change is approved. Doing without a stand-in used to be the last of the choices. It is now a separate count, which is never kept.

Broken packages that are neighbours by name are still found one at a time. In a trial with three of them, each cost its suspect 10 to 14 s.

## Where the cost goes

These are means over seeds 1 to 8 of `field`, with the rebuilt `scouted`. The first five columns are runs of controls for each change.

| policy | decided a verdict | copies | other prefixes | innocent suspects | all controls | all runs | p99, minutes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As at 480b7c2 | 0.028 | 0.039 | 0.029 | 0.051 | 0.147 | 2.13 | 86.1 |
| It cancels a control once blame clears the change | 0.028 | 0.039 | 0.031 | 0.011 | 0.110 | 2.14 | 87.6 |
| Also, it copies one only at even odds of deciding | 0.029 | 0.036 | 0.017 | 0.005 | 0.087 | 2.12 | 85.3 |
| No copies, and no cancelling | 0.029 | 0.001 | 0.013 | 0.026 | 0.069 | 1.91 | 94.2 |

All four rows had a fault in kept bases that cost some seeds a run, so compare them only with each other. The core demands 0.03. The rest is the policy's insurance, and giving up the copies costs eight minutes at the tail. So 0.04 and no waiting do not go together when 2% of builds flake.

On `hard`, seeds 1 to 4, doubt added nothing after an outage of the pool or a bad push: the revert came before main was found red. The head waited for controls for 24 to 83 minutes
a day, mostly in a few stalls of 13 to 24 minutes at other times. In each the suspect's own build had failed, and its control still had to finish.

## One flake is not "fails without it too"

The referee caught this verdict on `real-going`, seed 17. One copy of a control flaked, and another suspect's control from the same step counted as the other tests that pass.
The verdict now needs two failed rounds, no copy still running, and other tests that were started with the round.
