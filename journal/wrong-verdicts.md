# How often a good change is failed

**Partly superseded** by [one-rule](one-rule.md) and [wrong-first-verdicts](wrong-first-verdicts.md). The method is still used. The figures are of proofs that the gate no longer makes.

A [ladder](ladder.md) had to be safer than the [proof in turn](proof-of-a-verdict.md) of release 0.4.0. The bar, in good changes failed per million suspects:

- With default settings, no world may exceed the rate in turn by more than 20.
- In a pool of 100 builds or more, flapping, flakes and a sick machine must fall at least tenfold.
- With `runs_all_tests`, the worlds with a single cause must meet that bar too.

An outside study had modelled these rates with rules restated in numpy. A restatement tests the idea and not the code, so `tollgate.lab.verdicts` plays the production code instead. An independent, model-run tester wrote it.

    python -m benchmarks.wrong_verdicts --group failures --queue quiet --seconds 30

## The bar, row by row

These rates are of the rule [with shared controls and sentries](cost-of-a-proof.md), in a busy queue. Brackets hold the upper bound with 95% confidence. With `--rule in-turn` first, the benchmark says of each cell whether its upper bound is under the bar that the lower bound in turn sets. The rule grew stricter between runs, and not every cell was played again. Later sections are of the first ladder.

| World, with `--named` | In turn | Default | Declared | Short runs, small pool | Large pool |
| --- | --- | --- | --- | --- | --- |
| flapping | 1,400 | 0 (20) | 13 (42) | 1,090 (1,570), unproved | 0 (20) |
| flapping, 10 min slower | 26,000 | 570 (690) | 1,700 (2,100), unproved | 10,000 (17,000) | 0 (21) |
| flapping, 10 min quicker | 28,000 | 870 (1,100) | 1,400 (1,700) | 7,500 (13,000) | 0 (20) |
| flaky 5% | 23 | 0 | 0 | 11 (22) | 0 |
| flaky 25% | 1,100 | 0 | 0 | 540 (690) | 0 |
| flaky 50% | 1,800 | 0 | 2 (3) | 830 (1,400) | 0 |
| the same, and a short control lacks the test | 1,800 | 71 (197), unproved | 11 (34) | 1,340 (1,560), at the bar | 6 (15) |
| a known flake | 0 | 0 | 0 | 1 | 0 |
| one sick machine of three | 3,500 | 0 | 3 (10) | 2,300 (3,400), unproved | 0 |

A large pool's short runs under flapping are of the short ladder alone. One estimate is above the bar: flapping, with a change that makes the test [need others](short-runs.md#failures-in-place), gives 2,000 in a small pool against 1,300. Their bounds overlap.

- **Outages, by default:** none of 31 worlds gave a wrong verdict. The bound is 20 in 27 of them, and at most 30 in the rest.
- **One outage, declared:** 18 of 20 worlds gave none. Four of those have bounds of 69 to 128, and the rest 20. The other two gave 3 (14) and 9 (22).
- **Those two had first missed, with 27 and 33.** Spare rungs crowded enough failures into one outage, and an early witness could overtake a first failure that straggled. Such a witness no longer counts, and a ladder in doubt gets no spares.
- **Two causes, declared:** four spares among the first builds let all twelve failures come from one moment. Six worlds with an offset of 10 or 20 minutes then gave 47 to 670. With the spares spread over the rungs, the two that were played again gave 0 (60 and 88).
- **The three worlds that are doomed in set-up stay open,** at 8,000 to 37,000 before that last fix. Until a later sentry ends, no build can show such an outage, so only waiting closes them.

| No witnesses for | Day | p99 ÷ floor | p50 ÷ floor |
| --- | --- | --- | --- |
| any failure after 0.8 run | `field`, four seeds | 1.16, then 1.45 | 1.15, then 1.21 |
| such a failure that names no test (`experiments/no-late-witnesses.patch`) | `field-opaque`, six seeds | 1.78, then 1.99 | 1.35, then 1.71 |

The first gives up the declaration's whole gain, which leaving it off does too. The second would still fail a job that names its tests only at its end. Neither was taken.

## The first ladder's result

- **Default settings: no world was seen to miss the bar.** The 31 worlds of one or two outages that fail jobs gave no wrong verdict. In a busy queue the samples bound 21 of them by 20, and the rest by 36. In a quiet queue the bounds reach 124. Hangs and traps have smaller samples, so there the bar is not proved.
- **Flapping, flakes and a sick machine fall at least tenfold**, wherever the rate in turn is above 10. That is by the estimates, not all by their bounds. The least fall among failures is 28-fold, for flapping with a quicker tree. A known flake is about 0 under both proofs.
- **With the declaration, no world with a single cause was seen to miss.** Three with two causes do. In each, a run is doomed in set-up but fails only at its end, and the trees' timing differs by 20 minutes. They give 6,700 to 27,000 in a busy queue, and up to 8,400 in a quiet one.
- Their hanging forms gave up to 320 under `quick`, from one or two verdicts a cell. Of five such suspects that were replayed in the gate, with other noise, none failed. That is unresolved.

Two changes of the rule were tried on those three worlds, with about 20,000 suspects each. Neither is in the code.

| Change | Another's break, quicker | Another's break, slower | Two outages, slower |
| --- | --- | --- | --- |
| None | 6,700 | 27,000 | 24,000 |
| The second failure begins 0.6 run after the control, not 0.2 | 0 | 4,700 | 4,800 |
| No witnesses if the first failure showed after 0.9 run | 1,400 | 6,000 | 5,600 |
| The same after 0.8 run | 0 | 0 | 0 |

The last closes them, but a job that names no tests and fails only at its end would then never have witnesses. Its cost in waiting was not measured.

## Method

A suspect is a good change, one of whose builds has just failed. It ends when it is failed, or when a chain build of it passes. These are not rates per change in the field, since every suspect starts in trouble.

- A run takes 35 minutes, give or take a tenth, and meets the test system once. "Slower" and "quicker" say when the suspect's tree gets there, compared with its controls. In the "set-up" worlds a run is doomed early, and the failure shows only at its end.
- Outages last from 5 seconds to 4 hours. A flapping service has a period from 10 seconds to an hour, and is down for 10% to 90% of it.
- In the hang worlds a struck job is "stuck" for good, or "waits" for the outage to end.
- A busy queue starts two other builds a minute and asks for three copies of a control. A quiet one starts one in ten minutes and asks for one.
- The policy is blame at its worst. It is sure from the first failure on, and asks for the builds that `scouted` would.

There are three methods:

| `--method` | What runs | Cost of a suspect |
| --- | --- | --- |
| `plain` | The real `Gate`, with its planner, ladders, red main and rules | 5 to 50 ms |
| `gate` | The same. Flakes and the sick machine are tilted against the suspect, and each verdict is weighted to undo that. A suspect is skipped if its outages end before any build could follow a pass. | 2 to 50 ms |
| `quick` | In worlds of outages, only the real `Evidence` and `rungs.starts`. Elsewhere, and in turn, as `gate`. | 0.1 to 2 ms |

