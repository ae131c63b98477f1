# `resume` exited with 1 behind a slow push to main

**Found by** a test that holds such a push, and failed once.

**How it showed.** The resume was in force, but the command gave up after 10 s. So could `pause`, `drain` and `undrain`, which all exit with 0 in 0.5.0.

**Cause.** An order is [confirmed only once the origin has it](216-restore-loses-pause-or-failure.md). It can't overtake a landing's push, since both move the fence.

**Fix.** The 503 says when the order waits only for a landing, to a host that took the last push. The client's patience then starts again. Confirming the order early would have brought bug 216 back.

**Test.** `tests/coordinator/test_slow_pushes.py`.

**Cost.** If the host hangs in a landing, these commands take up to `repo.timeout_seconds` longer to say so.

**`withdraw` was left out** of this fix, and gave up in the same way. Its 503 now says the same, and the test covers both.
