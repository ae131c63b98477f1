# How often a good change fails before its proof

## The problem

A verdict that [comes before its proof](verdict-first.md) can be wrong for a while. An outside model of the rule gave 17 such verdicts in a million changes, at one
outage a day. It was not the gate's code, and the aim was under 50 in any pool.

## The method

    python -m benchmarks.wrong_verdicts --pool 300 --order default --suspects 9000

`lab/verdicts/daily.py` plays two kinds of good suspect through the production gate. An outage of 1 to 60 minutes has struck the first kind. The second has just
flaked, and an outage comes near it. A change behind the suspect is built without it, so a pass waits. Each is played on to its confirmation, and through its rebuilds.

The step from suspects to changes keeps the outside model's guesses: 2.3 builds a change, 5% of good changes suspected, a fifth of trees ten minutes out of step with their
prefix, 2% flakes, and four controls of other suspects a run. Four kinds of job take equal shares. They stop or go on after a failure, in fixed or shuffled order, and name no test.

## The figures

These are per million changes, with the upper bound in brackets. No suspect was left failed or undecided in any row.

| Pool, in builds | Rule | Suspects | Failing first verdict |
| --- | --- | --- | --- |
| 300 | The first short rule, with no other suspect's controls | 8,000 | 54 (113) |
| 300 | With the vetoes mended, and with those controls | 12,000 | 13 (42) |
| 300 | The same, after the remedies for a flapping service, at 2351f832 | 12,000 | 14 (45) |
| 300 | `confirm_first` | 1,200 | 0 (214) |
| 39 | The four steps first | 3,200 | 0 (80) |
| 4 | The four steps first | 3,200 | 7 (92) |
| 39 | The same at 47b17c51, from seed 100,000 | 8,000 | 0 (32) |
| 4 | The same | 8,000 | 5 (41) |
| 2 | The same | 8,000 | 3 (37) |

Only the second, third and last three rows have enough suspects to show the aim. The first two rows differ in the rule and in the model, so neither change's own gain is known.
A quiet queue and single kinds of job were not measured at this size.

In the worst case, a flake is followed by an outage of four minutes that is aimed at the next builds. Under the first short rule, 21 of 40 such suspects failed early, and all returned.

## What it found

- In all six struck suspects of the first row, the tree reached the test ten minutes sooner than its prefix. A long outage ended between the two, so the suspect's own controls saw nothing.
- Only other suspects' controls can show that outage. The model had none at first, and so missed the rule's main defence. A gate with one suspect and a nearly empty queue has none either, so expect the first row's rate there.
- With them, the veto still did not fire. The suspect's passing control had excused their failures, and excused builds were skipped. They now count.
