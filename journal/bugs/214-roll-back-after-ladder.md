# The roll-back to 0.4.0 never caught up once a ladder's build had decided a change

**Found by** an independent, model-run tester.

**How it showed.** After the runbook's roll-back, 0.4.0 failed on `Invalid enum value 'ladder'` at each try.

**Cause.** The deciding build went into the ending on the origin as it was, with a purpose that 0.4.0 does not know.

**Fix.** Any later purpose is written as `queue`, with the true one in a field that old releases ignore (`git/origin/endings.py`). For endings that 0.5.0 has written, `tollgate store mend-endings` writes the chain anew from the first such commit. Doing that at the upgrade was rejected: a backup names the newest commit of endings, so every later restore of a 0.5.0 backup would have asked for its queue to be confirmed.

**Test.** `tests/git/test_roll_back.py`, which also fails if an ending gains any other name that 0.4.0 lacks.

**Cost.** After a roll-back, such a build reads as an ordinary one.

**The outside case** can't tell, since no ladder's build decides its change any more. A model-run reviewer, who did not write the fix, made a copy in which 0.5.0 writes that ending. The gate is then upgraded, lands a change, and is rolled back as the runbook says. The copy shows the bug on 0.5.0, and holds on 0.6.0, in one run each.
Ten broken changes under 0.6.0 did not give a ladder's build the verdict either. So only `test_roll_back.py` covers such an ending that 0.6.0 writes itself.
