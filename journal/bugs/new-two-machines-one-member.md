# Two live machines behind one member's name lose a confirmed write

**Found by** the project's own reasoning in [the guard's design](../store-guard.md), and then shown on real members. It is fixed in 0.7.0.

**How it shows.** Member b is cut off, and a new machine joins under its name. The old one is not stopped, against the runbook. Then a is cut off from c and the new b, and finds the old b under that name again. Both halves acknowledged a write, in two runs of two. Once the old machine was stopped and the cut healed, a's write was gone in one run, and in the other the store answered no read for 30 s.
If a still looked for the new b, only c's half acknowledged one, and nothing was lost. No gate ran on that store, so what the origin's copy would save was not tried.

**Cause.** A member carries traffic for whichever start of another it last read at that address (`Member._look_around`). It does not remember that the start was replaced. The old machine never restarted, so it need not be let in again.

**Fix.** A running member learns another's start only while that one does not yet run (`rules.may_learn`). A start rejoins only once both others have seen it, so one that already runs, and is not the known one, has been replaced. A member that restarts forgets what it knew, but it gets in only when both others report a quorum, which the old machine does not have.

The first idea was to keep the present start of each member in the store. That is not needed. An outside study found the one-line rule. Reading it against `decide` showed one start that nobody waits for: the guests of a founding. So a guest now accepts a founding only once it has seen both others. That case was reasoned, and is checked only on the pure rules.

**Test.** `test_the_old_machine_and_the_new_never_both_make_a_quorum`, on real members.
