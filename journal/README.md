# Journal

Each entry records one design decision: the problem, the options that were tried, their figures, and what went wrong. The [manual](../README.md#documentation) describes the present. [Experiments](../experiments/README.md) keeps the designs that lost, and [the bugs](bugs/README.md) have an index of their own.

## The decisions that hold today

Read these first. Together they explain why the gate has its shape.

1. [Builds hang from a tree of candidates](candidate-tree.md), so one short rule can check that a result is for exactly what lands, whatever the policy.
2. [The policy hunts down the cause of each failure](hunts.md) with small, overlapping builds, and builds the queue only on the changes that it expects to land.
3. [Every proof has the same four steps](one-rule.md): the change's tree fails, the tree ahead of it passes, and both happen again. No single outage can explain that.
4. [A verdict may come before its full proof](verdict-first.md), so the changes behind a broken one need not wait for that.
5. [A wrong verdict undoes itself](overturned-verdicts.md): spare workers build a failed tree again, and the change returns if that keeps passing.
6. [A change that has failed needs more than one pass](lucky-passes.md), so it can't land by luck.
7. [A job's diff shows every file](three-kinds-of-job.md) unless the job declares how it chooses its tests, so that choice can't hide a failure.
8. [A job is sealed from the others, or has its host to itself](sealed-jobs.md), so the worker never has to guess whether two jobs collided.
9. [A reused checkout trusts nothing that the last job left](checkouts.md), so a pass is for the tree that it names.
10. [Each landing moves main and a fence in one atomic push](fence.md), so a deposed leader can't land anything, and its successor can tell whether the last push happened.
11. [The store is written once, over SQLite and etcd](store-design.md), so the tests of a small gate also check the logic of a cluster.
12. [A restored or copied store acts only once an admin confirms it](confirmed-restores.md), since the gate can't tell by itself whether the original is gone.
13. [The leader places every build, and cells only relay](placement.md), since a build needs all of its workers at once, and those may be spread over several cells.
14. [The gate asks a person again after it could not see the forge](blind-spells.md), and does not guess what it missed.
15. [Nodes refuse a peer of another protocol](one-protocol.md), since an old worker could skip a job's tests and pass.
16. [The audit shares no rules with the gate](audit.md), so it can find a wrong rule as well as a damaged record.

## How to read the rest

Every entry is listed below, with one of three marks. An entry that is not current says so in its first line, and names what changed.

| Mark | Meaning |
| --- | --- |
| Current | Nothing has replaced its decision or its findings. |
| Partly superseded | Some of it still describes the product. |
| Superseded | The product no longer works this way, or the figures are of an older one. The reasons and the mistakes may still be of use. |

Even a current entry describes the code as it was when it was written, so some paths and names have changed since, and it may mention [ladders](ladder.md) or [debts](what-a-diff-shows.md), which 0.7.0 deleted. The [changelog](../CHANGELOG.md#upgrading-from-any-release) gives each release's commit, and [experiments](../experiments/README.md#one-off-benchmarks) has the programs that have left `benchmarks/`.

A "target" or an "aim" is a figure that the project set out to reach, and "the first design" is usually the plan with which it began. Figures marked as from an outside study or review were not measured here.

## The queue

- [core-layout](core-layout.md): A package for each question, a state that stays flat, and what is left of old rules. *Current.*
- [candidate-tree](candidate-tree.md): Why builds hang from a tree of candidates. *Current.*
- [returns-by-construction](returns-by-construction.md): One way into the queue for approvals, retries and returns, and a name for each piece of work. *Current.*
- [classes](classes.md): Capping a flood of agents, and sharing the cap between them. *Current.*
- [side-builds](side-builds.md): Tries and jobs that do not vote, kept where no rule can read them. *Current.*
- [quarantine](quarantine.md): Excusing a flaky test, and never one whose file a build edits. *Current.*
- [timed-pauses](timed-pauses.md): A freeze that the clock begins, and the record holds. *Current.*
- [work-per-event](work-per-event.md): Keeping the work for one event from growing with the queue. *Partly superseded* by [three-kinds-of-job](three-kinds-of-job.md) and [verdict-first](verdict-first.md).

## Verdicts

- [timing-of-proofs](timing-of-proofs.md): When the builds of a proof start, and why a job without test names misses its aim. *Current.*
- [overturned-verdicts](overturned-verdicts.md): Building a failed tree again, and what returns when its verdict was wrong. *Current.*
- [verdict-first](verdict-first.md): Failing a suspect before its full proof, so that nobody waits for that. *Current.*
- [wrong-first-verdicts](wrong-first-verdicts.md): How often a good change fails before its proof, per million changes. *Current.*
- [lucky-passes](lucky-passes.md): How many passes make up for a failure, and what a retry inherits. *Current.*
- [outages](outages.md): How a canary of main tells a short outage from broken changes, and holds new builds. *Current.*
- [each-jobs-own-record](each-jobs-own-record.md): What a limit for hangs, a silence or an owed pass belongs to. *Current.*
- [two-clocks](two-clocks.md): The order of two ends, across a failover. *Current.*
- [hung-main](hung-main.md): How long a hung build of main may take. *Current.*
- [controls](controls.md): Telling a broken change from an outage, whatever the job selects. *Partly superseded* by [one-rule](one-rule.md), [three-kinds-of-job](three-kinds-of-job.md) and [outages](outages.md).
- [one-rule](one-rule.md): The rule that every verdict meets, and the proof that must end. *Partly superseded* by [verdict-first](verdict-first.md), [three-hangs](three-hangs.md) and [two-clocks](two-clocks.md).
- [stuck-tests](stuck-tests.md): An earlier sign of a hang, and ladders under outages. *Partly superseded* by [verdict-first](verdict-first.md).
- [wrong-verdicts](wrong-verdicts.md): How often each proof fails a good change. *Partly superseded* by [one-rule](one-rule.md) and [wrong-first-verdicts](wrong-first-verdicts.md).
- [hangs](hangs.md): Learning when a job is hung. *Partly superseded* by [one-rule](one-rule.md), [three-hangs](three-hangs.md) and [hung-main](hung-main.md).
- [three-hangs](three-hangs.md): Three hangs in a pool of one build. *Superseded* by [verdict-first](verdict-first.md).
- [blaming-main](blaming-main.md): Why a verdict needed a passing build of main. *Superseded* by [controls](controls.md) and [one-rule](one-rule.md).
- [proof-of-a-verdict](proof-of-a-verdict.md): The runs that fail a change, and what they cost. *Superseded* by [one-rule](one-rule.md).
- [ladder](ladder.md): A proof that overlapped its runs, in large pools, until 0.7.0. *Superseded* by [one-rule](one-rule.md) and [verdict-first](verdict-first.md).
- [cost-of-a-proof](cost-of-a-proof.md): What ladders share, their slowest cases, and the smallest pool that has them. *Superseded* by [one-rule](one-rule.md) and [verdict-first](verdict-first.md).
- [short-runs](short-runs.md): A proof by runs of the one failed test, and why it was removed. *Superseded* by [one-rule](one-rule.md) and [short-runs-as-hints](short-runs-as-hints.md).
- [small-pools](small-pools.md): Hangs and short runs in a small pool. *Superseded* by [one-rule](one-rule.md) and [three-hangs](three-hangs.md).
- [unsteady-changes](unsteady-changes.md): A change whose own test fails most runs. *Superseded* by [lucky-passes](lucky-passes.md).

## Lost builds

- [oversized-builds](oversized-builds.md): Who says that a build does not fit the pool. *Current.*
- [spot-machines](spot-machines.md): Telling a deadly tree from preempted machines. *Current.*
- [outside-losses](outside-losses.md): Machines that an outsider takes down, and a foremost build that moves once. *Current.*
- [lost-shards](lost-shards.md): Running a lost shard again alone, and how little it gains. *Current.*
- [unbuildable](unbuildable.md): When to stop retrying lost builds. *Partly superseded* by [bug 144](bugs/144-one-shard-proves-a-machine.md), [new-unbuildable-without-control](bugs/new-unbuildable-without-control.md) and [spot-machines](spot-machines.md).
- [one-start](one-start.md): Why nothing starts twice under one id, and who remembers what a job lacked. *Partly superseded* by [sealed-jobs](sealed-jobs.md) and [one-protocol](one-protocol.md).

## Choosing tests and jobs

- [three-kinds-of-job](three-kinds-of-job.md): Every file by default, two keys, and no debts. *Current.*
- [second-run](second-run.md): A job that declares no kind, and reads its diff, must also pass on the true base. *Current.*
- [every-file](every-file.md): A base that shows every file and keeps its contents. *Current.*
- [jobs-by-paths](jobs-by-paths.md): Which jobs a build runs, and jobs that do not vote. *Current.*
- [jobs-from-main](jobs-from-main.md): How an edit of the jobs file passes both sets of jobs, and holds nobody up. *Current.*
- [jobs-that-run-everything](jobs-that-run-everything.md): Two ways for a job to escape the made base. *Partly superseded* by [three-kinds-of-job](three-kinds-of-job.md).
- [selective-jobs](selective-jobs.md): Which base a build gets. *Superseded* by [three-kinds-of-job](three-kinds-of-job.md).
- [what-a-diff-shows](what-a-diff-shows.md): Keeping every touched path, and every failed test, in a diff. *Superseded* by [three-kinds-of-job](three-kinds-of-job.md).

## The policy

- [hunts](hunts.md): The default policy: one hunt for each failure, for 4,000 approvals an hour. *Current.*
- [joint-hunts](joint-hunts.md): Weighing all the tests of a defect together, in a shuffled job. *Current.*
- [nameless-failures](nameless-failures.md): Why a job that names no tests stays at twice the floor. *Current.*
- [short-runs-as-hints](short-runs-as-hints.md): Finding where a test begins to fail, by runs of that test alone. *Current.*
- [slow-starts](slow-starts.md): False alibis on real machines: slow checkouts, and jobs that name one failure. *Partly superseded* by [hunts](hunts.md).
- [slower-days](slower-days.md): Where small and middling pools were slower than release 0.4.0, and the floor without test names. *Partly superseded* by [verdict-first](verdict-first.md).
- [late-doubts](late-doubts.md): Partners, other futures, and what else set the slowest 1% of waits. *Partly superseded* by [verdict-first](verdict-first.md).
- [deep-queues](deep-queues.md): Keeping a queue of thousands from starting again. *Partly superseded* by [verdict-first](verdict-first.md) and [large-days](large-days.md).
- [remaining-misses](remaining-misses.md): Which misses of the wait are the price of the proof, and five that were not. *Partly superseded* by [verdict-first](verdict-first.md) and [ordinary-days](ordinary-days.md).
- [no-cliffs](no-cliffs.md): Bounding the harm of a wrong belief. *Partly superseded* by [hunts](hunts.md) and [new-no-fallback-policy](bugs/new-no-fallback-policy.md).
- [large-days](large-days.md): Waits and worker time at 1,000 and 4,000 approvals an hour. *Partly superseded* by [timing-of-proofs](timing-of-proofs.md).
- [ordinary-days](ordinary-days.md): What held up the slowest changes once verdicts were quick, and where worker time goes. *Partly superseded* by [timing-of-proofs](timing-of-proofs.md).
- [coverage](coverage.md): Scouting by what builds really reached. *Superseded* by [hunts](hunts.md).
- [joint-causes](joint-causes.md): Choosing causes as a set. *Superseded* by [hunts](hunts.md).
- [hard-days](hard-days.md): That policy on fresh seeds, and where it misses. *Superseded* by [hunts](hunts.md).
- [late-breaks](late-breaks.md): Tracing the slowest 1%, and what still sets it. *Superseded* by [hunts](hunts.md).
- [unsteady-tests](unsteady-tests.md): A test that has begun to fail half the time. *Superseded* by [hunts](hunts.md) and [one-rule](one-rule.md).
- [scouts-in-context](scouts-in-context.md): Why the policy of 0.1.0 was replaced, and by what. *Superseded* by [coverage](coverage.md) and [hunts](hunts.md).
- [weighing-failures](weighing-failures.md): Telling a break from a flake. *Superseded* by [joint-causes](joint-causes.md) and [hunts](hunts.md).
- [reruns](reruns.md): Whether to rerun named tests. *Superseded* by [short-runs-as-hints](short-runs-as-hints.md).
- [policy-baselines](policy-baselines.md): The older policies, measured for comparison. *Superseded* by [readme-figures](readme-figures.md).
- [scouted](scouted.md): The design of the policy in 0.1.0. *Superseded* by [scouts-in-context](scouts-in-context.md).
- [scouted-variants](scouted-variants.md): Which parts of that policy earned their cost. *Superseded* by [scouts-in-context](scouts-in-context.md).
- [scouted-at-scale](scouted-at-scale.md): That policy with thousands of changes queued. *Superseded* by [scouts-in-context](scouts-in-context.md).

## Coordinators and the store

- [slow-links](slow-links.md): Moving the log and snapshots over a slow or lossy link. *Current.*
- [making-way](making-way.md): When a leader makes way. *Current.*
- [overload](overload.md): Keeping a busy leader in place, and its standbys warm. *Current.*
- [failover-under-load](failover-under-load.md): Where a take-over's time goes with 10,000 queued. *Current.*
- [cluster-cpu](cluster-cpu.md): Where a cluster's processor time went. *Current.*
- [store-design](store-design.md): One store over SQLite and etcd. *Current.*
- [store-guard](store-guard.md): Keeping an old disk out of the quorum. *Current.*
- [store-review](store-review.md): The store, checked against etcd's and SQLite's manuals. *Current.*
- [bounded-store](bounded-store.md): Moving old verdicts and keys from the store to the origin. *Current.*
- [admission](admission.md): Bursts of approvals near the rate of git, and costly ones that hold up no other. *Current.*
- [failover](failover.md): How a new leader gets its state. *Partly superseded* by [overload](overload.md).
- [one-way-in](one-way-in.md): One way in for events, one value for a pause, and one state for the branch. *Partly superseded* by [confirmed-restores](confirmed-restores.md).
- [layout](layout.md): Parting restores from failover, and the origin and the leader by job. *Partly superseded* by [confirmed-restores](confirmed-restores.md) and [format-7](format-7.md).
- [coordinator-layout](coordinator-layout.md): One way in for approvals, fewer modules, a map of a failover, and why the code got no shorter. *Current.*
- [history](history.md): Moving ended changes out of memory. *Partly superseded* by [bounded-store](bounded-store.md).
- [slow-steps](slow-steps.md): How the gate gets past a step that outlasts the lease. *Current.*
- [cost-of-stacks](cost-of-stacks.md): What each record and request costs in the worst shapes of a queue, and how the tests count it. *Current.*

## Restores

- [restores-set-state](restores-set-state.md): Comparing a restored gate with the live one, and keeping each appeal on the origin as it stands. *Current.*
- [confirmed-restores](confirmed-restores.md): Classifying a store in a pure function, and why a restored one waits for an admin. *Current.*
- [undated-requests](undated-requests.md): A request with no date undoes only what it names. *Current.*
- [restore-speed](restore-speed.md): Restoring with several writes at once. *Current.*
- [restores](restores.md): What a restore may believe. *Partly superseded* by [confirmed-restores](confirmed-restores.md) and [format-7](format-7.md).
- [endings](endings.md): Keeping every verdict on the origin. *Partly superseded* by [restores](restores.md) and [shared-pushes](shared-pushes.md).
- [gate-identity](gate-identity.md): Telling one gate from another on one origin. *Partly superseded* by [restores](restores.md) and [confirmed-restores](confirmed-restores.md).

## Formats and upgrades

- [format-8](format-8.md): Stored format 8, and the data of release 0.7.0. *Current.*
- [format-7](format-7.md): Stored format 7, and one package of migrations. *Current.*
- [upgrades-to-0.7.0](upgrades-to-0.7.0.md): Six releases upgraded and restored from outside, and installs by an ordinary account. *Current.*
- [one-protocol](one-protocol.md): Nodes refuse other protocols, and a shard has one tagged outcome. *Current.*
- [thresholds](thresholds.md): Keeping an edited number from changing what an old log replays to. *Current.*
- [format-6](format-6.md): What 0.6.0 stores, and why old records keep their rules. *Partly superseded* by [format-7](format-7.md).
- [format-5](format-5.md): What 0.5.0 stores, and how older data opens. *Partly superseded* by [format-6](format-6.md) and [format-7](format-7.md).
- [checking-old-data](checking-old-data.md): How we know that 0.4.0's data means what it meant. *Partly superseded* by [format-7](format-7.md).
- [negotiation](negotiation.md): Workers of several releases in one pool. *Superseded* by [one-protocol](one-protocol.md).

## Git

- [fence](fence.md): Learning whether a push happened. *Current.*
- [host-goes-back](host-goes-back.md): A git host whose fetches lag, or that loses pushes. *Current.*
- [shared-pushes](shared-pushes.md): Landings, failures and pins in one push. *Current.*
- [pins](pins.md): Keeping thousands of queued commits on the origin. *Current.*
- [mirror](mirror.md): The coordinator's copy of the repository. *Current.*
- [reading-objects](reading-objects.md): Reading the mirror without crashing on damage. *Current.*
- [merges](merges.md): Merging in memory. *Current.*
- [sidecars](sidecars.md): Merges and packs leave the leader's thread. *Current.*
- [attributes](attributes.md): Merging by `.gitattributes`. *Current.*
- [squash](squash.md): Writing squashed commits. *Current.*
- [signing](signing.md): Signing what lands, and refusing commits that the host would not verify. *Current.*
- [merging-across-squashes](merging-across-squashes.md): Merge bases after a squash. *Current.*
- [squash-by-git](squash-by-git.md): Letting git decide that instead. *Current.*
- [rivals-and-reverts](rivals-and-reverts.md): Naming the other side of a conflict, and undoing a change. *Current.*
- [large-changes](large-changes.md): Keeping a large change from delaying others. *Current.*
- [git-documents](git-documents.md): The code, checked against git's manuals. *Current.*
- [reading-against-documents-0.7.0](reading-against-documents-0.7.0.md): The seal, the caches and the store, checked against the programs and documents that they rely on. *Current.*
- [refused-changes](refused-changes.md): Failing a change that the host refuses, on evidence that no freeze explains. *Current.*
- [dispatch](dispatch.md): Starting builds thousands of changes deep. *Partly superseded* by [sidecars](sidecars.md) and [three-kinds-of-job](three-kinds-of-job.md).
- [futures](futures.md): The cost of many speculative merges. *Partly superseded* by [sidecars](sidecars.md) and [hunts](hunts.md).
- [undone-work](undone-work.md): Telling by likeness whether main still has the squashed work that a branch is built on. *Superseded* by [squash-by-git](squash-by-git.md).

## The pool and checkouts

- [placement](placement.md): Who places builds. *Current.*
- [crowded-hosts](crowded-hosts.md): When a side build is stopped for its neighbours' sake. *Current.*
- [silent-mounts](silent-mounts.md): What a worker does about a mount that does not answer. *Current.*
- [machine-link](machine-link.md): One link for each machine, and what a large pool costs. *Current.*
- [worker-layout](worker-layout.md): The modules of the worker, the pool and git, their old names, and why the code got no shorter. *Current.*
- [machine-health](machine-health.md): Telling a bad machine from a bad day. *Current.*
- [pack-streams](pack-streams.md): Getting trees to hundreds of machines. *Current.*
- [checkouts](checkouts.md): Reusing a checkout safely. *Current.*
- [file-times](file-times.md): Giving a reused checkout a clone's times. *Current.*
- [checkout-cpu](checkout-cpu.md): A shard's processor time before its job, and the floor under it. *Current.*
- [like-a-clone](like-a-clone.md): Comparing a checkout with a real clone. *Current.*
- [lfs-and-submodules](lfs-and-submodules.md): Fetching LFS content and submodules. *Current.*
- [whose-fault](whose-fault.md): Whose fault a lost shard or a failing server is. *Current.*
- [dropped-content](dropped-content.md): Keeping content that its server has dropped out of main. *Current.*
- [verified-checkouts](verified-checkouts.md): Verifying the files that git wrote. *Partly superseded* by [like-a-clone](like-a-clone.md) and [three-kinds-of-job](three-kinds-of-job.md).
- [labels](labels.md): Jobs that need a kind of machine. *Partly superseded* by [one-protocol](one-protocol.md).
- [shared-checkouts](shared-checkouts.md): One checkout for a machine, and why it was removed. *Superseded* by [bug 162](bugs/162-shared-checkout-passes-broken-change.md).

## Jobs and their sandbox

- [sealed-jobs](sealed-jobs.md): A root and a network for each job, and why pasta lost. *Current.*
- [same-network](same-network.md): Making a sealed job's socket calls end as the machine's do. *Current.*
- [alone-on-a-host](alone-on-a-host.md): A job that is not sealed has its host, which counts as one worker. *Current.*
- [allow-list-for-tries](allow-list-for-tries.md): A try gets only the variables that are allowed, and no socket. *Current.*
- [job-caches](job-caches.md): Which caches outlast a job. *Current.*
- [signals](signals.md): Seeing signals without a tracer. *Current.*
- [credentials](credentials.md): Keeping credentials out of verdicts and logs. *Current.*
- [test-names](test-names.md): Reading failed tests from a job's output. *Current.*
- [job-processes](job-processes.md): Killing a job whatever happens to its worker. *Partly superseded* by [signals](signals.md) and [sealed-jobs](sealed-jobs.md).
- [isolation](isolation.md): Isolating jobs. *Partly superseded* by [sealed-jobs](sealed-jobs.md).
- [job-home](job-home.md): A home whose changes end with the job. *Partly superseded* by [sealed-jobs](sealed-jobs.md) and [job-caches](job-caches.md).
- [same-job](same-job.md): Turning caches of results off without changing the job. *Partly superseded* by [signals](signals.md) and [overturned-verdicts](overturned-verdicts.md).
- [fixed-ports](fixed-ports.md): Jobs that bind the same port on one machine. *Superseded* by [sealed-jobs](sealed-jobs.md) and [alone-on-a-host](alone-on-a-host.md).
- [other-accounts](other-accounts.md): A checkout that a job's other accounts can reach. *Superseded* by [sealed-jobs](sealed-jobs.md).
- [job-costs](job-costs.md): What the fixes to jobs cost. *Superseded* by [sealed-jobs](sealed-jobs.md).

## Several gates

- [several-gates](several-gates.md): Many branches and repositories on one pool. *Current.*
- [idle-gates](idle-gates.md): Two hundred gates, and what they cost while they have nothing to do. *Current.*
- [what-a-gate-may-read](what-a-gate-may-read.md): Which repositories each of several gates may read. *Current.*

## Forges, and a team's own CI

- [requests-without-io](requests-without-io.md): Deciding about requests apart from the I/O. *Current.*
- [forge-rules](forge-rules.md): Applying the forge's rules for merging. *Current.*
- [checks-from-the-forge](checks-from-the-forge.md): Reading a CI's results from statuses and check runs. *Current.*
- [trying-a-ci](trying-a-ci.md): How `check` finds the usual mistakes in a team's CI. *Current.*
- [github-points](github-points.md): Making a busier gate cost no more queries. *Current.*
- [github](github.md): Supporting GitHub without access to it. *Current.*
- [clearance](clearance.md): Asking the forge just before a push. *Current.*
- [blind-spells](blind-spells.md): Asking again after the gate could not see the forge. *Current.*
- [returns-after-a-check](returns-after-a-check.md): A pull request that only waited for a check returns, and a person confirms a squash by hand. *Current.*
- [existing-ci](existing-ci.md): Running builds on a team's own CI. *Partly superseded* by [three-kinds-of-job](three-kinds-of-job.md) and [one-rule](one-rule.md).
- [forge](forge.md): Keeping pull requests and the queue in agreement. *Partly superseded* by [whose-commit](whose-commit.md).
- [whose-commit](whose-commit.md): What the bridge remembers. *Partly superseded* by [blind-spells](blind-spells.md).

## What users see

- [operations](operations.md): The command line and `up`. *Current.*
- [sign-in](sign-in.md): Sessions that no store holds, and actions that no other site can trigger. *Current.*
- [webhooks](webhooks.md): News in order, with a backlog that outlasts the record. *Current.*
- [why-you-wait](why-you-wait.md): Naming the suspect ahead, and timing a backlog that has broken changes. *Current.*
- [readers](readers.md): Serving 2,600 dashboards without slowing approvals. *Current.*
- [bounded-reads](bounded-reads.md): Bounding every read, and pacing a burst over TLS. *Current.*
- [dashboard](dashboard.md): The dashboard. *Current.*
- [expected-time-margins](expected-time-margins.md): Narrowing that range, and making it hold in a backlog. *Current.*
- [partners](partners.md): Finding the change that a failed one clashes with. *Current.*
- [history-index](history-index.md): The index behind search, flakes and the report. *Current.*
- [proven-flakes](proven-flakes.md): Telling a proven flake from a guess. *Partly superseded* by [bug 255](bugs/255-flakes-in-controls.md).
- [expected-time](expected-time.md): Predicting when a verdict comes. *Superseded* by [expected-time-margins](expected-time-margins.md).

## Testing

- [whole-runs-0.8.0](whole-runs-0.8.0.md): Why whole runs failed during the first fixes of 0.8.0. *Current.*
- [checking-the-promises](checking-the-promises.md): Three kinds of test for the promises. *Current.*
- [chaotic-tests](chaotic-tests.md): Which policy tests passed only by their seed's luck. *Current.*
- [races-in-ci](races-in-ci.md): Nine failures on a commit that had passed. *Current.*
- [suite-time](suite-time.md): Where the test suite spends its time, and what shortened it. *Current.*
- [references-and-recipes](references-and-recipes.md): Where each key is described, and how the manual's recipes are tested. *Current.*
- [audit](audit.md): An audit that can disagree with the gate. *Current.*
- [independent-check](independent-check.md): Checking the promises from outside. *Current.*
- [checking-0.7.0](checking-0.7.0.md): The promises of 0.7.0, the outside check of each, and what it found. *Current.*
- [one-simulator](one-simulator.md): One simulator for workloads and faults. *Current.*
- [seeded-storms](seeded-storms.md): What the seeded simulation found on new seeds. *Current.*
- [pool-teeth](pool-teeth.md): Whether tests notice a missing check in the pool. *Current.*
- [operations-from-outside](operations-from-outside.md): The history checker on new seeds, and what plain use of restores, refusals and returns found. *Current.*
- [real-suite](real-suite.md): What a real test suite showed. *Current.*

## Checks of releases

- [known-issues-of-0.6.0](known-issues-of-0.6.0.md): What became of each of its 81 known issues. *Current.*
- [newcomer-and-the-manual](newcomer-and-the-manual.md): Gating a real project from the manual alone, and where that failed. *Current.*
- [newcomer-and-the-code](newcomer-and-the-code.md): Explaining a verdict and a failover from the source alone, and which comments were false. *Current.*
- [restored-promises](restored-promises.md): Promises that the manual of 0.5.0 had lost, and its contradictions. *Current.*
- [contradictions](contradictions.md): Fifteen places where the documents disagreed. *Current.*
- [release-checks](release-checks.md): The outside cases, and the last changes to tests, before 0.5.0. *Current.*
- [changed-tests-0.8.0](changed-tests-0.8.0.md): A second reading of the tests that 0.8.0 removed or changed, with one change that it did not accept. *Current.*
- [changed-tests-0.7.0](changed-tests-0.7.0.md): An outside check of the tests that 0.7.0 removed or changed. *Current.*
- [outside-cases-0.7.0](outside-cases-0.7.0.md): The independent testers' cases on 0.7.0, and each that does not hold as it is. *Current.*
- [clean-installs](clean-installs.md): The README's commands and two kinds of install, as an ordinary user on Python 3.11 and 3.15. *Current.*
- [known-rows](known-rows.md): What became of the 165 gaps in the records of 0.5.0. *Partly superseded* by [known-issues-of-0.6.0](known-issues-of-0.6.0.md).
- [changed-tests](changed-tests.md): An outside check of the tests that the fixes of 0.4.0 changed. *Partly superseded* by [changed-tests-0.7.0](changed-tests-0.7.0.md).

## Measurements

- [prior-art](prior-art.md): What came from other merge queues. *Current.*
- [baseline](baseline.md): The plain queue, as the baseline. *Current.*
- [loopback-cluster](loopback-cluster.md): What a real cluster showed that the simulator could not. *Current.*
- [storms-on-machines](storms-on-machines.md): Rebuild storms with real checkouts, while the leader loses power. *Current.*
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, beside its limit, before and after each big change. *Current.*
- [readme-figures](readme-figures.md): Which waits the README quotes, and which plain queue it compares with. *Current.*
- [one-machine](one-machine.md): 0.2.0 against 0.1.0, on one machine. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [rebuilt-policy-on-processes](rebuilt-policy-on-processes.md): The rebuilt policy against 0.2.0 and the simulator, on one machine. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [backlog-on-processes](backlog-on-processes.md): What merges, packs and approvals cost a real leader in a backlog. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [real-machines](real-machines.md): Runs on separate machines. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [hard-days-on-machines](hard-days-on-machines.md): Two hard days on separate machines, against the simulator. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [target-on-machines](target-on-machines.md): 4,000 approvals an hour on separate machines. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [measurements-0.7.0](measurements-0.7.0.md): The last two tables of simulated days, and how far ten seeds can be trusted. *Current.*
- [measurements-0.2.0](measurements-0.2.0.md): Every benchmark figure of 0.2.0. *Superseded* by [measurements-0.4.0](measurements-0.4.0.md).
- [measurements-0.4.0](measurements-0.4.0.md): The figures that release 0.4.0 published. *Superseded* by [where-the-time-goes](where-the-time-goes.md).
- [cost-of-0.4.0](cost-of-0.4.0.md): What the fixes of 0.4.0 cost on real processes. *Superseded* by [verdict-first](verdict-first.md).
- [cost-of-0.6.0](cost-of-0.6.0.md): What the fixes of 0.6.0 cost in the simulator. *Superseded* by [verdict-first](verdict-first.md).
