# Jobs that need a kind of machine

**Partly superseded** by [one-protocol](one-protocol.md). Labels still work this way, but workers no longer report abilities beside them.

## The problem

All workers counted as alike. In an outside study with one GPU machine in four, 9 of 15 builds failed, and were listed as flakes.

## The design

A label is one more word beside [a worker's abilities](negotiation.md). The roster keeps a rack for each set of words, and only labels that some job asks for count, so a label for each host makes no more racks.
The first draft gave a machine the words that all its workers share. That would have hidden two GPU workers on a machine of thirty, so a machine now has a bay in each rack that it has workers for.

| Question | What lost | Chosen |
| --- | --- | --- |
| Which workers does a build get? | The most demanding job first, and no more. With jobs that need `a` and `b`, and workers `ab` and `ac`, it can give `ab` to the first and wait for ever in an idle pool. | The same, but if that leaves the other jobs too few, an exact matching says how many to take of each kind. A test compares 1,500 random pools with brute force. |
| What may pass a build that waits? | Nothing, as before: one busy GPU would stop scouts of plain shards. Anything: the front could starve. | It keeps the workers that it has found and the kind that it lacks. Builds with other needs may have the rest. |
| How large is the pool, for the policy? | All live workers: it would plan hundreds of builds for ten GPUs, and ladders that can't run. | As many whole builds as fit at once. |
| When has a hang repeated? | On two machines, as before: with one GPU machine it never would. Counting only the scarcest label's machines would weaken the rule for plain shards. | Each seat records whether any other machine had its labels. Two hangs on such seats count. |

Plain shards take the workers with the fewest labels first. The last machine that a label needs is avoided when sick, but never taken out of service.

## What it costs

The policy still sees one number, so while a label is scarce it plans no extra scouts for the idle plain workers. A labelled worker that has taken a plain shard is not freed early.
With jobs of different labels, a second copy of a build does not wait for another machine, though it prefers one. The simulator has no labels, so no waits were measured with them.
