# How often a good change is failed

A [ladder](ladder.md) had to be safer than the [proof in turn](proof-of-a-verdict.md) of release 0.4.0. The bar, in good changes failed per million suspects:

- With default settings, no world may exceed the rate in turn by more than 20.
- In a pool of 100 builds or more, flapping, flakes and a sick machine must fall at least tenfold.
- With `runs_all_tests`, the worlds with a single cause must meet that bar too.

An outside study had modelled these rates with rules restated in numpy. A restatement tests the idea and not the code, so `tollgate.lab.verdicts` plays the production code instead. A model that had not written the ladder wrote it.

    python -m benchmarks.wrong_verdicts --group failures --queue quiet --seconds 30

Cells with a dash have not been measured.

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

- **Small pools.** With 99 builds, the ladder's branch and release 0.4.0 gave the same ending, number of builds and minute in all of 3,300 seeded plays, over every world. The "in turn" columns were measured on 0.4.0 itself.
- **The outside study's rates in turn** (not measured here) are of the same size, in a busy queue. It has 2,142 for flapping, 28,138 if slower, 1,288 for a flake of 25%, 2,822 for 50%, and 9,484 for a sick machine. The largest gap is two outages with a quicker tree, where it has 13,494. That gap was not traced.
- **`quick` against `gate`**, in a busy queue. The other worlds of outages gave 0 under both.

| World | Default: quick | Gate | Declared: quick | Gate |
| --- | --- | --- | --- | --- |


That comparison found a fault of the model. To save time it hides the queue's passes that can't be the first witness, and it hid too many after a scout's failure. The gate then gave 0 where `quick` gave 26,000.

### What it leaves out

Blame, selective jobs, a wrong declaration, a full pool and the search for a fix of main are not modelled. Nothing avoids the sick machine.
A suspect counts as not failed once it has had 12 hours or 250 builds. 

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
The method is `quick`, with seeds from 0. "Default" and "Declared" have a pool of 300 builds. 

### Failures