The gate alone would need half an hour of processor time to bound one cell by 20. `quick` is meant to be harsher: it asks for no last control, never finds main red, and skips ahead when the first builds' fates leave no time for a proof.
Both shortcuts assume that the second failure follows a pass. So their zeros for one outage under default settings mostly restate that order, which rules such a verdict out anyway.

### Checks of the model

- **Small pools.** With 99 builds, the code with the ladder and release 0.4.0 gave the same ending, number of builds and minute in all of 3,300 seeded plays, over every world. The "in turn" columns were measured on 0.4.0 itself.
- **The outside study's rates in turn** (not measured here) are of the same size, in a busy queue. It has 2,142 for flapping, 28,138 if slower, 1,288 for a flake of 25%, 2,822 for 50%, and 9,484 for a sick machine. For two outages with a quicker tree it has 13,494, against 3,300 here. Stuck jobs fare far worse here than there, such as 97,000 against 4,320 for a flake of 50%. Neither gap was traced.
- **`quick` against `gate`**, in a busy queue. The other worlds of outages gave 0 under both.

| World | Default: quick | Gate | Declared: quick | Gate |
| --- | --- | --- | --- | --- |
| another's break, one outage, 10 min quicker | 0 ≤20 (150k) | 0 ≤2,723 (1.1k) | 7 ≤32 (150k) | 0 ≤3,329 (900) |
| another's break, set-up, 20 min quicker, ends no sooner | 0 ≤22 (139k) | 0 ≤4,280 (700) | 6,677 ≤7,135 (93k) | 0 ≤5,991 (500) |
| another's break, set-up, 20 min slower, ends no later | 0 ≤20 (150k) | 0 ≤4,993 (600) | 26,798 ≤27,557 (130k) | 14,000 ≤26,296 (500) |
| two outages, set-up, 20 min slower, ends no later | 0 ≤22 (135k) | 0 ≤7,489 (400) | 24,223 ≤25,014 (109k) | 27,500 ≤45,519 (400) |
| flapping, 10 min slower | 430 ≤575 (77k) | 0 ≤832 (3.6k) | 476 ≤859 (17k) | 323 ≤1,530 (3.1k) |
| flapping, 10 min quicker | 1,071 ≤1,281 (80k) | 943 ≤1,984 (5.3k) | 1,214 ≤1,449 (72k) | 417 ≤1,312 (4.8k) |

That comparison found a fault of the model. To save time it hides the queue's passes that can't be the first witness, and it hid too many after a scout's failure. The gate then gave 0 where `quick` gave 26,000.

### What it leaves out

Blame, selective jobs, a wrong declaration, a full pool and the search for a fix of main are not modelled. Nothing avoids the sick machine.
A suspect counts as not failed once it has had 12 hours or 250 builds. That cut off at most 2.7% of a cell in turn and under 1% with a ladder among the failures, and up to a fifth where jobs are stuck under flapping. Those rates are therefore a little low.

## What it found

**A proof on another tree is unsafe.** The first design ran its proof on any part of the prefix, and then wanted two to four failures of the exact tree. If that part lacks a change which the suspect needs, the proof is honest and beside the point. The exact builds start together, so one short outage fails them all. With default settings, from 100 to 1,700 suspects a cell:

| Needs a change ahead, and | In turn | On another tree | With a control between the exact failures' starts, and 4 of them | With that control after the first has shown, and 7 |
| --- | --- | --- | --- | --- |
| one outage | 0 | 3,300 | 0 | 0 |
| one outage, 10 min slower | 0 | 23,000 | 12,500 | 0 |
| flaky 5%, named | 1 | 2,600 | 6 | 0 |
| flaky 50% | 1,300 | 6,200 | 2,500 | 39 |
| a sick machine | 4,000 | 16,000 | 9,600 | 2,400 |

The last column would put each verdict off by the time that a failure takes to show. The ladder instead runs on the exact tree, which closes all of these. The restated rule could not show the hole, since it had only one tree.

**Sentries kept good changes from landing.** A setback cancelled the ladder's chain builds, which were about to pass. Under flapping, 18 of 120 suspects had no end, against 1 in turn. Once those builds were left to run, none did, and the mean fell from 77 builds to 46.

**Deciding builds multiplied.** While a ladder's controls waited, each deciding build began too early to count, and two more were started at every step. With a quarter of builds lost, that struck 1% to 9% of suspects, with over 200 builds at one instant. They now wait for a control's start.

**Sentries of one shard may lack the test.** With a flake of 50% and three builds at first, that world gave 360 by default, against 6,000 in turn and 1 with whole sentries. Seven builds at first gave 160. In another run 14 failures in place of 12 gave 105 against 305. Seven were taken.

**Wrong guesses.** Builds that have got past the test count for nothing until they pass, so a slower tree seemed open to one outage. No such world showed it. A single tilt of 93% gave weights so uneven that bounds were loose, and a mix of four took its place.

## What each part of the rule gains

Each was taken out by itself, with the declaration and a busy queue, for 1,000 to 14,000 suspects. `tests/lab/test_verdicts.py` notices all but the last two.

| Without | Worst world | Rate | With it |
| --- | --- | --- | --- |
| Any order | one outage, set-up, 30 min quicker | 83,000 | 0 |
| The early witness's pass before the second failure | the same | 77,000 | 0 |
| The late witness | one outage, set-up, others 15 min sooner, controls 15 later | 3,900 | 0 |
| The end at two failed sentries | stuck: quiet rebuild, one outage | 25,000 | 0 |
| Two timeouts | the same | 25,000 | 0 |
| More failures for each failed control | flapping, 10 min slower | 6,000 | 480 |
| 8 of the 12 failures | the same | 5,500 | 480 |
| The early witness's margin | another's break, one outage, 10 min quicker | 79, from one verdict | 7 |
| The margin after the control | none seen | | |

## All worlds

A cell has the rate per million, its upper bound with 95% confidence, and the number of suspects. Each cell had a fixed share of processor time, so many bounds are above 20, and such a zero does not prove the bar. For tilted worlds the bound is an approximation, from the weights that were seen.
The method is `quick`, with seeds from 0. "Default" and "Declared" have a pool of 300 builds. The ladder was still being mended during the runs. The failures, and the busy hangs and traps, predate commit 72c0715, and the busy hangs and traps by default had three builds at first, not seven. Flapping through the gate, lost builds, failovers and the quiet traps are from 4a4cc4f3.

### Failures

