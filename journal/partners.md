# A failed change's partner is found by bisecting main, after the verdict

## The problem

Two changes can each pass alone and fail together. The policy named the other one only if its scouts happened to separate them, which
needs both to be queued at once and a busy queue. Otherwise the author read "its tests failed", and was advised to retry. On `quiet` it
named 10 of 29 pairs, and on `field` 27 of 44, with one or two wrong names besides.

## The design

The search (`core/partner_search.py`) starts at the verdict and knows no policy. Git lists what landed since the change forked. The commit
is first run alone, on the one shard that failed, which ends the search for nearly every broken change. Then `core/bisection.py` puts it
on earlier states of main. These probes take only idle workers, and are cancelled when the queue wants them.

A boundary between a pass and a failure is not yet proof. Each of these would give a wrong name, and has a check and a test:

| Cause | Check |
| --- | --- |
| The test fails now and then | Four failures after the boundary, four more passes before it, and no like failure earlier |
| An outage ends during the search | Two of the failures are planned after one of those passes |
| The job selects by diff, and the landed change only selects the test | Those passes get a base that also differs in that change's paths |
| The test moved to another shard | One of them runs every shard. Once a test is seen to move, passes of one shard are ignored. |
| The landed change was carried, and failed until the next one repaired it | The end of its landing must fail too |

## How wide a round is

These are seeds 1-4 of `field` and 1-45 of `quiet`, before the search checked the policy's names. Each variant named 95% or more of the pairs.

| Variant | `field`: runs a change | median hours | `quiet`: runs a change | median hours |
| --- | --- | --- | --- | --- |
| 3 probes a round | 0.013 | 5.1 | 0.022 | 3.6 |
| 7 probes a round (chosen) | 0.015 | 4.4 | 0.024 | 3.3 |
| 7, and the commit alone runs on all shards at once | 0.019 | 3.9 | 0.034 | 2.7 |

The last is quicker, but its cost grows with the share of broken changes, and the target was 0.05 runs a change. The variants differ
in one line each, so no patch is kept.

## Results

`experiments/partners.py`, from seed 201, with the policy of 0.2.0. No search ended with a wrong name.

| Workload | Days | Pairs named | With the verdict | Wrong until checked | Runs a change | Median hours for the rest |
| --- | --- | --- | --- | --- | --- | --- |
| `field` | 6 | 56 of 56 | 37 | 0 | 0.022 | 4.3 |
| `quiet` | 100 | 57 of 57 | 15 | 0 | 0.029 | 3.3 |
| `quiet`, selective job | 40 | 19 of 19 | 4 | 0 | 0.025 | 3.3 |
| `quiet`, `classic` | 40 | 19 of 19 | 0 | 0 | 0.026 | 3.3 |
| `real-sick` | 2 | 27 of 27 | 16 | 1 | 0.033 | 4.5 |
| `real-shuffled` | 2 | 28 of 28 | 13 | 0 | 0.094 | 5.2 |

On a running gate with four workers and a 6-second job, "passes alone" came 6 s after the verdict, and the name after 31 s.

## Wrong guesses

- At first a name from the policy ended the search. It was wrong for 1 or 2 of 28 on `field`, so the search now tries that boundary first,
  and may overrule it. A wrong name can therefore still show for a few runs.
- `real-shuffled` first gave 16 of 28. A shard's pass above a failure looked like a flaky test, and the search gave up before it had seen
  the test move. It now repeats that pass on all shards first. Those two days are thus not a fair trial.
- The benchmark reported 16 wrong names on `real-sick`. All were right: it took a landed flaky test for a second defect.

## Limits

Timeouts are not searched, since each probe would hang. Of two partners, only the later is named. A probe that conflicts ends the search,
and so does a commit that has left the origin. Only the last 20,000 landings are looked at.
