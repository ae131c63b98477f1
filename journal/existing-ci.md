# Running builds on a team's own CI

**Partly superseded** by [three-kinds-of-job](three-kinds-of-job.md) and [one-rule](one-rule.md). The design still holds. A CI now declares how it chooses its tests, as a job does, and no proof has witnesses.

## The problem

An outside study tried 0.4.0 as a large company would, and could not adopt it: the gate replaced their CI, where other queues drive it. Its two bridges, written as jobs, showed what goes wrong. These figures are the study's, and were not measured here.

| Bridge | Outcome |
| --- | --- |
| The job pushes `HEAD` | 35 of 52 pushes failed, since made bases are not on the origin. Repeated builds shared a commit, so one status counted twice. With that fixed, 8 of 25 branches leaked. |
| A runner plugin with a new commit for each build | Right verdicts, but each build held an idle worker with push credentials, and no run was cancelled. |

So the leader does it, behind the same interface as the pool (`pool/executor.py`). [checks-from-the-forge](checks-from-the-forge.md) covers how statuses are read.

## One shard, or one for each check

The first plan was a shard for each check, since the record and the audit already demand that every shard passes. It was dropped before it was built. Scouts, sentries and probes run single shards, and the planner charges them only for those. A CI runs everything on each push, so with five checks the planner would have started up to five times as many scouts as the CI has room for, ahead of builds that the queue needs.

A build is therefore one shard, and `max_builds` is exactly the capacity. Its checks are records of their own, and `rules.result_counts` and the audit each compare a pass with them. The cost is that the policy doesn't learn which check failed. Using the check's name as a test's name was rejected: the policy takes two failures of one test for strong evidence, and a whole check flakes far more often than a test.

## Lost builds, where the gate sees no machines

The proof of a failure uses only the order of records, so it carries over unchanged. Two rules speak of machines. A timeout must repeat on another machine, which never comes up, since a missed deadline loses the build. The other ends the retries of a tree that can't be run. These options were worked through on paper:

| Option | Why not |
| --- | --- |
| The CI is one machine, under the pool's rule | That rule takes three aborts, with a pass on that machine after the first. A worker knows a server's fault from the tree's, and a CI does not. So one stray error, a pass, and then an outage would fail a good change. So would a build whose webhook was lost in an outage, and whose deadline comes after the recovery. |
| Each run is a machine of its own | No machine is ever proven, so the retries never end. |
| The third loss in a row is a failure, with the usual proof | It is sound, but an outage would show as flaky tests, and a change would be told that tests failed when none ran. |
| Pause and name the change | One deleted workflow file would stop everybody until an admin came. |

In `core/verdicts/ci_losses.py`, time stands in for machines. After two plain retries, four more losses must each be followed by a pass of another tree, each begun after the one before has ended. No fewer than four outages explain that. The first version stopped there, on the guess that no CI loses more than one run in five. An independent, model-run tester gave it one bad agent in ten, which erred at once and so was always free. That agent took 1,830 of 2,121 builds, and 5 of 28 good changes failed.
So the gate now learns the share of lost builds among those of trees that went on to pass, and demands so many losses that chance would give them once in 100,000, as the proof does for a flaky test.
With 70% of runs lost, a trial then failed a broken change as `unbuildable` and not for its tests. So only losses since a tree's last real result count.

That argument assumed that the CI treats a control as it does any other build. A filter on branches or paths breaks that, and [good changes failed](bugs/new-ignored-builds-blamed.md). So a loss now counts against a tree only if the CI took up the check that gave no verdict.
The same run of other losses pauses the gate and names the change. That is the last option of the table, with its cost: a change that deletes the workflow stops the queue until it is withdrawn, which its author can do.
Pushing the tree under a control's name would have told the two apart, but a CI that treats controls differently might then pass it untested. Up to 0.5.0, a refused push blamed the tree if the host took main's tree under the same name. A hook's outage [fooled that probe](bugs/new-hook-outage-fails-good-changes.md), so a refusal now only pauses the gate.

### Hangs

A change that hung took six timeouts. These figures are arithmetic, for tests of five minutes and the default timeout of two hours, without the controls.

| Option | The queue waits | A good change fails after |
| --- | --- | --- |
| Six whole timeouts, as before | 12 h | Four separate accidents |
| Three whole timeouts | 6 h | One long outage and one accident |
| One whole timeout, and five short ones | 2 h 50 min | One accident, if the change makes the tests over twice as slow |
| Whole timeouts first and last, and four short ones: chosen | 4 h 40 min | Four accidents, or two if it is that slow |

A short try gets twice the longest recent pass, and at least ten minutes. With tests of an hour it gains nothing. The manual still asks for a time limit in the tests themselves, which makes a hang a plain failure.

## Smaller choices

- **No pass on a CI is a witness.** A gate with `[ci]` counts as running every test, so that no base is made. In the first version that also let [ladders](ladder.md) cite other passes as witnesses. Reading the rule again showed the mistake: only controls must turn caches off, so another pass may have replayed the very test that an outage fails.
- **The record comes before the push.** A report can then never precede its build, and a new leader knows every commit that counts. It adopts a build whose branch is there, loses the others without blame, and deletes the rest of its gate's branches. It lists them first, and then proves by a write that it still leads. In the other order, a leader that had been paused would delete its successor's branches.
- **`start_seconds` is unset by default.** Any default would lose every build of a CI with a long queue. The cost is that a lost webhook takes a whole timeout, so the manual's example sets it.
- **A rerun across a failover.** The forge keeps a failure that no leader heard, and `POST /v1/checks` can't. So [only the first run that began](checks-from-the-forge.md#one-check-one-run) can pass.
- **A CI that loses every build gets a rest** of up to 15 s between pushes. The core slows the retries of each tree, but tries many trees: an independent, model-run tester saw 177 builds pushed in 17 s at a CI that answered `error` at once.
- **A refused push is halved** until the refused branches are known, since a host may object to one tree, as for a leaked secret.
- **The hook is a command, not a URL.** Buildbot takes three calls to cancel a commit's build, and no CI takes a request of our design.

## What was run

`python -m benchmarks.existing_ci` took 100 pull requests through Gitea 1.25 and Buildbot 4.3, with 12 builds at once, 8 broken changes and 3% flakes. The leader was killed twice, and Buildbot once. All 92 good changes merged, the 8 failed, and no branch was left. Of 395 builds, 200 were cancelled and 11 lost.
Buildbot counted 151 failures where the gate counted 96. The others are builds that the gate had already ended, probably because Buildbot fails a checkout whose branch is gone.
A second run, with `--seed 9401` on a far busier machine, gave only right verdicts too, with 45 of 397 builds lost. So did a third, with the rules on second runs and ignored builds: 9 of 381 builds were lost, and nothing needed a resume.

## What it leaves open

A control [runs under both names](bugs/181-controls-built-another-way.md), with [the suspect's paths in its diff](bugs/184-control-selects-no-test.md). A CI that still selects no test, or replays results, passes it in an outage that fails every other build.
A broken change on a sound CI gives the very same reports, so no rule on reports can tell. Distrusting quick controls would need run times, and the gate's times include the CI's queue. It stays a strict xfail, and `check` looks for it.

The order of two endings is the order in which the gate heard of them. After lost webhooks, that can be wrong by one round of polling.

A build's commit does not descend from the authors' commits, so by git's rules each push sends the files of its changes again, once for all its branches. That was not measured.
