# Which policy tests passed only by their seed's luck

Many tests in `tests/policy` simulate one day and assert a figure of it. Two changes that make the policy faster
([hard-days](hard-days.md), [joint-causes](joint-causes.md)) each failed a few of them, and nobody could say whether the change or the test was wrong.

I played the tests on the unchanged policy (b0d463b) with 10 to 15 other seeds. A day with no flakes and no jitter draws nothing from its seed,
so I moved each of its approvals by up to 0.4 of the gap between two. I did not run either change.

## Replaced or strengthened

"Passed" counts the other seeds. Each removal was made in a copy of the source, and the new test failed.

| Test | Passed | Old bound | New form | Removal that makes it fail |
| --- | --- | --- | --- | --- |
| A new leader cancels no more | 5 of 10 | Over the rest of the day, no more cancellations than without a failover | Seeds 1 and 2: up to run 2.3, it gives up only adopted builds that the old leader gives up too, and none before 2.1. The first of these held on 18 of 18 seeds. A second test, in which every defect has already shown, allows no such cancellation all day (11 of 11). | `Recorder` does not read the old builds (both tests); `Clock` does not wait after a gap |
| A promotion loses neither suspects nor conflicts | 5 of 15 | All six conflicts are known at run 2, and every suspect stays one | Without flakes, the suspects are exactly the 11 that will fail, before it and at three times after (11 of 11). On the old day, every suspect that will fail stays one (10 of 10). | `Recorder` does not read the old builds; it does not recall conflicts |
| Learnt rates survive a failover | 12 of 15 | The rate is over twice its prior, and two flaky tests are known | Seeds 1 to 3. The rate's bound is on their mean, and the two names are in their union. On each day, every name that was known at run 2.5 must survive. | No `Rates.recall`; no `_count_flake`; the old builds are not read |
| A flake storm is followed | 9 of 11 | The rate passes 0.12 | The mean of seeds 1 to 4 passes 0.12. Three such groups gave 0.150, 0.133 and 0.125. | Flakes are not counted (0.002); the rate never forgets (0.115) |
| A failure that scouts foresaw | 8 of 10 | No build is cancelled for the culprit | The window keeps the chain away until the scouts have ended. No chain build holds the culprit ahead, at three positions (30 of 30). | No scouts |
| A build that ends as its tree lands | 9 of 10 | A rate under 0.05, on a day that happened to have this race | The race is staged, and the rate must be exact. | The check for unread shards in `flakes_proved` |
| `wide` carries a flake | 9 of 15 | Nobody fails, and under 15% are carried | Two chosen builds flake, and exactly two changes are carried. | `wide` cuts the chain at the first failure |
| Scouts find a pair | 20 of 20 | A chance over 0.99, with and without names | The same. A failed scout must also hold the partner without its neighbours, and the suspicion must precede any failure in the chain. | Scouts take no relatives |
| Nameless failures are tested alone | 7 of 11 | The longest wait is under 4 runs | The same, and each first look at run 3.5 must hold one change of its batch. | `is_blind` is always false |

Two of the old tests did not check what they named:

- `Play.builds` kept the dead leader's copy of each build, which never ends. So the new leader's test saw no adopted build, and counted none of their cancellations.
- The nameless day passed with testing alone removed, at 2.9 runs. Over seeds 1 to 6, the longest wait averages 3.2 runs with it and 3.5 without.

## Bounds that the policy misses on other seeds

These stay as they were, and any change to the policy may still tip them. A steady form would have to be looser, so the policy is what needs mending.

| Test | Passed | What happens |
| --- | --- | --- |
| A landed test that fails half the time | 0 of 3 other triples of seeds | On 7 of 39 days, 9 innocent changes fail. At 150 changes a run, the p99 is 10.2 runs on seed 5 and 16.2 on seed 8, against a bound of 6. |
| The wait with blind blame | 6 of 10 | Seeds 3, 5, 7 and 11 wait 3.5 to 4.3 times as long as `wide`, against a bound of 3.5. |
| The wait on the nameless day | 7 of 11 | Seeds 2, 5, 7 and 12 wait 4.1 to 5.0 runs, against a bound of 4. |

## Sound

Fewer than 130 scouts are sent on 10 of 10 days (124 to 126). Neighbours that break the same tests pass on 19 of 20; the other day waits 3.75 runs against a bound of 3.
Every other simulated day passed 10 of 10, and so did the one story that draws flakes. There are two gaps. The two tests of hangs were not varied.
The test of a named partner looks its change up at the planned moment, so it could not be judged when I had moved that approval later.

## What failed

- For the new leader, I first summed the cancellations up to run 2.3 over three seeds. That failed on the next three seeds that I tried. A new leader waits before it cancels,
  and goes on building meanwhile: on seed 101 it threw away 105 builds for one change, where the old leader threw away 17.
- For the nameless day, I first bounded the mean of four seeds. The next four gave 4.04, and the mean also passed with the mechanism removed.

## The assertions from before 8961444

Blame is asked at 350 seconds again, and not at 400. Today's policy passes only the one that is marked as fixed, so the others are [expected failures](bugs/k62-k65-loosened-tests.md):

| Case | Before | Today |
| --- | --- | --- |
| The change common to three failed pools | A chance of 0.995 | 0.989 |
| A culprit after three failures; then with a silent build of its own | 0.995; 0.995 | 0.975; 0.92 |
| One failure of a test that has never flaked | Over 0.9 | 0.74 |
| A pair, while the builds of each half still run | Over 0.9 | 0.78 |
| Builds that run past a failure at 300 seconds clear it | By 350 seconds | By 400 |
| A pass clears a culprit | At once | Fixed: a pass now has the case weighed again. |
| The suspicion of a pair names the partner | 1.1 runs after the approval | Not by 1.3 runs: blame is 84% sure that the change fails alone. The search for a partner names it. |
| After a failover, no build is cancelled because a change is back in the chain | None | Some, as without a failover |
| No build is left on top of a failed change at 0.9 of a run | None | Some, until the change ahead has passed |
| The longest wait when a step does one unit of work | Under 3.5 runs | 5.1. The test gives a step 200 units. |

None of them is a bug. Each was compared with the promises, the manual and the checks of `verification/`:

| Cases | What is stated |
| --- | --- |
| The first five, on how sure blame is and how soon | No document gives a chance or a time. In the first four, the right change is over the half that takes it out of the chain. |
| The partner in a suspicion | Only that the search names a partner after the verdict, and that nobody innocent is named. A guess that came sooner [did name one](bugs/new-verdict-names-innocent-partner.md). |
| The failover | That a new leader adopts the running builds. `test_a_new_leader_cancels_no_more_than_the_old_one_would_have` checks that the failover itself cancels none. |
| Builds on a failed change | That it leaves the chain within one run of its failure. The test asks for 0.4. |
| One unit of work in a step | Nothing. It is no setting, and the gate always gives a step 8,000. |

## The limits since verdicts come first

Release 0.6.0 added 2.5 runs to nineteen limits on waits, for a verdict's proof. We recorded what each of them now needs, with one play of each test.

| What the test needs of those 2.5 runs | Limits | Today's allowance |
| --- | --- | --- |
| Nothing, with over half a run to spare | 9 | None. Two of them are also lower than before 0.6.0. |
| From nothing to 0.32 | 7 | 0.75 |
| About 1, where the broken test also flakes | 2 | 1.5 |

The wait when a step does one unit of work is 16.6 runs, and stays an expected failure.
