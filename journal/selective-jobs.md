# Which base a build gets

## The problem

A job may test only the packages that differ from `TOLLGATE_BASE`. An outside review showed what follows. A makes package `a` use a name in `b`, and B
renames it. B's build fails. A lands, the same tree is built on the newer main, `a` is skipped, and B merges as a flake.

So a pass lands a change only if its base is no newer than that of the change's failed chain builds. `core/rules.py` demands it, and `core/bases.py`
picks the bases, so no policy has to know. An older base is recorded as the build's `base`, with the landed changes in `ahead`. A separate field for
the diff would have let the job and the API disagree.

## Carriers that began before the failure

A flake is normally carried by the next build, which is already running. Main moves every ten seconds at the peak, so that build may have a newer base.

The figures are the p99 wait in runs, on seeds 1 to 12. There are 240 changes, 30 a run, and change 20 brings a test that fails half of the time.
The policy is `scouted` as it was at b315528.

| a new chain build takes | median | worst |
| --- | --- | --- |
| main, with no rule at all (4494de0) | 1.9 | 3.0 |
| only the base of builds that have failed | 4.1 | 15.3 |
| also the nearest running build's, with up to 0.5 landed changes for each one ahead | 4.2 | 10.1 |
| the same, with up to 4 (chosen) | 3.0 | 5.9 |

To repeat the second row, raise `SHARED_FROM_AHEAD` in `core/bases.py` above any depth. The third was measured on an earlier commit of the same day.
The rule still costs a run on such a day. Where sharing ends, no carrier is valid, and the core retries a failure there at once.

## Wrong guesses

- We expected the rule to add half an hour to every wait on an ordinary day unless bases were shared. On `field` and `midday`, seed 1, the waits were the
  same with and without sharing. Only frequent flakes show the difference.
- The first version took the oldest base in range among the 16 builds ahead. That base went out of range a few builds later, so there was a new
  boundary every few changes: the median was 7.5 runs on seeds 1 to 8.
- The rule as stated was not enough. On a running gate, a change's own first build came after its partner had landed, and it merged. A later change,
  built earlier on top of both, had failed, and was then held to a base on which it could never pass. A build is now never on a newer base than one on top of it.
- A promotion makes a failed build void, and its change then landed unseen. It now keeps the base.

## Limits

A push from outside or a restore forgets the failed base. A change that is first built after its partner has landed is tested as the job chooses, so a selective job
can still let a break in. A rule about one change's own diff, such as a news file, can be met by a carrier's diff.
