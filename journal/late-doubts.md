# Partners, other futures, and the rest of the tail

**Partly superseded** by [verdict-first](verdict-first.md). The changes to the policy remain. The ladders are gone, so the waits here are out of date.

## The problem

The [rebuilt policy](hunts.md) missed its aims for the p99 wait on every day whose tests keep their order. One event sets a day's p99, so tuning on that figure follows noise.

`python -m benchmarks.tails DAY --seeds 1-14 --events 3` names the events. For each slow change it finds the verdict that it waited for, the last turn of the line before that verdict's build, and the defect behind the turn.
It also gives a steadier figure, the *tail*: the mean of the slowest 5% of waits over the same for the floor, averaged over the days. On 14 days, about 0.02 of it is still noise, and 0.1 on `field-opaque`.

On `field`, plain breaks were found 2 minutes after the floor would find them, and only one in 800 was late enough to matter. Of the tail's 14 minutes above the floor, pairs held 6.4, proofs of late breaks 3.0, undeclared needs 2.7 and withdrawals 2.0.

## The roofline

A test that fails at the end of a run shows 35 minutes after the approval, and gathering a look and weighing it add 2. Its [ladder](ladder.md) then needs a second failure that begins a fifth of a run later, which takes 42 minutes where the floor's build takes 35 to 37.
So a day on which nothing else goes wrong has a p99 of about 78 minutes. That is 1.14 times the floor on `peak`, and 1.10 on `field`.

Without test names every defect is that late. About three pairs a day have no project in common, and no survey can show them until the breaks ahead are known. They take two runs to find and a ladder to prove: 114 minutes, or 1.45 times the floor.

## What each change gained

Each row is the tail before and after, on seeds 1 to 14 unless it says otherwise. Other work landed in between, so compare only within a row.

| Change | What the traces showed | `field` | `peak` | Others |
| --- | --- | --- | --- | --- |
| Blame tries a culprit with the partners that suit it best. | It sampled 16 changes of each kind, and missed the true partner. Each build without that partner then cleared the culprit, which went in and out of the line up to seven times. | 1.205, 1.177 | 1.290, 1.212 | |
| Each likely outcome of a late doubt is built at once. | Half of the late events had three candidates at 35 minutes, and waited most of a run for a probe. | 1.177, 1.137 | 1.212, 1.218 | `hard`, 7 days: 1.177, 1.152 |
| A relative is the likelier partner. | Blame gave all changes ahead the same prior. | 1.137, 1.135 | 1.218, 1.193 | These three: `field-opaque`, 7 days, 2.09, 1.76 |
| A late ladder keeps spares for a flaked control. | A flake at the end of a run called for four more failures, which took another run. | | | `field-opaque` 2.00, 1.76 |
| Surveys leave out the candidates of an open doubt. First looks take stacked relatives along, and stand on main if the job names no test. | A pair that was seen and not yet located stopped its shard in every survey behind it. One related pair in seven never met in a first look. | 1.141, 1.118 | 1.217, 1.184 | `field-opaque` 1.76, 1.68. A mend of misaimed ladders is in these too. |
| A change that has landed stays a possible cause of the scouts that it failed on main. | It had only lacked a change that it needs. Once it landed, a bystander got the blame at 95%. | | | `field-opaque` 1.68, 1.62, with spares for a second flake |
| A distant relative is left out of one of a change's first looks. | One broken relative stopped both. Breaks found after 41 minutes fell from 0.7 a day to 0.14 on `peak`. | 1.118, 1.126 | 1.184, 1.155 | |
| A change that has waited two runs lands on the first pass that can carry it. | It waited up to 5 minutes for the slowest of 200 builds. | | | `real`, seeds 15 to 28: 1.189, 1.169 |
| Without names, surveys wait for 0.6 masks, not 1. | Most of them met a mask. | | | `field-opaque` 1.68, 1.55, and on seeds 15 to 28 1.68, 1.64. Both were measured only together with less likely futures, which were not kept. |

Other futures cost 0.05 to 0.1 runs a change on ordinary days, and 0.2 on `field-opaque` and `hard`. Part of that comes back, since the thin chain of a future that wins saves the changes' own builds.
The price is in commits: on `field` the share of changes that land on a later pass rose from 4% to about 10%.

## What failed

The first three are in `experiments/other-looks.patch`.

