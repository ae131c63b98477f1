# Trying a team's CI

## The problem

With its own workers, the gate makes a control run every test anew. On a team's CI it can only name the branch, and trust the CI's definition. A CI that never starts loses every build, but only at the deadline, hours later.
One that passes a control without running the tests makes an outage look like a change's fault. `tollgate check` should find both before anyone queues a change.

## Options

| Option | Outcome |
| --- | --- |
| Parse the CI's definition | Each system has its own language, and Buildbot's is not in the repository at all. |
| Push one build, and wait for a pass | It finds a CI that never starts, and wrong names. It can't tell a pass from a run of nothing. |
| Push three builds | Chosen. |

The three run side by side:

| Build | It must | Otherwise |
| --- | --- | --- |
| Main with one new file | Pass or fail | The CI does not build these branches, or reports by another name or account. |
| A control, whose diff is empty | Pass | The CI has a path filter, or main is red. |
| A control whose test files are garbled, in its parent too | Fail | The CI selects tests by the diff, or its pass does not depend on them. An `error` here points to `ci.error_is_failure`. |

If the first fails and the CI is shown every file, a fourth build has the same tree on such a parent. A pass there shows [a rule that would always pass](three-kinds-of-job.md#a-rule-about-which-files-changed).

A CI may run one build at a time, so a silent build is given up only once nothing has run or changed for `start_seconds`, or two minutes. Those that passed are read once more at the end, for a second job of the same name.

Garbling changes a test's inputs, so a tool that keeps results would run it anyway. No trial from outside shows a replay. For that, `check` reads the usual definition files on main, and fails if they run Go, Bazel, Gradle, Nx, Turborepo or Pants and
never mention its switch.

It was tried with real Buildbot on one worker, with Gitea Actions, with the stand-in for GitHub, and with reports by `POST /v1/checks`.
Protecting the branches, so that only the gate may push them, does not work on Gitea 1.25: it then lets nobody delete them.

## A CI that reports a pass early

Jenkins's plugin for Gitea can [post `success` at a checkout](bugs/185-jenkins-passes-at-checkout.md), and no rule on one build's statuses tells that from a sound run. But the garbled build must fail, so any pass of a check that fails there is an early one.
The trial used to stop at that pass and read once more after ten seconds. A quick failure then replaced the pass, and the CI was called sound. A slow one got the advice for a CI that selects tests.

Now the trial waits on after that pass, until the CI has been silent for `start_seconds`. It remembers each pass that it has read, and asks the forge's history and the gate's inbox for one that came and went between two readings.
If the failure takes longer than that wait, `check` still fails, and names both causes. The statuses were written by tests on real Gitea, and Jenkins was not run.
It misses a pipeline that passes early only on some runs, and a project with no file that looks like a test.

## What it costs, and what it misses

`check` takes as long as a run of the CI, and costs three runs. Test files are known by their names. One garbled file is enough to fail the third build, so it shows that a control runs some tests that its diff does not touch, and not that it runs them all.
The reading of definitions is a search for words. It does not see whether the switch applies to controls, nor into scripts with other names.
