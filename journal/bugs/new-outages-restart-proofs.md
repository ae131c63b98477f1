# On days with outages, one change stayed first for over four hours

**Found by** the project's own measurements.

**How it showed.** On the workload `outages`, the p99 wait was over three times that of 0.5.0.

**Cause.** That job fails only at the end of its run, so [the rule](../one-rule.md) takes three runs, or 105 minutes, and an outage comes about every hour. Traces showed five needless delays on top of that:

- A second ladder threw the first one's control away, and the next outage voided it too.
- A [false hint](new-old-pass-shown-as-fix.md) had another change promoted.
- After a red spell, the proof waited for running builds that were already excused.
- A control that flaked in another test stopped the rounds for a run.
- The plain proof had no spare builds, so one straggler held up the verdict.

A traced day of `spot` showed no proof that began again without cause. It pays three runs for each verdict, more for each hang, and all of that again after its push from outside.

**Fix.** The plain proof follows the first void ladder. It replaces excused builds, goes on past an unlike flake, and starts two spares of each side if the queue is busy and the pool has room. Spares in a full pool of 32 builds raised one day's p99 beyond its test's limit of 295 minutes, to 368.

These are p99 waits in minutes, on seeds 12001 to 12004. The traces were of three of those days. [A stricter count](146-small-pools-weak-proof.md#a-flapping-service) came later.

| | Days |
| --- | --- |
| Before | 409, 305, 229, 319 |
| One void ladder, and no false hint | 398, 235, 246, 388 |
| All five | 336, 233, 222, 352 |
| With the stricter count, as shipped | 400, 230, 225, 287 |

The rest is open. A red spell still begins every proof anew, and so does a withdrawal ahead. We did not try to keep results across a red spell, since a flapping service may have caused them.

**Test.** `tests/stories/test_plain_proof.py` and `test_a_ladder_that_comes_to_nothing_is_followed_by_the_plain_proof`.

**Cost.** A busy queue's plain proof may start four more builds.

## What later traces show

Five more days were traced: seeds 11001 to 11004, and 11010. The last [did not end for another reason](new-outvoted-tree-slows-the-leader.md).
Red spells are not the only cause. Seed 11001 has none, and a p99 of 226 minutes. On the first four days, outages voided 6 to 32 ladders each by failing two sentries. One that is voided just before its verdict loses two runs, and the plain proof then took 61 and 97 minutes in the two cases that were followed.
The longest holds, of 122 to 223 minutes, each had a red spell and further outages.

None of these has been tried:

- Let a ladder go on after failed sentries, and demand the order anew behind the last of them. The referee and the audit forbid that today, and it must be measured against a flapping service.
- Resume the plain proof's rounds once a control has outlasted the failed ones. Waiting for a pass cost 22 minutes in one trace.
- Keep results across a red spell.

`test_a_verdict_comes_between_short_outages[8]` is the expected failure. It has an outage of 0.3 run every 1.3 runs. Its longest wait was 11.8 runs, against 3.3 with no outage.
