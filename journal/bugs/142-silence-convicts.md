# A quiet rebuild and one outage failed a good change

**Found by** an independent, model-run tester.

**How it showed.** In a large pool, a good change's job was silent for a while. An outage then made its builds time out, and it failed. No control had passed since the outage began, and `audit` found nothing.

**Cause.** A ladder dated each failure from the silence, though the job printed again afterwards.

**Fix.** Only results count, each from the end of its build. See [the rule](../one-rule.md).

**Test.** `tests/stories/test_one_outage.py` plays one outage at many offsets and lengths against each kind of job. `test_a_hang_takes_twelve_timeouts`.

**Cost.** A hang's verdict takes two limits and a run, where it took about one limit.
