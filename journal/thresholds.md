# An edited number must not change a replay

## The problem

`apply` judged by constants: when main is red, when a landing is slow, how long a retry may run. A release that edited one would replay an old log to another state than the one that its leader had acted on. During an upgrade, a standby and its leader would disagree.
A review had named three kinds. Following every call from `apply` found over 25 named numbers.

## Options

None was timed.

| Option | Finding |
| --- | --- |
| A record for each judgement, such as "main is red" or "these builds are excused" | It would protect the rules too, and not only their numbers. But old logs lack those records, so all of today's judging code would stay, frozen, beside a second copy. A crash between an event and its judgement would also be a new state to mend. |
| Freeze the constants | Nothing could be tuned without a new format. |
| **Each term's `elected` holds the numbers** | One copy of the code, and about 350 bytes a term. A record without them gets the values of 0.4.0 and of the first logs of format 5. |

`core/thresholds.py` has 14 numbers. Five windows of 100 recent runs became one. The others are ids, or bound the size of what is stored or charted, and are pinned as part of the format.
`tests/stories/test_thresholds.py` walks the code that `apply` can reach, and fails on any other named number.

## What it does not cover

An edit of a rule, or of a number that is written in place, still changes a replay, and needs a new format.
