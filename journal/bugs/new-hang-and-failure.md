# A change that both hangs and fails held the queue

**Found by** an independent, model-run tester's drawn days, after [the first stalls](new-ladder-stalls.md) had been mended. It takes a pool of 40 builds or more.

**Tests.** `tests/policy/test_drawn_days.py` plays six such days.

## Cause

A ladder awaits one ending, a timeout or a failure. A build's reason is that of its first shard to fail, and a timeout takes an hour where a failure takes minutes. The ladder counted on builds that could no longer end its way, and misread the others.

| What the traces showed | The fix |
| --- | --- |
| Under a hang's ladder, a chain build that had failed ran on for an hour, and then ended as a failure. | It ends at once, and no such build counts as a deciding one. |
| One nameless flake among the sentries passed for an outage, which excused every nameless failure. With a sentry every twentieth of a run, that outage never ended. | A failure is excused only if the control or sentry that began just before it, or just after, failed so too. |
| Where hang and failure race, the failures show first. So a hang's ladder was closed as mistaken while its builds were on their way to a timeout. | It stays open while one of its tries has outlasted all those failures. |
| A failure's ladder waited an hour for each round of hung builds. | A silent build that has outlasted the failures is replaced, up to two for each failure. |
| The next ladder awaited the hang again, for one old timeout, or for builds that were both silent and failed. | Such builds count against a hang. So does any failure, once a hang's ladder was mistaken. |

What a verdict needs is unchanged, and so is the record. On the two reported days the longest waits are now 25 and 68 minutes. They had been 205, and over three hours.

## What each part gains

A drawn day has 3 to 6 changes, a pool of 45 to 110 builds, and up to 20% of flakes. Six in ten name no tests, and three in ten have outages. One change has two defects or a hang, each of which may strike only sometimes.
The figure is a day's longest wait, in minutes. A day that was cut off, after 12 hours or 10 s of processor time, counts as 720. Days on which an unsteady change landed are left out.

| 357 days that were used for tuning | Geometric mean | Over five hours | Cut off |
| --- | --- | --- | --- |
| Before | 56.1 | 11 | 8 |
| The first three rows | 53.2 | 4 | 3 |
| All five, in a draft | 50.9 | 1 | 0 |

| 282 new days | Geometric mean | Over five hours | Cut off | Over twice 0.4.0's and an hour |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | 68.8 | 4 | 2 | |
| Before | 56.1 | 8 | 6 | 11 |
| With the fix | 51.5 | 1 | 1 | 0 |

Given more processor time, that one day ends, with a wait of 198. Three days took 52 to 63 minutes longer than before. No good change was failed.

## What failed

- **The first two rows alone** mend both reported days, but were no better on 105 drawn ones, with 3 cut off against 2. The false outage had been keeping the ladders of racing defects open.
- **Counting only failures that began before the oldest running try**, in place of the third row. The first timeout does not count until it repeats, and its end let all later failures count at once.
- **Letting nameless failures count against a hang after any mistaken ladder.** Flakes then outvoted a plain hang, three times in a row.

## Checks

- **Wrong verdicts.** No world of [the model](../wrong-verdicts.md) has both hangs and failures. In 5,600 plays of the gate, over every world, the old and new code wrote the same kinds of records at the same times. Another 21,072 by `quick` had the same endings and weights, 31 of them wrong.
- **Waits.** `field`, `spot`, `hard`, `field-opaque` and `outages` have the same waits and runs per change, on seeds 7702 to 7704.

### The storm

Of 1,200 runs with `--large`, on seeds 771000 to 771299, two fail. Both fail alike without the fix. Each was a false alarm, and both checks are mended. The storm's draws are unchanged.

| Run | Complaint | What the record shows |
| --- | --- | --- |
| 771277, `scouted` | A build took a result that is not its own. | One worker ended a scout's shard twice, as a timeout and 20 s later as a failure. The storm's stale report had made up the first ending, while the job, which had only shown a failed test, ran on. The gate took the first and stored it after the second, and the referee kept only the last. It now keeps each ending that the seated worker told of. |
| 771287, `wide` | The audit says that a landing began with too few workers. | The leader changed right after the intent, before any end of the pause was stored. The referee, which knows the pool's size, found enough workers. The audit allowed for that only if the election had a later time, and here it had the same. It now does so at any time, since only a simulated election takes none. |

## What is left

- Twice, a change that hangs only sometimes passed once without landing, probably on too narrow a diff. It was then tried in turn, which takes about three hours. Release 0.4.0 was cut off on both days.
- Once an unsteady change has landed, main fails or hangs in most runs. Of 40 such days, 5 were cut off, against 8 before and 11 under 0.4.0.
- A nameless job that flakes in a fifth of its runs often fails two sentries in a row, which voids the ladder.
- Under a failure's ladder, each hung build holds a worker until the verdict. That cost was not measured.