| World | Busy: in turn | Default | Declared | Quiet: in turn | Default | Declared |
| --- | --- | --- | --- | --- | --- | --- |
| one outage | - | 0 ≤20 (150k) | 0 ≤22 (135k) | - | 0 ≤52 (58k) | 0 ≤64 (46k) |
| one outage, uneven runs | - | 0 ≤20 (150k) | 0 ≤24 (127k) | - | 0 ≤63 (48k) | 0 ≤71 (42k) |
| one outage, shuffled tests | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤34 (87k) | 0 ≤36 (84k) |
| one outage, 10 min slower | - | 0 ≤20 (150k) | 0 ≤33 (90k) | - | 0 ≤55 (54k) | 0 ≤80 (38k) |
| one outage, 10 min quicker | - | 0 ≤20 (150k) | 0 ≤21 (139k) | - | 0 ≤41 (74k) | 0 ≤45 (67k) |
| one outage, 20 min quicker | - | 0 ≤20 (150k) | 0 ≤22 (134k) | - | 0 ≤41 (72k) | 0 ≤47 (64k) |
| one outage, only controls 10 min later | - | 0 ≤20 (150k) | 0 ≤25 (121k) | - | 0 ≤52 (58k) | 0 ≤57 (52k) |
| one outage, short control lacks the test | - | 0 ≤20 (150k) | 0 ≤21 (140k) | - | 0 ≤53 (56k) | 0 ≤58 (52k) |
| one outage, doomed at the start | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤20 (150k) | 0 ≤20 (150k) |
| one outage, doomed in set-up | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤20 (150k) | 0 ≤20 (150k) |
| one outage, set-up, 10 min quicker | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤24 (126k) | 0 ≤27 (113k) |
| one outage, set-up, 3 min quicker, ends no sooner | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤20 (150k) | 0 ≤23 (133k) |
| one outage, set-up, 10 min quicker, ends no sooner | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤28 (108k) | 0 ≤38 (78k) |
| one outage, set-up, 20 min quicker, ends no sooner | - | 0 ≤20 (150k) | 0 ≤30 (98k) | - | 0 ≤51 (59k) | 0 ≤71 (42k) |
| one outage, set-up, 30 min quicker, ends no sooner | - | 0 ≤25 (120k) | 0 ≤44 (68k) | - | 0 ≤79 (38k) | 0 ≤115 (26k) |
| one outage, set-up, 20 min quicker, ends no sooner, uneven | - | 0 ≤21 (146k) | 0 ≤33 (90k) | - | 0 ≤59 (50k) | 0 ≤93 (32k) |
| one outage, set-up, only controls 20 min later | - | 0 ≤21 (140k) | 0 ≤33 (92k) | - | 0 ≤62 (48k) | 0 ≤80 (38k) |
| one outage, set-up, others 5 min sooner, controls 15 later | - | 0 ≤20 (150k) | 0 ≤21 (141k) | - | 0 ≤41 (74k) | 0 ≤51 (59k) |
| one outage, set-up, others 15 min sooner, controls 15 later | - | 0 ≤20 (150k) | 0 ≤23 (132k) | - | 0 ≤35 (86k) | 0 ≤53 (56k) |
| one outage, set-up, 20 min slower, ends no later | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤20 (150k) | 0 ≤20 (150k) |
| another's break, one outage | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | 0 ≤34 (89k) | 0 ≤36 (83k) |
| another's break, one outage, 10 min slower | - | 0 ≤20 (150k) | 0 ≤40 (75k) | - | 0 ≤47 (64k) | 0 ≤103 (29k) |
| another's break, one outage, 20 min slower | - | 0 ≤21 (144k) | 0 ≤71 (42k) | - | 0 ≤66 (46k) | 0 ≤205 (15k) |
| another's break, one outage, 10 min quicker | - | 0 ≤20 (150k) | 7 ≤32 (150k) | - | 0 ≤33 (91k) | 0 ≤35 (85k) |
| another's break, set-up, 20 min quicker, ends no sooner | - | 0 ≤22 (139k) | 6,677 ≤7,135 (93k) | - | 0 ≤65 (46k) | 1,395 ≤1,779 (34k) |
| another's break, set-up, 20 min slower, ends no later | - | 0 ≤20 (150k) | 26,798 ≤27,557 (130k) | - | 0 ≤55 (55k) | 8,397 ≤9,173 (42k) |
| two outages | 0 ≤434 (6.9k) | 0 ≤26 (116k) | 0 ≤35 (86k) | 0 ≤624 (4.8k) | 0 ≤91 (33k) | 0 ≤106 (28k) |
| two outages, 10 min slower | 167 ≤791 (6.0k) | 0 ≤30 (99k) | 0 ≤161 (19k) | 217 ≤1,031 (4.6k) | 0 ≤99 (30k) | 0 ≤434 (6.9k) |
| two outages, 20 min slower | 0 ≤535 (5.6k) | 0 ≤36 (84k) | 0 ≤240 (12k) | 0 ≤731 (4.1k) | 0 ≤124 (24k) | 0 ≤697 (4.3k) |
| two outages, 10 min quicker | 3,293 ≤4,541 (8.2k) | 0 ≤33 (90k) | 0 ≤46 (66k) | 4,000 ≤5,325 (8.5k) | 0 ≤94 (32k) | 0 ≤92 (32k) |
| two outages, set-up, 20 min slower, ends no later | 0 ≤267 (11k) | 0 ≤22 (135k) | 24,223 ≤25,014 (109k) | 1,512 ≤2,403 (8.6k) | - | - |
| flapping | 3,636 ≤5,892 (3.3k) | 0 ≤20 (150k) | 0 ≤31 (97k) | 23,684 ≤30,366 (1.9k) | - | - |
| flapping, 10 min slower | 29,167 ≤35,585 (2.4k) | 430 ≤575 (77k) | 476 ≤859 (17k) | 47,895 ≤57,013 (1.9k) | - | - |
| flapping, 10 min quicker | 33,600 ≤40,285 (2.5k) | 1,071 ≤1,281 (80k) | 1,214 ≤1,449 (72k) | 86,316 ≤98,253 (1.9k) | - | - |
| flaky 5% | 20 ≤25 (3.4k) | 0 ≤1 (1.0k) | 0 ≤1 (900) | 112 ≤115 (4.6k) | - | - |
| flaky 25% | 1,438 ≤1,762 (1.8k) | 0 ≤1 (800) | 0 ≤1 (700) | 9,084 ≤9,543 (2.1k) | - | - |
| flaky 50% | 5,987 ≤7,929 (1.2k) | 0 ≤1 (600) | 1 ≤2 (600) | 39,955 ≤43,707 (1.1k) | - | - |
| flaky 5%, known | 0 ≤1 (1.0k) | 0 ≤1 (1.1k) | 0 ≤1 (900) | 0 ≤1 (700) | - | - |
| flaky 25%, known | 0 ≤1 (900) | 0 ≤1 (800) | 0 ≤1 (700) | 0 ≤1 (600) | - | - |
| flaky 50%, known | 0 ≤1 (700) | 0 ≤1 (500) | 1 ≤2 (500) | 3 ≤4 (500) | - | - |
| flaky 50%, short control lacks the test | 5,987 ≤7,929 (1.2k) | 22 ≤71 (600) | 137 ≤464 (600) | 39,955 ≤43,707 (1.1k) | - | - |
| one sick machine of three | 3,799 ≤4,362 (1.6k) | 0 ≤1 (600) | 0 ≤1 (600) | 51,749 ≤54,480 (1.8k) | - | - |

