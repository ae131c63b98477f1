# What the real cluster showed that the simulator could not

All figures are from one shared 32-core machine whose load average was 14 to 98. Only large differences mean anything.

## Merges are not free

The simulator charged nothing for a merge. The first `scouted` had a p99 of 96 minutes there, on `peak`. On real processes
at 60 times, its queue grew without bound: 249 builds were waiting while 1,740 workers were idle.

| step | merges a second, made | merges per change | result |
| --- | --- | --- | --- |
| One serial merger | 65 to 100 once behind | 15 to 35 | 1,204 queued at minute 294. Stopped. |
| Four mergers; one lane for the chain and three for scouts; commits written directly | about 200 to 290 | 29 | Scouts still waited up to 34 s, a whole run. Stopped. |
| The same on tmpfs, as a control | up to 390 | about 17 at first | Builds mostly started within 2 s, and still 900 were queued at minute 490. |
| Smaller scouts, with back-pressure | enough | 12 | Kept up. p99 104, against 118 in the simulator. |

The first guess was that merge speed was the whole cause. The tmpfs control showed that it was not. With merges nearly out of
the way, the record had the policy plan 2,392 chain builds and cancel 2,414 in 20 s. The second guess, a collapsed window,
was wrong too: it never fell below 188. Both the merger and the policy had to change. Lag feeds itself, because a longer queue
gives each scout more neighbours to merge.

`tenfold` hit the same wall: 20 merges a change, and a third of the changes ended by minute 190. It was already behind while
builds started within a second or two, so faster merges alone would not be enough. A profile there put a fifth to a third of the
leader's time in writing two loose commits for each merge. [merges.md](merges.md) has what was done about it.

## A second failure did not abandon the first one's merges

The first storm run made 593 merges for 296 builds. By luck, change 4 had reported the failure just before change 3. The
assembler skipped only void candidates, and a chain that is cut behind a change that is still queued is cancelled, not void.
It now skips any unmerged candidate whose builds have all ended. `double` forces the case: 298 to 413 merges.

## Landing in batches of 64

When 300 builds passed together, the last waited for five pushes in a row: p99 3.2 s. A push cost nearly the same for 23 commits
as for 124, so the cap was raised. The next run gave 1.7 s, and later ones under more load 2.3 and 3.0 s. What is left is the push
under way plus one's own.

## Stopping real jobs was quadratic

With 1,184 shell jobs on one machine, freeing the workers took 5.3 s, against 0.1 s with fake jobs. Each keeper waited 2 ms for its
job to die, and then read every process on the machine. It now waits for the job's process group first: 1.2 to 1.3 s.

## Choices in the bench itself

- **Cuts use network namespaces.** A stopped process is no partition, because a cut node goes on acting on what it believes. A proxy
  would need every address rewritten, and still answers the TCP handshake. Only the drawn victims get a namespace.
- **The fake job opens only the directories that some defect names.** A whole tree of 500,000 files has 25,500 directories, for each of 250
  caches. It keeps the last answer for each directory, by subtree id.
- **Waits end when the driver sees the verdict**, not at the record's own time, so they need no common clock.

## Mistakes in measuring

- `failover_seconds` first counted any gap in the leader's answers, and reported 1.08 s in a run with no failover. It now needs a new epoch.
- A cold start of 750 builds seemed to take 30 s. The build of bare main held four workers, so the last build waited a whole run.
- The first `tenfold` run filled the disk: 250 caches of 133 MB, and growing. A real machine holds one.
