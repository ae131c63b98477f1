# Journal

Each entry records one design decision: the problem, the options that were tried, their figures, and what went wrong.
Entries describe the code as it was when they were written, so some paths and names have changed since. Release 0.1.0 is commit 693b42d,
0.2.0 is 332c2bb, and 0.3.0 is cfcd056. The [manual](../README.md#documentation) describes the present, and [experiments](../experiments/README.md) keeps the designs that lost.

A "target" is a figure that the project set out to reach. Figures marked as from an outside study or review were not measured here.
To start, read [candidate-tree](candidate-tree.md), [scouts-in-context](scouts-in-context.md) and [fence](fence.md). [Each bug](bugs/README.md) that 0.4.0 or 0.5.0 fixed or left open has an entry of its own.

## The core

- [candidate-tree](candidate-tree.md): Why builds hang from a tree of candidates
- [work-per-event](work-per-event.md): Keeping the work for one event from growing with the queue
- [classes](classes.md): Capping a flood of agents, and sharing the cap between them
- [large-days](large-days.md): Waits and worker time at 1,000 and 4,000 approvals an hour
- [timing-of-proofs](timing-of-proofs.md): When the builds of a proof start, and why a job without test names misses its aim
- [blaming-main](blaming-main.md): Why a verdict needed a passing build of main
- [controls](controls.md): Telling a broken change from an outage, whatever the job selects
- [selective-jobs](selective-jobs.md): Which base a build gets
- [what-a-diff-shows](what-a-diff-shows.md): Keeping every touched path, and every failed test, in a diff
- [jobs-that-run-everything](jobs-that-run-everything.md): Two ways for a job to escape the made base
- [proof-of-a-verdict](proof-of-a-verdict.md): The runs that fail a change, and what they cost
- [one-rule](one-rule.md): The rule that every verdict meets, and the proof that must end
- [ladder](ladder.md): A proof that overlapped its runs, in large pools, until 0.7.0
- [cost-of-a-proof](cost-of-a-proof.md): What ladders share, their slowest cases, and the smallest pool that has them
- [short-runs](short-runs.md): A proof by runs of the one failed test, and why it was removed
- [small-pools](small-pools.md): Hangs and short runs in a small pool
- [stuck-tests](stuck-tests.md): An earlier sign of a hang, and ladders under outages
- [wrong-verdicts](wrong-verdicts.md): How often each proof fails a good change
- [unsteady-changes](unsteady-changes.md): A change whose own test fails most runs
- [hangs](hangs.md): Learning when a job is hung
- [unbuildable](unbuildable.md): When to stop retrying lost builds
- [spot-machines](spot-machines.md): Telling a deadly tree from preempted machines
- [one-start](one-start.md): Why nothing starts twice under one id, and who remembers what a job lacked
- [lost-shards](lost-shards.md): Running a lost shard again alone, and how little it gains
- [three-kinds-of-job](three-kinds-of-job.md): Every file by default, two keys, and no debts
- [jobs-from-main](jobs-from-main.md): How an edit of the jobs file passes both sets of jobs, and holds nobody up
- [overturned-verdicts](overturned-verdicts.md): Building a failed tree again, and what returns when its verdict was wrong
- [verdict-first](verdict-first.md): Failing a suspect before its full proof, so that nobody waits for that
- [wrong-first-verdicts](wrong-first-verdicts.md): How often a good change fails before its proof, per million changes
- [side-builds](side-builds.md): Tries and jobs that do not vote, kept where no rule can read them
- [lucky-passes](lucky-passes.md): How many passes make up for a failure, and what a retry inherits
- [outages](outages.md): How a canary of main tells a short outage from broken changes, and holds new builds
- [ordinary-days](ordinary-days.md): What held up the slowest changes once verdicts were quick, and where worker time goes
- [three-hangs](three-hangs.md): Three hangs in a pool of one build
- [two-clocks](two-clocks.md): The order of two ends, across a failover
- [hung-main](hung-main.md): How long a hung build of main may take
- [outside-losses](outside-losses.md): Machines that an outsider takes down, and a foremost build that moves once
- [known-issues-of-0.6.0](known-issues-of-0.6.0.md): What became of each of its 81 known issues

## The policy

- [coverage](coverage.md): Scouting by what builds really reached
- [joint-causes](joint-causes.md): Choosing causes as a set
- [hard-days](hard-days.md): That policy on fresh seeds, and where it misses
- [late-breaks](late-breaks.md): Tracing the slowest 1%, and what still sets it
- [slow-starts](slow-starts.md): False alibis on real machines: slow checkouts, and jobs that name one failure
- [unsteady-tests](unsteady-tests.md): A test that has begun to fail half the time
- [slower-days](slower-days.md): Where small and middling pools were slower than release 0.4.0, and the floor without test names
- [late-doubts](late-doubts.md): Partners, other futures, and what else set the slowest 1% of waits
- [hunts](hunts.md): The default policy: one hunt for each failure, for 4,000 approvals an hour
- [joint-hunts](joint-hunts.md): Weighing all the tests of a defect together, in a shuffled job
- [nameless-failures](nameless-failures.md): Why a job that names no tests stays at twice the floor
- [short-runs-as-hints](short-runs-as-hints.md): Finding where a test begins to fail, by runs of that test alone
- [deep-queues](deep-queues.md): Keeping a queue of thousands from starting again
- [remaining-misses](remaining-misses.md): Which misses of the wait are the price of the proof, and five that were not
- [scouts-in-context](scouts-in-context.md): Why the policy of 0.1.0 was replaced, and by what
- [weighing-failures](weighing-failures.md): Telling a break from a flake
- [no-cliffs](no-cliffs.md): Bounding the harm of a wrong belief
- [reruns](reruns.md): Whether to rerun named tests
- [policy-baselines](policy-baselines.md): The older policies, measured for comparison
- [scouted](scouted.md): The design of the policy in 0.1.0
- [scouted-variants](scouted-variants.md): Which parts of that policy earned their cost
- [scouted-at-scale](scouted-at-scale.md): That policy with thousands of changes queued

## Coordinators and the store

- [failover](failover.md): How a new leader gets its state
- [slow-links](slow-links.md): Moving the log and snapshots over a slow or lossy link
- [making-way](making-way.md): When a leader makes way
- [overload](overload.md): Keeping a busy leader in place, and its standbys warm
- [one-way-in](one-way-in.md): One way in for events, one value for a pause, and one state for the branch
- [failover-under-load](failover-under-load.md): Where a take-over's time goes with 10,000 queued
- [layout](layout.md): Parting restores from failover, and the origin and the leader by job
- [cluster-cpu](cluster-cpu.md): Where a cluster's processor time went
- [store-design](store-design.md): One store over SQLite and etcd
- [restore-speed](restore-speed.md): Restoring with several writes at once
- [store-guard](store-guard.md): Keeping an old disk out of the quorum
- [store-review](store-review.md): The store, checked against etcd's and SQLite's manuals
- [history](history.md): Moving ended changes out of memory
- [bounded-store](bounded-store.md): Moving old verdicts and keys from the store to the origin
- [history-index](history-index.md): The index behind search, flakes and the report
- [gate-identity](gate-identity.md): Telling one gate from another on one origin
- [format-7](format-7.md): Stored format 7, and one package of migrations
- [confirmed-restores](confirmed-restores.md): Classifying a store in a pure function, and why a restored one waits for an admin
- [undated-requests](undated-requests.md): A request with no date undoes only what it names
- [bounded-reads](bounded-reads.md): Bounding every read, and pacing a burst over TLS
- [admission](admission.md): Bursts of approvals near the rate of git, and costly ones that hold up no other

## Git

- [fence](fence.md): Learning whether a push happened
- [host-goes-back](host-goes-back.md): A git host whose fetches lag, or that loses pushes
- [shared-pushes](shared-pushes.md): Landings, failures and pins in one push
- [pins](pins.md): Keeping thousands of queued commits on the origin
- [restores](restores.md): What a restore may believe
- [checking-old-data](checking-old-data.md): How we know that 0.4.0's data means what it meant
- [format-5](format-5.md): What 0.5.0 stores, and how older data opens
- [format-6](format-6.md): What 0.6.0 stores, and why old records keep their rules
- [thresholds](thresholds.md): Keeping an edited number from changing what an old log replays to
- [endings](endings.md): Keeping every verdict on the origin
- [mirror](mirror.md): The coordinator's copy of the repository
- [reading-objects](reading-objects.md): Reading the mirror without crashing on damage
- [merges](merges.md): Merging in memory
- [dispatch](dispatch.md): Starting builds thousands of changes deep
- [sidecars](sidecars.md): Merges and packs leave the leader's thread
- [futures](futures.md): The cost of many speculative merges
- [attributes](attributes.md): Merging by `.gitattributes`
- [squash](squash.md): Writing squashed commits
- [signing](signing.md): Signing what lands, and refusing commits that the host would not verify
- [merging-across-squashes](merging-across-squashes.md): Merge bases after a squash
- [undone-work](undone-work.md): Telling by likeness whether main still has the squashed work that a branch is built on
- [squash-by-git](squash-by-git.md): Letting git decide that instead
- [rivals-and-reverts](rivals-and-reverts.md): Naming the other side of a conflict, and undoing a change
- [large-changes](large-changes.md): Keeping a large change from delaying others
- [git-documents](git-documents.md): The code, checked against git's manuals
- [every-file](every-file.md): A base that shows every file and keeps its contents
- [refused-changes](refused-changes.md): Failing a change that the host refuses, on evidence that no freeze explains
- [what-a-gate-may-read](what-a-gate-may-read.md): Which repositories each of several gates may read

## Workers

- [placement](placement.md): Who places builds
- [negotiation](negotiation.md): Workers of several releases in one pool
- [machine-link](machine-link.md): One link for each machine, and what a large pool costs
- [idle-gates](idle-gates.md): Two hundred gates, and what they cost while they have nothing to do
- [several-gates](several-gates.md): Many branches and repositories on one pool
- [labels](labels.md): Jobs that need a kind of machine
- [machine-health](machine-health.md): Telling a bad machine from a bad day
- [pack-streams](pack-streams.md): Getting trees to hundreds of machines
- [checkouts](checkouts.md): Reusing a checkout safely
- [verified-checkouts](verified-checkouts.md): Verifying the files that git wrote
- [shared-checkouts](shared-checkouts.md): One checkout for a machine, and why it was removed
- [file-times](file-times.md): Giving a reused checkout a clone's times
- [checkout-cpu](checkout-cpu.md): A shard's processor time before its job, and the floor under it
- [like-a-clone](like-a-clone.md): Comparing a checkout with a real clone
- [lfs-and-submodules](lfs-and-submodules.md): Fetching LFS content and submodules
- [whose-fault](whose-fault.md): Whose fault a lost shard or a failing server is
- [dropped-content](dropped-content.md): Keeping content that its server has dropped out of main
- [credentials](credentials.md): Keeping credentials out of verdicts and logs
- [isolation](isolation.md): Isolating jobs
- [job-home](job-home.md): A home whose changes end with the job
- [other-accounts](other-accounts.md): A checkout that a job's other accounts can reach
- [job-costs](job-costs.md): What the fixes to jobs cost
- [fixed-ports](fixed-ports.md): Jobs that bind the same port on one machine
- [job-processes](job-processes.md): Killing a job whatever happens to its worker
- [test-names](test-names.md): Reading failed tests from a job's output
- [same-job](same-job.md): Turning caches of results off without changing the job
- [sealed-jobs](sealed-jobs.md): A root and a network for each job, and why pasta lost
- [job-caches](job-caches.md): Which caches outlast a job
- [alone-on-a-host](alone-on-a-host.md): A job that is not sealed has its host, which counts as one worker
- [signals](signals.md): Seeing signals without a tracer
- [one-protocol](one-protocol.md): Nodes refuse other protocols, and a shard has one tagged outcome

## Forges and users

- [forge](forge.md): Keeping pull requests and the queue in agreement
- [requests-without-io](requests-without-io.md): Deciding about requests apart from the I/O
- [forge-rules](forge-rules.md): Applying the forge's rules for merging
- [existing-ci](existing-ci.md): Running builds on a team's own CI
- [checks-from-the-forge](checks-from-the-forge.md): Reading a CI's results from statuses and check runs
- [trying-a-ci](trying-a-ci.md): How `check` finds the usual mistakes in a team's CI
- [github-points](github-points.md): Making a busier gate cost no more queries
- [github](github.md): Supporting GitHub without access to it
- [clearance](clearance.md): Asking the forge just before a push
- [whose-commit](whose-commit.md): What the bridge remembers
- [blind-spells](blind-spells.md): Asking again after the gate could not see the forge
- [operations](operations.md): The command line and `up`
- [sign-in](sign-in.md): Sessions that no store holds, and actions that no other site can trigger
- [timed-pauses](timed-pauses.md): A freeze that the clock begins, and the record holds
- [webhooks](webhooks.md): News in order, with a backlog that outlasts the record
- [why-you-wait](why-you-wait.md): Naming the suspect ahead, and timing a backlog that has broken changes
- [readers](readers.md): Serving 2,600 dashboards without slowing approvals
- [dashboard](dashboard.md): The dashboard
- [expected-time](expected-time.md): Predicting when a verdict comes
- [expected-time-margins](expected-time-margins.md): Narrowing that range, and making it hold in a backlog
- [partners](partners.md): Finding the change that a failed one clashes with
- [proven-flakes](proven-flakes.md): Telling a proven flake from a guess
- [quarantine](quarantine.md): Excusing a flaky test, and never one whose file a build edits
- [returns-after-a-check](returns-after-a-check.md): A pull request that only waited for a check returns, and a person confirms a squash by hand

## Testing

- [checking-the-promises](checking-the-promises.md): Three kinds of test for the promises
- [chaotic-tests](chaotic-tests.md): Which policy tests passed only by their seed's luck
- [races-in-ci](races-in-ci.md): Nine failures on a commit that had passed
- [suite-time](suite-time.md): Where the test suite spends its time, and what shortened it
- [changed-tests](changed-tests.md): An outside check of the tests that the fixes of 0.4.0 changed
- [release-checks](release-checks.md): The outside cases, and the last changes to tests, before 0.5.0
- [changed-tests-0.7.0](changed-tests-0.7.0.md): An outside check of the tests that 0.7.0 removed or changed
- [clean-installs](clean-installs.md): The README's commands and two kinds of install, as an ordinary user on Python 3.11 and 3.15
- [contradictions](contradictions.md): Fifteen places where the documents disagreed
- [audit](audit.md): An audit that can disagree with the gate
- [independent-check](independent-check.md): Checking the promises from outside
- [one-simulator](one-simulator.md): One simulator for workloads and faults
- [seeded-storms](seeded-storms.md): What the seeded simulation found on new seeds
- [pool-teeth](pool-teeth.md): Whether tests notice a missing check in the pool
- [operations-from-outside](operations-from-outside.md): The history checker on new seeds, and what plain use of restores, refusals and returns found
- [real-suite](real-suite.md): What a real test suite showed

## Measurements

- [prior-art](prior-art.md): What came from other merge queues
- [baseline](baseline.md): The plain queue, as the baseline
- [loopback-cluster](loopback-cluster.md): What a real cluster showed that the simulator could not
- [one-machine](one-machine.md): 0.2.0 against 0.1.0, on one machine
- [rebuilt-policy-on-processes](rebuilt-policy-on-processes.md): The rebuilt policy against 0.2.0 and the simulator, on one machine
- [backlog-on-processes](backlog-on-processes.md): What merges, packs and approvals cost a real leader in a backlog
- [real-machines](real-machines.md): Runs on separate machines
- [hard-days-on-machines](hard-days-on-machines.md): Two hard days on separate machines, against the simulator
- [target-on-machines](target-on-machines.md): 4,000 approvals an hour on separate machines
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, beside its limit, before and after each big change
- [measurements-0.2.0](measurements-0.2.0.md): Every benchmark figure of 0.2.0
- [measurements-0.4.0](measurements-0.4.0.md): The figures that release 0.4.0 published
- [jobs-by-paths](jobs-by-paths.md): Which jobs a build runs, and jobs that do not vote
- [cost-of-0.4.0](cost-of-0.4.0.md): What the fixes of 0.4.0 cost on real processes
- [known-rows](known-rows.md): What became of the 165 gaps in the records of 0.5.0
- [restored-promises](restored-promises.md): Promises that the manual of 0.5.0 had lost, and its contradictions
- [cost-of-0.6.0](cost-of-0.6.0.md): What the fixes of 0.6.0 cost in the simulator
