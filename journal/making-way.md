# When a leader makes way

A leader can hold its lease and still be useless: it is cut off from the origin, its disk is full, or nobody can connect to it. It should then resign, but only for a coordinator that would do better.
From the inside, a cut looks the same as an outage or a slow origin.

| option | outcome |
| --- | --- |
| One race with a deadline of 2 s each, as in 0.3.0 | An outside tester measured 14 resignations in 129 s with an origin that took 1.6 s a fetch. |
| A longer deadline | Not tried. It only moves the band of slowness in which the leader's two fetch times miss the deadline and the peer's one meets it. |
| Never count a takeover as trouble | Not tried. A leader that is elected while it is cut off would stay for good. |
| A deadline that is a multiple of the peer's time | Not tried. With an origin whose delay varies, one lucky fetch by the peer sets a deadline that the leader misses. |
| The peer must pass eight tests in a row while the leader passes none | Kept. |

The number comes from arithmetic. Suppose that a fetch takes a uniformly random time, and that the leader's test has to wait for one fetch of its own. The peer then finishes five before the leader finishes two in about 2% of
comparisons, and eight in about 0.03%. An origin that fails at random gives the leader as many tries as the peer. When all are equally sick no peer passes, and the leader stays.

On real processes with a 1.5 s delay, a failover now takes exactly one term.

The arithmetic assumed delays of one scale. An independent, model-run tester of this fix made one request in ten take 10 s, and four healthy leaders resigned in 180 s: the peer passed eight quick tests while the leader waited for one slow answer.
So if the leader's own test has not failed, but only had no answer, the peer must now keep passing for 20 s. A cut that drops packets in silence therefore moves leadership about 18 s later than in 0.3.0.

Another such tester had the origin's connections time out after 12 s, for all alike, and the leader changed in 4 of 10 outages. A test that had failed during the outage let the peer's lead be the short one, while the leader's next test still hung.
Now only a failed test that began after the peer's first pass counts (`test_a_failure_from_before_an_outage_ended_does_not_cost_a_leader_its_place`). While no peer passes, the leader also tests itself only once a second: it had opened 15 connections a second to a read-only origin.

Since 0.6.0, a leader that [can't merge or pack the first change](bugs/new-starved-leader.md) also makes way, for a peer that has just done both.

## The rules of 0.5.0, in full

A leader resigns if it can't fetch from or push to the origin, reaches no cell, can't write to its disk or the store, or takes no connections, but only for a coordinator that passes eight tests
of the same things in a row while the leader passes none. If the leader's test only has no answer yet, that must go on for 20 s. So a slow origin, or trouble that all share, moves no leadership.
Nor does overload (`coordinator/leadership/overload.py`). A thread renews the lease of a busy loop for up to 30 s, and a swamped leader has five minutes to answer again.
A leader that can fetch main but keeps failing to fetch an approved commit, as for want of room, says so in `status`, and resigns for a coordinator that has fetched it.
A leader whose pushes are refused or break off holds a trial once a minute: it pushes and deletes a ref under `refs/tollgate/check/`, and makes a push to main that is bound to fail as a whole.
It resigns if the host objects to four trials of its own, and to none of the three that a peer makes between them. Under `pushes_per_minute` that takes up to 28 turns.
