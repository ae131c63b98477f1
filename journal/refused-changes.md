# Failing a change that the host refuses

A hook that keeps keys off main refused one change, and the whole queue stood until an admin withdrew it. [That was taken to have no fix](bugs/223-refusal-names-innocent-change.md): a refusal looks like a freeze of the branch, and no landing may pass a change that has not ended.
The way out is that one atomic push can hold both a landing and a failure. If the host takes a push that lands B and fails X, then it takes main without X, and the lease shows that X's prefix was exactly main.

## What evidence is enough

The outcomes below were reasoned, except where a test is named.

| Option | Outcome |
| --- | --- |
| X is refused, and a push of the fence alone is taken | Every freeze of the branch does that. |
| X is refused, and the push of B is taken | A freeze that ends while B is built fails a good change. B takes a whole run, so that is the usual end of a freeze. |
| X is refused, an empty commit would be taken, X is refused, and B is taken | This is what 0.6.0 needed to name a change. A freeze that spares an empty commit still fails X (`test_a_freeze_that_spares_the_plain_trial_…` has such a hook). |
| A real landing between two refusals | It would have to pass X, which has not ended. |
| Push X once more, just before B | It narrows the gap to a second, and one outage still explains it. |
| **In trials, X is refused, B would be taken, and X is refused. Then B's push is taken.** | Kept. One outage that covers both refusals covers B's trial too. |

A trial is the landing's own commit, pushed with two refs whose names clash. The host runs its hooks, and the push then fails as a whole. `tollgate check` already used this.
All three answers come from the same kind of push. That matters, since a trial does not meet every refusal: with a stale `main.lock`, X's real push is refused and B's trial passes. X's trial then passes too, so nothing follows. That replaced a search for the words "cannot lock ref".

A host that refuses each push at random could still fail a good change. Since 0.8.0, [the last trial has four turns](bugs/k-random-refusals-fail-a-good-change.md) for that.

## How B gets built

| Option | Outcome |
| --- | --- |
| The core builds B beside the policy | B may be broken, conflict, be X's child or be refused too. That is a second policy. |
| **X's candidate counts as broken, as after a conflict** | Kept. Every policy already builds round such a candidate, and its failed chain build gives the verdict a build to name. |

That mark is stored, and decides nothing. The evidence is not stored: the leader that pushes has made the trial itself, so a failover or a restore needs no rule of its own.
If a trial shows that X would be taken, its candidate is voided and built again. Keeping its pass would need a record that undoes a failure, and those behind X must be built again anyway.
With nobody behind it but its children, X is not marked. It keeps its pass, and its push is repeated.

The push is a landing with no steps of its own, and one sequel. So the record has the same events as for any failure inside a push, and readers needed only to accept a `landed` with no commits.

## What the storm found

The stories passed at once. A seeded storm on a host that refuses 15% of patches for good (`python -m tests.simulation --refusals`) then left queues undrained, for three causes. No run broke a rule of the referee.

- The proof that a change can't be built is completed only for the first change, and so is the test of a red main. Behind X, such a change waited for ever. The record `Awaited` now names the first change with no verdict, and that machinery follows it.
- A verdict inside a push waits if the landing ahead of it may excuse it. Here no landing is ahead, so it waited for ever.
- In a pool of one build, the rule that frees workers for the first change cancelled the awaited change's own builds.

A window of one also never reached B, so a window now begins behind the changes that wait for a later one. With these fixes, 400 runs on 100 new seeds, under the three policies and a hostile one, set 820 candidates aside and failed 800 changes as refused. Each run drained, and neither the referee nor the audit objected.

A wrong guess: a carried change was to be given up as soon as none of its builds was live. A policy that keeps trying it always has one. It now takes two failures.

## Cost

A refused change holds the queue for one run, as a late failure does, and for about a dozen pushes. On one busy machine with a job that takes no time, an independent tester's case went from never ending to 24 s in all.
At 6 pushes a minute those pushes would take two to three minutes. While a change is set aside, a trial of up to seven pushes is repeated every 15 s, or every eight turns of the pace.

## A refusal that no trial meets

A `reference-transaction` hook runs only once the refs are locked, which a trial never gets to. So only real pushes meet it, and B's real push can't be taken back. The best evidence left is the fifth row above: X is refused, and B is taken a second later. A freeze that ends in that second fails a good change, and each retry of B is another such second. That would trade a pause which names its remedy for a wrong verdict, so it was not built.

With `[ci]`, a host that refuses a change's build branch still pauses the gate. No pass exists then, so there is nothing to try on main.
