# Asking the forge just before a push

The gate's push bypasses the forge's rules, so the gate has to apply them. In 0.2.0 it did so when a webhook or a sync told it to
look. An outside review of GitHub's documentation and public threads listed nine disagreements with GitHub, and in four of them a pull
request landed that GitHub would block. The widest was that GitHub never sends a webhook again, and sends none for a new rule or a new
conversation. The stand-in had hidden all nine, because it was written from the same beliefs as the gate.

## Where to ask

| Option | Outcome |
| --- | --- |
| More webhooks, and a faster sync | Rejected. The list of updated pull requests shows no checks, rules or threads, and any sync leaves a gap of its own length. |
| Ask when the build passes | Rejected. A pass can wait many minutes for the changes ahead of it. |
| Ask between the stored intent and the push | Chosen. It is the last step that can still be undone, and every landing passes it, so a failover needs no code of its own. |

Only the last was built. The answer is not stored. It sets two pauses that last for the term: `forge`, and `pull_request` for the changes
that are held. The planner proposes the landing again without those, so the changes ahead of them still land. A new leader at first
started the ten minutes again. It now [takes over the count](whose-fault.md#ten-minutes-took-fourteen).

- **Pending is not refused.** Before, a required check that was run again withdrew the change at once, and so rebuilt all behind it. A ruling now has three parts: refused, pending and unjudged.
- **A rule that can't be judged pauses.** Before, it withdrew every queued pull request. One new default in GitHub's rulesets would have emptied the queue.
- **One unreadable pull request, or an outage?** If a batch fails, each is read by itself. If none can be read, up to three other open pull requests decide.
  The first version asked only those that the leader already knew. A new leader that could not list any would then have withdrawn the queue, twenty at a time.
- **Twenty in a push.** GitHub stops a query after ten seconds, and a longer question widens the window. At six pushes a minute, twenty is far above the 350 an hour that are needed.
- **Its own connections.** A new leader has hundreds of readings waiting for four connections, so the question has twenty others.

## What a null means

GraphQL answers with data and errors together. The gate used to drop the whole reply. Taking the data as it is would be worse, since
a null rule reads as no rule, and a null pull request as a deleted one. So each null has a meaning:

| Null | Taken as |
| --- | --- |
| From an error that may pass | This pull request is unreadable for now. |
| A check, or its App where the rule names one | Unknown, so the checks are read by REST, which shows both. |
| An entry of the timeline, on Gitea too | A possible `/cancel`. It voids the requests before it, and a new `/merge` mends that. |
| A conversation | Pending, if they must be resolved. |
| An actor on a push list | Not read at all. It could be a private App or a hidden team, so the list comes from REST. |
| The branch's protection | An error. |

The first tests of forbidden fields passed without testing anything: graphql-core ignored the stand-in's hook, since it was a bound method. Another test, which
expected a withdrawal, showed that. They now assert that the fault was met.

## Where the sources are unclear

- Runs of one name must all pass, by check suite. One thread says that the latest wins. The safe side costs a re-run of a cancelled workflow.
- GitHub says that "pending or rejected" reviews on a pull request with the same head block a merge. The gate applies only the rejected ones.
  Otherwise a branch that is also proposed for a release would wait for a second approval.
- The documentation ties the extra approval to Copilot, and some threads to any commit with no account. The gate counts for Copilot, and leaves the rest to the review decision.
- Classic required checks are reported, and do not stop queueing. If the reports of GH006 are wrong, nothing is lost. If they are right, the gate pauses with its passes kept.
- A commit status names its App only by a login, and a private App's id can't be looked up from that. Such a check waits, and `connect` gives the remedy.

## Cost

`python -m benchmarks.github --speed 12`, one run on 3 cores of a busy machine: 384 pull requests in an hour, on the stand-in. The figures for 0.2.0 are from that release's own run.

| | 0.2.0 | Now | GitHub's limit |
| --- | --- | --- | --- |
| REST calls for each pull request, and how many are free | 11.1, 1.7 | 13.5, 2.3 | |
| Most of the REST quota used in an hour | 44% | 49% | 5,000 |
| GraphQL calls for each pull request | 4.1 | 4.1 | |
| Most of the GraphQL quota used in an hour | 17% | 17% | 5,000 |
| Most items created in an hour | 384 | 384 | 500 |
| Most pushes in a minute | 6 | 6 | 6 |

There were 56 questions, about a median of 4 pull requests. The new REST calls ask for rights again, and for the time of the head's push, which
shows whether GitHub has moved a review. Updates of position gave way to them. At 50% the first status of a change comes late too, so that margin is thin.

The question takes one query and then two rounds of REST calls. With guessed delays of 0.4 s and 0.1 s, that is 0.62 s for one pull request, 0.65 s for five and
0.79 s for twenty. A classic rule, a private App's check or a list of over 100 entries adds rounds. On a real Gitea on loopback, in the tests,
the median was 0.23 s for one (34 landings, at most 0.68 s), and one landing of six took 0.47 s.

## A fork's LFS content

Gitea's button links the fork's objects to the base repository inside the server, and no API call does that. So the gate downloads and uploads them, before
it queues the change, since the build reads from the origin. It copies from every new commit, and only once the pull request may merge. An object that the fork lacks too is left for the
build to report, because a file may only look like a pointer. A private fork on Gitea is closed to the gate's account until its owner shares it, so there the gate does less than the button.
