# Turning caches off without changing the job

**Partly superseded** by [signals](signals.md) and [overturned-verdicts](overturned-verdicts.md). The tools' switches remain. The worker no longer reads a job's output for a replay, or [sees which tools start](bugs/172-replays-and-their-likeness.md), as it did in 0.6.0.

## The problem

A control must run its tests, and it must be the same job as the build that it is compared with. Release 0.4.0 gave builds of main
`GOFLAGS=-count=1`, `GRADLE_OPTS` and `BAZELRC`. An independent, model-run tester showed [three ways](bugs/114-control-is-another-job.md) in which that fails.
A variable is read by every program, and not only by its tool, and any wrapper may drop it.

## Options

| option | result |
| --- | --- |
| The same variables in every build | On paper. Every Makefile that passes `$(GOFLAGS)` to `go build` would fail always, and no build would have a cache. |
| A script before `go` on `PATH` | [Tried later](#a-cache-that-no-script-in-the-tree-names). It misses `./gradlew`, and any job that installs its own tool. |
| A new word in `GODEBUG`, which Go hashes into each result's key | This was the first choice, since it needs no path. A search of public code then found several Makefiles with `GODEBUG ?= ...`. Their default would vanish in controls alone: the same bug under another name. |
| Go's `testexpire.txt`, as `go clean -testcache` writes it | Chosen. Nothing but Go's test cache reads it. It misses a cache whose path only the job knows. |
| `-count=1` first in the job's own `go env` file | Chosen too, for that case. Make does not import it, and the team's later `-count` wins. A `GOFLAGS` variable hides it. |
| Gradle: `gradle.properties` in its home | On paper. `--build-cache` overrides it, and a home that jobs share can't hold it for one job. |
| Gradle: an init script that turns off only tasks of type `Test` | On paper. It would keep compiled classes, but miss every other task that checks something. |
| Gradle: an init script that turns the build cache off if the checkout has a marker | Chosen. It does nothing in other builds, so it can stay in a shared home. |

Turborepo, Nx and Pants keep their variables, which mean nothing else. Without a home of its own, Bazel keeps `BAZELRC`, since the other choice was to edit the account's real `~/.bazelrc`.
The marker, `.git/tollgate-run-all-tests`, also serves jobs whose wrapper hides `TOLLGATE_KIND`.

## With the real tools

Each ran a tree that passed, and then the same tree twice while a service was down: as a chain build, which replayed the pass, and as a build of main, which failed.

| tool | tried with |
| --- | --- |
| Go 1.26.3 | `env -i`, a `GOFLAGS` of the job's own, and a cache named by the worker or the job. These are in `tests/worker/test_result_caches.py`. |
| Turborepo 2.11.20 | Strict mode, around `go test`. It is in that file too. |
| Gradle 9.3 | By hand, under `env -i`, in a subfolder. Once isolated, and once not, with `--build-cache --configuration-cache`. |
| Nx 24.2.1 | By hand. |

Bazel 9.0.0 was only seen to read its switch, since it runs no test offline. Pants was not run.

## What it costs, and what is left

An expiry empties the machine's cache of Go results, so the next builds there run their tests once more. Compiled packages stay.

## A job that moves its cache

The first version lost what 0.4.0 gave a job that sets `GOCACHE` or `GRADLE_USER_HOME` itself. An independent, model-run tester had an outage [fail a good change](bugs/new-job-moves-its-cache.md) in four such set-ups.

| option | result |
| --- | --- |
| A copy of Go's settings, named by `GOENV` | On paper. Makefiles use `GOENV` for their own ends, and a `GOFLAGS` variable still hides it. |
| Work out the path from the job's scripts | On paper. It needs a shell's and Make's expansions, and misses Gradle's remote cache in a new home. |
| `GRADLE_OPTS` in every build of main, as in 0.4.0 | On paper. A Makefile's `GRADLE_OPTS ?= -Pintegration` would vanish in controls alone. |
| A variable, only if the job's text moves the cache and gives that variable no value of its own | Chosen: `GODEBUG` for Go, and `GRADLE_OPTS`. It needs no path, and other jobs get neither. |

The text is the command and the scripts among the first 5,000 entries of the tree's top three levels. It is a guess, but a false match only adds a harmless word.
The same look leaves `-count=1` out for a job that reads `go env GOFLAGS`, whose controls used to fail in `go build`.

## A cache that no script in the tree names

A script outside the tree could still move a cache. An independent, model-run tester tried a `go` shim, first on `PATH` in builds of main, that adds `-count=1` to `go test`. With Go 1.26:

| the job | with the shim |
| --- | --- |
| `go test ./...` | Ran its test. |
| Puts Go's folder first on `PATH`, or calls `$(go env GOROOT)/bin/go` | Replayed. |
| Works out `GOROOT` from `which go` | Failed with `no such tool "vet"`. It passes without the shim, so this is bug 114 again. |
| Sets `GOFLAGS=-count=2` | Ran its test once, as in bug 115. A shim that read the flags could avoid that. |

So the shim lost: it changes jobs that work today. But both tools say when they replay, as `(cached)` and `FROM-CACHE`. A build of main that passes with such a line now runs once more, with `GODEBUG` or `GRADLE_OPTS`.
Go's replay of a package that the same run has tested does not count. Other jobs see no change. The cost is the replayed run, or a whole one if a test prints such a line itself.

On a running gate, with real Go and an outside script that set `GOCACHE` and `GOFLAGS`, an outage used to fail a good change. Now the gate paused, and merged it afterwards. Gradle 9.3 is in `tests/worker/large_tools.py`.

## A second replay

At first a second replay counted as a pass, since otherwise such a job could never fail a change. But a job's own `GODEBUG`, and `gradle --build-cache` with a moved home, get past every switch, so an outage could fail a good change.

| a build of main that replays again | result |
| --- | --- |
| Passes | A wrong verdict, which nobody can recognize as one. |
| Is lost | On paper. It is retried, and counts against machines that are sound. |
| Gets another home for Gradle, by `-Dgradle.user.home` | On paper. It loses that home's settings and downloads, which is bug 114 again. |
| Passes for main's health, but serves no proof | On paper. It needs a stored field and a new kind of pause, and the first broken change would still stop the queue. |
| Fails, with the remedy as its log's last line | Chosen. Main turns red, and that pause blames nobody. |

A short run may hold a change, so it must not fail for this. It passes and confirms no test.
With real Go and Gradle, both jobs now fail on main, and see the outage once they follow the remedy. On a running gate, a script that printed Gradle's line during an outage paused the gate, and the good change then merged.

Such a job now pauses the gate even with no outage, until it is edited. So does one that only seems to replay: a test that prints a nested Gradle's `FROM-CACHE`, or a second `go test` after one whose output was hidden.
`status` says only that main fails, and names the log. A job that hides the tool's output, and moves the cache where the worker can't see, is still missed.

That case has a strict xfail in `test_result_caches.py`. Three more ideas each narrow it, and lost on paper:

| idea | why not |
| --- | --- |
| `GODEBUG` and `GRADLE_OPTS` in every build of main | The script that the worker can't read may have its own default, which is bug 114 again, or may overwrite them. |
| A new path for each control's checkout, since Go hashes the path | It compiles the whole module again. `-trimpath` and Gradle's cache ignore the path. |
| Learn the cache's place from the `flock` calls that the reaper sees | It rests on Go's private files. Gradle locks by `fcntl`, and jobs without isolation are not watched. |

## Why no fix covers every tool

An outside study held that a replayed pass can't be told from a real one. Take two days. On one, a good change meets an outage, and the job has a cache. On the other, the change
is broken and all is well. On both, every tree that has passed before passes again, and every tree with the change fails. These ways to tell them apart were weighed on paper:

| idea | why not |
| --- | --- |
| Distrust a control that is much quicker than usual | With a cache, most honest passes are quick too. One replayed test among a thousand real ones does not show. |
| Demand that the control's output shows the failed test running | Turborepo and Nx replay the output too, and many jobs name no tests. |
| Give the control empty caches | It misses remote caches, and takes away installed tools. |
| Give it a tree that has never passed | That tree must be good, and must differ in the failed test's inputs. [The smallest edit fails a formatter](bugs/new-cached-control.md). |
| Wait for another change to pass that test | No such change may ever come, so a broken change could block the queue for good. |

The argument stands. The manual states the limit, and its remedy is one condition in the job.
