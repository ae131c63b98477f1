# The forge bridge reads facts, and keeps none

**Partly superseded** by [whose-commit](whose-commit.md). The bridge now does remember whose commit is whose, and which requests are spent.

## The problem

A pull request and the queue must agree though webhooks are lost, repeated or late, and though the leader can die
between any two calls. The worst mistake is to land a commit that nobody approved.

## Options

| Option | Outcome |
| --- | --- |
| Act on each webhook's contents | Not built. A review's webhook does not name the commit (reported, not tried here). A lost one needs a second code path anyway. |
| Keep a table of pull requests in the store | Not built. It is a second record that must agree with the first, and with Gitea. |
| Take a webhook as a hint, read the pull request, and make the queue agree | Chosen. The sync, the start of a term and a webhook all run the same function. |

What has to be remembered hangs on things that already last. An approval's key holds the id of its review or
comment, so the gate's record says which are spent. Each comment opens with a marker, so the pull request says what
has been told. The webhook's creation time says when the gate arrived: without that, connecting a gate would at once
merge every pull request that was ever approved and left open.

## What Gitea 1.25.5 does

All were seen on a real server, unless they cite its source.

| Finding | So |
| --- | --- |
| A pull request's head moves at once. Its `updated_at` and its timeline follow a moment later. A force push deletes the earlier pushes from the timeline. | "The head when the comment was written" can't be read off. `/merge` counts only if the last recorded push is the head's and comes before the comment. |
| Anyone who may write can edit another's comment, and it keeps its author. | An edited `/merge` is void. |
| A status of `warning` meets a required check. | "Likely to fail" once used it, and so unlocked the merge button for just the changes that would break main. It is `pending` now. |
| Someone who may write through a team has the permission `none`, since a team's rights are given by section. Only a member or an owner may see into a team: others get 403 or 404. | At first no such approval counted. The gate now asks the teams that may write code, and names those that it can't see into. |
| A protected file stops even an allowed push. | One such pull request would pass its build and then pause the queue. It is not queued. |
| Patterns have `{a,b}` and escapes, and in a file's pattern `*` stops at dots and slashes. | `fnmatch` held such pull requests for ever. Twelve patterns and states were put to Gitea's own merge button. |
| A token without the `issue` scope passes every call that `connect` made. | `connect` probes the scopes. |
| Only a repository's administrators may ask for someone's permission or read the branch's rules. | The gate's account must be one. |
| An empty timeline or list of statuses is `null`. In Gitea's source, the timeline is filtered after it is paged. | It is read whole. The tests run with a page limit of 5. |
| Later source treats a request without a page as one for page 1, so a timeline would end at 30 entries. | On any version but 1.25, it is read in pages, until four in a row are empty. No later server was at hand to try. |
| A private repository answers 404 to a token that has lost its access. | A 404 for a pull request counts as its deletion only if the repository still answers. Otherwise one slip in the settings would empty the queue. |
| A push costs about 0.2 s for each ref: 1.0 s for one, 6 s for 20, 19 s for 100. | At that rate a landing that deletes 300 pins would time out. A push's deadline now grows with its refs. |

## What went wrong first

- **Stacks.** The first version relied on approvals being seen in the order they were given. With all webhooks lost,
  a stack of seven approved from the bottom had its sixth layer queued first. That took the five below along, and
  under `squash` they never ended as merged. Sorting by time would have fixed the test but not a reviewer who starts
  at the top. Now a pull request waits until the one beneath it is queued.
- **Credit.** With automatic detection on, Gitea marked 89 of 94 merges before the gate did, in the name of the
  repository's owner. It goes by the merge commit's address: with `committer_email` set to the account's, all 94 were
  the gate's. Detection stays on, since by Gitea's source it would otherwise recompute the diff against a main that
  already has the change. Even so, 2 of 94 merged pull requests showed no changed files afterwards, and none under
  `squash`: see below.
- **One at a time.** It kept approvals in exact order, but a withdrawal would have waited behind every ending of a
  burst. Now four are looked at side by side, endings after webhooks, and a closed one costs fewer calls.

| 100 pull requests, leader killed halfway; merge, squash | One at a time | Four at a time |
| --- | --- | --- |
| 90 approvals at once, until all are queued | 91 s, 91 s | 66 s, 70 s |
| From the last verdict until all are told | 67 s, 84 s | 37 s, 47 s |
| From one review to its status, worst of 10 | 3.2 s, 3.1 s | 4.8 s, 3.7 s |
| Pull requests with exactly one verdict comment | 100, 100 | 100, 100 |

One run of each, on 32 shared cores: at a load of about 45 on the left and 70 on the right, so the columns compare
only roughly.
- **Retries waited for a sync.** On a crowded machine, an approved pull request was once never queued, in a test that sets
  `sync_seconds` to an hour. At the default, a lost webhook costs 5 s. Twenty more approvals beside 20 busy loops on four cores
  were all queued, so the cause is not known. There were two candidates, and both are closed. One failed call, at the start or in a
  look at a pull request, was tried again only at the next sync: now it is within 15 s. And Gitea gives a webhook one try of 5 s:
  the tests' Gitea now waits longer.

## Merged, with no changed files

After each push to main, Gitea checks every open pull request (`services/pull/check.go`). It first asks whether the head
is in main, then fetches main again and stores the merge base. If the next landing falls between the two, and its hook has not
yet asked for a new check, the stored base is the head itself. Gitea shows a merged pull request's files from that base.
Holding the check between its two steps, with a wrapper around Gitea's `git`, and moving main gave just that: the base
was the head, and there were no files.

| Way out | Why not |
| --- | --- |
| Mark it merged before the push | Gitea takes only a commit that is on the branch. |
| Repair the base afterwards | No call sets it, and any new check finds the same one. |
| Land only when Gitea has finished checking | Each landing starts a check of every open pull request, so landings would go at the forge's pace. |

So it stays, as a stated limit. Only the display is wrong.

## What was read

In Gitea's source, at the versions to hand, which were not all 1.25: `services/pull/check.go`, the branch rules in `merge.go`
and `commit_status.go`, the API's status, dependency and timeline handlers, its paging helper and team guard, the combining of
states, and the file patterns. From its documentation: paging. Where source and server could differ, the server was asked.

No rate limit was found in the API. Any refusal, such as a proxy's 429, is shown and tried again at the next sync. A redirect is not
followed, and its message names the new address. A repository without an issue tracker works.

## Statuses

Gitea keeps every status. Setting each position at each landing costs 80,200 statuses for a queue of 400. Setting
one again only when it is off by a fifth cost 8,293 (`tests/forge/test_ticker.py`). The runs above set 5 or 6 for
each pull request.

## Removing the forges' checks

Every entry of `tests/mutations/forge.py` has been run once, on the test that it names. Of the first 74, two went unnoticed, one only crashed the gate, and one changed only a message.
Three of the entries that were then added for later tests went unnoticed too. Webhooks cover one of those checks while the gate is up, so its entry names a test with the gate down.
Another check, that a late `/cancel` inside a top is not confirmed, has no test that notices it. The others have new tests, or a corrected entry, and are noticed.

## What a pull request cost before the work on GitHub's points

These are three runs of `python -m experiments.pull_requests --count 6` on 32 AMD EPYC cores, with a job that takes no time.
Each pull request is pushed to once. GitHub is a stand-in with guessed delays.

| | Gitea 1.25 on loopback | GitHub's stand-in |
| --- | --- | --- |
| API calls | 114-115 | 9.3 queries and 12.0-12.5 REST calls |
| From the review to `Merged as`, median | 3.3-3.7 s | 3.9 s |
