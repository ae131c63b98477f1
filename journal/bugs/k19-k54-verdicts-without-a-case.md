# Known limits of verdicts and pace that had no case

**Found by** the project's own journal. None had a script that shows it.

| Limit | Now |
| --- | --- |
| Ordinary flakes can fail a good change | Rarer. Every policy needs two failures of the exact tree, and [a test that has flaked](009-unsteady-test.md) needs more. No number of runs removes it. |
| A verdict can cite a flake | Once a change's builds agree on a test, only a failure of that test decides. `test_a_verdict_cites_the_changes_own_failure_and_not_a_flake_of_its_tree` shows it in the simulator. |
| A small pool's front starves behind slow builds | Not shown. With 8 workers and a change that takes seven runs, the simulator lands those ahead of it after one run and the next within 0.2 runs of it, under each policy. A storm once found the reverse: the first change's hanging build was cancelled to make way for its own control, without end. That is fixed. |
| An innocent partner is named until the search ends | Not shown. On two days of `field`, all 21 pairs were named, and none wrongly at any time. The search's stated limits stay. |
| Blame moves among good neighbours | It does, and costs only builds. On a day of `field`, 53% of chain builds were cancelled, and 82% if jobs name no tests. No good change failed on any day that was played. |
| The queue crawls with a job that names failures only sometimes | Not shown. Three simulated days had a job that names one failure of several, and a policy that trusted it to name all. Their p99s were 3.5, 7.1 and 6.0 runs, against 3.8, 9.6 and 5.4 without that trust. Never trusting would cost jobs that do name all up to 1.6 runs. |
| An unbuildable change makes a backlog crawl | Not shown. With 300 changes on 100 builds, the queue was empty after 2, 4 and 6 runs under `scouted`, `wide` and `classic`. They lost 25, 385 and 34 builds. |
| The queue falls behind without test names, or when tests move | Two days of `field-opaque` kept up, with p99s of 219 and 231 minutes, and one of `real-shuffled` with 139. One `hard` day [fell ten hours behind](new-flaky-controls-put-proofs-in-turn.md), and [nameless days](new-nameless-day-falls-behind.md) with moving tests fell behind too. Both are fixed. Ten times the traffic was not tried, and stays a stated limit. |
| A change that kills machines takes its first wave down | It can: at the front of a backlog it was in all 67 first builds under `scouted`. That is the price of speculation, since nothing is known of it before one of them ends. Lost builds blame nobody, and the pause names the change. |
| Expected times miss nine verdicts in ten | Shown, and worse with proofs: first ranges held 85% on `field` and `quiet`, and 87% with uneven runs. The late margins now start up to twice as wide, and aim at 97%. They hold 98%, 99% and 94%, on the same days. |

**Cost.** An expected range is now wider: a change's first by 21% on `field`, and by up to 61% on `quiet`. The other rows changed nothing.
