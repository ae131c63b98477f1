# Tracing the slowest 1%

**Superseded** by [hunts](hunts.md). This is the policy that weighed blame over the whole queue, which is kept in `experiments/whole_queue_blame/`.

The problem: the [rebuilt policy](hard-days.md) finished every hard day, but its ordinary days were slower than 0.2.0's. Tuning did not help, since one day's p99 is mostly noise.

A day has about 2,400 changes, and 200 arrive in a run. So its p99 is set by its one worst event. For each of the slowest changes I found the build that held it, the dropout
that had restarted that build, and every scout that could have shown the dropout's defect. Most events were not bad luck, but a fault that I could name.

All figures are simulated p99s as multiples of the floor, on seeds that I tuned on. [The published figures](measurements-0.4.0.md) have those of fresh seeds.

## What the traces showed

| Event | Cause | Now |
| --- | --- | --- |
| A real culprit was cleared, and stayed in the chain for a run. | A cancelled control was archived between two rounds. The policy never read it again, so it ran on for ever, as an alibi. | The recorder reads the build that it already has. |
| The same, for a test that also flakes | One build flaked in one shard and broke in another. That made the defect look like a compile error, which any quiet shard refutes. | A quarter of its builds must stop everywhere. |
| The same, after a push from outside | Archived changes were missing from the new main, so a landed partner counted as failed. One stormy day went from 2.65 to 1.40. | A candidate records that it landed. |
| One of 12 neighbours got the blame of all. | Only 12 changes are tried with partners. | A change can fail where it stands, with an unknown partner, and the whole stretch is probed at once. |
| Two bystanders were blamed in place of one culprit. | No single swap leads from that set to the right one. | The search also starts afresh. |
| Eight changes waited a further run. | Their carrier flaked, and was not replaced since one more was in reach. That one then straggled. | Each change keeps as many carriers as the flake rate calls for. |
| A sure verdict took a second round. | The deciding build failed a flaky test in another shard first. | Every test that a build failed counts. |
| The plain fallback put 40 good changes out. | It counted failures of builds that held a change which had since been failed. | It skips them. With blind blame, the longest wait fell from 73 minutes to 33. |

The first two rounds of these fixes, with scouts that are sent sooner, took 24 days each of `field`, `real` and `real-going` from 1.11, 1.11 and 1.14 to 1.05 over all 72.
Later measurements of the same 72 days gave 1.07 to 1.12, so about 0.03 is noise.

## Options tried

"Mean" is the geometric mean over those 72 days, which was 1.11 with none of these.

| Option | Result | Kept |
| --- | --- | --- |
| Second looks as plain prefixes, at every sixth change (`prefix-looks.patch` in [experiments](../experiments/README.md)) | Mean 1.13, for 0.11 runs a change less and 12 merges in place of 15. At every fourth, `field-triple` went from 1.50 to 1.75. | No |
| Gather scouts for 0.07 of a run, not 0.05 | Mean 1.13, for 0.05 runs less | No |
| One build of a suspect, not two | Mean 1.125, at the same cost | No |
| Trust a silent build more, the further it has run | Mean 1.11 against 1.10 without. It would also trust a slow machine. | No |
| Cancel a build only if two rounds agree | No difference on `field-thaw`; `field-triple` 1.50 against 1.30 | No |
| Probes before first looks | `field-thaw` mean 1.47 against 1.42 | No |
| 70 rounds in a run, not 45 | No gain, and a fifth more processor time | No |
| Fewer rounds in a long queue, and a rest between weighings of a large case | About a fifth less processor time each on `hard`, with waits inside the noise | Yes |
| Batches of up to 45 changes, not 28 | `field-triple` mean 1.30 against 1.46 on 8 days, and `field-thaw` 1.46 against 1.55 on 16. Seven dense hard days were worse, 1.59 against 1.48. | Yes |
| Fewer copies in a backlog; a smaller reserve | `field-triple` 1.43 and 1.45 against 1.46. A backlog of 1,000 gained under 5%. | No |
| Build on futures down to a chance of 0.03 once a change has waited a run | 1.09 against 1.12, which is inside the noise | Yes |

