# Quarantine

In a trial, one test on main that failed one run in ten made a single verdict take 39 builds. Nobody could do anything but queue a fix behind it.

An admin can now excuse a named test until a date. The [manual](../docs/operate/quarantine.md) says how it behaves. The job's exit status still decides, so the gate never turns a failure into a pass by reading a log.

## Which list a build gets

A list's version is a digest of its contents, and each build records the version that it was planned with. So an order voids nothing, and removing a test and adding it again gives the same version. Quarantines that take the default expiry end at a midnight, so that a day's worth make one edit of the list.

A failure with one list and a passed control with another prove nothing: the control may have passed only because the test was excused. So a proof counts the builds of one version. The builds that confirm or overturn a verdict keep that verdict's list, or a quarantine would bring back every change that had broken the test.

## A test's own file

No build excuses a test while it holds an unlanded edit of the test's file. These ways to find such an edit were weighed.

| Option | Outcome |
| --- | --- |
| The paths on record for each change | Not built. They are a sample of 100, and a merge can carry an edit through a rename. |
| Ask the admin for the file | Kept as `--file`, but a forgotten flag must not be the only guard. |
| Compare the merged trees when the build is handed out | Built. A Python name gives its file. For other names, every edited file that spells the name counts. |

The comparison costs the leader 0.9 ms a build with 5 tests, and 8 ms with 500 tests and 200 queued changes. A change of 1,500 files takes 0.2 to 0.8 s. Past 20,000 files, or 32 MiB to read, the tests are not excused.

A control differs from its suspect's build only in the suspect's own edits. If it also withheld the test for those, a change that edited an always-failing test would turn main red.

Two things were left out:

- **A fallback to pytest's `--deselect`.** It matches by prefix, so it would drop other tests. A job that overwrites `PYTHONPATH` loses the plugin, and excuses nothing.
- **Quarantine on `[ci]`.** The gate does not run those jobs, so it can't give each build its list. It refuses the order.

## What it gains

The target was a p99 within 1.1 times that of the same day with no flaky test. `python -m benchmarks.quarantine --seeds 7601-7616 --way flaky --way quarantined --way unedited` plays `field` in the simulator, with one test that fails 10% of builds and a job that declares nothing. These 16 seeds were not used for tuning. The commit is 5de5bd2a. Waits are in minutes.

| Day | Median | p99 | p99 against the plain day: median, mean, worst | Days within 1.1 | Runs a change |
| --- | --- | --- | --- | --- | --- |
| No flaky test | 60.9 | 84.0 | | | 2.27 |
| Flaky | 67.4 | 103.4 | 1.18, 1.26, 2.31 | 6 | 2.59 |
| Quarantined | 62.0 | 85.4 | 1.00, 1.06, 1.51 | 14 | 2.31 |
| Quarantined, and nobody edits its file | 60.9 | 84.0 | 1.00, 1.00, 1.00 | 16 | 2.27 |

No change was wrongly failed. Two days miss the target, at 1.27 and 1.51. The last row shows that the rule about a test's own file causes both: about 1,060 builds a day stand behind an edit of that file, and must pass the test. That is the price of the rule, so it stays.

A replay at 7e8d8c8a, after other changes to the planner, was worse. On twelve further seeds, 7701 to 7712, only 7 days were within 1.1. The median ratio was 1.00, the mean 1.14 and the worst 1.58. On seeds 7601 to 7609, 8 of 9 were within it, as before, but the miss was on another day. So 15 of 21 days meet the target at that commit.

The cause of that difference is not known. At 5de5bd2a, seeds 7701 to 7705 were all within 1.1, and three of them now miss. That may be chance, since a few late verdicts set a day's p99, or an effect of the [new timing of proofs](timing-of-proofs.md). The day with no edit of the file was not played again.

When the order comes an hour into the day (`--way late`), the median ratio on four seeds is 1.04.

## Wrong guesses

- **A proof began again when an edit ahead of it landed,** since its builds then withheld different tests. On seeds 7501 to 7510, three days were at 1.39, 1.41 and 1.45. A proof now keeps what it withheld, unless its controls mostly fail. That took the first day to 1.01 and the last to 1.35.
- **Every edit of the list began every proof again.** With an edit each hour (`--way churn`), the median ratio was 1.34 on three seeds. A proof whose builds all have an earlier list now stands, unless the test that it failed has since been quarantined. The ratio is 1.22 on seeds 7601 to 7604, though other changes to the planner came between the two runs. Unfinished proofs still begin again. Planning their remaining builds with the earlier list is left to try.
- **A `TestCase`'s `tearDown` was excused,** since pytest reports its error as part of the call. A tester landed a break that way, and at first the manual only said so. The plugin now looks for unittest's teardown in the traceback, and treats it like a fixture's. The price is that a test which flakes in its `tearDown` can't be quarantined.
- **A test's body was taken to be in the file that its name gives.** An independent tester landed a break through an inherited test, and another through a namesake in a second job. The file is now fixed when the order is given, an ambiguous name is refused, and the plugin excuses only a body that is in a watched file.
