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

A failed build then costs no call, except on GitHub Actions. A pass costs one on Gitea, and with its Actions also a listing of the commit's runs and of their jobs. It costs two on GitHub and three with GitHub Actions, and one more for each further page. Polling every `sync_seconds` makes up for lost webhooks.
On GitHub an unchanged reply costs no quota, polls keep to two builds a second, and [only a few go on](bugs/187-passed-build-waits.md) once minor calls have used their share of the hour.

The first ending other than a pass stands for good. That is not enough for a final job that sums up the others: someone can rerun a failed shard, and the final job then passes at what may be its own first try.
So with GitHub Actions a pass counts only from the first attempt of a run that a push to the gate's branch started. That also settles the doubt about reruns, and is why the App needs the permission for Actions.
With Gitea Actions, a pass does not count once any job of that run has been run again after not passing.

## One check, one run

The first version passed a check when nothing in sight spoke against it, and [gave three false passes](bugs/new-second-run-of-a-check.md). In each, another run of the check was out of sight. The rule is now that a check stands for one run, unless the
forge lists them all, and that a source which could hide a run passes nothing. The build is lost, with the remedy in its note.

| Source | Chosen | Dropped, on paper |
| --- | --- | --- |
| A plain status | It must begin and pass under one link. | Waiting for an ending under each link. That misses a third job that is still queued. And Buildbot's reporter writes `pending` for a run whose worker died, so the wait would last until the timeout. |
| Gitea 1.25's Actions, whose runs only an owner may list | The commit's workflow files are read, and at most one may be able to write the status. That costs a listing for each reading that shows a pass, and one fetch of each version of a file. | An owner's token, which could also lift main's protection. Counting webhooks, since a lost one leaves no gap. |
| A check run of a GitHub App other than Actions | It passes only with `check_runs_are_final`. | Trusting a leader that saw the run begin, since the failure's webhook can still be lost. GitHub's log of deliveries, which may lag by minutes. |
| `POST /v1/checks` | Each report must name its `run`, and only the first that began can pass. Guessing from links and times [let two runs pass as one](bugs/183-pass-by-one-of-two-runs.md). | An attempt number, which two jobs of a matrix share. Refusing every second `running`, which a repeated request sends. |

The cost falls on two sound set-ups, and the note names the remedy of each. One is an App that never overwrites a check run. The other is a CI, other than Jenkins, whose link moves as its job starts: it must report by `POST /v1/checks`.
A CI that writes `pending` twice with no link [loses every build](bugs/new-two-pendings-with-no-link.md).

### Jenkins's two links

Jenkins links first to its queue and then to its run. We took any rule on the shape of links for a guess, and added a setting that allowed two. With it, two jobs of one name looked like one until both had ended.
The source of its GitHub, Gitea and display-URL plugins shows that no guess is needed. A queued run links to its job, as in `job/NAME/display/redirect`, and a begun one to `job/NAME/7/display/redirect`. So a link does not count if another is
that very link with a run's number put in, and the setting is gone. Another job's queue, another job's run and the same job's second run all still count. Dropping any number from any link was rejected, since other systems link a pipeline and one of its jobs in that way.
Such histories were played to a real Gitea. Jenkins itself was not run.

### The run that has not reported

Say that two jobs share a name, and the CI starts the second after the first has passed. At the pass, the gate has seen exactly what one sound job sends. A rule that refuses this refuses every CI, and no wait is long enough for every queue.
So the gate looks before and after. `check` reads its builds again ten seconds after the last has ended. A leader keeps its last 10,000 builds, and if a webhook or a request brings a failure, or another run's pass, for one that passed,
it [voids that build](bugs/177-late-failure-voids-nothing.md), pauses and names the check. It also [reads the forge again](bugs/178-late-failure-unheard.md), before the landing and after it. Such a CI does that on every build, so the first good change should give it away.

Only an ending pauses, since webhooks of starts come late and out of order. Only a build that passed does, since people often rerun all jobs of one that failed. A rerun by hand of a passed build can cost a needless pause.

A run that never said that it began can't pass, so a rerun after its unheard failure is still the build's only chance. The manual's script runs no test until its start is on record.

## What is left

- Every workflow of a repository reports as the same account. Whoever can push a workflow can fail a check on any commit. A pass needs a job of the gate's own run, though on GitHub the gate knows that only by the check run's suite.
- Gitea 1.25 has no call to cancel a run. The call of later releases is made as their pull request describes it, and has not met a real one.
- Statuses name no tests, so blame has only the check's name to go by.
