# Webhooks

## Problem

News needed polling, and joining records, since `landed` names no change. Notices must come in order and at least once, at 4,000 endings an hour. None may tell of an ending that a restore could undo, and no receiver may slow the gate.

## Where the backlog lives

| Option | Why not |
| --- | --- |
| In `State`, added by `apply` | A dead receiver would grow every snapshot, and so slow each failover. |
| Only a cursor into the record for each receiver | The record is trimmed at a million entries. A receiver that is down for a weekend would lose news, or else hold back the trimming until the store is full. |
| **One small row for each event, and a head row with every receiver's place** | Chosen. |

Only the last was built. An ending's row is about 60 bytes, far less than the archive keeps of that change for good, so the backlog needs no limit. The leader derives the rows from records that it has just stored. A new leader reads the records since the head, and the record is never trimmed past that. A backup holds the rows and the record as of one moment, and a restore's `recovered` records tell the later endings again, under the same ids. Those records come in the order of the changes' ids, so an independent, model-run tester saw a receiver that was behind get them out of order, which for a promoted change would have a bot deploy an older main last. The feed now waits for the restore to finish, and sorts them by the time of their ending. Sorting in the restore itself was not tried: there the order settles which copy has the claim to an id.

A row holds only the change's id. The body is the API's own view at the time of sending, so the rule that hides an ending until the origin has it is written once. Unlike a reader, the sender does not hurry that push, which under a pace could take a landing's turn.

## Order and speed

Each receiver has one request under way. That bounds a plain one at one event per round trip: 36,000 an hour at 100 ms. A deposed leader may finish its batch, but it too sends an event only after the one before was taken, so first deliveries stay in order.

Slack takes about one message a second, which is 3,600 an hour and below the target. So a Slack message carries up to 20 events when there is a backlog. No real Slack could be reached. Users' text goes only in `plain_text` elements, and escaped in the fallback text.

No answer but 2xx moves a receiver on, not even a 400. Skipping would break "at least once" silently, and a stuck receiver shows in `status`.

## Measured

`python -m experiments.webhooks --changes 2000` withdraws 2,000 changes on three coordinators with etcd. It has a plain receiver, one for Slack and one that never answers, and checks each one's order against the record. The machine was shared, so wall times are rough.

| | The burst took | The leader's CPU | Plain, after the API's answer: median, worst | Repeats |
| --- | --- | --- | --- | --- |
| No webhooks, five runs | 7.4 to 13.1 s | 1.8 to 2.6 s | | |
| Three receivers, five runs | 8.7 to 15.5 s | 3.2 to 4.9 s | 0.3 s, 1.2 s | 0 |
| The same, with two leaders killed | 13.5 s | | 0.2 s, 3.0 s | 50 |

That is about 0.9 ms an ending, or a thousandth of a core at 4,000 an hour. Slack's last message came 90 s late. The first pair of runs, 15.5 s against 7.4, looked like a doubling, but tests ran beside the first. Three later pairs differed by 2 to 11%, with the receivers in the clients' own process.

## Which pauses are news

`pause_changed` alone would announce each failover as a pause, and miss a second admin's pause. So an admin's pauses come from their own records. The others come from `pause_changed`, which names only the most pressing: a kind has ended once a less pressing one is named. They are told after 10 s, so that a blip of the origin posts nothing. One that begins under a more pressing pause is told only when that ends.
