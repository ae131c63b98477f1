# A test that has begun to fail half the time

**Superseded** by [hunts](hunts.md) and [one-rule](one-rule.md). The policy's blame has been rebuilt since, and the core now sets how many failures a verdict takes.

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
