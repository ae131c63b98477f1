# Controls that hung in an outage held the queue long after it

**Found by** an independent, model-run tester. Release 0.5.0 has it too.

**How it showed.** Calls to a service hung during one outage, and stayed hung. A good change then waited 16 to 64 times `hang_after_seconds`, beside idle workers, with no pause or under an untrue one.

**Cause.** Main's limit grows fourfold with each failure, so that a slower suite can pass. While such a build ran, nothing else tested main.

**Fix, for a pool with [room for four more builds](new-fresh-test-starves-fix.md).** If main is in doubt, one fresh test starts beside those that have run half as long again as the shortest timeout. The old ones go on, since the suite may only be slower. The tester's case with idle workers now holds. Another, in which a fix of main waits in a pool of one build, still shows.

**What held it up.** With this rule, `python -m tests.simulation --first 9 --seeds 1 --policy hostile --moves` at first did not drain. The rule changed that seed's storm, and started no build once the calm was a minute old. At the end, main was green and a hanging change was on its third timeout of 2,490 s in turn, in a calm of 10,000 s. That is the [slow proof of a hang](../one-rule.md#what-went-wrong-on-the-way), which is still open.
That seed drains now only because other edits changed its storm again. So we compared new seeds from 41000 and 42000, with all four policies: none of 1,420 runs failed with the rule, and none without it.

**Left to try.** In a full pool, main's tests could take turns at a short limit and at the growing one. The first control still has four times the limit.

**Test.** `tests/stories/test_hung_controls.py` fails without the fix. Its case for a pool of one build is an expected failure.

**Cost.** One more build runs while main's tests seem to hang.

## Since 0.7.0

Main's tests [take turns at the usual limit and the growing one](../hung-main.md).
