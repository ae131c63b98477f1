# A base that shows every file and keeps its contents

## The problem

A job that [declares no kind](three-kinds-of-job.md) may be either of two things. A script that picks tests by names must see every file. A check that compares contents with `origin/main` must see the true ones.
The first draft, from an outside study, used a nearly empty base.

## Real tools against three bases

Each tool got a good change and a bad one, in a small repository. The table says whether it then gave both right answers.

| Tool | The true base | An empty base | A base that differs in modes |
| --- | --- | --- | --- |
| `buf breaking` 1.76 | Right | Fails the good one | Right |
| `diff-cover` 12.1 | Right | Fails the good one | Right |
| `golangci-lint --new-from-rev`, with an old finding on main | Right | Fails the good one | Right |
| A job that runs the base's own script, and compares the outputs | Right | **Passes the bad one** | Right |
| `pre-commit` 4.7 `--from-ref`, on a clean main | Right | Right | Right |
| The same, with an old finding on main | Right | Fails the good one | Fails the good one |
| `nx affected` 24.2, and `turbo --affected` 2.11 | Two projects of three | All three | All three |

So modes serve both. A lint of whole files is a selector by names, and no base can show it every file and spare it the unclean ones. Main then fails too, so the gate pauses and names the remedy.

## What a plain change of modes gets wrong

- **A change of mode alone** would cancel out. So a path that really differs keeps the base's own entry, and that also keeps its status, deletions and added lines true.
- **A script that loses its bit** no longer runs from the base, and a job without `set -e` then compares with nothing. It gets a line break at its end instead, which a diff shows as one blank line removed. The earlier near copies dropped the last line break, which makes a line count as added.
- **Other executables** only lose the bit. A repository in which every file is executable is thus read once, but not copied.
- **A symbolic link** has no bit. `./` before its target means the same.
- **A submodule** has no other commit that the gate knows. It is left out, and shows as added. One that the build moves keeps its true commit.
- **`core.fileMode = false`** changes nothing, since git then takes modes from the index.

## Who makes it

On the leader, the made tree would share no folder with any real one. Every stream of packs would carry all of them, and every worker would search them all for LFS pointers and submodules. That was reasoned, not built.
So the leader sets one flag in the ticket, and the worker makes the base beside its borrowed packs, after it has worked out LFS content and submodules from the true base. It remembers each folder, so later builds cost what differs.

`python -m benchmarks.every_file`, with 2 million files in 100,000 folders and changes of ten files, on four cores that other work was also using:

| What | One run |
| --- | --- |
| The leader's CPU time from an approval to its dispatch, with `runs_all_tests` and with every file | 45 ms, and 43 ms |
| A worker's first base | 32 s of CPU, and 442 MB |
| Each later one | 22 ms |
| The job's own `git diff --name-only` | 5.4 s |

The worker also runs such a diff once before each job, to check that git can read the base.

Under `[ci]` there is no worker, so the leader pays the worker's cost, in turns, once in each term and after each sweep of its mirror. It must push those folders too, which was not measured. A large repository there should declare its kind.

## Wrong guesses

- Executables were first written with the mode 744, by a function that no earlier base had noticed to be wrong. `git fsck` in a job found it.
- The first version was recursive, and a stored queue with a path of 1,100 folders hung.
- On the leader, a sweep of the mirror could delete a made parent before its push, and a large one would itself have caused a sweep. Recent parents now count as in use.
