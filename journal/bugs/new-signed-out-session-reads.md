# A signed-out session could still read

**Found by** an independent, model-run tester, in the second fix of [bug 240](240-sign-out-leaves-tabs.md).

**How it showed.** Five seconds after the sign-out, three of four reads that were sent together got 200.

**Cause.** While one read fetched the list of ended sessions, the others went by the last list, however old.

**Fix.** They wait for that look, for at most a second (`signin/sign_outs.py`). So while the store is down, each read of a signed-in person can take a second longer. [A later fix](new-signed-out-reads-in-a-stall.md) replaced this.

**Test.** `test_a_read_that_comes_during_a_look_waits_for_it`.

**Cost.** Up to a second for each such read while the store was down.
