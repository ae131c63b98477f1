# What the bridge remembers

**Partly superseded** by [blind-spells](blind-spells.md). The rows in the store remain. Where the forge's history may have a hole, the gate now asks a person.

The bridge was [built to keep no facts](forge.md): each look judged a pull request from what the forge showed then. Independent, model-run testers broke that in
two ways. A stack's top landed a refused commit once the bottom had moved on, and a request that had been overtaken or taken back counted again. In both, the forge no longer
showed what mattered. The options below were weighed by reading the forges' source and schemas. Only the chosen ones were built.

## Whose commit is it?

| Option | Outcome |
| --- | --- |
| Read past heads from each timeline, at every leader's start | Rejected. Gitea erases earlier pushes at a force push, GitHub lists no plain push, and closed pull requests are too many to read. |
| List `refs/pull/*/head` with git | Rejected. It has only the last head of each. |
| Ask the forge which pull requests hold a commit | Rejected. Gitea answers only for merged ones, and GitHub forgets a commit that was forced away. |
| Rows in the store, by commit, that only grow | Chosen. A row only says where to look. The other pull request is read anew for each decision. |

The rows name both the pull requests that had a commit as their head and all that held it. The second list covers a head that came and went unseen, and a top on
a middle commit. It is weaker evidence, so it counts only for an older pull request that is open for main or was refused. Otherwise one that was opened against the wrong branch and closed
would hold up every commit that it listed.

Heads that came and went unseen are [read from the log of pushes](bugs/new-heads-that-came-and-went.md). A stored date says up to when every head is known. A new leader, or a restored store, lists what has changed since. Each approval and each landing waits for a listing that began after it.

**The way out.** A command such as `/merge including #12` was rejected. It is a new feature, and an author who may write could use it to land what a reviewer had refused. A rebase gives
the commits new ids and needs a new approval, and an admin can approve any commit.

## Which requests are spent?

| Option | Outcome |
| --- | --- |
| Send every request as an approval, as before | It missed those that met an obstacle or were read late. |
| Compare each request's time with the ending's | Not enough alone. A forge's times are whole seconds, and people and scripts answer an ending at once. |
| Take the gate's own comment on an ending as the mark | Rejected. It costs a created item for each withdrawal on GitHub, can be deleted, and does not exist in a dry run. |
| Store the spent requests before the ending is told | Chosen. The clocks only decide which of the requests that are there by then came clearly later. |

Each reply's `Date` bounds the difference between the two clocks, and the bounds of many replies are intersected. A restore may lose the rows. The ending is on the origin, so the
requests before it are found again by their times.
For a request that was still waiting there is no ending. So the gate's answer to a `/cancel`, like its refusal of a `/merge`, names the requests, and it reads those answers back.

## What it cost

`python -m experiments.pull_requests --count 6` ran on 0.3.0 and on commit 483a8ba, alternately, on an otherwise idle machine with 32 AMD EPYC cores. Each cell has all three runs.

| For each pull request | 0.3.0 | 483a8ba |
| --- | --- | --- |
| Gitea: API calls | 51, 52, 49 | 91, 91, 91 |
| Gitea: median from the review to the queue, s | 1.16, 1.21, 1.14 | 1.30, 1.32, 1.25 |
| Gitea: median from the review to `Merged as`, s | 2.65, 2.56, 2.86 | 2.99, 3.03, 2.98 |
| GitHub's stand-in: queries | 4.0, 4.0, 4.0 | 8.3, 8.3, 8.3 |
| GitHub's stand-in: REST calls, of which 4.8 are free | 8.3, 8.3, 8.3 | 9.2, 9.5, 9.3 |
| GitHub's stand-in: median from the review to the queue, s | 1.00, 0.97, 1.09 | 1.47, 1.47, 1.64 |
| GitHub's stand-in: median from the review to `Merged as`, s | 2.32, 2.28, 2.48 | 3.28, 3.29, 3.61 |

The slowest single pull request took 3.6 s before, and 4.1 s after.

`python -m benchmarks.github --speed 12` ran once, on 8 shared cores. Each of its 384 pull requests took 7.3 queries and 16.7 REST calls, of which 3.2 were free. The run of 0.3.0 had 4.1, 13.5 and 2.3.
The busiest hour used 33% of the GraphQL quota, against 17%, and 37% of the REST quota, against 49%. The REST calls are spread over a longer queue, which took 160 minutes to drain. The question before a push takes
1.1 to 1.4 s, against 0.6 to 0.8 s. An earlier attempt had been cut off by its time limit. That was no hang: the longer waits for verdicts make the run last 15 real minutes.

## What a second tester broke

An independent, model-run tester attacked the first version on a real Gitea. Each find has a test in `tests/forge/`.

| Find | Cause, and the repair |
| --- | --- |
| A refused, closed bottom was cleared when its branch was used again | Gitea gives a closed pull request its branch's present head. The gate now reads `refs/pull/N/head`. |
| A closed one whose target branch was deleted held up its successor for good | Gitea answers 500 for its commits. For a closed one the heads are now enough. |
| A refused bottom was cleared by a merge into an unprotected branch | Any merge counted. |
| The top of a split pull request landed the unapproved bottom | The bottom had once held the top's head, and so counted as above it for good. Its present commits now decide. |
| A restore took back a deleted `/cancel` | Only the rows knew of it. |
| A `/cancel` on a twin was ignored, unless that twin had joined a queued change | It is now applied to each twin's own requests. |
| A `/merge` on a doomed top was answered as queued, and then spent | A failure for a parent now spends only what came before that parent's ending. |
| Two that had merged each other waited for good | Either may now go once the other is ready. |
| A `/merge` of a new head was refused for good after a slow reading | The head was older than the timeline. It is now read again. |

The extra listings also took the tests of GitHub's rules past the stand-in's limit of calls in a minute, which the gate had never counted. Queries now go at an even pace.

## A merge by hand

The forge's word "merged" used to clear a pull request's commits. But [any writer can set that mark](bugs/192-marked-as-merged.md), and [a squash may be meant to keep the commits out](bugs/191-cancelled-then-squashed.md). Git must now bear the mark out, and no objection may stand.
