# A test that has not ended is a sign of a hang

**Partly superseded** by [verdict-first](verdict-first.md). A stuck test is still a sign of a hang, but the ladders are gone.

## The problem

Hangs set the tail of realistic days. Under a parallel runner, the other tests keep a shard talking until they are done. So the silence showed after about 1.2 runs, and the [ladder's](ladder.md) hour came on top.

## The design

A job tells how long its oldest test has been running, and the worker treats that as a silence: past the learnt limit it is the same symptom. A pass reports its longest test as its longest silence, which it would have been had that test run last. So no message, record or limit is new, and the rule that stops a job is unchanged.

The pytest plugin prints such a line only when the age has grown by a tenth, from ten seconds on. A line for each test's start and end would have doubled the log. Bazel's progress lines already hold the age. Go and Gradle print nothing of the kind by default, so they gain nothing. The lab's job tells of a stuck test whenever it names tests.

| p99 wait in minutes, seeds 1 to 4 | Before | With this sign |
| --- | --- | --- |
| `spot` | 114, 130, 129, 125 | 108, 124, 93, 120 |
| `outages` | 164, 347, 244, 250 | 164, 343, 146, 144 |

## What lost

- **A shard that outlasts its siblings** was not built. It could show only after a run, which is at most a fifth of a run before the silence. Stragglers would raise it far more often than hangs.
- **A small pool's control from the first silence.** The proof in turn waits for a first timeout, so a hang takes two hours and a run. Starting the control at the silence saves most of an hour, but misses [the bar](wrong-verdicts.md), probably since fewer builds get a chance to pass. It is kept in `experiments/silence-in-turn.patch`. [A stricter form](small-pools.md#a-hangs-proof-begins-at-its-silence) was taken later.

| Wrong verdicts in a million, from 3,800 to 13,000 suspects | In turn | From the silence |
| --- | --- | --- |
| stuck: two outages | 93 | 770 |
| stuck: two outages, 10 min slower | 125 | 2,800 |
| stuck: flapping | 51,000 | 70,000 |
| stuck: flaky 50% | 101,000 | 163,000 |
| stuck: one sick machine of three | 29,000 | 70,000 |

## Ladders under short outages

Traces of the slowest verdicts on `outages` showed ladders that began again and again. These are the median and worst p99 of seeds 1 to 6, under a draft of the policy that was being rewritten.

| Change | p99, minutes |
| --- | --- |
| None | 137 (305) |
| Failures that name nothing don't make a ladder mistaken once a control has failed so too. The builds that an outage took are replaced at the next rung, and not after a control's pass. A hang's rungs are a tenth further apart, so that the second one's timeout counts. These three were not measured apart. | 106 (174) |
| The same for deciding builds, and a flake that ends a hung build is no other defect. | 106 (166) |

The model's rates for flapping did not move: 345 and 989 in a million for a slower and a quicker tree, against 430 and 1,071.

A hang's ladder also outlasts a red spell now, if its builds were silent before main failed and main itself did not hang. It would otherwise start its hour again. That changed none of four `outages` days, where main is red about once a day.