| Option | Result |
| --- | --- |
| Surveys as plain prefixes at every fourth change. I expected futures to make exact location needless. | `field` 1.166 against 1.141, and `field-opaque` 2.06 against 2.00, for more runs. |
| A new look as soon as fewer than two of a change's scouts can still reach the end of a shard | `peak` 1.185 against 1.184, and `field` 1.115 against 1.118, for 0.04 more runs. |
| Without names, two first looks with no relatives and two with many | 1.76 in both. Late breaks fell from 2.4 a day to 1.4, and late related pairs rose from 3.4 to 4.2. |
| Without names, almost no relatives, and surveys at 0.3 masks | 2.19 against 2.00. |
| Gathering first looks for 0.03 of a run, not 0.05 | `peak` 1.182 against 1.184, for 0.14 more runs. |
| The policy cancels the controls of a misaimed ladder. | It never ended: the core started them again in the same step. The core now closes such a ladder, once. |
| Best partners for the one likeliest culprit only | Two candidates changed places in every round, up to 27 times. Each one above 15% now gets them. |
| Futures from a chance of 0.05, not 0.08 | `real` 1.165 against 1.169. In a storm of flakes on a short pool, four days ended 1,141 changes against 1,313, and 1,347 with no futures. |
| Futures may fill the pool to 96%. | On `tight` the median p99 was 1.32 times the floor, against 1.21 with no futures. With the 12% that other builds leave free, and later changes, it is 1.17. |

Two ideas were not built:

- **A second future for every late suspect, in case it only needs another change.** That is true of 3% of them. At about 75 runs a future it would cost 0.6 runs a change, by my estimate, to save one event in five days.
- **Probes by short runs, or with named tests first.** The jobs of these days ignore such a request. With a job that honours it and declares nothing, `field` is at 1.13 on seeds 1 to 7 without them, where the aim is 1.15. Futures already hide the time of a probe.

## The lab's days

The lab's `field`, `field-opaque`, `real`, `real-going`, `agents-fixed`, `spot`, `hard` and `mixed` have the same events as those of the outside generator that they follow, on each of three seeds.
`agents` and `outages` draw other times for their faults and pushes. `peak` and `quiet` have the same recipe and other draws, so `peak` was also played from that generator's files below.

## Results

These are medians over seeds 9501 to 9510, which nothing was tuned on, with the worst day in brackets. All days came from the outside generator's files. The code was 600bed52 with the later surveys of the last row above, and the job declares `runs_all_tests`.
The command is `python -m benchmarks.policies table DAY --seeds 9501-9510 --files DIR`. The first column is from [the rebuilt policy](hunts.md#results), on other seeds, and the gain includes that of [cheaper proofs](cost-of-a-proof.md). No good change failed.

| Day | p99 ÷ floor before | Now | Aim | p50 ÷ floor | Runs per change |
| --- | --- | --- | --- | --- | --- |
| `field` | 1.15 (1.33) | 1.12 (1.38) | 1.12 (1.5) | 1.16 | 2.20 |
| `real` | 1.23 (1.37) | 1.13 (1.20) | 1.12 (1.5) | 1.17 | 2.19 |
| `real-going` | 1.14 (1.19) | 1.04 (1.23) | 1.12 (1.5) | 1.16 | 2.18 |
| `peak` | 1.27 (1.83) | 1.14 (1.28) | 1.12 (1.5) | 1.18 | 2.32 |
| `field-opaque` | 1.73 (2.38) | 1.71 (2.18) | 1.4 (2) | 1.18 | 2.86 |
| `agents-fixed` | 1.62 (1.92) | 1.30 (2.26) | 1.4 (2) | 1.25 | 1.79 |

At dcd9d02b, on the first four of those seeds, `spot` gave 0.98 (1.02), `outages` 1.11 (1.45), `hard` 1.17 (1.34) and `agents` 1.14 (1.32). `hard` took 2.56 runs a change, where it had taken 1.97 on other seeds.

## What is left

These causes were traced on the seeds of tuning.

- **`peak`** is at the roofline above. Only a shorter margin in the ladder would lower it.
- **On `field` and `real`,** the largest causes are a withdrawal after 50 to 90 minutes, by when the floor has landed that change, and a proof of 60 to 90 minutes on about one day in five. Those proofs had two defects in one shard, no witness once approvals had stopped, or controls that straggled.
- **On `field-opaque`** the median wait fell from 102 minutes to 81, but the p99 misses. On seeds 1 to 7 it was 1.95 before this work. About one pair a day hides behind another in the same shard, or is laid at a neighbour's door, and so takes a third run to find.
- **The worst day of `agents-fixed`** misses its aim, and was not traced. The worst of seeds 1 to 7 was 1.50.
