# A test that has begun to fail half the time

The problem: a change lands with a test that fails every other run. A [review of the tests](chaotic-tests.md) found that the policy then failed 9 good changes on 7 of 39 days, and that the p99 reached 16 runs.
The one test of this had passed by the luck of its seeds.

Blame had no cause of that kind, so it explained the failures with one pair after another. A verdict needed one failure if blame was sure, and eight for a test that had flaked.

I played 72 days of 240 changes, at 3, 30 and 150 changes a run.

| Step | Good changes failed | Worst p99 at 150 a run, in runs |
| --- | --- | --- |
| Before | 9 | 26.6 |
| A cause that fails a share of the builds since some change | 9 | 4.4 |
| Fifteen failures for any test that has flaked | 1 | 3.3 |
| As many failures as the test's unexplained ones call for | 5 | 3.3 |
| As many as its failures in builds without the suspect call for | 2 | 3.3 |
| The same, with a sure blame resting on four failures and not eight | 3 | 3.5 |

Fifteen failures for every such test held ordinary days for a run or two, whenever a real break was in a test that also flakes. The builds without the suspect are a fair measure,
because no wrong finding can explain them away. Eight failures behind a sure blame cost a queue of seven changes a fifth more runs, and broke a test's bound.

All three changes that still fail stand just behind the one that brought the test. Nearly every build with that one holds them too, so little tells them apart.

## A verdict that never came in an outage

In one run of CI, `test_a_squash_by_hand_whose_lines_main_then_edits_is_not_told_that_it_failed` got no verdict on the stand-in for GitHub, and six later stories on that gate failed too.

The story before it sometimes ends with a change that the last look has refused. If the next story's outage began within half a second of that, [the gate paused for the ended change](bugs/new-outage-pauses-for-ended-change.md).
CI kept no log of the gate, so this cause rests on giving the same symptom. The two stories as they stand passed about 200 times on a slower machine, so I played them in turn with their commits made beforehand.

| Settings | Failures in 8 rounds before the fix | After it |
| --- | --- | --- |
| The usual ones | 1 | 0 |
| `sync_seconds` and `poll_seconds` of 3, which widen the window | 8 | 0 |

Each failure showed the forge's pause. The six later stories failed because the first had left the API down. Now a story that fails prints the shared gate's status, and the next story gets a new gate and a new repository.
