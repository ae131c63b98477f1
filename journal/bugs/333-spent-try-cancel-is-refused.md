# A `/try cancel` that had worked was refused later

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** After the landing, the gate answered the old command with "Not tried. the pull request is merged".

**Cause.** A cancel that works has no comment of its own, so each reading judged it anew.

**Fix.** A cancel is spent, before any objection, if an earlier try was cancelled and none is under way. That also covers a close, a new target and a loss of rights.

**Test.** `tests/forge/test_spent_cancels.py`.

**Cost.** A needless cancel after a cancelled try gets no refusal, even from someone who may not give it.
