# One simulator for workloads and for faults

## The problem

At 693b42d there were two sets of models. `tollgate sim` had a git, a pool and a 67-line referee. The fault tests and the stories had another git, another
pool and a strict referee. Neither had the real scheduler. So no simulated figure knew of placement, quarantine or the limit for hangs, and a sick
machine could not be simulated at all. The two pools also disagreed with the real one: one sent each build to the next machine in turn, and the other
put a retry on a machine that it was told to avoid whenever no other had room.

## The design

`lab/sim/world.py` joins the production gate and scheduler to one model each of the store, the origin and the workers. A model worker obeys `Start`, `Stop`
and `Limit`, and answers with a `Report`. Nothing in a world happens by itself. Three players drive it: a workload in virtual time, a seeded storm, and a story.
The strict referee watches all three.

| question | options | choice |
| --- | --- | --- |
| Where do the models end? | At the gate's listener, as before; at the pool's protocol; at the sockets | At the protocol. The scheduler does no I/O and reads no clock, so it runs unchanged. Sockets were not tried. |
| Does the storm still talk straight to the gate? | No, only through the scheduler; yes, as well | Yes. The scheduler filters out stale, repeated and misaddressed reports, so the gate's own checks would never be reached. |
| Can the strict referee follow a whole day? | Keep a light one for `sim`; make it cheap | Make it cheap. It kept a flat list for every candidate, and went through every build at every ending. Equal lists are now one linked object, and voidness is worked out when asked. |
| A tree's hash | The exclusive or of its patches' hashes; the hash of its bits, as before | As before. The first was built, and drew other flakes for the same seed, so no figure could be compared with a recorded one. |

## Measured

One run each, on a busy 32-core machine, with the `scouted` of 693b42d unless another is named.

| | before | after |
| --- | --- | --- |
| `field`, seed 1: p99 in minutes, and runs per change | 108.0, 2.08 | 108.0, 2.08 |
| The same run: time | 6.8 s, by the clock | 8.0 s of CPU, of which 3.1 s is outside the gate's step |
| `field-tenfold` with `classic`: 38,445 builds | | 38 s, of which 19 s is outside the gate's step; 320 MB |
| 400 storms: rejections for tests, conflicts, parents, timeouts | 541, 395, 264, 168 | 486, 405, 351, 162 |
| 400 storms: pushes by an old leader | 61 | 31 |

The simulator's own time is spread thinly: about a third of it is the real scheduler. With `wide`, which plans far more builds, three hours of
`real-going` took 15.1 s. Rarer garbage collections, and a referee that remembers which paths can land, brought that to 10.4 s.

The same files were played by `sim` and by `bench` at 120 times their speed, with `wide`: 240 changes on 360 workers. Trees have other hashes in real git, so
the two draw different flakes, and one run of each says little. The gap on `field-faults` was not traced. A real second is two minutes there.

| p99, minutes | floor | `sim` | `bench` |
| --- | --- | --- | --- |
| `real-going`, at 40 an hour | 64 | 171 | 149 |
| `real-sick`, at 40 an hour, with eight times the hangs | 65 | 89 | 87 |
| `field-faults`, at 40 an hour | 65 | 69 | 146 |

## Were the fault tests still as strict?

Not at first. Each of the core's checks was removed in turn, and the result set beside that of 693b42d. Two had been lost:

- Nothing noticed the removal of "an ended build does not start". The old pool leaked such a build's workers. The real scheduler frees them anyway. The storm now checks the gate's answer itself.
- Only a story noticed the removal of "the build is void" from a landing. The storm had caught it by an exception, and not by the referee. The referee now follows a merge
  that a new leader disowned, and the hostile policy offers such passes. The first version of that rule raised a false alarm on 4 of 240 runs, for a merge that had already landed.

## Tests that had to change

- A story had a retry run at once on the machine that had just died under it, in a pool with no other room. The real scheduler waits. The story now loses the build to a worker's error.
- A test said that a failover costs at most 20 more cancelled builds over a day. That was luck. At 693b42d it was false on 2 of 6 seeds, and without flakes a failover cost
  50 to 110 more on all six, in both simulators. The test was narrowed to the first tenth of a run after the takeover.
