# Who says that a build does not fit the pool

    python -m tests.simulation --mixed ShortPool --seeds 24

## The problem

The gate began with one fixed set of jobs, and paused if the pool was too small for it. So no waiting build could ever be too large, and the scheduler kept free workers for its most urgent one. Then `paths` and jobs files gave builds many sizes. Three places each worked out a shortage for themselves, and the scheduler was not among them. That gave bugs [311](bugs/311-pause-for-workers-that-nobody-needs.md), [312](bugs/312-oversized-build-blocks-the-queue.md) and [313](bugs/313-waived-repair-is-never-built.md).

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Each sender asks first whether its build fits | It is how the canary was missed, and a pool can shrink after the question. |
| The scheduler skips such a build in each round | Every round would look at all of them again, and the core would still have to guess. |
| A line of its own for each size of build | A waiting build withholds all free workers from the other lines, so nothing is gained. |
| **The scheduler sets the build aside, and tells the core its id** | Chosen. It is measured once at its dispatch, and again when the workers change. The pause, the new plan and the appeals all go by that one report. |

The poll for shortages by digest is gone, and so is the case in `fairness` for a build that could never be placed.

Builds that are set aside still count as wanting workers. That keeps a policy from planning a whole window of them, each to be planned again after every landing. The core starts the first change's builds whatever the room.

## Measured

The new storm keeps its pool short even in the calm, and gives workers back only while a pause says that the first change needs them. Before these fixes 23 of its 32 runs failed. After them none of 96 did, in which the gate paused 436 times.

## A wrong guess

The first fix of 311 stopped lost builds from lending their base at all, since a loss shows no failure. But a test may be what took the machine down, and a story demands that the retry runs it. A lost build now lends its base until the pool proves too small for that diff.