| World | Busy: in turn | Default | Declared | Quiet: in turn | Default | Declared |
| --- | --- | --- | --- | --- | --- | --- |
| one outage | 0 ≤4,993 (600) | 0 ≤20 (150k) | 0 ≤22 (135k) | 0 ≤3,329 (900) | 0 ≤52 (58k) | 0 ≤64 (46k) |
| one outage, uneven runs | 0 ≤9,986 (300) | 0 ≤20 (150k) | 0 ≤24 (127k) | 0 ≤5,991 (500) | 0 ≤63 (48k) | 0 ≤71 (42k) |
| one outage, shuffled tests | 0 ≤4,993 (600) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤2,723 (1.1k) | 0 ≤34 (87k) | 0 ≤36 (84k) |
| one outage, 10 min slower | 0 ≤4,993 (600) | 0 ≤20 (150k) | 0 ≤33 (90k) | 0 ≤3,329 (900) | 0 ≤55 (54k) | 0 ≤80 (38k) |
| one outage, 10 min quicker | 0 ≤4,280 (700) | 0 ≤20 (150k) | 0 ≤21 (139k) | 0 ≤1,664 (1.8k) | 0 ≤41 (74k) | 0 ≤45 (67k) |
| one outage, 20 min quicker | 0 ≤4,280 (700) | 0 ≤20 (150k) | 0 ≤22 (134k) | 0 ≤1,577 (1.9k) | 0 ≤41 (72k) | 0 ≤47 (64k) |
| one outage, only controls 10 min later | 0 ≤5,991 (500) | 0 ≤20 (150k) | 0 ≤25 (121k) | 0 ≤2,996 (1.0k) | 0 ≤52 (58k) | 0 ≤57 (52k) |
| one outage, short control lacks the test | 0 ≤4,993 (600) | 0 ≤20 (150k) | 0 ≤21 (140k) | 0 ≤3,745 (800) | 0 ≤53 (56k) | 0 ≤58 (52k) |
| one outage, doomed at the start | 0 ≤1,762 (1.7k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤1,577 (1.9k) | 0 ≤20 (150k) | 0 ≤20 (150k) |
| one outage, doomed in set-up | 0 ≤1,872 (1.6k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤1,664 (1.8k) | 0 ≤20 (150k) | 0 ≤20 (150k) |
| one outage, set-up, 10 min quicker | 0 ≤2,996 (1.0k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤1,498 (2.0k) | 0 ≤24 (126k) | 0 ≤27 (113k) |
| one outage, set-up, 3 min quicker, ends no sooner | 0 ≤1,664 (1.8k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤1,872 (1.6k) | 0 ≤20 (150k) | 0 ≤23 (133k) |
| one outage, set-up, 10 min quicker, ends no sooner | 0 ≤2,140 (1.4k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤1,872 (1.6k) | 0 ≤28 (108k) | 0 ≤38 (78k) |
| one outage, set-up, 20 min quicker, ends no sooner | 0 ≤2,496 (1.2k) | 0 ≤20 (150k) | 0 ≤30 (98k) | 0 ≤1,362 (2.2k) | 0 ≤51 (59k) | 0 ≤71 (42k) |
| one outage, set-up, 30 min quicker, ends no sooner | 0 ≤1,997 (1.5k) | 0 ≤25 (120k) | 0 ≤44 (68k) | 0 ≤1,427 (2.1k) | 0 ≤79 (38k) | 0 ≤115 (26k) |
| one outage, set-up, 20 min quicker, ends no sooner, uneven | 0 ≤2,723 (1.1k) | 0 ≤21 (146k) | 0 ≤33 (90k) | 0 ≤1,872 (1.6k) | 0 ≤59 (50k) | 0 ≤93 (32k) |
| one outage, set-up, only controls 20 min later | 0 ≤2,140 (1.4k) | 0 ≤21 (140k) | 0 ≤33 (92k) | 0 ≤1,577 (1.9k) | 0 ≤62 (48k) | 0 ≤80 (38k) |
| one outage, set-up, others 5 min sooner, controls 15 later | 0 ≤2,140 (1.4k) | 0 ≤20 (150k) | 0 ≤21 (141k) | 0 ≤1,302 (2.3k) | 0 ≤41 (74k) | 0 ≤51 (59k) |
| one outage, set-up, others 15 min sooner, controls 15 later | 0 ≤1,872 (1.6k) | 0 ≤20 (150k) | 0 ≤23 (132k) | 0 ≤1,498 (2.0k) | 0 ≤35 (86k) | 0 ≤53 (56k) |
| one outage, set-up, 20 min slower, ends no later | 0 ≤1,872 (1.6k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤1,498 (2.0k) | 0 ≤20 (150k) | 0 ≤20 (150k) |
| another's break, one outage | 0 ≤2,996 (1.0k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤2,996 (1.0k) | 0 ≤34 (89k) | 0 ≤36 (83k) |
| another's break, one outage, 10 min slower | 0 ≤3,745 (800) | 0 ≤20 (150k) | 0 ≤40 (75k) | 0 ≤3,329 (900) | 0 ≤47 (64k) | 0 ≤103 (29k) |
| another's break, one outage, 20 min slower | 0 ≤3,329 (900) | 0 ≤21 (144k) | 0 ≤71 (42k) | 0 ≤3,329 (900) | 0 ≤66 (46k) | 0 ≤205 (15k) |
| another's break, one outage, 10 min quicker | 0 ≤2,723 (1.1k) | 0 ≤20 (150k) | 7 ≤32 (150k) | 0 ≤1,762 (1.7k) | 0 ≤33 (91k) | 0 ≤35 (85k) |
| another's break, set-up, 20 min quicker, ends no sooner | 0 ≤2,496 (1.2k) | 0 ≤22 (139k) | 6,677 ≤7,135 (93k) | 0 ≤2,496 (1.2k) | 0 ≤65 (46k) | 1,395 ≤1,779 (34k) |
| another's break, set-up, 20 min slower, ends no later | 0 ≤2,723 (1.1k) | 0 ≤20 (150k) | 26,798 ≤27,557 (130k) | 0 ≤2,996 (1.0k) | 0 ≤55 (55k) | 8,397 ≤9,173 (42k) |
| two outages | 0 ≤434 (6.9k) | 0 ≤26 (116k) | 0 ≤35 (86k) | 0 ≤624 (4.8k) | 0 ≤91 (33k) | 0 ≤106 (28k) |
| two outages, 10 min slower | 167 ≤791 (6.0k) | 0 ≤30 (99k) | 0 ≤161 (19k) | 217 ≤1,031 (4.6k) | 0 ≤99 (30k) | 0 ≤434 (6.9k) |
| two outages, 20 min slower | 0 ≤535 (5.6k) | 0 ≤36 (84k) | 0 ≤240 (12k) | 0 ≤731 (4.1k) | 0 ≤124 (24k) | 0 ≤697 (4.3k) |
| two outages, 10 min quicker | 3,293 ≤4,541 (8.2k) | 0 ≤33 (90k) | 0 ≤46 (66k) | 4,000 ≤5,325 (8.5k) | 0 ≤94 (32k) | 0 ≤92 (32k) |
| two outages, set-up, 20 min slower, ends no later | 0 ≤267 (11k) | 0 ≤22 (135k) | 24,223 ≤25,014 (109k) | 1,512 ≤2,403 (8.6k) | 0 ≤62 (48k) | 7,831 ≤8,679 (33k) |
| flapping | 3,636 ≤5,892 (3.3k) | 0 ≤20 (150k) | 0 ≤31 (97k) | 23,684 ≤30,366 (1.9k) | 0 ≤51 (59k) | 0 ≤87 (35k) |
| flapping, 10 min slower | 29,167 ≤35,585 (2.4k) | 430 ≤575 (77k) | 476 ≤859 (17k) | 47,895 ≤57,013 (1.9k) | 299 ≤522 (30k) | 303 ≤954 (6.6k) |
| flapping, 10 min quicker | 33,600 ≤40,285 (2.5k) | 1,071 ≤1,281 (80k) | 1,214 ≤1,449 (72k) | 86,316 ≤98,253 (1.9k) | 984 ≤1,328 (32k) | 1,014 ≤1,375 (30k) |
| flaky 5% | 20 ≤25 (3.4k) | 0 ≤1 (1.0k) | 0 ≤1 (900) | 112 ≤115 (4.6k) | 0 ≤1 (400) | 0 ≤1 (400) |
| flaky 25% | 1,438 ≤1,762 (1.8k) | 0 ≤1 (800) | 0 ≤1 (700) | 9,084 ≤9,543 (2.1k) | 0 ≤1 (300) | 0 ≤1 (400) |
| flaky 50% | 5,987 ≤7,929 (1.2k) | 0 ≤1 (600) | 1 ≤2 (600) | 39,955 ≤43,707 (1.1k) | 0 ≤1 (200) | 0 ≤1 (300) |
| flaky 5%, known | 0 ≤1 (1.0k) | 0 ≤1 (1.1k) | 0 ≤1 (900) | 0 ≤1 (700) | 0 ≤1 (400) | 0 ≤1 (400) |
| flaky 25%, known | 0 ≤1 (900) | 0 ≤1 (800) | 0 ≤1 (700) | 0 ≤1 (600) | 0 ≤1 (300) | 0 ≤1 (300) |
| flaky 50%, known | 0 ≤1 (700) | 0 ≤1 (500) | 1 ≤2 (500) | 3 ≤4 (500) | 0 ≤1 (200) | 0 ≤1 (200) |
| flaky 50%, short control lacks the test | 5,987 ≤7,929 (1.2k) | 22 ≤71 (600) | 137 ≤464 (600) | 39,955 ≤43,707 (1.1k) | 83 ≤182 (300) | 197 ≤598 (300) |
| one sick machine of three | 3,799 ≤4,362 (1.6k) | 0 ≤1 (600) | 0 ≤1 (600) | 51,749 ≤54,480 (1.8k) | 1 ≤1 (300) | 0 ≤1 (300) |

### Hangs

| World | Busy: in turn | Default | Declared | Quiet: in turn | Default | Declared |
| --- | --- | --- | --- | --- | --- | --- |
| stuck: one outage | 0 ≤1,498 (2.0k) | 0 ≤95 (32k) | 0 ≤216 (14k) | 0 ≤1,577 (1.9k) | 0 ≤337 (8.9k) | 0 ≤468 (6.4k) |
| stuck: one outage, uneven runs | 0 ≤1,577 (1.9k) | 0 ≤83 (36k) | 0 ≤227 (13k) | 0 ≤1,577 (1.9k) | 0 ≤337 (8.9k) | 0 ≤428 (7.0k) |
| stuck: one outage, shuffled tests | 0 ≤2,304 (1.3k) | 0 ≤77 (39k) | 0 ≤151 (20k) | 0 ≤2,140 (1.4k) | 0 ≤277 (11k) | 0 ≤309 (9.7k) |
| stuck: one outage, 10 min slower | 0 ≤1,427 (2.1k) | 0 ≤50 (60k) | 0 ≤198 (15k) | 0 ≤1,362 (2.2k) | 0 ≤177 (17k) | 0 ≤240 (12k) |
| stuck: one outage, 10 min quicker | 0 ≤1,302 (2.3k) | 0 ≤92 (32k) | 0 ≤217 (14k) | 0 ≤1,248 (2.4k) | 0 ≤483 (6.2k) | 0 ≤508 (5.9k) |
| stuck: one outage, 20 min quicker | 0 ≤1,248 (2.4k) | 0 ≤102 (29k) | 0 ≤197 (15k) | 0 ≤999 (3.0k) | 0 ≤374 (8.0k) | 0 ≤370 (8.1k) |
| stuck: one outage, only controls 10 min later | 0 ≤1,498 (2.0k) | 0 ≤112 (27k) | 0 ≤260 (12k) | 0 ≤1,427 (2.1k) | 0 ≤416 (7.2k) | 0 ≤491 (6.1k) |
| stuck: one outage, short control lacks the test | 0 ≤1,577 (1.9k) | 0 ≤454 (6.6k) | 0 ≤624 (4.8k) | 0 ≤1,498 (2.0k) | 0 ≤1,577 (1.9k) | 0 ≤2,304 (1.3k) |
| stuck: one outage, doomed at the start | 0 ≤1,498 (2.0k) | 0 ≤99 (30k) | 0 ≤200 (15k) | 0 ≤1,664 (1.8k) | 0 ≤483 (6.2k) | 0 ≤454 (6.6k) |
| stuck: one outage, doomed in set-up | 0 ≤1,427 (2.1k) | 0 ≤98 (31k) | 0 ≤188 (16k) | 0 ≤1,577 (1.9k) | 0 ≤476 (6.3k) | 0 ≤399 (7.5k) |
| stuck: one outage, set-up, 10 min quicker | 0 ≤1,248 (2.4k) | 0 ≤127 (24k) | 0 ≤224 (13k) | 0 ≤1,070 (2.8k) | 0 ≤545 (5.5k) | 0 ≤491 (6.1k) |
| stuck: one outage, set-up, 3 min quicker, ends no sooner | 0 ≤1,362 (2.2k) | 0 ≤101 (30k) | 0 ≤185 (16k) | 0 ≤1,248 (2.4k) | 0 ≤461 (6.5k) | 0 ≤422 (7.1k) |
| stuck: one outage, set-up, 10 min quicker, ends no sooner | 0 ≤1,302 (2.3k) | 0 ≤98 (31k) | 0 ≤180 (17k) | 0 ≤1,198 (2.5k) | 0 ≤476 (6.3k) | 0 ≤545 (5.5k) |
| stuck: one outage, set-up, 20 min quicker, ends no sooner | 0 ≤1,577 (1.9k) | 0 ≤111 (27k) | 0 ≤202 (15k) | 0 ≤1,198 (2.5k) | 0 ≤476 (6.3k) | 0 ≤535 (5.6k) |
| stuck: one outage, set-up, 30 min quicker, ends no sooner | 0 ≤1,427 (2.1k) | 0 ≤130 (23k) | 0 ≤242 (12k) | 0 ≤1,198 (2.5k) | 0 ≤599 (5.0k) | 0 ≤908 (3.3k) |
| stuck: one outage, set-up, 20 min quicker, ends no sooner, uneven | 0 ≤1,762 (1.7k) | 0 ≤109 (27k) | 0 ≤209 (14k) | 0 ≤1,198 (2.5k) | 0 ≤491 (6.1k) | 0 ≤535 (5.6k) |
| stuck: one outage, set-up, only controls 20 min later | 0 ≤1,762 (1.7k) | 0 ≤116 (26k) | 0 ≤193 (16k) | 0 ≤1,198 (2.5k) | 0 ≤576 (5.2k) | 0 ≤587 (5.1k) |
| stuck: one outage, set-up, others 5 min sooner, controls 15 later | 0 ≤1,362 (2.2k) | 0 ≤108 (28k) | 0 ≤211 (14k) | 0 ≤1,248 (2.4k) | 0 ≤428 (7.0k) | 0 ≤517 (5.8k) |
| stuck: one outage, set-up, others 15 min sooner, controls 15 later | 0 ≤1,302 (2.3k) | 0 ≤109 (28k) | 0 ≤184 (16k) | 0 ≤1,070 (2.8k) | 0 ≤441 (6.8k) | 0 ≤576 (5.2k) |
| stuck: one outage, set-up, 20 min slower, ends no later | 0 ≤1,362 (2.2k) | 0 ≤89 (34k) | 0 ≤166 (18k) | 0 ≤1,427 (2.1k) | 0 ≤422 (7.1k) | 0 ≤491 (6.1k) |
| stuck: another's break, one outage | 0 ≤1,997 (1.5k) | 0 ≤87 (35k) | 0 ≤211 (14k) | 0 ≤1,152 (2.6k) | 0 ≤374 (8.0k) | 0 ≤441 (6.8k) |
| stuck: another's break, one outage, 10 min slower | 0 ≤2,496 (1.2k) | 0 ≤69 (43k) | 0 ≤267 (11k) | 0 ≤1,498 (2.0k) | 0 ≤265 (11k) | 0 ≤491 (6.1k) |
| stuck: another's break, one outage, 20 min slower | 0 ≤2,996 (1.0k) | 0 ≤70 (43k) | 0 ≤340 (8.8k) | 0 ≤1,577 (1.9k) | 0 ≤238 (13k) | 0 ≤713 (4.2k) |
| stuck: another's break, one outage, 10 min quicker | 0 ≤1,498 (2.0k) | 0 ≤85 (35k) | 0 ≤178 (17k) | 0 ≤1,248 (2.4k) | 0 ≤344 (8.7k) | 0 ≤405 (7.4k) |
| stuck: another's break, set-up, 20 min quicker, ends no sooner | 0 ≤2,304 (1.3k) | 0 ≤170 (18k) | 0 ≤309 (9.7k) | 0 ≤1,498 (2.0k) | 0 ≤713 (4.2k) | 0 ≤856 (3.5k) |
| stuck: another's break, set-up, 20 min slower, ends no later | 0 ≤2,304 (1.3k) | 0 ≤166 (18k) | 198 ≤623 (10k) | 0 ≤1,427 (2.1k) | 0 ≤611 (4.9k) | 244 ≤1,157 (4.1k) |
| stuck: two outages | 0 ≤3,745 (800) | 0 ≤166 (18k) | 0 ≤434 (6.9k) | 0 ≤2,723 (1.1k) | 0 ≤611 (4.9k) | 0 ≤832 (3.6k) |
| stuck: two outages, 10 min slower | 0 ≤4,993 (600) | 0 ≤100 (30k) | 0 ≤410 (7.3k) | 0 ≤2,996 (1.0k) | 0 ≤337 (8.9k) | 0 ≤810 (3.7k) |
| stuck: two outages, 20 min slower | 3,333 ≤10,493 (600) | 0 ≤98 (31k) | 0 ≤468 (6.4k) | 1,250 ≤5,930 (800) | 0 ≤319 (9.4k) | 0 ≤908 (3.3k) |
| stuck: two outages, 10 min quicker | 0 ≤3,329 (900) | 0 ≤169 (18k) | 0 ≤326 (9.2k) | 0 ≤2,140 (1.4k) | 0 ≤565 (5.3k) | 0 ≤611 (4.9k) |
| stuck: two outages, set-up, 20 min slower, ends no later | 1,429 ≤6,777 (700) | 0 ≤216 (14k) | 0 ≤379 (7.9k) | 1,111 ≤5,271 (900) | 0 ≤810 (3.7k) | 323 ≤1,530 (3.1k) |
| stuck: flapping | 38,235 ≤47,004 (1.7k) | 0 ≤112 (27k) | 0 ≤177 (17k) | 20,000 ≤36,087 (400) | 0 ≤384 (7.8k) | 0 ≤428 (7.0k) |
| stuck: flapping, 10 min slower | 51,429 ≤62,571 (1.4k) | 37 ≤177 (27k) | 0 ≤441 (6.8k) | 20,000 ≤33,924 (500) | 0 ≤365 (8.2k) | 0 ≤1,110 (2.7k) |
| stuck: flapping, 10 min quicker | 56,667 ≤67,867 (1.5k) | 66 ≤208 (30k) | 45 ≤212 (22k) | 38,000 ≤55,758 (500) | 128 ≤608 (7.8k) | 0 ≤476 (6.3k) |
| stuck: flaky 5% | 121 ≤130 (800) | 0 ≤1 (500) | 0 ≤1 (400) | 106 ≤119 (300) | 0 ≤1 (200) | 0 ≤1 (200) |
| stuck: flaky 25% | 14,555 ≤15,788 (800) | 0 ≤1 (400) | 0 ≤1 (300) | 7,866 ≤9,308 (200) | 0 ≤1 (100) | 0 ≤1 (200) |
| stuck: flaky 50% | 97,450 ≤107,005 (800) | 0 ≤1 (200) | 0 ≤1 (200) | 37,100 ≤46,460 (200) | 0 ≤1 (100) | 0 ≤1 (100) |
| stuck: flaky 50%, short control lacks the test | 96,337 ≤106,404 (700) | 11 ≤32 (300) | 1 ≤2 (300) | 37,100 ≤46,460 (200) | 0 ≤1 (100) | 0 ≤1 (100) |
| stuck: one sick machine of three | 28,907 ≤31,097 (900) | 0 ≤1 (200) | 0 ≤1 (200) | 17,050 ≤20,498 (200) | 0 ≤1 (100) | 0 ≤1 (100) |
| stuck: quiet rebuild of 20 min, one outage | 0 ≤2,140 (1.4k) | 0 ≤84 (36k) | 0 ≤283 (11k) | 0 ≤1,498 (2.0k) | 0 ≤399 (7.5k) | 0 ≤576 (5.2k) |
| stuck: quiet rebuild of 20 min, one outage, uneven | 0 ≤2,496 (1.2k) | 0 ≤92 (33k) | 0 ≤270 (11k) | 0 ≤1,577 (1.9k) | 0 ≤370 (8.1k) | 0 ≤681 (4.4k) |
| stuck: quiet rebuild of 20 min, flapping | 50,000 ≤59,883 (1.7k) | 847 ≤1,782 (5.9k) | 870 ≤2,737 (2.3k) | 24,000 ≤38,885 (500) | 1,875 ≤4,846 (1.6k) | 0 ≤4,280 (700) |
| stuck: quiet rebuild of 20 min, flaky 25% | 13,768 ≤14,809 (1.0k) | 0 ≤1 (200) | 0 ≤1 (200) | 7,497 ≤8,985 (200) | 0 ≤1 (100) | 0 ≤1 (100) |
| stuck: quiet rebuild of 20 min, flaky 50% | 85,621 ≤94,542 (700) | 143 ≤338 (200) | 16 ≤49 (100) | 33,391 ≤41,689 (200) | 0 ≤1 (100) | 3 ≤10 (100) |
| waits: one outage | 0 ≤1,198 (2.5k) | 0 ≤40 (75k) | 0 ≤111 (27k) | 0 ≤565 (5.3k) | 0 ≤159 (19k) | 0 ≤216 (14k) |
| waits: one outage, uneven runs | 0 ≤1,152 (2.6k) | 0 ≤40 (74k) | 0 ≤122 (25k) | 0 ≤565 (5.3k) | 0 ≤184 (16k) | 0 ≤250 (12k) |
| waits: one outage, shuffled tests | 0 ≤1,664 (1.8k) | 0 ≤51 (59k) | 0 ≤99 (30k) | 0 ≤731 (4.1k) | 0 ≤208 (14k) | 0 ≤198 (15k) |
| waits: one outage, 10 min slower | 0 ≤1,198 (2.5k) | 0 ≤28 (107k) | 0 ≤117 (26k) | 0 ≤587 (5.1k) | 0 ≤96 (31k) | 0 ≤166 (18k) |
| waits: one outage, 10 min quicker | 0 ≤966 (3.1k) | 0 ≤45 (66k) | 0 ≤123 (24k) | 0 ≤545 (5.5k) | 0 ≤200 (15k) | 0 ≤254 (12k) |
| waits: one outage, 20 min quicker | 0 ≤908 (3.3k) | 0 ≤65 (46k) | 0 ≤130 (23k) | 0 ≤483 (6.2k) | 0 ≤200 (15k) | 0 ≤303 (9.9k) |
| waits: one outage, only controls 10 min later | 0 ≤1,110 (2.7k) | 0 ≤61 (49k) | 0 ≤149 (20k) | 0 ≤499 (6.0k) | 0 ≤200 (15k) | 0 ≤258 (12k) |
| waits: one outage, short control lacks the test | 0 ≤1,302 (2.3k) | 0 ≤352 (8.5k) | 0 ≤508 (5.9k) | 0 ≤508 (5.9k) | 0 ≤1,248 (2.4k) | 0 ≤1,362 (2.2k) |
| waits: one outage, doomed at the start | 0 ≤768 (3.9k) | 0 ≤79 (38k) | 0 ≤105 (28k) | 0 ≤399 (7.5k) | 0 ≤204 (15k) | 0 ≤198 (15k) |
| waits: one outage, doomed in set-up | 0 ≤788 (3.8k) | 0 ≤45 (66k) | 0 ≤107 (28k) | 0 ≤468 (6.4k) | 0 ≤141 (21k) | 0 ≤212 (14k) |
| waits: one outage, set-up, 10 min quicker | 0 ≤697 (4.3k) | 0 ≤60 (50k) | 0 ≤116 (26k) | 0 ≤468 (6.4k) | 0 ≤209 (14k) | 0 ≤291 (10k) |
| waits: one outage, set-up, 3 min quicker, ends no sooner | 0 ≤999 (3.0k) | 0 ≤42 (71k) | 0 ≤166 (18k) | 0 ≤416 (7.2k) | 0 ≤147 (20k) | 0 ≤461 (6.5k) |
| waits: one outage, set-up, 10 min quicker, ends no sooner | 0 ≤936 (3.2k) | 0 ≤105 (29k) | 0 ≤179 (17k) | 0 ≤422 (7.1k) | 0 ≤441 (6.8k) | 0 ≤468 (6.4k) |
| waits: one outage, set-up, 20 min quicker, ends no sooner | 0 ≤881 (3.4k) | 0 ≤115 (26k) | 0 ≤191 (16k) | 0 ≤410 (7.3k) | 0 ≤441 (6.8k) | 0 ≤491 (6.1k) |
| waits: one outage, set-up, 30 min quicker, ends no sooner | 0 ≤881 (3.4k) | 0 ≤137 (22k) | 0 ≤190 (16k) | 0 ≤468 (6.4k) | 0 ≤428 (7.0k) | 0 ≤555 (5.4k) |
| waits: one outage, set-up, 20 min quicker, ends no sooner, uneven | 0 ≤856 (3.5k) | 0 ≤115 (26k) | 0 ≤183 (16k) | 0 ≤422 (7.1k) | 0 ≤379 (7.9k) | 0 ≤410 (7.3k) |
| waits: one outage, set-up, only controls 20 min later | 0 ≤856 (3.5k) | 0 ≤110 (27k) | 0 ≤166 (18k) | 0 ≤389 (7.7k) | 0 ≤384 (7.8k) | 0 ≤405 (7.4k) |
| waits: one outage, set-up, others 5 min sooner, controls 15 later | 0 ≤1,033 (2.9k) | 0 ≤94 (32k) | 0 ≤154 (20k) | 0 ≤405 (7.4k) | 0 ≤348 (8.6k) | 0 ≤394 (7.6k) |
| waits: one outage, set-up, others 15 min sooner, controls 15 later | 0 ≤1,070 (2.8k) | 0 ≤49 (61k) | 0 ≤149 (20k) | 0 ≤468 (6.4k) | 0 ≤170 (18k) | 0 ≤405 (7.4k) |
| waits: one outage, set-up, 20 min slower, ends no later | 0 ≤966 (3.1k) | 0 ≤48 (62k) | 0 ≤95 (31k) | 0 ≤483 (6.2k) | 0 ≤204 (15k) | 0 ≤232 (13k) |
| waits: another's break, one outage | 0 ≤1,577 (1.9k) | 0 ≤52 (58k) | 0 ≤139 (22k) | 0 ≤936 (3.2k) | 0 ≤216 (14k) | 0 ≤277 (11k) |
| waits: another's break, one outage, 10 min slower | 0 ≤2,304 (1.3k) | 0 ≤50 (60k) | 0 ≤198 (15k) | 0 ≤1,248 (2.4k) | 0 ≤166 (18k) | 0 ≤399 (7.5k) |
| waits: another's break, one outage, 20 min slower | 0 ≤2,496 (1.2k) | 0 ≤63 (48k) | 0 ≤348 (8.6k) | 0 ≤1,110 (2.7k) | 0 ≤211 (14k) | 0 ≤768 (3.9k) |
| waits: another's break, one outage, 10 min quicker | 0 ≤1,427 (2.1k) | 0 ≤62 (49k) | 0 ≤127 (24k) | 0 ≤856 (3.5k) | 0 ≤187 (16k) | 0 ≤242 (12k) |
| waits: another's break, set-up, 20 min quicker, ends no sooner | 0 ≤1,762 (1.7k) | 0 ≤171 (18k) | 0 ≤275 (11k) | 0 ≤999 (3.0k) | 0 ≤555 (5.4k) | 0 ≤713 (4.2k) |
| waits: another's break, set-up, 20 min slower, ends no later | 0 ≤1,997 (1.5k) | 0 ≤117 (26k) | 134 ≤423 (15k) | 0 ≤999 (3.0k) | 0 ≤410 (7.3k) | 0 ≤491 (6.1k) |
| waits: two outages | 0 ≤1,577 (1.9k) | 0 ≤42 (72k) | 0 ≤134 (22k) | 0 ≤881 (3.4k) | 0 ≤176 (17k) | 0 ≤238 (13k) |
| waits: two outages, 10 min slower | 0 ≤1,664 (1.8k) | 0 ≤32 (94k) | 0 ≤127 (24k) | 0 ≤966 (3.1k) | 0 ≤123 (24k) | 0 ≤242 (12k) |
| waits: two outages, 20 min slower | 0 ≤2,304 (1.3k) | 0 ≤30 (98k) | 0 ≤178 (17k) | 0 ≤1,302 (2.3k) | 0 ≤117 (26k) | 0 ≤294 (10k) |
| waits: two outages, 10 min quicker | 0 ≤1,664 (1.8k) | 0 ≤47 (64k) | 0 ≤115 (26k) | 0 ≤881 (3.4k) | 0 ≤196 (15k) | 0 ≤246 (12k) |
| waits: two outages, set-up, 20 min slower, ends no later | 0 ≤1,762 (1.7k) | 0 ≤55 (55k) | 0 ≤102 (29k) | 0 ≤768 (3.9k) | 0 ≤216 (14k) | 0 ≤248 (12k) |
| waits: flapping | 0 ≤158 (19k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤468 (6.4k) | 0 ≤23 (132k) | 0 ≤26 (116k) |
| waits: flapping, 10 min slower | 0 ≤131 (23k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤447 (6.7k) | 0 ≤25 (120k) | 0 ≤41 (73k) |
| waits: flapping, 10 min quicker | 0 ≤127 (24k) | 0 ≤20 (150k) | 0 ≤20 (150k) | 0 ≤441 (6.8k) | 0 ≤20 (150k) | 0 ≤20 (150k) |
| waits: quiet rebuild of 20 min, one outage | 0 ≤1,997 (1.5k) | 0 ≤75 (40k) | 0 ≤248 (12k) | 0 ≤1,070 (2.8k) | 0 ≤326 (9.2k) | 0 ≤576 (5.2k) |
| waits: quiet rebuild of 20 min, one outage, uneven | 0 ≤2,496 (1.2k) | 0 ≤76 (40k) | 0 ≤265 (11k) | 0 ≤1,110 (2.7k) | 0 ≤303 (9.9k) | 0 ≤697 (4.3k) |
| waits: quiet rebuild of 20 min, flapping | 597 ≤1,366 (6.7k) | 0 ≤79 (38k) | 0 ≤1,152 (2.6k) | 1,111 ≤3,498 (1.8k) | 0 ≤267 (11k) | 0 ≤3,745 (800) |

### Traps for a ladder

Repeated ladders after setbacks are part of every world. A quarter of builds are lost in "lost builds", the leader changes about every ten minutes in "failovers", and a "young gate" has seen no pass.

| World | Busy: in turn | Default | Declared | Quiet: in turn | Default | Declared |
| --- | --- | --- | --- | --- | --- | --- |
| needs a change ahead, one outage | 0 ≤1,872 (1.6k) | 0 ≤38 (78k) | 0 ≤63 (47k) | 0 ≤4,280 (700) | 0 ≤238 (13k) | 0 ≤275 (11k) |
| needs a change ahead, one outage, named | 0 ≤2,723 (1.1k) | 0 ≤39 (76k) | 0 ≤68 (44k) | 0 ≤4,993 (600) | 0 ≤242 (12k) | 0 ≤285 (10k) |
| needs a change ahead, one outage, 10 min slower | 0 ≤2,304 (1.3k) | 0 ≤49 (61k) | 0 ≤207 (14k) | 0 ≤3,745 (800) | 0 ≤265 (11k) | 0 ≤881 (3.4k) |
| needs a change ahead, flapping | 6,667 ≤20,986 (300) | 0 ≤47 (64k) | 0 ≤77 (39k) | 30,000 ≤59,212 (200) | 0 ≤256 (12k) | 0 ≤410 (7.3k) |
| needs a change ahead, flaky 5% | 1 ≤2 (500) | 0 ≤1 (500) | 0 ≤1 (400) | 5 ≤6 (300) | 0 ≤1 (100) | 0 ≤1 (100) |
| needs a change ahead, flaky 5%, named | 1 ≤2 (400) | 0 ≤1 (400) | 0 ≤1 (400) | 5 ≤6 (400) | 0 ≤1 (100) | 0 ≤1 (100) |
| needs a change ahead, flaky 50% | 1,337 ≤2,431 (200) | 0 ≤1 (200) | 1 ≤3 (200) | 15,493 ≤22,876 (100) | 0 ≤1 (100) | 0 ≤1 (100) |
| needs a change ahead, sick machine | 3,973 ≤6,380 (200) | 1 ≤1 (300) | 1 ≤1 (300) | 16,544 ≤20,810 (100) | 0 ≤1 (100) | 0 ≤1 (100) |
| needs a change ahead, stuck in one outage | 0 ≤999 (3.0k) | 0 ≤92 (33k) | 0 ≤244 (12k) | 0 ≤2,496 (1.2k) | 0 ≤768 (3.9k) | 0 ≤881 (3.4k) |
| partner withdrawn, one outage | 0 ≤2,140 (1.4k) | 0 ≤37 (81k) | 0 ≤59 (51k) | 0 ≤3,329 (900) | 0 ≤256 (12k) | 0 ≤272 (11k) |
| partner withdrawn, one outage, named | 0 ≤2,304 (1.3k) | 0 ≤38 (78k) | 0 ≤66 (46k) | 0 ≤3,745 (800) | 0 ≤246 (12k) | 0 ≤258 (12k) |
| partner withdrawn, one outage, 10 min slower | 0 ≤2,140 (1.4k) | 0 ≤50 (60k) | 0 ≤220 (14k) | 0 ≤3,745 (800) | 0 ≤344 (8.7k) | 0 ≤1,033 (2.9k) |
| partner withdrawn, flapping | 4,000 ≤12,592 (500) | 0 ≤50 (60k) | 0 ≤78 (39k) | 20,000 ≤39,475 (300) | 0 ≤214 (14k) | 0 ≤322 (9.3k) |
| partner withdrawn, flaky 5% | 1 ≤2 (500) | 0 ≤1 (400) | 0 ≤1 (400) | 5 ≤6 (400) | 0 ≤1 (100) | 0 ≤1 (200) |
| partner withdrawn, flaky 5%, named | 1 ≤2 (500) | 0 ≤1 (400) | 0 ≤1 (300) | 5 ≤6 (400) | 0 ≤1 (100) | 0 ≤1 (100) |
| partner withdrawn, flaky 50% | 1,271 ≤2,363 (200) | 0 ≤1 (200) | 1 ≤3 (200) | 11,149 ≤15,388 (100) | 0 ≤1 (100) | 0 ≤1 (100) |
| partner withdrawn, sick machine | 3,773 ≤5,326 (300) | 0 ≤1 (200) | 1 ≤1 (200) | 16,937 ≤19,863 (200) | 0 ≤1 (100) | 0 ≤1 (100) |
| partner withdrawn, stuck in one outage | 0 ≤966 (3.1k) | 0 ≤102 (29k) | 0 ≤217 (14k) | 0 ≤2,140 (1.4k) | 0 ≤713 (4.2k) | 0 ≤832 (3.6k) |
| named: one outage, shuffled tests | 0 ≤1,427 (2.1k) | 0 ≤27 (110k) | 0 ≤36 (84k) | 0 ≤2,304 (1.3k) | 0 ≤159 (19k) | 0 ≤129 (23k) |
| named: another's break, one outage, 10 min slower | 0 ≤1,302 (2.3k) | 0 ≤36 (84k) | 0 ≤120 (25k) | 0 ≤2,996 (1.0k) | 0 ≤208 (14k) | 0 ≤461 (6.5k) |
| named: two outages, 10 min quicker | 6,000 ≤11,842 (1.0k) | 0 ≤58 (51k) | 0 ≤122 (25k) | 1,429 ≤6,777 (700) | 0 ≤389 (7.7k) | 0 ≤499 (6.0k) |
| named: flapping | 0 ≤7,489 (400) | 0 ≤49 (61k) | 0 ≤75 (40k) | 13,333 ≤30,512 (300) | 0 ≤190 (16k) | 0 ≤389 (7.7k) |
| named: flapping, 10 min slower | 20,000 ≤39,475 (300) | 465 ≤706 (34k) | 469 ≤1,212 (6.4k) | 55,000 ≤91,038 (200) | 143 ≤678 (7.0k) | 556 ≤2,635 (1.8k) |
| named: flaky 50% | 1,757 ≤2,427 (200) | 0 ≤1 (300) | 0 ≤1 (200) | 39,272 ≤53,764 (100) | 0 ≤1 (100) | 0 ≤1 (100) |
| failovers: one outage, shuffled tests | 0 ≤2,304 (1.3k) | 0 ≤3,745 (800) | 0 ≤4,280 (700) | 0 ≤4,993 (600) | 0 ≤14,979 (200) | 0 ≤14,979 (200) |
| failovers: another's break, one outage, 10 min slower | 0 ≤1,997 (1.5k) | 0 ≤7,489 (400) | 0 ≤7,489 (400) | 0 ≤4,993 (600) | 0 ≤14,979 (200) | 0 ≤14,979 (200) |
| failovers: two outages, 10 min quicker | 4,286 ≤11,077 (700) | 0 ≤7,489 (400) | 0 ≤9,986 (300) | 3,333 ≤15,813 (300) | 0 ≤29,957 (100) | 0 ≤29,957 (100) |
| failovers: flapping | 3,333 ≤15,813 (300) | 0 ≤9,986 (300) | 0 ≤14,979 (200) | 20,000 ≤62,958 (100) | 0 ≤29,957 (100) | 0 ≤29,957 (100) |
| failovers: flapping, 10 min slower | 15,000 ≤38,768 (200) | 0 ≤14,979 (200) | 0 ≤14,979 (200) | 20,000 ≤62,958 (100) | 0 ≤29,957 (100) | 0 ≤29,957 (100) |
| failovers: flaky 50% | 5,072 ≤9,226 (100) | 0 ≤1 (200) | 1 ≤2 (200) | 38,031 ≤54,082 (100) | 0 ≤1 (100) | 0 ≤1 (100) |
| lost builds: one outage, shuffled tests | 0 ≤1,577 (1.9k) | 0 ≤3,745 (800) | 0 ≤4,993 (600) | 0 ≤2,996 (1.0k) | 0 ≤14,979 (200) | 0 ≤14,979 (200) |
| lost builds: another's break, one outage, 10 min slower | 0 ≤1,362 (2.2k) | 0 ≤5,991 (500) | 0 ≤7,489 (400) | 0 ≤3,329 (900) | 0 ≤14,979 (200) | 0 ≤14,979 (200) |
| lost builds: two outages, 10 min quicker | 7,778 ≤14,609 (900) | 0 ≤9,986 (300) | 0 ≤9,986 (300) | 4,000 ≤12,592 (500) | 0 ≤14,979 (200) | 0 ≤29,957 (100) |
| lost builds: flapping | 7,500 ≤19,384 (400) | 0 ≤9,986 (300) | 0 ≤9,986 (300) | 30,000 ≤77,537 (100) | 0 ≤29,957 (100) | 0 ≤29,957 (100) |
| lost builds: flapping, 10 min slower | 20,000 ≤39,475 (300) | 0 ≤14,979 (200) | 0 ≤14,979 (200) | 20,000 ≤45,768 (200) | 0 ≤29,957 (100) | 0 ≤29,957 (100) |
| lost builds: flaky 50% | 4,263 ≤6,277 (200) | 0 ≤1 (100) | 0 ≤1 (100) | 53,080 ≤92,731 (100) | 1 ≤3 (100) | 0 ≤1 (100) |
| young gate: one outage, shuffled tests | 0 ≤1,248 (2.4k) | 0 ≤139 (22k) | 0 ≤97 (31k) | 0 ≤2,496 (1.2k) | 0 ≤405 (7.4k) | 0 ≤361 (8.3k) |
| young gate: another's break, one outage, 10 min slower | 0 ≤1,248 (2.4k) | 0 ≤59 (51k) | 0 ≤348 (8.6k) | 0 ≤3,329 (900) | 0 ≤242 (12k) | 0 ≤1,033 (2.9k) |
| young gate: two outages, 10 min quicker | 3,333 ≤7,628 (1.2k) | 0 ≤651 (4.6k) | 1,143 ≤2,615 (3.5k) | 0 ≤4,993 (600) | 0 ≤3,329 (900) | 0 ≤4,280 (700) |
| young gate: flapping | 1,667 ≤7,906 (600) | 0 ≤134 (22k) | 0 ≤216 (14k) | 25,000 ≤52,565 (200) | 0 ≤340 (8.8k) | 0 ≤1,070 (2.8k) |
| young gate: flapping, 10 min slower | 33,333 ≤56,541 (300) | 65 ≤308 (15k) | 1,304 ≤3,371 (2.3k) | 30,000 ≤59,212 (200) | 0 ≤832 (3.6k) | 1,667 ≤7,906 (600) |
| young gate: flaky 50% | 1,434 ≤2,095 (200) | 0 ≤1 (100) | 0 ≤1 (100) | 18,097 ≤25,165 (100) | 0 ≤1 (100) | 0 ≤1 (100) |
