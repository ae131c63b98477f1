# New submodule commits and LFS objects are confirmed with their server

## Problem

An outside review landed a change whose submodule commit had been deleted from its server. The leader had fetched it for an earlier build, and served it from
its clone. Main could then not be cloned. LFS objects had the same fault, and cells and machines cache both too.

## Options

The losers were ruled out on paper.

| option | why not, or why |
| --- | --- |
| Let the caches expire | A short life refetches all that main needs, and stops every build in an outage. A long one leaves the fault. |
| Confirm every submodule in every build | Every change would depend on every host, and would fail for a commit that main itself names. |
| Confirm just before the push | It leaves the smallest gap. But a verdict needs a failed build, so the core would have to void a pass, and landings would wait for other hosts. |
| **Confirm what the tree adds to its base, before the job and after a pass** | A build that adds nothing asks nothing, and a miss takes the usual path of an unbuildable tree. |

The first check saves three whole runs on a change that is already hopeless. The second covers the run itself, and waits for a server that is down, so that an
outage does not cost the pass.

Git asks no server for a commit that it has. So the leader fetches the branches and tags, and is content if one of them holds the commit. Otherwise it asks for
the commit alone, from an empty repository. A commit that only `refs/pull/*` holds therefore still lands, as `git submodule update` would get it.

The answer is empty, and no cache keeps an empty answer. A time in the question, as tags have, would have needed the worker's clock.

## Left open

- Content that is dropped between a pass and its landing still lands. So does content that is dropped a moment after.
- LFS objects inside a submodule are not confirmed. The base does not say which of them are new, and a large submodule would cost hundreds of requests a build.
- Each shard asks for itself. Questions that overlap share one request to the server.