### Hangs

| World | Busy: in turn | Default | Declared | Quiet: in turn | Default | Declared |
| --- | --- | --- | --- | --- | --- | --- |
| stuck: one outage | - | 0 ≤95 (32k) | 0 ≤216 (14k) | - | - | - |
| stuck: one outage, uneven runs | - | 0 ≤83 (36k) | 0 ≤227 (13k) | - | - | - |
| stuck: one outage, shuffled tests | - | 0 ≤77 (39k) | 0 ≤151 (20k) | - | - | - |
| stuck: one outage, 10 min slower | - | 0 ≤50 (60k) | 0 ≤198 (15k) | - | - | - |
| stuck: one outage, 10 min quicker | - | 0 ≤92 (32k) | 0 ≤217 (14k) | - | - | - |
| stuck: one outage, 20 min quicker | - | 0 ≤102 (29k) | 0 ≤197 (15k) | - | - | - |
| stuck: one outage, only controls 10 min later | - | 0 ≤112 (27k) | 0 ≤260 (12k) | - | - | - |
| stuck: one outage, short control lacks the test | - | 0 ≤454 (6.6k) | 0 ≤624 (4.8k) | - | - | - |
| stuck: one outage, doomed at the start | - | 0 ≤99 (30k) | 0 ≤200 (15k) | - | - | - |
| stuck: one outage, doomed in set-up | - | 0 ≤98 (31k) | 0 ≤188 (16k) | - | - | - |
| stuck: one outage, set-up, 10 min quicker | - | 0 ≤127 (24k) | 0 ≤224 (13k) | - | - | - |
| stuck: one outage, set-up, 3 min quicker, ends no sooner | - | 0 ≤101 (30k) | 0 ≤185 (16k) | - | - | - |
| stuck: one outage, set-up, 10 min quicker, ends no sooner | - | 0 ≤98 (31k) | 0 ≤180 (17k) | - | - | - |
| stuck: one outage, set-up, 20 min quicker, ends no sooner | - | 0 ≤111 (27k) | 0 ≤202 (15k) | - | - | - |
| stuck: one outage, set-up, 30 min quicker, ends no sooner | - | 0 ≤130 (23k) | 0 ≤242 (12k) | - | - | - |
| stuck: one outage, set-up, 20 min quicker, ends no sooner, uneven | - | 0 ≤109 (27k) | 0 ≤209 (14k) | - | - | - |
| stuck: one outage, set-up, only controls 20 min later | - | 0 ≤116 (26k) | 0 ≤193 (16k) | - | - | - |
| stuck: one outage, set-up, others 5 min sooner, controls 15 later | - | 0 ≤108 (28k) | 0 ≤211 (14k) | - | - | - |
| stuck: one outage, set-up, others 15 min sooner, controls 15 later | - | 0 ≤109 (28k) | 0 ≤184 (16k) | - | - | - |
| stuck: one outage, set-up, 20 min slower, ends no later | - | 0 ≤89 (34k) | 0 ≤166 (18k) | - | - | - |
| stuck: another's break, one outage | - | 0 ≤87 (35k) | 0 ≤211 (14k) | - | - | - |
| stuck: another's break, one outage, 10 min slower | - | 0 ≤69 (43k) | 0 ≤267 (11k) | - | - | - |
| stuck: another's break, one outage, 20 min slower | - | 0 ≤70 (43k) | 0 ≤340 (8.8k) | - | - | - |
| stuck: another's break, one outage, 10 min quicker | - | 0 ≤85 (35k) | 0 ≤178 (17k) | - | - | - |
| stuck: another's break, set-up, 20 min quicker, ends no sooner | - | 0 ≤170 (18k) | 0 ≤309 (9.7k) | - | - | - |
| stuck: another's break, set-up, 20 min slower, ends no later | - | 0 ≤166 (18k) | 198 ≤623 (10k) | - | - | - |
| stuck: two outages | - | 0 ≤166 (18k) | 0 ≤434 (6.9k) | - | - | - |
| stuck: two outages, 10 min slower | - | 0 ≤100 (30k) | 0 ≤410 (7.3k) | - | - | - |
| stuck: two outages, 20 min slower | - | 0 ≤98 (31k) | 0 ≤468 (6.4k) | - | - | - |
| stuck: two outages, 10 min quicker | - | 0 ≤169 (18k) | 0 ≤326 (9.2k) | - | - | - |
| stuck: two outages, set-up, 20 min slower, ends no later | - | 0 ≤216 (14k) | 0 ≤379 (7.9k) | - | - | - |
| stuck: flapping | - | 0 ≤112 (27k) | 0 ≤177 (17k) | - | - | - |
| stuck: flapping, 10 min slower | - | 37 ≤177 (27k) | 0 ≤441 (6.8k) | - | - | - |
| stuck: flapping, 10 min quicker | - | 66 ≤208 (30k) | 45 ≤212 (22k) | - | - | - |
| stuck: flaky 5% | - | 0 ≤1 (500) | 0 ≤1 (400) | - | - | - |
| stuck: flaky 25% | - | 0 ≤1 (400) | 0 ≤1 (300) | - | - | - |
| stuck: flaky 50% | - | 0 ≤1 (200) | 0 ≤1 (200) | - | - | - |
| stuck: flaky 50%, short control lacks the test | - | 11 ≤32 (300) | 1 ≤2 (300) | - | - | - |
| stuck: one sick machine of three | - | 0 ≤1 (200) | 0 ≤1 (200) | - | - | - |
| stuck: quiet rebuild of 20 min, one outage | - | 0 ≤84 (36k) | 0 ≤283 (11k) | - | - | - |
| stuck: quiet rebuild of 20 min, one outage, uneven | - | 0 ≤92 (33k) | 0 ≤270 (11k) | - | - | - |
| stuck: quiet rebuild of 20 min, flapping | - | 847 ≤1,782 (5.9k) | 870 ≤2,737 (2.3k) | - | - | - |
| stuck: quiet rebuild of 20 min, flaky 25% | - | 0 ≤1 (200) | 0 ≤1 (200) | - | - | - |
| stuck: quiet rebuild of 20 min, flaky 50% | - | 143 ≤338 (200) | 16 ≤49 (100) | - | - | - |
| waits: one outage | - | 0 ≤40 (75k) | 0 ≤111 (27k) | - | - | - |
| waits: one outage, uneven runs | - | 0 ≤40 (74k) | 0 ≤122 (25k) | - | - | - |
| waits: one outage, shuffled tests | - | 0 ≤51 (59k) | 0 ≤99 (30k) | - | - | - |
| waits: one outage, 10 min slower | - | 0 ≤28 (107k) | 0 ≤117 (26k) | - | - | - |
| waits: one outage, 10 min quicker | - | 0 ≤45 (66k) | 0 ≤123 (24k) | - | - | - |
| waits: one outage, 20 min quicker | - | 0 ≤65 (46k) | 0 ≤130 (23k) | - | - | - |
| waits: one outage, only controls 10 min later | - | 0 ≤61 (49k) | 0 ≤149 (20k) | - | - | - |
| waits: one outage, short control lacks the test | - | 0 ≤352 (8.5k) | 0 ≤508 (5.9k) | - | - | - |
| waits: one outage, doomed at the start | - | 0 ≤79 (38k) | 0 ≤105 (28k) | - | - | - |
| waits: one outage, doomed in set-up | - | 0 ≤45 (66k) | 0 ≤107 (28k) | - | - | - |
| waits: one outage, set-up, 10 min quicker | - | 0 ≤60 (50k) | 0 ≤116 (26k) | - | - | - |
| waits: one outage, set-up, 3 min quicker, ends no sooner | - | 0 ≤42 (71k) | 0 ≤166 (18k) | - | - | - |
| waits: one outage, set-up, 10 min quicker, ends no sooner | - | 0 ≤105 (29k) | 0 ≤179 (17k) | - | - | - |
| waits: one outage, set-up, 20 min quicker, ends no sooner | - | 0 ≤115 (26k) | 0 ≤191 (16k) | - | - | - |
| waits: one outage, set-up, 30 min quicker, ends no sooner | - | 0 ≤137 (22k) | 0 ≤190 (16k) | - | - | - |
| waits: one outage, set-up, 20 min quicker, ends no sooner, uneven | - | 0 ≤115 (26k) | 0 ≤183 (16k) | - | - | - |
| waits: one outage, set-up, only controls 20 min later | - | 0 ≤110 (27k) | 0 ≤166 (18k) | - | - | - |
| waits: one outage, set-up, others 5 min sooner, controls 15 later | - | 0 ≤94 (32k) | 0 ≤154 (20k) | - | - | - |
| waits: one outage, set-up, others 15 min sooner, controls 15 later | - | 0 ≤49 (61k) | 0 ≤149 (20k) | - | - | - |
| waits: one outage, set-up, 20 min slower, ends no later | - | 0 ≤48 (62k) | 0 ≤95 (31k) | - | - | - |
| waits: another's break, one outage | - | 0 ≤52 (58k) | 0 ≤139 (22k) | - | - | - |
| waits: another's break, one outage, 10 min slower | - | 0 ≤50 (60k) | 0 ≤198 (15k) | - | - | - |
| waits: another's break, one outage, 20 min slower | - | 0 ≤63 (48k) | 0 ≤348 (8.6k) | - | - | - |
| waits: another's break, one outage, 10 min quicker | - | 0 ≤62 (49k) | 0 ≤127 (24k) | - | - | - |
| waits: another's break, set-up, 20 min quicker, ends no sooner | - | 0 ≤171 (18k) | 0 ≤275 (11k) | - | - | - |
| waits: another's break, set-up, 20 min slower, ends no later | - | 0 ≤117 (26k) | 134 ≤423 (15k) | - | - | - |
| waits: two outages | - | 0 ≤42 (72k) | 0 ≤134 (22k) | - | - | - |
| waits: two outages, 10 min slower | - | 0 ≤32 (94k) | 0 ≤127 (24k) | - | - | - |
| waits: two outages, 20 min slower | - | 0 ≤30 (98k) | 0 ≤178 (17k) | - | - | - |
| waits: two outages, 10 min quicker | - | 0 ≤47 (64k) | 0 ≤115 (26k) | - | - | - |
| waits: two outages, set-up, 20 min slower, ends no later | - | 0 ≤55 (55k) | 0 ≤102 (29k) | - | - | - |
| waits: flapping | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | - | - |
| waits: flapping, 10 min slower | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | - | - |
| waits: flapping, 10 min quicker | - | 0 ≤20 (150k) | 0 ≤20 (150k) | - | - | - |
| waits: quiet rebuild of 20 min, one outage | - | 0 ≤75 (40k) | 0 ≤248 (12k) | - | - | - |
| waits: quiet rebuild of 20 min, one outage, uneven | - | 0 ≤76 (40k) | 0 ≤265 (11k) | - | - | - |
| waits: quiet rebuild of 20 min, flapping | - | 0 ≤79 (38k) | 0 ≤1,152 (2.6k) | - | - | - |

