# Short runs failed a change that only made a test need others

## What happened

A good change can make a test depend on the ones before it. That test then fails alone with the change and passes alone without it, so a [short ladder](../short-runs.md) is complete and says nothing. Only two whole failures stood between that and a verdict, and two flakes gave them. An independent, model-run tester found it.

## The cause

The model of wrong verdicts had no such world, so nothing had measured that part of the rule. The first fix asked for three whole failures, and passed the tester's case. Once the world was in the model, that fix turned out 50 times less safe than runs in turn, for a test that flakes in 5% of runs.

## The fix

The test must fail five times in its usual place, seven times in a large pool, and up to twelve if it has flaked. A single shard is enough for that. A sentry runs the same shard without the change. [Short runs](../short-runs.md#failures-in-place) has the options and their costs.

## Checks

The stories about a test that needs others in `tests/stories/test_short_ladders.py`, and the model's worlds called "needs others". The referee and the audit count those failures too.
