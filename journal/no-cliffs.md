# Bounding the harm of a wrong belief

**Partly superseded** by [hunts](hunts.md) and [new-no-fallback-policy](bugs/new-no-fallback-policy.md). The tests with a blind and a paranoid blame remain. The policy around them has been rebuilt, and the core has a fallback of its own.

The problem: at 693b42d a wrong belief had no limit. The head once had no build for 27 run times (not my figure). Blame will be wrong again on suites that we have not seen.

To measure that, two tests replace blame with a broken one, on 200 changes at 60 a run. `wide` waits 1.9 runs at most there.

| blame | without a fallback | with |
| --- | --- | --- |
| Blind: it explains nothing. | Not measured | 3.8 runs |
| Paranoid: it accuses the last change of every failed build. | 47 runs | 5.9 runs |

So it is bounded, but two to three times `wide` on traffic that light. On a busy day `wide` itself waits ten runs or more.

| fallback | what I learnt |
| --- | --- |
| The head always has its own build, and enough failures of that fail it. | The count must use a flake rate that blame can't raise. Otherwise a blind blame asked for twelve. |
| A row of unexplained failures cuts the chain. | With a landed test that fails half the time, my first version cut the chain for ever: one change landed in each run. Each cut cancelled the builds that would have passed, and left the failures on record. A candidate now counts only if no build of it has run as long without failing. |
| Blame loses its say when most of those it accused have passed. | The first version counted each copy of a passing build, at a belief of 50%. Opaque days tripped it, and that was a cliff of its own. |
| Nothing is cut just after a failover or a freeze. | A new leader discounts recent silence, so for a moment flakes looked real, and it cancelled 76 builds. |
| Scouts may overdraw the pool further than the chain. A change whose scouts were all lost is scouted again. | The independent check found a backlog of 1,500 that crawled on real machines, with no scouts and 91% of worker time discarded. I guessed these two causes by reading, and a third: a cause whose culprit had landed still cancelled builds. None was the cause, and the next run crawled too. |
| An aborted build counts as a failure of a test named `(aborted)`. | This is the likely cause: one change in that backlog could not be checked out, every build that held it was lost at once, and a lost build taught blame nothing. In a story with 150 queued, aborted builds fell from 169 to 17. The verdict still needs the core's witnesses. On 20 machines it was not enough: 281 of 896 were still queued at the end, and the change was no suspect. Why is not known. |
| A build of the head that has waited a run for workers is planned again. | Two of 3,000 fault schedules never drained. A build keeps the priority that it was planned with, so retries behind the head passed it for ever. |

I considered always building a plain thin chain beside the likely one. It needs no state, but a row of failures in a thin chain cuts at the wrong change.

A test that lands and then fails half the time can still fail one good change in a quiet queue. Its first four failures look just like a break.
