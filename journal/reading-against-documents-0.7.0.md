# The new code of 0.7.0, read against what it relies on

An independent, model-run tester, who wrote none of the code, read the changes since 0.6.0. A find counted once a real program showed it, or a document said the opposite of the code. The reading took under an hour, so it went by what could give a wrong answer first.

## Finds

Six of the eleven could land a broken change, and all six were in the caches. The common mistake was to take a tool's word that its cache goes by content.

| find | worst outcome | shown by | now |
| --- | --- | --- | --- |
| [Uv keeps a wheel from `--find-links` under its version](bugs/new-uv-keeps-a-folders-wheel.md) | A broken change lands | uv 0.14.1 | Fixed |
| [Npm prefers its copy of a tarball in the tree](bugs/new-npm-keeps-the-trees-tarball.md) | The same | npm 11.19 | Fixed |
| [So does Bun](bugs/new-bun-keeps-the-trees-tarball.md) | The same | Bun 1.3.11 | Fixed |
| [Ccache and sccache miss a new header](bugs/new-compiler-cache-misses-a-header.md) | The same | ccache 4.14, sccache 0.11 | Fixed |
| [A newer Maven records a repository in another form](bugs/new-maven-hashes-the-repository.md) | The same | Its resolver's source | Fixed |
| Go misses an edit of a C header outside the package's folder | The same | Go 1.26.3, and `go help cache` | Open |
| [Several servers of sccache had one folder](bugs/new-sccache-servers-share-a-folder.md) | A good change fails | Its manual | Fixed |
| [A lent cache was used again after a crash](bugs/new-lent-cache-outlives-a-crash.md) | The same | Linux's page on overlays | Fixed |
| [A job's keepalives never left the machine](bugs/new-keepalives-never-leave.md) | A good change hangs | A job between namespaces | Fixed, at the machine's own pace |
| [A job could not reach a link-local address](bugs/new-link-local-address-refused.md) | No job resolves names | The same | Fixed |
| Pnpm never uses the store that is kept for it | Cold builds | pnpm 10.33, and its page on `storeDir` | Open |

Each open one has a strict expected failure, a tested remedy, and a row in [the known issues](../docs/reference/known-issues.md#sandboxes-caches-and-logs). Sccache's manual also says that it may miss a file which a procedural macro of Rust reads. That was not tried, and is now a stated limit.

### Why two stay open

These options were weighed on paper.

| for Go | why not |
| --- | --- |
| Put the tree's id in `CGO_CPPFLAGS` for every job | It works, and is the remedy. But each job with cgo on would compile all its C again, though few have such a header. |
| Put a hash of the tree's C files there | It would guess which files those are, and miss one that the job generates. |
| Do it only if the tree imports `"C"` | Each job would begin with a search of all its Go files. |

Pnpm wants a store from which it can hard-link, and a sealed job's home is another mount than its checkout. So it chose `/.pnpm-store`, which ends with the job. The worker could name the store in a variable, but that would also overrule a tree's own setting.

## What held

| code | read against | outcome |
| --- | --- | --- |
| The base that shows every file, `paths`, the jobs file, tries, failed commits, old verdicts on the origin, checkouts, merges and landings | Git 2.56.0 | The 389 tests of those parts pass. Those of `paths` compare with git's own matching. |
| The watch of signals | Linux's `include/trace/events/signal.h` | The order of the arguments, and the two values that stand for no facts, are as the programs take them. |
| Bubblewrap's options | Its manual, on the options for mounts and for locking down | Capabilities are dropped and added in the order given, which the command relies on. |
| Overlays | Linux's `overlayfs.rst`, from "Sharing and copying layers" on | No two mounts share an upper folder. That page calls a change to the machine's files during a job undefined, though never a crash. The manual lists that limit. |
| Batches of writes to etcd | `checkTxnRequest`, in copies of etcd's source | A nested transaction gets 128 operations less the outer one's. A batch of 100 leaves each 28, and only renewals of leases are batched. |
| Pip, and uv with a wheel's own path or with a source archive | The real programs, and uv's page on caching | The second job got its own package. |
| Pnpm with a tarball in the tree | The real program, with its store kept | It notices the new tarball. |
| Maven's pruning | Maven 3.9.16 | Its two tests in `large_tools.py` pass. |

## Read, but against no document

The tester found nothing in these by its own knowledge, which is weaker evidence:

- netlink, the relay, the list of services, and the joining of namespaces;
- the pytest plugin's hooks;
- the SQLite engine, and the moving of old rows;
- the forges' code, against a running server. [A second reader](#the-forges) compared it with their documents.

## Not read

- No older kernel or bubblewrap was run. The ordinary account was a mapped user in a namespace, and only in the tests of the network.
- The caches of Bazel, Gradle, Cargo and Yarn were not tried, nor read against their manuals.
- The masking of secrets, the planning of mounts in `sandbox/mounts.py`, the endings on the origin, and the CI's tracker.

## The forges

A second independent, model-run reader compared the new forge code with GitHub's REST, GraphQL and webhook schemas, its pages on locked conversations and secondary rate limits, and Gitea's source for comments, references, pull requests and Actions runs. Those copies of Gitea were of mixed releases, and none was confirmed to be 1.25. Nothing was run.

The new label fields, the check runs' states, the limits on created content, and Gitea's `total_count` of jobs matched. In Gitea, a mention from another pull request does move a pull request's date. The reader found nothing that lands a change without clearance or loses an approval or a cancellation. There were three finds.

1. On a locked conversation, GitHub says that only people with write access, owners and collaborators can comment, and Renovate's issue 6215 shows an App getting 403. The gate's comment about jobs that don't vote precedes the final check run, so that refusal keeps a landed pull request from turning green or, after a squash, being closed. That comment and the answers to `/try` are retried every 15 seconds, and each attempt counts towards the gate's allowance of 500 created items an hour. Three such pull requests can exhaust it, delaying everyone's comments and new check runs.
2. GitHub sends `labeled` and `unlabeled` events, but the gate ignores them for a class's label. A pull request that waits in a full class keeps waiting after that label is removed, until its turn or another reading.
3. Gitea's `DeleteRun` removes a run and keeps its statuses, and its API answers 404 alike for deleted, foreign and future ids. If no webhook named a deleted run, the gate's search can pass the newest id and never end. The pass then stays "running", and later searches start too high.

The store has no new SQLite statement, so SQLite's documents were not opened. The reader did not check the history's SQL, etcd, Jenkins's API or most of `ci/`, and only partly read the rules for returning pull requests.

All three stay open. `tests/forge/test_open_bugs.py` shows the gate's side of each, as a strict expected failure.
