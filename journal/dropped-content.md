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

## Asking once more before the push

A pass may wait for hours behind a slow change or a pause, and content that was dropped meanwhile still landed. So the third option was added after all, in its cheapest form.
The open question was how the leader learns what a tree adds. The losers were again ruled out on paper.

| option | why not, or why |
| --- | --- |
| The leader compares the trees | It would repeat the worker's logic for attributes, `fetchexclude` and nested submodules, and cost every landing a diff. |
| The worker reports the list with its result | Each build of a deep chain would store the pointers of all the changes ahead of it. |
| Passes that add content expire | It costs a whole run where one request would do. |
| **The worker names its tree when it confirms after a pass** | The leader already gets those questions, and only has to keep them. A repository with no such content pays nothing. |

The leader asks again what a tree needs and the tree before it does not, unless the pass is under a second old. If a server says that something is gone, the candidate
is voided, and its next build takes the usual path. So a passing 404 at that very moment costs a run, and blames nobody. A server that is down has not said so, and the landing goes ahead.
The lists are saved every two seconds in one row of the store, so a new leader has them.

Going ahead without an answer, saving the lists late, and leaving out submodules' LFS objects each let such content land. [072](bugs/072-dropped-content-lands.md) has what replaced them.

## Left open

- Content still lands if it is dropped between that last question and the push.
- Each shard asks for itself. Questions that overlap share one request to the server.
