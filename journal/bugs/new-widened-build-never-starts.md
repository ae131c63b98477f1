# A widened build never started on a slow git host

**Found by** an independent, model-run tester. No release has it.

**How it showed.** With 1.2 s for each connection to the origin, the queue stood still beside idle workers.

**Cause.** Since [bug 216](216-restore-loses-pause-or-failure.md), such a build waits for a push. It woke the lander each second, and the lander put off that push whenever it was woken during a read.

**Fix.** A push that a build waits for goes before the read, as one that an answer waits for does (`Outbox.is_awaited`).

**Test.** `test_a_widened_build_starts_though_each_read_of_main_outlasts_its_retry`.

**Cost.** A read of main can wait for one push. That was not timed.
