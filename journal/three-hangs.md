# Three hangs in a pool of one build

Release 0.8.0 took this rule out again, since it [confirmed wrong verdicts](bugs/146-small-pools-weak-proof.md#it-came-back-in-070).

## The problem

The plain proof takes six timeouts. A pool of one build runs them in turn, so a change that always hangs held the queue for six hours and six runs. [Release 0.6.0 kept that](bugs/093-hang-repeats-on-one-machine.md), since a wrong verdict was then for good.

## The rule

Three timeouts are enough if a control passed between each two, no control failed alike, the change never passed, and none of the last 100 runs of good trees hung. It still takes six passed controls, and two machines.
So each hang would need an outage of its own. A pool of under three builds starts such a proof's builds one at a time, and a larger one starts six side by side as before.

## The options

The chance is arithmetic. It is that of failing a good change which has hung once, in a test that hangs by chance at the worst rate, and that the gate has not yet seen hang.

| Option | Chance | Outcome |
| --- | --- | --- |
| Six hangs and six controls | 1 in 2,000 | Six limits. |
| Three hangs, with 32 clean passes of any good trees, made up by controls if that is quicker | About the same, unless the trouble has just begun | Built, and dropped. On a young gate the choice went by a control's length, so a busy machine brought the six hangs back. On any other it was the next row. |
| Three hangs in turn and six controls | 1 in 90 | Chosen. The first good tree that hangs and then passes turns it off, so a gate runs that risk about once for each new cause. |
| Set the change aside, and prove it later | | It would land out of the queue's order. |

## Measured

In stories of a pool of one build, a quarter of all builds hung by chance, on a gate that had seen no hang. Of the good changes whose first build hung, 0.6.0's rule failed none of 286, and this one failed 3 of 113.
`benchmarks.wrong_verdicts` can't measure this rule. Its workers are always free, so the second try never waits for a control, and its three worlds of hangs that we played gave the same rates as before.
On a real cluster of one build with 16 shards, a change that always hangs was failed after three timeouts and six controls.

## What it costs

A good change that hangs three times in a row in such a pool is now failed, where it took six. Its verdict is overturned once its tree keeps passing, and `test_a_good_change_that_hangs_four_times_in_a_row_is_failed_and_then_overturned` shows both.
A change that hangs only sometimes, or beside controls that flake, takes as long as before.
