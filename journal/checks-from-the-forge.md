# Reading a CI's results from the forge

## The problem

With `[ci]`, a build passes when its named checks have passed. A forge's own summary can't be used for that. It shows only the latest result of each name, so a rerun hides a failure, and it counts a skipped job as good enough.

## What the forges report

Gitea's rows were seen on 1.25.5, with a stand-in for its runner. GitHub's come from its published schemas, its documents and its users' reports.

| Case | What is reported |
| --- | --- |
| Gitea Actions skips a job | `skipped`. The source of an older release has `success`, with the description "Has been skipped". |
| Gitea Actions cancels a job | `failure`, with "Has been cancelled". Taken at its word, that would blame a change. |
| Who wrote a status of Gitea Actions | The API gives no creator, as for a deleted account. The webhook says `gitea-actions`. We expected that name in both. |
| Any other state on Gitea | It stores any word, even `bogus`. |
| Gitea's order of statuses | By whole seconds, unless asked. `sort=leastindex` gives the newest first, despite its name. |
| GitHub Actions skips a job | The conclusion `skipped`, which GitHub's own rules take for a pass. |
| A job on GitHub that `needs` others | No check run until those have ended. |
| A job on GitHub that runs out of time | `cancelled` |
| A rerun on GitHub | Users disagree on whether the first check run is still listed. The workflow's run keeps its id, and its `run_attempt` rises. |

So only `success` passes, only `failure` fails, and every other ending loses the build. A status counts as Gitea Actions' if it has no creator and links to a job.

## Options

| Option | Outcome |
| --- | --- |
| Believe webhooks | It costs no calls. But a new leader would hear only the rerun's pass. |
| Read the commit's history at each webhook | Right, but on GitHub it costs two or three calls for each event of each check. |
| Let a webhook start or fail a check, and pass it only by a reading | Chosen. The reading waits until every named check is said to have passed. |

A failed build then costs no call. A pass costs one on Gitea, and with its Actions also a listing of the commit's runs and of the jobs of those that have not passed. It costs two on GitHub and three with GitHub Actions, and one more for each further page. Polling every `sync_seconds` makes up for lost webhooks.
On GitHub an unchanged reply costs no quota, polls keep to two builds a second, and they stop once minor calls have used their share of the hour.

The first ending other than a pass stands for good. That is not enough for a final job that sums up the others: someone can rerun a failed shard, and the final job then passes at what may be its own first try.
So with GitHub Actions a pass counts only from the first attempt of a run that a push to the gate's branch started. That also settles the doubt about reruns, and is why the App needs the permission for Actions.
With Gitea Actions, a pass does not count once any job of that run has been run again after not passing.

## What is left

- A GitHub App may overwrite a failed check run with a pass. The gate remembers the failure if a webhook or a poll showed it, and otherwise can't know. GitHub's log of failed deliveries would tell, but
  at one call for every check of every pull request, in the way of a new leader's start. Commit statuses and GitHub Actions have no such gap.
- Every workflow of a repository reports as the same account. Whoever can push a workflow can report on any commit.
- Gitea 1.25 has no call to cancel a run. The call of later releases is made as their pull request describes it, and has not met a real one.
- Statuses name no tests, so blame has only the check's name to go by.
