# Controls that hung in an outage held the queue long after it

**Found by** an independent, model-run tester. Release 0.5.0 has it too.

**How it showed.** Calls to a service hung during one outage, and stayed hung. A good change then waited 16 to 64 times `hang_after_seconds`, beside idle workers, with no pause or under an untrue one.

**Cause.** Main's limit grows fourfold with each failure, so that a slower suite can pass. While such a build ran, nothing else tested main.

**Attempt.** The bug is open. `experiments/fresh-test-of-main.patch` starts one fresh test beside those that have run half as long again as the shortest timeout, if main is in doubt and the pool has room. With it, both of the tester's cases hold within 9 s of the outage's end, and the tests below pass in pools of 9 and 100 builds.

But `python -m tests.simulation --first 9 --seeds 1 --policy hostile --moves` then does not drain. The patch changes that seed's storm, and starts no build once the calm is a minute old. At the end, main is green and a hanging change is on its third timeout of 2,490 s in turn, in a calm of 10,000 s. That looks like the [slow proof of a hang](../one-rule.md#what-went-wrong-on-the-way), which must be mended first.

**Left to try.** That, and then the patch. It does not help a full pool, where main's tests could take turns at a short limit and at the growing one. Nor does it shorten the first control, which has four times the limit.

**Test.** `tests/stories/test_hung_controls.py` is expected to fail.
