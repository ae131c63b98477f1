# Ending the retries of lost builds

**Partly superseded** by [bug 144](bugs/144-one-shard-proves-a-machine.md), [new-unbuildable-without-control](bugs/new-unbuildable-without-control.md) and [spot-machines](spot-machines.md). The third rule is still the core of this verdict, but it now takes more evidence.

## The problem

A tree that could not be checked out, or a job that killed its parent, lost every build. Lost builds blamed nobody and were retried for ever, while
`status` said that all was well. A full disk or a server that is down looks the same from the leader, and must blame nobody.

## Three rules, in the order that they were designed

None of this was measured on real failures. Each rule was dropped for a case that is now a story in `tests/stories/test_progress.py`.

1. **Three aborted builds on two machines, and a pass of main anywhere.** Broken machines free their workers at once and attract the retries.
   With several of them, a good change is aborted three times while main passes on a healthy one.
2. **The same, but main must pass on those very machines.** The build of main is steered to them. An outage that ends between the third abort and
   the start of main still fails a good change, and three aborts take under a second.
3. **The same, and the tree must then be aborted once more.** Abort, pass and abort again leave no outage to explain it. This is the rule.

The third abort already ends its build as failed, so that a policy drops the change from the chain a run before the verdict. Failing only at
the confirmation would have been simpler, but every build behind it would have been lost and retried during that run. To get the confirming build from any
policy, the core hides the failure once the machines have passed. The policy then builds the change again, as it would after a lost build.

A worker marks an error as an abort unless a server was out of reach. An unknown error thus counts, since the rule and not the worker supplies the
evidence. A checkout that merely outlasts its limit does not, because a hung server looks the same. Such builds are still retried without end, every 30 s, and show as a stall.

## Builds that take machines down

The guard and an admin's pause shared one field, and the guard did nothing while it was set. Each now holds until its own end. On a local cluster
under an admin's pause, a change whose worker was killed each time cost five workers, and the pause was still there after its withdrawal.
The first wave is not bounded: if 300 builds hold such a change, all 300 start before the first is lost. Since 0.5.0 the losses are [judged against the pool's own rate](spot-machines.md).

## A broken invariant

The gate caught every exception of a planning pass and blamed the policy. Narrowing that `except` was not enough, since a policy or a request's handler
can swallow what the core raises. So an error in `apply`, or in any verb of the planner or of a request, marks the ledger, and nothing more leaves it.

## Stalls

The first version measured from the later of the last verdict and the head's approval. The seeded simulation now demands that a head which has not moved is
named, and found at once that a clock which went back hid the stall for a day. The time is now held back by every record.
