# Side builds: tries, and jobs that do not vote

## The problem

A team on the gate's workers needed a second CI to test a change before its review. A job that only advises had no place at all. Both want a build that reports a result, uses only spare workers, and can decide nothing.

## Where such a build is kept

| Option | What keeps it from deciding | Chosen |
| --- | --- | --- |
| A probe, as in the search for a partner, with a new purpose | Every reader of the state's builds must leave it out. They learn flakes, limits for hangs, machines' health, attempts per tree and outages from those. A probe also needs a change, and a try has none. | No |
| A table of its own, `State.sides`, with records of its own | The rules and the policies read builds and candidates, and it is neither. | Yes |

A test fails the first change's own tree twenty times as a try, and compares the whole state before and after. Only the record's index, the next build's id and the table differ.

It costs a second, small life cycle (`core/sides/sides.py`), and the pool had to learn to run a build that the state's builds do not hold.

## Who says that a worker is spare

The planner knows only how many workers there are. It does not know which labels a waiting build needs, which hosts must be empty for a job that is not sealed, or what another gate is waiting for. So the pool decides (`pool/spare.py`). It serves side builds after all others, and stops the newest when another build could use their workers. The planner counts those workers as free, so it plans just as it would with no tries.

A try that gave way starts from the beginning. Pausing it would keep its memory and its ports from the build that it gave way to. The price is that a pool with no idle spell as long as one run never ends a try. It is cancelled after a day, and says why.

## What a try is kept from

| Question | Chosen | Why not the other |
| --- | --- | --- |
| Pass only named variables, or withhold the secret ones? | Withhold those that any job of any gate lists, and those that look secret. | Real jobs need dozens of variables of their toolchain. With an empty environment, hardly any try would pass before the operator had copied them all. [Release 0.8.0 reversed this](allow-list-for-tries.md). |
| Cold caches, or the machine's? | A layer of the tries' own over the machine's caches. | A cold cache makes a try many times slower than the build that it stands for. A cache for each try is not bounded. |
| The checkout and git objects of other builds? | Its own. | A job can write to its checkout, and the next build reuses that. |
| Its tree in the stream that a cell's relay shares? | A pack by itself. | The stream would take unreviewed objects to every machine, and a second stream would put the queue's out of the relay. |
| A flag in the order to start, or a new message? | A new message, `StartTry`. | A worker ignores a field that it does not know, and would run the try with its secrets. It can't run an order that it can't read. |
| A ref for each tried commit? | None. | Refs would need pruning, fencing and restoring. A try is cheap to ask for again. |
| Under `[ci]`? | Off until the operator turns them on. | The gate can't see which secrets a team's CI gives to a branch. |

## What we got wrong at first

- Only the secrets of the jobs that a try runs were withheld. A job that its diff skips, or another gate's job on the same worker, may list a variable with a harmless name. Now the lists of all jobs and all gates count.
- A try could share a host with a job that is not sealed, whose services and files are open to its neighbours. Side builds now keep off such hosts.
- The client took the gate's 429 for a proxy's, and tried again until it timed out. The gate's answer now names the tries that are under way.

## What a try costs

`python benchmarks/tries.py` times each from the request to the result, with one worker and a job of `sleep 1`. These are seconds, the median and the worst of seven, on a shared machine with a load of about 35.

| | 100 files | 100,000 files |
| --- | --- | --- |
| The bare job | 1.00 (1.01) | 1.00 (1.01) |
| A worker's first try, once | 1.42 | 5.75 |
| A try | 1.52 (1.81) | 2.02 (2.47) |
| An approval, until it has landed | 1.71 (1.77) | 2.13 (2.81) |
| An approval whose only worker runs an endless try | 1.65 (2.24) | 2.57 (2.76) |

A try starts about 45 ms after its request. The rest is the checkout and the sandbox, as for any build. Giving way costs an approval up to half a second. The simulator (`--tries`) adds tries to any run, and its referee checks that none decides anything, and that each pass is true.

## What is not done

- `tollgate_workers_wanted` does not count tries, so no pool grows for them.
- No test covers the refusal of link-local addresses, since none may be aimed at one.
