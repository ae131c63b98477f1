# A step that outlasts the lease

## The problem

A record is applied before it is stored. A thread renews the lease of a leader whose loop is busy, but only for 15 leases, or 30 s, so that an endless loop is replaced. So a step of 40 s was never stored. The next leader met the same state, took the same step, and was replaced too. Bugs [276](bugs/276-urgent-stack-fells-every-leader.md) and [277](bugs/277-deep-stack-stalls-the-leader.md) both ended that way, and any later slow step would have.

## The options

| Option | Why it lost, or won |
| --- | --- |
| Store a record before applying it | The core decides from the state that its last record left, so one step's records can't be known without applying them. Slow planning would still trap the gate. |
| Never stop helping while the loop is in the core | An endless loop in a policy would keep the lease for ever, where a new leader may be free of it. Bug 275 was outside the core. |
| The thread stores that it gave up, and the next leader allows longer | It works, and would save one try. It needs a new row, and a rule for when to clear it. |
| **A process that has come through a long stretch allows three times that for the next** | It won. It stores nothing, and an endless loop, which never ends a stretch, still gets only 30 s. |

Only the last was built. The stretch counts only time in which the loop was computing, so a freeze teaches nothing. It is forgotten after twenty times its length.

## What it costs

A step of T seconds, over 30, stops the gate for about 2T, and for up to 30 s more for each other coordinator that tries first. `tests/cluster/test_slow_steps.py` makes the record of a landing take four leases, and allows one. Without the change, the landing was still not recorded when the test gave up after 120 s. With it, the whole test took 44 s.

## What it does not cover

- A supervisor that kills a coordinator for not answering also kills what it has learnt.
- One call that holds the interpreter's lock for longer than a lease stops the thread too.
- A step that never ends still takes each coordinator in turn.
