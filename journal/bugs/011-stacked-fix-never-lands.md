# Under squash, a red main's fix never landed if it was the top of a stack

**Found by** an independent, model-run tester of the core. Another tester found three more faults in the search for a fix.

**How it showed.** `status` named the fix. After `promote`, its parent failed alone on the red main, and nothing could carry it.

**Cause.** `max_carry` is 1 under squash.

**Fix.** While main is red, a pass may land a change with parents that have failed, if its commit holds theirs (`rules.mends_as_a_stack`). One squash then names them all.

| Also | Cause | Fix |
| --- | --- | --- |
| Two promoted fixes never landed together | Each change was tried only alone | Promoted changes are tried together too |
| In a pool of one build, the fix was never built | Main's retests and the first change's took turns | One other try always waits for its turn |
| A stack of 700 deposed leaders | Each step laid out every change's parents again | They are remembered, and a step lays out about 5,000 |

**Tests.** The last four in `tests/stories/test_pauses.py`. The tester's stack of 700 was not run again.

**Cost.** A squashed commit may hold several changes in this one case.
