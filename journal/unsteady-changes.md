# A change whose own test fails most runs

**Superseded** by [lucky-passes](lucky-passes.md). The gate has made no ladders since 0.7.0.

    python -m benchmarks.unsteady_changes --days 100

## The problem

An independent, model-run tester approved a change whose test fails nine runs in ten. It landed on 30 days of 40 under [ladders](ladder.md), against 17 under release 0.4.0.
Runs in turn give it four chances to pass. A ladder gave it fifteen: one rung's pass ended the ladder, and the next one's rungs were chain builds. With one shard, even the first one's were.

## The rule

A first ladder's rungs are always scouts, so only the first build and the deciding builds can land the change. A rung's pass is weighed:

- *Doubt* is the number of those passes, plus four for each control or sentry that failed alike.
- The suspect is cleared once it has a pass and doubt reaches its failures, or 12. So it is by a pass that showed the failure too, as a quiet rebuild does.
- Until then, a verdict also takes 12 whole passes without the suspect, one more for each point of doubt, and no witnesses.

That is what tells the two cases apart. A flake that fails half of the suspect's runs fails as many controls, and a test that the change has made unsteady fails none.

## Results

A cell has the share of 100 days on which the change landed, under 0.4.0 and then now. Each is good to about ten points. Four chances should give 34%, 76% and 94%.

| Case | Fails 90% | Fails 70% | Fails 50% |
| --- | --- | --- | --- |
| Two shards, one shard, or no names | 39, 29 | 81, 70 | 96, 97 |
| With `runs_all_tests` now, and without it then | 39, 29 | 81, 71 | 96, 97 |
| 20 changes behind it | 38, 28 | 87, 68 | 97, 94 |
| With short runs, which 0.4.0 lacks | 39, 26 | 81, 75 | 96, 98 |
| It hangs | 29, 39 | 65, 84 | 89, 99 |

Such a verdict comes after 122 to 142 minutes, where 0.4.0 took 88. The waits of whole days were not measured again.

Hangs still land more often than under 0.4.0, perhaps because the policy starts spare deciding builds for them. So does a change in a small pool with short runs: 36, 94 and 100, against 39, 81 and 96 without. Mixed short runs call for eight failures of chain builds there. Neither was mended.

## What it costs in wrong verdicts

    python -m benchmarks.wrong_verdicts --named --rule default --rule declared --group failures --seconds 16

Eleven worlds of [the model](wrong-verdicts.md) were played again, and no hang. These are the rates in a million that were above 1, with their upper bounds. The rates in turn are the earlier ones.

| World | In turn | Default | Declared |
| --- | --- | --- | --- |
| one outage, only controls 10 min later | 0 | 0 (50) | 20 (96) |
| another's break, one outage, 10 min quicker | 0 | 0 (24) | 28 (71) |
| two outages, 10 min quicker | 3,300 | 106 (273) | 44 (211) |
| flapping, 10 min slower | 26,000 | 498 (757) | 303 (954) |
| flapping, 10 min quicker | 28,000 | 1,060 (1,384) | 1,292 (1,743) |
| flaky 50%, and a short control lacks the test | 1,800 | 51 (210) | 3 (7) |

The row of two outages was 0 before, so that is the price. The first two declared cells rest on one and three verdicts, and do not prove the bar. The same four suspects fail under the earlier rule.

## Argued and not built

- **Four more failures for each pass,** as for a failed control. A test that fails under 80% of runs would never get there.
- **Weighing passes only in a second ladder.** Its two new deciding builds are two more chances, which gives 38% in place of 27%.
- **Counting sentries of one shard, or of bare main.** They may lack the test, and then pass whatever its rate of flakes.
