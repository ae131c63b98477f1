# Sentries piled up where jobs take turns on a machine

**Found by** an independent, model-run tester.

**How it showed.** A suite wrote in the home, so its jobs ran one at a time. One broken change held a pool of 40 workers for 48 runs and more.

**Cause.** A ladder started a sentry every tenth of a run unless the last one waited for a worker. One that had a worker and waited for its turn counted as running, so the deciding build queued behind dozens of them.

**Fix.** A ladder takes no further step while one of its sentries has not begun its job.

**Test.** `test_no_sentry_starts_while_an_earlier_one_waits_for_its_turn_on_a_machine`.

**Cost.** If checkouts take over a tenth of a run, a ladder's steps are further apart.

**Still open.** A pool's size is counted in workers, so one machine with 40 gets a ladder, whose builds then take turns. In a story where builds run one at a time, a verdict took 13.0 runs from 40 builds' workers on, and 9.1 below that. `test_more_workers_on_the_machine_do_not_put_a_verdict_off` is the expected failure. No fix was tried. Left to try: count a machine as one worker while its job needs all of it.
