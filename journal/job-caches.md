# Which caches outlast a job

## The problem

Up to 0.6.0, all of `~/.cache` and the repositories of Maven, Ivy and NuGet were shared. Those go by name, so a change could pass on what a failed one had installed. But a job that downloads everything anew is too slow to use.

## Options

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

## Wrong guesses

An independent, model-run tester found these.

- Maven also calls a copy from a `file:` repository in the tree a download. A second change then ran the first one's jar. The worker now reads the tree's `pom.xml` files for such repositories.
- The first filter of logins deleted each line whose key held a word such as `token`. That lost npm's scope `@tokens`, and left Cargo invalid TOML. It now blanks only values, in each file's own syntax.
- Go's build cache also holds the results of tests, under a key that leaves out what a test starts. A change that broke only such a script landed as `(cached)`. Those results now expire before each job that does not declare `selects_tests`. That costs such a job the tests of unchanged packages, and no compiling.
- "By content" is true of Go's modules and uv's downloads only while a version never changes. A job that publishes to a registry of its own breaks that, and is a known issue. Nothing in the cache tells such a registry from the machine's proxy.
