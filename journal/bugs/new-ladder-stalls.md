# Stalls and runaways in the first ladder

An independent, model-run tester, who did not write the [ladder](../ladder.md), checked it before its release. No check found a wrong verdict. They found eight ways in which the queue stopped or wasted the pool, all fixed.

| What happened | Cause | Found by |
| --- | --- | --- |
| No leader could read the record. | A timeout that named a test opened a ladder whose time to fail was infinite, and JSON stored that as `null`. | The storm, in about 20 of its first 400 runs |
| A suspect never got its verdict. | Its ladder was complete when main went red. Controls from before a red spell do not count, so no build could follow the cited one. A red spell now drops complete ladders too. | Reading, then a story |
| Controls were started at every step, without end. | A second slow landing changed the diff of each new control, so none served the ladder. Such a ladder is now dropped. | Reading, then a story |
| Hung controls piled up, three for each try. | A change ahead hung, so sentries ended each ladder, and its controls ran on. The next ladder now stops them, unless they test main. | The storm |
| Rungs came hours apart. | Their spacing grew with the ladder's age, which a day without workers or a jump of the clock made huge. It now goes by the ladder's longest run. | A story, and the storm |
| A ladder slept for as long as the clock had gone back. | Its time to wake was not worked out again. | The storm |
| Ladders took 185 of 200 workers. | The budget counted live builds, and those opened in one pass had none yet. Each now counts for twelve workers at least. Twenty breaks in a row then took 7.0 runs, where they had taken 5.6. | A story |
| Under `classic` and `wide`, a hang took 5.3 runs, against 4.6 in a smaller pool. | The ladder opened only after two timeouts in turn. | A story that compares the two pools |

The same work found three older bugs.

- A tree whose job took machines down only on a wider diff was retried for ever, with no pause, once it had passed on a narrower one. Such a pass no longer clears it.
- The audit took a new leader's voiding of a landed candidate for a breach.
- The audit forgot `runs_all_tests` once that record was trimmed. It now asks the gate.

## What the checks are

- The storm's pools had 60 workers at most, so no seed could reach a ladder. `--large` adds pools of 200 and 300, and leaves the old seeds as they were. About 60% of its runs have a verdict by a ladder, and each run is also audited.
  Only about one in a hundred has a verdict by witnesses, so those rest on the stories.
- Stories let time pass (`tests/stories/timed.py`). One file plays each policy through outages and upsets. The other has no policy, and withholds one thing at a time.
- On real processes with 160 workers, a job's service went down 58 times in eleven minutes, for 0.4 to 15 s against a run of 5 s. All 250 good changes merged, all 26 broken ones failed, and the audits were clean.

## What is left

- A rung that will pass takes a whole run, and one that fails takes less. Nothing waits for rungs that are still running, so a change that passes one run in nine was failed while its pass was on its way.
- The margins of witnesses and of hangs are measured by the leader's clock. A jump forward could make two starts seem further apart than they were.
- The search for a partner reported "fails alone too" after any two failed probes, even if an outage had failed them in another test. Now only failures like the verdict's count, and after three others the search ends with no finding. An outage that fails the same test, or a job that names none, can still mislead it. It changes no verdict.

## Later, in pools of 40 builds

Storms of 89 seeds under three policies found two more. A gate that had seen no chain build pass took a run to last four times a hung build, and stood idle for eight minutes between rungs. A passed control now ends that guess. And a clock that went back taught `scouted` a negative share of lost builds, on which it crashed. `test_they_hold_in_the_smallest_pool_that_has_ladders` plays both seeds.

An independent, model-run tester then played small drawn days, and found three ways to hold the queue for ever.

- A change both hung one test and failed another. Its ladder opened on the silence, was mistaken, and opened on the silence again. The next one now follows whatever ended the chain builds (`tests/policy/test_two_defects.py`).
- An old pass, whose diff was too narrow to land the change, closed each new ladder as it opened. Only a later pass does now.
- `scouted` cancelled a proof's builds on a tree that had left its line, and the core replaced them in the same instant. After 30 such in a run, they are left alone. That bounds the waste, and does not settle which of the two is right.

`tests/policy/test_drawn_days.py` plays a day for each of the last two. The second now passes without that limit too, so `tests/policy/test_long_waits.py` has a stage that keeps replacing such a build.

## A fourth way: an outage that never ended

One drawn day (`tests/policy/days/hang-beside-failure.jsonl`) never finished. Its job names no tests, and its broken change hangs in one shard and fails in the other. The ladder opened on the hang, but each chain build ended as a failure, so none could decide it. That should close the ladder as mistaken. It did not, because one control had flaked without a name, and from then on every nameless failure was put down to an outage.

An outage now excuses only builds that began before a later control passed. The day ends, with the right verdict, after 205 minutes. Release 0.4.0 took 19. The rest of the gap is that each chain build runs on to its timeout, and three must do so after the last flake. [A later fix](new-hang-and-failure.md) replaced this rule, and closed most of that gap.

Three other drawn days did not end within the tester's limits. In two, the job names nothing, a change fails nine runs in ten, and controls keep failing, as they would once it has landed. The third was still giving verdicts when it ran out of processor time. We did not trace them further.
