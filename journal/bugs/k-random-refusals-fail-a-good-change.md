# A host that refused pushes at random could fail a good change

**Found by** reading [the decision](../refused-changes.md), which had left the chance unmeasured.

**How it showed.** In stories with two good changes, the host refused each push and each trial with a fixed chance. These are the stories, of 1,500 for each cell, in which the first change was failed as `refused`:

| Turns of the last trial | Refuses 30% | 50% | 70% | 90% |
| --- | --- | --- | --- | --- |
| 1 | 0 | 6 | 36 | 52 |
| 4 | 0 | 0 | 0 | 0 |

**Cause.** The last trial asked once whether the host would take the later change between two refusals. A trial that does not hold is repeated, so chance had many tries.

**Fix.** That trial must hold for four turns in a row. Chance passes each further turn at most once in four, and any acceptance of the first change clears it. No number of turns makes the chance zero.

**Test.** `test_a_host_that_refuses_by_chance_fails_nobody_though_one_turn_looks_like_a_rule`.

**Cost.** Six more trial pushes before a refused change fails, and three more for each other refused change in that push. At 6 pushes a minute, that is at least a minute.