### Traps for a ladder

Repeated ladders after setbacks are part of every world. A quarter of builds are lost in "lost builds", the leader changes about every ten minutes in "failovers", and a "young gate" has seen no pass.

| World | Busy: in turn | Default | Declared | Quiet: in turn | Default | Declared |
| --- | --- | --- | --- | --- | --- | --- |
| needs a change ahead, one outage | 0 ≤1,872 (1.6k) | 0 ≤38 (78k) | 0 ≤63 (47k) | - | - | - |
| needs a change ahead, one outage, named | 0 ≤2,723 (1.1k) | 0 ≤39 (76k) | 0 ≤68 (44k) | - | - | - |
| needs a change ahead, one outage, 10 min slower | 0 ≤2,304 (1.3k) | 0 ≤49 (61k) | 0 ≤207 (14k) | - | - | - |
| needs a change ahead, flapping | 6,667 ≤20,986 (300) | 0 ≤47 (64k) | 0 ≤77 (39k) | - | - | - |
| needs a change ahead, flaky 5% | 1 ≤2 (500) | 0 ≤1 (500) | 0 ≤1 (400) | - | - | - |
| needs a change ahead, flaky 5%, named | 1 ≤2 (400) | 0 ≤1 (400) | 0 ≤1 (400) | - | - | - |
| needs a change ahead, flaky 50% | 1,337 ≤2,431 (200) | 0 ≤1 (200) | 1 ≤3 (200) | - | - | - |
| needs a change ahead, sick machine | 3,973 ≤6,380 (200) | 1 ≤1 (300) | 1 ≤1 (300) | - | - | - |
| needs a change ahead, stuck in one outage | 0 ≤999 (3.0k) | 0 ≤92 (33k) | 0 ≤244 (12k) | - | - | - |
| partner withdrawn, one outage | 0 ≤2,140 (1.4k) | 0 ≤37 (81k) | 0 ≤59 (51k) | - | - | - |
| partner withdrawn, one outage, named | 0 ≤2,304 (1.3k) | 0 ≤38 (78k) | 0 ≤66 (46k) | - | - | - |
| partner withdrawn, one outage, 10 min slower | 0 ≤2,140 (1.4k) | 0 ≤50 (60k) | 0 ≤220 (14k) | - | - | - |
| partner withdrawn, flapping | 4,000 ≤12,592 (500) | 0 ≤50 (60k) | 0 ≤78 (39k) | - | - | - |
| partner withdrawn, flaky 5% | 1 ≤2 (500) | 0 ≤1 (400) | 0 ≤1 (400) | - | - | - |
| partner withdrawn, flaky 5%, named | 1 ≤2 (500) | 0 ≤1 (400) | 0 ≤1 (300) | - | - | - |
| partner withdrawn, flaky 50% | 1,271 ≤2,363 (200) | 0 ≤1 (200) | 1 ≤3 (200) | - | - | - |
| partner withdrawn, sick machine | 3,773 ≤5,326 (300) | 0 ≤1 (200) | 1 ≤1 (200) | - | - | - |
| partner withdrawn, stuck in one outage | 0 ≤966 (3.1k) | 0 ≤102 (29k) | 0 ≤217 (14k) | - | - | - |
| named: one outage, shuffled tests | 0 ≤1,427 (2.1k) | 0 ≤27 (110k) | 0 ≤36 (84k) | - | - | - |
| named: another's break, one outage, 10 min slower | 0 ≤1,302 (2.3k) | 0 ≤36 (84k) | 0 ≤120 (25k) | - | - | - |
| named: two outages, 10 min quicker | 6,000 ≤11,842 (1.0k) | 0 ≤58 (51k) | 0 ≤122 (25k) | - | - | - |
| named: flapping | 0 ≤7,489 (400) | 0 ≤49 (61k) | 0 ≤75 (40k) | - | - | - |
| named: flapping, 10 min slower | 20,000 ≤39,475 (300) | 465 ≤706 (34k) | 469 ≤1,212 (6.4k) | - | - | - |
| named: flaky 50% | 1,757 ≤2,427 (200) | 0 ≤1 (300) | 0 ≤1 (200) | - | - | - |
| failovers: one outage, shuffled tests | 0 ≤2,304 (1.3k) | 0 ≤2,996 (1.0k) | 0 ≤3,329 (900) | - | - | - |
| failovers: another's break, one outage, 10 min slower | 0 ≤1,997 (1.5k) | 0 ≤4,993 (600) | 0 ≤4,993 (600) | - | - | - |
| failovers: two outages, 10 min quicker | 4,286 ≤11,077 (700) | 0 ≤5,991 (500) | 0 ≤5,991 (500) | - | - | - |
| failovers: flapping | 3,333 ≤15,813 (300) | 0 ≤7,489 (400) | 0 ≤9,986 (300) | - | - | - |
| failovers: flapping, 10 min slower | 15,000 ≤38,768 (200) | 0 ≤9,986 (300) | 0 ≤14,979 (200) | - | - | - |
| failovers: flaky 50% | 5,072 ≤9,226 (100) | 0 ≤1 (200) | 0 ≤1 (200) | - | - | - |
| lost builds: one outage, shuffled tests | 0 ≤1,577 (1.9k) | 0 ≤2,996 (1.0k) | 0 ≤3,745 (800) | - | - | - |
| lost builds: another's break, one outage, 10 min slower | 0 ≤1,362 (2.2k) | 0 ≤4,993 (600) | 0 ≤4,993 (600) | - | - | - |
| lost builds: two outages, 10 min quicker | 7,778 ≤14,609 (900) | 0 ≤7,489 (400) | 0 ≤7,489 (400) | - | - | - |
| lost builds: flapping | 7,500 ≤19,384 (400) | 0 ≤9,986 (300) | 0 ≤9,986 (300) | - | - | - |
| lost builds: flapping, 10 min slower | 20,000 ≤39,475 (300) | 0 ≤14,979 (200) | 5,000 ≤23,719 (200) | - | - | - |
| lost builds: flaky 50% | 4,263 ≤6,277 (200) | 1 ≤6 (200) | 0 ≤1 (200) | - | - | - |
| young gate: one outage, shuffled tests | 0 ≤1,248 (2.4k) | 0 ≤139 (22k) | 0 ≤97 (31k) | - | - | - |
| young gate: another's break, one outage, 10 min slower | 0 ≤1,248 (2.4k) | 0 ≤59 (51k) | 0 ≤348 (8.6k) | - | - | - |
| young gate: two outages, 10 min quicker | 3,333 ≤7,628 (1.2k) | 0 ≤651 (4.6k) | 1,143 ≤2,615 (3.5k) | - | - | - |
| young gate: flapping | 1,667 ≤7,906 (600) | 0 ≤134 (22k) | 0 ≤216 (14k) | - | - | - |
| young gate: flapping, 10 min slower | 33,333 ≤56,541 (300) | 65 ≤308 (15k) | 1,304 ≤3,371 (2.3k) | - | - | - |
| young gate: flaky 50% | 1,434 ≤2,095 (200) | 0 ≤1 (100) | 0 ≤1 (100) | - | - | - |
