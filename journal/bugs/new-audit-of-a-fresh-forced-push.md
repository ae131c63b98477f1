# An audit laid a forced push at the gate

**Found in** the project's own records, with [bug 225](225-audit-spans-restore.md).

**How it showed.** The audit reported `overwritten` or `on-main`, and a second run was clean.

**Cause.** The audit excuses a loss only if the record tells of a forced push. It copies the origin after reading the record, and the gate learns of a push only at its next look.

**Fix.** If main lacks the last commit that the record has it at, the audit exits with 2 and asks for another run (`audit/rewinds.py`). If that commit is a landing, the origin's own endings must confirm it.
So a landing that never reached the origin, or that the host lost along with the fence, is still a breach. So is a landing that overwrote a push, since main holds that landing.

**Test.** `test_what_is_forced_off_during_the_audit_is_no_breach` and `test_a_landing_that_never_reached_the_origin_is_still_a_breach`.

**Cost.** After a forced push, no audit runs until the gate has read the origin.
