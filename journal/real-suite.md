# A real test suite, and what the fake job lacked

## The problem

The fake job has only the traits that someone thought of. It once always failed in the same shard at the same moment, and a policy came to rely on that.
Jitter, shuffling, stragglers and hangs were added by reasoning. A real suite is the only check on what is still missing.

## The choice of suite

A hundred builds must run at once on 32 cores, so the suite has to wait and not compute. dogpile.cache 1.5.0 was the first tried, and fits: its tests sleep
until cached values expire. Without those that need a server, 422 tests took 206 s on two processes, for 3 s of CPU. Without the 15 longest, 407 take 24 to 26 s on three.

As released, its processes share one database file, and 6 of 8 parallel runs failed. The benchmark's first commit names that file by process. That is its only change to the project's own files.

An ordinary edit gives a name to a value that is returned or assigned. There are 733 places for one that don't touch each other, and the suite passes with all of them made.
A pair is a change that removes an unused constant and one that begins to use it. A need uses a constant that an earlier change adds. Breaks go into 31 listed functions,
and each was run once to see that it fails. Picking them by coverage was considered, but a covered line may fail no test, and then the truth is unknown.

## What differed

| the real suite | the fake job had | the trait now |
| --- | --- | --- |
| One break fails from 1 to 214 tests, with a median of 13. Each shuffled run names another one first, and a shard's first 19 symptoms are another subset. | One name for a defect, in every build | A defect's `tests` |
| Different breaks fail some of the same tests. | Shared names only by accident | `suite_tests` |
| A failing run is shorter, down to 9 s. An import error ends a run after 2 s, or lets it go on for 18 to 25 s and fail up to 88 tests. | The full length, or a stop at once | A defect's `length` |
| Nothing fails in the first second or so. | Any moment | `startup` |
| A hang stops one process. A shard goes silent when all three are stuck or done. | Silence at once | `processes` |

The workload `real-suite` is `real-going`'s day with these traits. It is harsher than the suite in one way. Of the 31 real breaks, 14 showed within 3 s, and a simulated one begins
to show at a uniformly drawn moment. Runs that slow each other down on a full machine were not seen at this size, and are not modelled.

## The first trials

Thirty changes at 0.4 a second on 16 workers, with one planted change of each kind. One run each, on a busy machine. Waits are in run times.

| gate | result |
| --- | --- |
| `wide` | All 30 ended, with no wrong verdict. The p99 was 5.4, at 3.0 runs per change. |
| 693b42d | It was given up after 22 run times with 17 changes queued. The hanging change timed out seven times on four machines, and was never failed. |
| 693b42d's `scouted`, with pytest's preset and the learnt limit for hangs | It failed the hang after 2.5 run times. It then took each new first name for a flake, and was stopped after 24 run times and 390 builds, with 11 changes queued. |

The first row of the table of differences was not foreseen, and is the one that matters. No workload had it, and evidence that is keyed by one test's name says nothing there.
