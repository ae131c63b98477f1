# Which caches outlast a job

**None does, unless the operator lists it.** A job reads the account's caches through its copy of the home, and what it adds ends with it.

## Why the shared caches went

Release 0.7.0 shared the caches that seemed to go by content, and lent the others to one job at a time after weeding them. Independent, model-run testers then got a wrong verdict out of Go, ccache, pip, uv, Cargo, Maven, npm and Bun, and more out of the lending itself (bugs [282](bugs/282-gos-shared-build-cache.md) to [286](bugs/286-cache-behind-two-links.md)). Each tool's key leaves out something that a tree controls. Builds of main read the same entries, so no control noticed.

| Option | Outcome |
| --- | --- |
| Weed more | Several of the finds were first mended that way. Each took a guess about one release of one tool, and Go's header and pip's settings leave no trace to weed by. |
| Keep only what a tree that landed wrote | Not built. In five of the finds, a harmless change that landed had filled the cache. |
| **Share nothing, and let jobs read the account's caches** | Chosen. A job has exactly what a fresh clone on that machine has. It deleted over 500 lines. |

Our wrong guess in 0.7.0 was that sharing nothing makes every build cold. The overlay that already protected the home also shows whatever one run by hand has left there.

A job that is not sealed used to have all of `~/.cache`, for the sake of locks. That is every job with Docker in reach, so it now gets a copy too. It runs alone on its host, and needs no lock against other jobs.

## What it costs

`experiments/cache_costs.py` ran three real projects as jobs, in each way by turns. These are the seconds of three runs each, after the run that filled the caches. They had four cores, which other work shared, so compare the columns only.

| Job | Cold | Warmed by hand | Listed |
| --- | --- | --- | --- |
| chi: `go test` of two tests | 31, 40, 38 | 3.1, 2.8, 2.7 | 1.3, 1.5, 1.6 |
| zlib: `configure` and `make test`, with ccache | 9.8, 9.8, 9.5 | 4.4, 4.3, 3.8 | 4.1, 4.4, 3.8 |
| Click: `uv pip install` of it, pytest, mypy and ruff from a near mirror, and one file of tests | 5.1, 4.9, 3.8 | 4.3, 3.6, 3.3 | 4.0, 3.7, 2.6 |

The listed column stands for 0.7.0, which shared these caches unasked. A cold Go job compiles the standard library, so it is the one that most needs warming. A warmed one still compiles the project's own packages, since Go's key has the checkout's path. A warmed cache also goes stale as main moves, which was not timed.

A job of `true` takes no longer than before. Its median over 20 runs was 417, 416 and 377 ms on those busy cores, against 446, 499 and 415 ms in 0.7.0. That includes the new search for [other clones](bugs/288-job-tests-the-operators-clone.md).

## The design of 0.7.0

The rest of this entry describes it. [The experiments](../experiments/README.md) say where its code is.

### The problem

Up to 0.6.0, all of `~/.cache` and the repositories of Maven, Ivy and NuGet were shared. Those go by name, so a change could pass on what a failed one had installed. But a job that downloads everything anew is too slow to use.

### Options

These were weighed on paper. Only the last was built.

| option | why not, or why |
| --- | --- |
| Share nothing | Every build is cold. |
| Keep what a tree that landed wrote | The worker seldom learns that, since one pass lands several changes. Main's own `mvn install` would also still serve a change that deletes that module. |
| Give each job a whole set of caches to itself | Nothing in the home would be a mount, but Go's and Cargo's caches would be filled and stored once for each worker. |
| **Share what goes by content, and lend the rest to one job at a time, weeded** | Chosen. |

A lent cache is an overlay on the account's own, so what the operator has put there stays in reach and is never changed. A job takes the first set that is free. So builds in turn are warm on any worker, and eight at once fill eight sets.

- **Gradle** goes by content, but asks for a lock through a loopback port, which does not reach a sealed neighbour. That is known from its use in containers, and was not reproduced here.
- **Maven** says of each file which repository it came from. Only releases from a server are kept.
- **pip and uv** keep the wheel of a local project under that project's path, which is the same for all of a worker's builds. Those are deleted.
- **Yarn 1** keeps a tarball of the tree under its name and version, and is no longer kept.

Second builds were tried under real Go, npm, pip and uv, in `tests/worker/test_tool_caches.py`, and under Cargo, Maven, Gradle, Bazel and ccache, in `large_tools.py`. None downloaded or compiled again.

### Wrong guesses

An independent, model-run tester found these. [A later reading](reading-against-documents-0.7.0.md) found more.

- Maven also calls a copy from a `file:` repository in the tree a download. A second change then ran the first one's jar. The worker now reads the tree's `pom.xml` files for such repositories.
- The first filter of logins deleted each line whose key held a word such as `token`. That lost npm's scope `@tokens`, and left Cargo invalid TOML. It now blanks only values, in each file's own syntax.
- Go's build cache also holds the results of tests, under a key that leaves out what a test starts. A change that broke only such a script landed as `(cached)`. Those results now expire before each job that does not declare `selects_tests`. That costs such a job the tests of unchanged packages, and no compiling.
- "By content" is true of Go's modules and uv's downloads only while a version never changes. A job that publishes to a registry of its own breaks that, as the next section shows.

### A job's own registry

Two jobs each served a package of one version on one port, and installed it. We had thought that four tools kept the first. All seven did, pip and npm only if the server allowed caching.

A job can't bind a port that a service of the machine has. So an address on this machine with no service was a job's, and whatever a cache has from there is weeded. A proxy of the machine on a loopback port stays warm. That needs the address on record:

| tool | where it has the address | outcome |
| --- | --- | --- |
| uv 0.14, npm | With each download | Fixed |
| Gradle 9.3 | In one database | Fixed. That database goes, so such a job asks for all metadata again. |
| Cargo | In each registry's `config.json` | Fixed. Its registries are now lent, and so stored once for each job that runs at a time. |
| Maven 3.8 | Nowhere, but it records the repository's id | Fixed if the tree gives that id's address. Keeping only known ids would leave every machine cold whose mirror is in Maven's global settings. |
| pip | Nowhere: the key is its hash | Left |
| Go 1.26 | Nowhere | Left |

For Go, we meant to keep only the modules that `go.sum` or the checksum database vouches for. But even with the module cache deleted, a second version with a new, broken file passed: the build cache remembers a module's files by its path.
`GODEBUG=goindex=0` ends that. The whole fix would thus cost every Go job a module cache for each worker, cold tools where the checksum database is off, and 2.7 times as long to load packages (`go list -deps` of `net/http`: 0.24 s against 0.09). It would still fail for a job that sets `GODEBUG`. So Go's own assumption, that a version never changes, is the gate's too.

## Logins in Gradle's init scripts

Hiding those scripts would take the team's mirror from every job. So strings that are given to a secret's name are blanked, as in the other files of settings, and Gradle 9.3 ran the result. A script is a program, so one that builds its login from parts is not found.
