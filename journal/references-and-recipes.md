# Generated references, and recipes that run

**Problem.** A key was described in up to three places: `base/config.py`, the file that `init` writes, and the reference page. The page only named most keys, and five options had no description at all. Only Go, Gradle and Bazel had a recipe, and only for the quarantine.

## Where a description is written

| Option | Why, or why not |
| --- | --- |
| `Meta(description=...)` on each field | The annotated file would have to be generated too, with its examples and its order. |
| The comment above each key in the annotated file | **Chosen.** An operator reads that file first. The types and defaults still come from the code, so they can't drift. |

The comments in `base/config.py` stay, and give a developer the reason for a default. The table of the API's requests is written for the page, since the routes' summaries are too terse. A test compares its paths and fields with `/openapi.json`. The old page lacked `held_since`, most fields, the requests of sign-in and the prefix `/gates/NAME`.

## The recipes

- **Pytest shards by a hash of the test's id,** in five lines of `conftest.py`. That needs no plugin, and a test stays in its shard from tree to tree. `pytest-split` was not tried.
- **Cargo and Bazel skip the other shards' tests,** and don't list their own. A test that the listing misses then runs in every shard, and not in none.
- **npm means Jest.** Vitest and Node's own runner have no recipe.
- **Bazel ran only as release 7.7,** with `--noenable_bzlmod`, since later releases download modules, and the machine had no internet.

Each recipe runs twice. On a worker, all four tests of a sample are broken, and the two shards together must name each exactly once. On a gate with two workers, a good change lands, a broken one fails by its test's name, and the same break lands once that test is quarantined.

| Recipe | Seconds on a gate | Where it runs |
| --- | --- | --- |
| pytest | 46 | The suite |
| Go | 72 | The suite |
| npm | 106 | The suite |
| Cargo | 41 | `tests/worker/large_tools.py` |
| Bazel | 263 | The same |
| Gradle | 407 | The same |

Those are single runs, three at a time, on a machine of 32 cores with a load of about 100.

The recipes themselves needed no mending. Every first failure came from how a tool was installed. Jest and JUnit's jars were under `/tmp`, which a sealed job can't read. Conda's Bazel needs its own Java, and `LD_LIBRARY_PATH` once its output folder is moved.
