# One push holds landings, the failures between them and the waiting pins

## Problem

GitHub asks for at most 6 pushes a minute. A landing stopped at the first failure, since a change could fail only at the head of the queue, after a read of main. Pins took every other turn.
So each failure cost two turns. An outside study measured 200 failed verdicts an hour, and its script gave 17.2 s for each here. At 4,000 approvals an hour about 150 fail, and in a burst 440.

A push itself takes 0.3 s, so only fewer pushes help. The roofline is one turn, of 10.3 s, for an acknowledgement and one for a verdict, at any rate.

## How failures get into a push

| option | finding | |
| --- | --- | --- |
| Land past a failure, and fail it afterwards | Breaks the promise that no landing passes a change that has not ended. A restore in between would find it queued behind changes that had overtaken it. | Not built |
| Record the failures at the intent | A refused push would leave verdicts on a main that never was. | Not built |
| One `landed` record that ends all | The simplest replay. But every reader of `rejected`, and every client that pairs an intent's steps with its commits, would miss endings in silence. | Not built |
| **Decide all at the intent, and write the usual records once the push is confirmed** | The first `landed` has all the commits. A new leader that finds only some of the rest writes the others before anything else, without the origin. | Chosen |

A push must begin with a landing: git skips the lease on a ref that does not move. So a failure at the head still rests on a read, which takes no turn. The lander makes that read when its turn comes,
and renews the intent, so the push holds all that was decided during the wait.

**The endings must be in the push**, or a restore would find a landing with a queued change ahead of it. But they are made before the records that they describe. Playing the records on a copy of the state
would cost a copy of the whole state for each push. `core/foreseen.py` instead runs the same functions on a shallow copy, and the seeded storm compares the result with the record, field by field.

## What had assumed the head

The referee and the audit were taught first. These were found by reading everything that a verdict looks at, and what a landing changes.

- A control that was as silent as a hung build excused it only once its tree was main. It now does so at any depth.
- A landing shows that the failures which it carries were flakes, or an outage's, and that can undo a proof behind it. A push stops at a proof that this could touch.
- A restored backup can hold an intent that was later called off, while the same builds landed without its failures. Main can't tell the two apart. So unless the fence names that very push, the origin's endings decide.
- A pass may come between the intent and the push, while the forge is asked. It calls the push off.

Two more were found by running it. A leader that died between a verdict and its explanation left the change without one, as it did before. And the simulator's report took the end of the push for the tree that had failed a change,
so it counted right verdicts as wrong when a later change in the push mended the defect.

Proofs needed no change: controls and ladders already run on the suspect's own prefix, at any depth. Only a tree that can't be built may have to wait for the head, where builds of main prove its machines.

## How pins get into it

| option | finding | |
| --- | --- | --- |
| The lander makes every push, and invites the approvals | Approvals hold the lock on main while they wait, and the lander needs it to follow an outside push. Acknowledgements would also stop whenever the lander did. | Not built |
| **Refs with no lease ride in whichever push comes next** | They make their own push if nobody wants the turn. A CI's build branches use it too. | Chosen |

A batch of approvals is closed just before the turn, by twice the time that the last took to inspect. A host's refusal does not say whose ref it was about, so each then pushes alone for six turns.

The first run showed acknowledgements of 31 s after a start, and 11 s later on. A new leader's check of the host took two turns. It now waits for a turn that goes unused.

## Results

`python benchmarks/paced_pushes.py`: four minutes of 12,000 approvals an hour at 6 pushes a minute, with a fifth of them bad, which is 2,400 an hour. One run each, on 8 shared cores. They were far more crowded during the middle one.

| | failed an hour | merged an hour | to an acknowledgement, median and longest | from there to a verdict |
| --- | --- | --- | --- | --- |
| 0.4.0 | 125 | 554 | 12.6 s, 32 s | 147 s, and 751 of 800 still queued |
| Failures in the push, by itself | 2,170 | 8,682 | 16.1 s, 38 s | 34 s, and 70 s at most |
| And the pins, with the host's check put off | 2,287 | 9,161 | 5.9 s, 11.2 s | 10.3 s, and 10.5 s at most |

The last row is the load that was offered, and not a limit. A backlog of 240 landings and 60 conflicts went in one push, in 0.6 s. A push holds up to 500 commits and failures.

Those jobs take a second. With 35-minute runs and pushes of 10.3 s in the simulator (seed 9401), 80 of 103 verdicts on `field` were inside a push, 151 of 180 on `field-triple`, and 139 of 156 on `field-thaw`.
So most proofs are complete before their change is first. The p99 waits were 90, 144 and 115 minutes, against 118, 167 and 116 with that turned off. One seed can't tell that from chance, and the simulator gives pins no turns.

## Cost

- Each push under a pace writes two more records, for the renewal. Each landing behind a failure writes its intent twice.
- A failure that is being pushed can't be withdrawn, like a landing. A host that refuses main holds up the failures behind that landing, as it did before.
- `rejected.main` may name a commit that was never main's tip, since the same push went on past it.
- A ref that the host refuses costs the landing that it rode with one turn, once in six at most.
- A gate that never leaves a turn unused never checks the host. Its landings show the same problems.
