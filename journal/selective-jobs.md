# Which base a build gets

**Superseded** by [three-kinds-of-job](three-kinds-of-job.md). All that is left of this is that a failed tree keeps its base if its job selects tests.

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

To repeat the second row, raise `SHARED_FROM_OTHERS` in `core/bases.py` above any depth. The third was measured on an earlier commit of the same day.
The limit now counts all the changes in the chain, since a boundary near its front holds up the most. The rule still costs a run on such a day. Where sharing ends, no carrier is valid, and the core retries a failure there at once.

## Wrong guesses

- We expected the rule to add half an hour to every wait on an ordinary day unless bases were shared. On `field` and `midday`, seed 1, the waits were the
  same with and without sharing. Only frequent flakes show the difference.
- The first version took the oldest base in range among the 16 builds ahead. That base went out of range a few builds later, so there was a new
  boundary every few changes: the median was 7.5 runs on seeds 1 to 8.
- The rule as stated was not enough. On a running gate, a change's own first build came after its partner had landed, and it merged. A later change,
  built earlier on top of both, had failed, and was then held to a base on which it could never pass. A build is now never on a newer base than one on top of it.
- A promotion makes a failed build void, and its change then landed unseen. It now keeps the base.

## A failure whose build is void

A push from outside made the failed build void, and forgot its base. On a running gate, a rename that had failed then merged. A restore, a withdrawal ahead and new job
definitions did the same. Now each change that may have caused the failure keeps the base: those in the build, back to the last that has passed. If only the build's own change
kept it, the culprit would land unseen and the innocent one could never pass. Excused failures are not kept, or one outage would tie a whole backlog to an old base.

| after a push, the job compares with | why, or why not |
| --- | --- |
| The old commit itself | The diff then holds the push. If that broke some other package, a good change that had flaked once is failed for it. |
| A made base, for the builds of those changes alone | It needs a second order among bases, and the builds ahead of them would run fewer tests. |
| A made base that shows only the gate's own landings, for every build on the pushed commit (chosen) | The rules and the audit still compare depths. One round of builds runs some tests that it does not need. |

The first two were argued and not built.

Our first version kept every failure in the void branch, and barred passes on newer bases. A withdrawal then bound up to 200 changes to failures on top of a known suspect,
and threw their running builds away: p99 on `field`, seed 2, rose from 84.6 to 94.9 minutes. Now only the first failure on a branch is kept, and only later builds take its base.
On that day and on `mixed`, seed 4, the waits equal those with nothing kept at a withdrawal.

## The crawl behind a slow change

In the trials of `verification/`, one change makes every job whose diff holds it take 41 s in place of 3. It has to cost one slow run. `python -m benchmarks.selective`
simulates such a day, and gives the slow runs that it did cost. These are means over seeds 1 to 12, with the worst in brackets, on 24 workers.

| rule | merge | squash |
| --- | --- | --- |
| Every build ever planned on top binds a base (e5dcad5) | 3.3 (5.3) | 1.7 (2.8) |
| Only live and failed builds bind. After a slow landing no base is shared across it, and builds with long to go start again on main. | 2.1 (3.9) | 1.3 (1.9) |
| Also, a slow failure is tried once on the slow landing's own commit. If it repeats there, the search goes on from there (480b7c2). | 1.5 (2.2) | 1.1 (1.7) |

The causes, from traces of both the simulator and running gates:

- Builds that were cancelled to free workers still bound their candidates, so their replacements were slow too.
- A build that started just before the slow change landed ran for 40 s more, where a new one needed 3.
- A small pool builds few carriers. Finding the culprit in a failed one took a slow run, and its control another.

A landing is slow if its pass took four times as long as the median and as the last landing's, and no pass on top was quick. The second test keeps a suite that has grown for good
from restarting the queue at each landing. The third tells a straggler from a slow tree.

A pass on the quick base never lands a change whose own build failed on the slow one: `State.can_land` and the audit are unchanged there. Only the changes ahead of a repeated failure are freed.

We argued against two simpler rules. Freeing those changes without the repeat lets a break of the slow change's tests land, and then fails an innocent change behind it.
Building nothing behind an overdue change would pass every trial, but it would test one long change at a time in a repository where a third of them are long.

The simulator missed one fault that a running gate showed at once: a suspect kept its slow control, so its verdict still came 27 s late.

### On running gates

Each trial had a selective job, every story, 16 to 32 workers, 2 shards of 3 s, a change a second for 90 s, and a drain of 240 s. One or two ran at a time on four busy cores,
so the median pass took 4.9 to 7.5 s, where `no_crawl` reckons with about 4.5. None gave a wrong verdict. A change that stays queued also fails `never_lost` and `pins`.

| code | seed | method | breaches | cause |
| --- | --- | --- | --- | --- |
| Before | 4002 | squash | `no_crawl`, 18 stretches | Old bases, and broken stand-ins |
| Before | 2001 | merge | 100 stayed queued | Main was red, and a restore had lost the promotion of its fix. |
| 480b7c2 | 2001, without the restore | merge | 0 | |
| 480b7c2 | 4002 | squash | `no_crawl`, 1 stretch | The slow control, since fixed |
| 480b7c2 | 3002 | merge | `no_crawl` | A break of a change that landed with the slow one |
| With a quick control | 2009 | squash | 0 | |
| The same | 5001 | merge | 0 | |
| The same | 5002 | squash | `no_crawl`. 11 stayed queued. | The slow change's own file was the only stand-in of its type. |
| The same | 5003 | merge | `no_crawl`. 31 stayed queued. | A break of a change that landed before the slow one. The policy also took the quick pass for an alibi. |
| The same | 5004 | squash | `no_crawl` | Passes took 7 to 11 s, and no base was slow. |
| With one repeat a branch | 5005 | merge | 0 | |
| 6c6a9d5 | 5006 | squash | `no_crawl`: 8 changes, and not 9 | Not traced |
| d95a175 | 5007 | merge | `no_crawl`. 6 stayed queued. | As 5003. A landing during the last reading also failed `same_base` and `merged_once`. |
| d95a175 | 5008 | squash | 0 | |

The last two also had a fix to `make_way` that came just after that commit. Three of the seven failures since the change are one case: a break of a change that landed
with the slow one or before it. A made base that holds the failed diff without the slow change alone should find it quickly. That needs to know which change of a landing was slow, and is not built.

## Limits

- A rewritten main forgets a failure, and a restore forgets those after its backup. Nothing on the origin records them.
- A change that is first built after its partner has landed is tested as the job chooses, so a selective job can still let a break in.
- A rule about one change's own diff, such as a news file, can be met by a change ahead or a carrier. The diff must show all changes in a build, and a carrier's pass
  must be able to land a flake. From outside, the two cases look the same.
- A failure that does not repeat without the slow landing costs one more slow run, or two if only a carrier showed it. That is a flake, or a break of the tests of a change that
  landed with the slow one or before it. For a flake the design leaves no choice. For a break, a search over narrower diffs could do better, so `no_crawl` is unchanged, and fails then.
