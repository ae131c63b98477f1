# Classes

The queue is first come, first served. On the lab's `swarm` day, agents offer 3,300 changes an hour to a pool that clears about 1,040, and people send 350. People's median wait passes two hours, and grows for as long as the flood lasts.

Each class now has a cap on its queued changes, and the excess is not acknowledged. The [manual](../docs/operate/classes.md) says how it behaves. Letting people pass agents inside the queue was ruled out, since it would weaken promise 2 and void builds.

## The cap

A change's class and cap are part of its approval, so they are in the record, the snapshot and the pin. The count is an index of the state. Admission already handles one batch at a time, and `Places.claim` compares the count with the cap there. So concurrent requests, retries, a new leader and a restored store need no rule of their own. An ending frees its place only once the origin has it, since a restore would otherwise bring the change back beside its successor.

## Whose turn it is

These were weighed and not built.

| Option | Why not |
| --- | --- |
| Whoever asks first after a place comes free | The client that ignores `Retry-After` takes every place. |
| An equal part of the cap for each author | A lone author could not fill the pool, and a cap of 1 can't be divided. |
| A stored line | Each refusal would be a write, and would amount to an acknowledgement. |

So the leader keeps a line in memory, and keeps each free place for one commit in it. The price is that a client which goes away leaves a place empty for 10 to 66 s. Its own author may use that place at once if it had asked only once, since that is what `approve` without `--wait` leaves behind.

A plain line has two faults. A stack's top could get its turn before its bottom, which then got 409, so a child now hands its place to a waiting parent. And any request renewed its commit's position, so the repeat of an old key could keep a class's only place for ever. A request that does not use its place now gives it up.

## What a cap gains

The target was people's p99 within 1.3 times the floor of their own traffic, with at least 90% as many changes ended as with no cap. `python -m benchmarks.classes --cap 800 --cap 0 --seed 201` plays a day, with a job that declares nothing. The pace is counted from the second hour to the fifth. The cap of 800 was chosen on seed 1, where it gave 1.23 and 96%. The table is of seeds 201 to 206 at commit c4126992. The rows with twelve days add seeds 101 to 106, played on the same code for classes over a slightly earlier core.

| Cap | Days | People's median | People's p99 | Times their floor, with the range | Ended, against no cap |
| --- | --- | --- | --- | --- | --- |
| None | 12 | over 127 | over 228 | over 3.05 | 100% |
| 650 | 6 | 71 | 95 | 1.31 (1.08 to 1.41) | 84% (75 to 89) |
| 800 | 12 | 75 | 97 | 1.35 (1.03 to 1.66) | 91% (80 to 100) |
| 900 | 6 | 78 | 106 | 1.41 (1.29 to 1.59) | 98% (85 to 105) |

Waits are medians over the days, in minutes. With no cap, the day was stopped at the last approval, when most people were still waiting.

**The target is narrowly missed.** At 800 the pace meets it and the wait does not. Five days of twelve are within 1.3, seven are above 90%, and two are both. No promise was broken on any day.

What stands in the way is the order. To end 950 an hour, about 1,200 changes must be queued, and a person waits for every defect among them to be found and built around. The floor counts only the defects of people's own 350 an hour. On seed 1, a cap of 400 still left their median at 65 minutes, with a quarter of the pace gone. Finding defects sooner is the policy's work.

A wrong guess was that bursts were to blame, since a landing frees many places at once. Letting agents in at a steady 800 an hour under a cap of 900 made seed 1 worse: 1.70 times the floor and 790 ended an hour, against 1.26 and 1,001 for that cap alone. That is one day, and the cause was not traced. It is kept in `experiments/paced_classes.py`.

## What a refusal costs

A refusal fetches nothing and joins no batch. It must still rule out a known key, and come from a confirmed leader, so refusals gather for 0.1 s and share one read and one write. With a forge, a commit is vetted when it first asks and when its turn comes. A waiting pull request is not polled, and its status names no position, so a moving line writes nothing to the forge.

`python -m benchmarks.refusals` floods a real leader with new commits and keys, and ignores `Retry-After`. The machine was overloaded by other work, so read the times against the first row.

| Connections | Refusals a second | Leader's cores | Others' median acknowledgement | Their slowest |
| --- | --- | --- | --- | --- |
| None, three runs | 0 | 0.10 to 0.13 | 190 to 206 ms | 243 to 314 ms |
| 500 | 100 | 0.19 | 232 ms | 324 ms |
| 2,000 | 465 | 0.45 | 273 ms | 459 ms |

The first design slowed a flood by answering few refusals a round. But a refusal that waits there holds a place in the lane that all approvals share, so it could not wait long. With 2,000 connections the leader refused 1,335 a second, and others waited 2,167 ms. The coordinator that the client is connected to now holds the answer, outside every lane, and that alone brought it to 344 ms. Both of those figures are from a version of the benchmark whose class had a free place, which the flood's unknown commits kept trying.

A refusal costs the leader 0.7 to 0.9 ms, and that is the slowdown that remains. No answer is held for more than 5 s, so a flood's rate still grows with its connections.