## What I removed

Each was switched off, alone or with two others, on about 60 days of six kinds, and none of the waits moved by more than the noise: the higher prior for a known culprit's further defects, the same for a test with many culprits,
the weighting of the shortlist, the second rate for unknown causes, the power of a mask's time, and two limits on masks. The first had misled blame in four of the traces.
About 120 tunings remain, and I did not try most of them, and the policy is 150 lines longer than before.

## Wrong guesses

- **A change that fails twice at the front needs no blame.** Marking it as known also switched off the short verdict, so every suspect took a second round. `field-thaw`'s median wait went from 1.24 to 1.58 until I found that.
- **A cleared change's controls can be cancelled.** The last change of a stretch is left out with a low chance. Its control was cancelled and started again in every step, for ever.
- **A withdrawal should keep the bases of the failed builds that it voids.** Those were mostly builds on a known suspect, and the rule threw away the passes of up to 200 changes. [Selective jobs](selective-jobs.md) has the rule that replaced it.

## On fresh seeds

I played seeds 401 and up at 2357633, found the fault with pushes in them, and then played 501 and up at 4d16162. The first column is from [hard-days](hard-days.md), on seeds 201 and up.
Each figure is the median, with the worst day in brackets.

| Workload | Before | Seeds 401 and up | Seeds 501 and up | Target |
| --- | --- | --- | --- | --- |
| `hard`, with an outage or a red main | 1.29 (2.79) | 1.20 (1.79) | 1.14 (1.83) | 1.25 (2.0) |
| `hard`, the others | 1.48 (2.27) | 1.41 (2.10) | 1.57 (2.33) | 1.25 (2.0) |
| `field-triple` | 1.36 (2.62) | 1.46 (1.93) | 1.32 (1.65) | 1.2 (1.5) |
| `field-thaw` | 1.35 (1.86) | 1.30 (2.34) | 1.48 (2.19) | 1.15 (1.5) |
| The same, with `--rough` | | 1.74 (2.07) | 1.48 (2.60) | 1.5 |
| `field-opaque` | 1.97 (2.37) | 1.63 (2.28) | 1.57 (2.09) | 1.4 (2.2) |
| `mixed`, 100 days | 1.12 (6.45) | 1.15 (9.55) | 1.14 (4.45) | 1.08 (3.0) |
| `field` | 1.16 (1.27) | 1.08 (1.41) | 1.09 (1.89) | 1.08 (1.35) |
| `real` | 1.10 (1.51) | 1.07 (1.42) | 1.07 (1.28) | The same |
| `real-going` | 1.17 (1.54) | 1.11 (1.47) | 1.09 (1.46) | The same |
| `real-shuffled` | 1.03 (1.40) | 1.03 (1.36) | 1.03 (1.27) | The same |
| `peak` | 1.12 (1.75) | 1.06 (1.45) | 1.06 (1.41) | The same |

Days with a freeze did not gain, and a backlog of 1,000 went from 813 verdicts an hour to 749, on other seeds. The sooner looks cost about 0.1 runs a change.
On `hard`, seeds 502-509, the window saved nothing: cancelled builds took 16,594 worker hours with it, and 16,472 with a window held open.

## What sets the p99 now

- **Late withdrawals** are the worst event of about a third of the slow ordinary days. The ideal gate has landed that change by then, and ours has not.
- **Late pairs.** A defect that shows in the last quarter of a run, and only beside a change in another project, needs a build that holds both and no earlier defect in that shard.
  After a freeze, about three such hidden defects stand ahead of each change. So the pair shows at an age of about two runs, and takes a third to place. That sets `field-thaw`, `field-triple`, dense hard days and backlogs.
  By my estimate, scouts that cover all recent pairs would cost one more run a change, and on those days the pool has only 1.4 in all.
- **Late needs.** A change that needs an undeclared one ahead fails its first look, and only a probe in place clears it, a whole defect's time later.
- **Without test names,** every defect is late. The first pair in a shard hides the others until it is placed, so they are found one after another.
