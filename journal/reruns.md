# Reruns of named tests

**Superseded** by [short-runs-as-hints](short-runs-as-hints.md). The policy now does run named tests alone.

A batch of new changes is scouted in about six overlapping pools, so that the pattern of failures names the culprit. That is much
of what the gate spends beyond one build for each change. If a job could rerun one named test on one worker in three minutes, a single scout
might find the failure, and reruns its culprit. The bar for shipping this was 5 minutes of p99 or 0.3 runs per change, at no loss in the other.

**It stays an experiment.** Reruns save about 0.3 runs per change, but cost 5 to 10 minutes of p99. Beside the usual pools they gain nothing.

```sh
python -m experiments.reruns real-rerun --seeds 1-10
```

## The design

While blame is in doubt about a failed test, that test is rerun on the chain just before and just after each of up to 16 likely culprits,
all at once. So a change is tested where it stands, and pairs and needs take no case of their own. Each rerun goes through the real
scheduler as a scout on one worker, and its time is counted. On one traced day there were 1.4 for each change, which is 0.03 runs.

A rerun that passes counts as a build that passed, for that test alone. One that fails counts as a repeat of the failure that prompted it.
A flaky test fails one rerun in ten, so a failure is dropped if a longer prefix passed, and the longest runs twice. A rerun that meets a
compile error says nothing about its test.

## The figures

These are simulated, on seeds 1-10: the median, and in brackets the worst. Waits are in minutes. The policy is that of 057f6c6, and has been
tuned since. No run failed a good change. The floor's p99 is 75 on `real-rerun`, and 77 on `real-going`.

| variant | what differs | p50 | p99 | mean p99 | runs per change | carried |
| --- | --- | --- | --- | --- | --- | --- |
| `off`, on `real-going` | No reruns, on other days. | 59 | 86.2 (103) | 86.5 | 1.74 | 6.6% |
| `off` | No reruns, on the same days as the rows below. | 59 | 79.4 (104) | 82.7 | 1.73 | 6.8% |
| `beside-pools` | Reruns, and the usual pools. | 58 | 79.4 (104) | 82.3 | 1.72 | 6.1% |
| `whole-queue` | Reruns, and one scout for each batch, on the whole queue. | 61 | 84.9 (116) | 90.9 | 1.45 | 6.3% |
| `confirmed` | As that. A failure that is already explained is rerun too, without its culprit. | 61 | 89.8 (108) | 91.6 | 1.44 | 6.7% |
| `often-and-patient` | As `whole-queue`, with a batch every 1.6 minutes, not 2.5, and a chain that starts later. | 61 | 89.3 (104) | 88.8 | 1.39 | 6.5% |

The first round was on the policy of 5aa9a1c, which started the chain later:

| variant | what differs | p50 | p99 | mean p99 | runs per change | carried |
| --- | --- | --- | --- | --- | --- | --- |
| `off` | | 60 | 82.6 (104) | 84.9 | 1.68 | 7.0% |
| `one-scout` | Reruns, and one scout for each batch, on the changes that are five minutes old. | 62 | 85.5 (116) | 90.1 | 1.38 | 6.0% |
| `whole-queue` | | 62 | 82.2 (107) | 87.1 | 1.36 | 6.2% |

The control is `one-scout-no-reruns`. On seeds 1 and 2 it was stopped after a minute of processor time, with over 600 changes unfinished and a p99
of over 150 among those that had ended. So it is the reruns that make one scout enough.

## Two apparent wins

- `beside-pools` beats `real-going` by 6.8 minutes at no more runs, which meets the bar as it was worded. But `off` beats it by just as much.
  The two workloads draw different days from one seed, and all of that gain is the days'.
- In the first round `whole-queue` saved 0.32 runs at the same median p99. Its mean was two minutes worse. Then the policy without reruns
  gained three minutes and `whole-queue` lost three. So the result is near the bar, and ten seeds can't place it exactly.

## Why it loses

Pools name the culprit as soon as they fail, and reruns at least three minutes later. The policy is within four minutes of the floor on these
days, so there is little to win back. A trace of the worst day showed three more costs:

- An unplaced compile error ahead fails every rerun behind it. Some searches took four or five rounds.
- While a search runs, blame acts on its guess among a whole batch, and the chain is sometimes cut at the wrong change and then cut again.
- A second change that breaks the same test can hide behind the first.

I expected `confirmed` to mend the last of these, and it did not lower the tail. One likely reason, which I did not test, is that a test has
one round at a time, so a confirming round holds up the next search.

That day's slowest changes waited on a withdrawal, which no hint can foresee. Several other seeds have the same p99 under every variant.

## What is left

For a team that pays by the minute, 0.3 runs for a few minutes may be a good trade, but the thin chain offers one without a second job command.
I did not try reruns with jobs that stop at their first failure, several names in one rerun, or rerunning the most often broken tests on each new batch unprompted.
