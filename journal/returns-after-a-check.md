# A pull request that only waited for a check

A pending check holds a landing for `hold_seconds`, and the change is then withdrawn so that others can land. Nobody had asked for that, and someone had to notice and ask again. These options were reasoned, and none was measured.

| Option | Outcome |
| --- | --- |
| Wait for ever | One check that never comes stops everyone. |
| Move the change to the back | It reorders the queue, and the same change would hold the landing again at each turn. |
| Keep it in the core's state, as a failed change that may be overturned is | It has no bound in time, since a check may never come, and only the forge knows when it has. |
| **Withdraw it, and do not spend its requests** | Kept. A request that stands and waits for a check is an everyday state, so every way of taking it back already works. |

A request's id is in its approval's key, so that it queues once. A renewed request adds the id of the change that left, so it queues once more. An approval by a token has no request on the forge, and is repeated with its first time, so that any later `/cancel` counts.
A layer that failed only for such a parent is renewed too, and waits for that parent like any other. One that a token approved is not: it may name the old change in `after`, and would fail for ever.

`DELETE` on the old change used to be a harmless repeat. It must now stop the return, so it stores a mark and then withdraws any change in its place. The last look before a push reads that mark, which closes the race with a return that is on its way.
The mark is only in the store. Putting it on the origin would need a record for a change that may long be archived. So instead a restore ends every return from before it, and the gate asks for `/merge`, as it does for other requests that it may have forgotten.

The gate's own question about a deleted `/cancel` renews nothing. Only a person can answer it.

## Squashes by hand

A bottom that is cancelled and then squashed by hand may have been squashed to keep its commits out of main. Since [the first fix](bugs/191-cancelled-then-squashed.md), the gate had tried to work out which later request lifted which cancel, across pushes, rewrites and outages.
Each fix met a new case. The last rule both landed a cancelled commit and refused a good top, and [no threshold served both](bugs/new-top-first-lifts-cancel.md).

The gate no longer works it out. With no request after the last cancel, the top is refused as before. With one, the gate says so on the top, and a request after that lets it in. That deleted `former_requests`, `_brings_back`, the stored list of what lifted what, and the reading of who dismissed a review.
It costs one `/merge` for each top of a bottom that was cancelled, asked for again and squashed by hand. A token can't answer.

A verdict of conflict used to wait 10 s for the forge and then go ahead, so a pull request that had been squashed by hand could end as failed. It now waits as a landing does, with a visible pause, unless the change is urgent.
