# GitHub, within its limits and without seeing it

GitHub could not be reached. Its limits below are from its documentation, not measured. All else was measured on the stand-in in
`tests/forge/github/`. That was written with the adapter, so a wrong belief about GitHub is in both. The schemas catch a wrong field
or type, not wrong behaviour. That is what `tollgate check` is for.

## The problem

At 350 pull requests an hour, half of the smallest quota is 7 REST calls and 7 GraphQL points for each, and 500 created items are 1.4.
The Gitea adapter makes more calls than that in a single look.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which API? | REST, or GraphQL | Both, since each has its own quota. One query reads a pull request whole, and is the only way to the review decision. Writes go by REST, as do rules and rights, where an unchanged reply is free. |
| How to answer `/merge`? | A comment, a reaction, or the check run | The check run, and a comment only for a refusal. Either of the others would make 700 items an hour, if check runs count. |
| Which commit was a `/merge` for? | The order of commits in the timeline; a check suite's age; what the gate has seen; the branch's activity | The first goes by dates that an author sets. The second is old if the commit was pushed elsewhere first. The third is lost in a failover. So a review of the head, or else the activity. A tie within one second is refused. |
| When was the gate connected? | The installation's age, or a mark of its own | An App may be installed long before, and every approval since would land. `connect` makes a label. |
| What does `squash` do? | Force-push the squash to the branch, or close | Close. A force push can dismiss approvals, and fails on a fork. |
| How does progress give way? | A fixed number of updates, or a share of the quota | A share, spread over the hour, read from GitHub's own headers. It survives a failover, and allows for other users of the quota. |
| The client | githubkit, gidgethub | gidgethub: small, and it fits aiohttp. It reports a secondary limit as a plain refusal, so the gate reads the headers itself. |

## An hour of `field`

`python -m benchmarks.github`: the third hour of seed 1, with 384 pull requests, on a real cluster of 3,000 fake workers. The machine had 32
shared cores, at a load of 15 to 35. Waits are in the workload's minutes, and include real delays times the speed.

| | 6 pushes a minute | No limit on pushes |
| --- | --- | --- |
| Speed of each run | 12, 20, 20 | 12, 20, 20 |
| Pushes for each pull request | 0.84, 0.85, 0.86 | 1.12, 1.07, 1.04 |
| Most pushes in a minute | 6, 6, 6 | 13, 12, 11 |
| From review to queue, p99 | 0.33, 0.47, 0.37 | 0.13, 0.24, 0.23 |
| From pass to landing, p50 | 0.39, 0.33, 0.33 | 0.14, 0.21, 0.18 |
| From pass to landing, p99 | 1.27, 1.32, 1.14 | 1.22, 1.11, 1.16 |
| From review to verdict, p99 | 84.9, 73.2, 72.3 | 74.3, 74.5, 85.7 |

The first pair seemed to show that pacing costs ten minutes on the p99. The later ones showed the same outlier without it: that figure
is the four slowest changes, and it can't resolve one minute. The two delays that pacing adds come to under half a minute.

In the busiest hour, with 493 pull requests, 461 items were created within an hour, the rest came late, and all ended rightly.

## What went wrong first

- **Talk.** Every comment cost a reading. With one remark on each pull request that was 5.0 GraphQL calls, and 2.2 about rights. Now webhooks and
  lists are sifted for what addresses the gate: 3.9 and 1.2, with three remarks.
- **The pace.** Pushes were spaced from their starts, with a margin of 3%. In one run at speed 20 the stand-in refused a seventh in a
  minute, and the gate tried again. A push now also waits from the end of the sixth before it.
- **A look at a neighbour.** Reading the pull request beneath a stack marked it as seen, so the sync would have skipped its approval if the
  webhook was lost. Such a reading no longer counts.
- **A 403** about someone's rights was read as "no", which would have withdrawn their change. It is an error now.
- **A test that could not fail.** With the placing of pushes removed, no test failed: the story used a force push, which the timeline does
  show. It now has a plain one too. The other ten checks in `tests/mutations/forge.py` were noticed at once.
- **The guide, at the real pace.** The stories run with the limit on pushes raised. Followed at 6 a minute, `check` failed with a 429,
  since `up`, the gate and `check` each pace only their own pushes. `check` now waits a minute and tries again. Together they can still ask for a seventh.
