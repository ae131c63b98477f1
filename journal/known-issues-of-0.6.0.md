# What became of the known issues of 0.6.0

That release listed 72 open bugs, which an outside review numbered K1 to K72. The review added nine, U1 to U9. It found that the list kept growing because each fix inferred something from outside, and each inference erred both ways. So this release replaces guesses by rules, even where one needs an upgrade step.

Of the 81, 43 are fixed, 10 now end in an overturned verdict, 10 are narrowed, 10 are assumptions, and 8 are open. "Overturned" means that the first verdict is still wrong, and undoes itself once the trouble ends. [Known issues](../docs/reference/known-issues.md) also has the bugs that the new rules brought.

| | Issue | Outcome | Note |
| --- | --- | --- | --- |
| K1 | A job exits with 0 on a signal | Assumption | It is seen with BPF, or if it goes to the group or service. Without BPF, more is missed than under the tracer. See [signals](signals.md). |
| K2 | A pass on another job's leftovers | Fixed | This holds for sealed jobs. One that runs alone finds leftovers, as in a shell. See [sealed-jobs](sealed-jobs.md). |
| K3 | Content is dropped during the push | Assumption | |
| K4 | A job tests its neighbour's server | Fixed | See [sealed-jobs](sealed-jobs.md). |
| K5 | Old workers lack a variable | Fixed | They are refused. See [one-protocol](one-protocol.md). |
| K6 | A queue of tests is named after the tree | Assumption | Sealing ends it for queues in folders that are not listed. |
| K7 | A rewritten change skips its failed tests | Fixed | Every file shows by default. See [three-kinds-of-job](three-kinds-of-job.md). |
| K8 | The rest of a cut-down version does | Fixed | Every file shows by default. See [three-kinds-of-job](three-kinds-of-job.md). |
| K9 | A change that killed its machine does | Fixed | See [three-kinds-of-job](three-kinds-of-job.md). |
| K10 | A lucky pass with borrowed files | Fixed | Nothing is borrowed. See [three-kinds-of-job](three-kinds-of-job.md). |
| K11 | Two jobs of a CI share a name | Assumption | |
| K12 | Jenkins reports a pass at its checkout | Narrowed | It is fixed with [`ci.jenkins_url`](bugs/185-jenkins-passes-at-checkout.md), and otherwise an assumption, which [`tollgate check` tests](trying-a-ci.md). |
| K13 | A late or erased `/cancel` | Assumption | |
| K14 | A hidden head has a false date | Fixed | No author's date is trusted. A false date on main's own line is left. |
| K15 | A cancelled bottom lands | Fixed | A person confirms. See [returns-after-a-check](returns-after-a-check.md). |
| K16 | A commit is forced off while no leader runs | Narrowed | It is fixed with a forge, and an assumption with plain git. |
| K17 | Every copy goes back | Assumption | |
| K18 | A replaced member returns | Fixed | |
| K19 | An urgent parent lands alone | Fixed | |
| K20 | A late raw request undoes an order | Fixed | A late pause or drain can still begin again, which lands nothing. See [undated-requests](undated-requests.md). |
| K21 | An old store lands in a mirror | Fixed | See [confirmed-restores](confirmed-restores.md). |
| K22 | A roll-back lacks a variable | Fixed | There are no roll-backs. See [format-7](format-7.md). |
| K23 | A new test meets an outage | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| K24 | A control selects other tests | Fixed | Every file shows by default. See [three-kinds-of-job](three-kinds-of-job.md). |
| K25 | A control selects by the true base | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| K26 | Two leaders' clocks | Fixed | See [two-clocks](two-clocks.md). |
| K27 | The cache of results is down | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| K28 | An unknown cache replays results | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| K29 | A team's CI replays or selects | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| K30 | A submodule's old commit is gone | Assumption | |
| K31 | `kill 0` in a namespace | Fixed | See [signals](signals.md). |
| K32 | A job notices its tracer | Fixed | There is none. See [signals](signals.md). |
| K33 | A flapping service or a bad flake | Overturned | If three builds in ten flake, about a third of such verdicts stand. See [overturned-verdicts](overturned-verdicts.md). |
| K34 | Links between the home and the checkout | Open | It is wider than it was, since a listed folder is now a mount too. One mount was tried and lost, and nothing is left to try. See [sealed-jobs](sealed-jobs.md#one-mount-for-the-home-and-the-checkout). |
| K35 | A silent want of disk | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| K36 | A new host of content is down | Overturned | The test is of a host that answers 404. See [overturned-verdicts](overturned-verdicts.md). |
| K37 | A restore withdraws a later id | Fixed | See [confirmed-restores](confirmed-restores.md). |
| K38 | A top is refused after a squash | Fixed | It is asked about. See [returns-after-a-check](returns-after-a-check.md). |
| K39 | A squash by hand ends as failed | Fixed | An urgent change does not wait for the forge. |
| K40 | A CI cancels runs for unseen pushes | Overturned | The first verdict is wrong more often, since the guess about neighbours is gone. See [overturned-verdicts](overturned-verdicts.md). |
| K41 | A fetched secret reaches the log | Assumption | |
| K42 | The host refuses a change | Fixed | It fails once a later change can land. See [refused-changes](refused-changes.md). |
| K43 | A copy replaces a live gate | Narrowed | It is fixed for restored and older copies. A whole clone at the same addresses is an assumption. See [confirmed-restores](confirmed-restores.md). |
| K44 | A printed line turns main red | Fixed | Output is no longer read for that. |
| K45 | Shards wait for each other | Fixed | This holds for sealed jobs. See [alone-on-a-host](alone-on-a-host.md). |
| K46 | Gitea's matrix, with no webhooks | Narrowed | The pass is late, and no build is lost. |
| K47 | Two `pending` statuses with no link | Open | Two more rules lost, and none is left to try. See [new-two-pendings-with-no-link](bugs/new-two-pendings-with-no-link.md). |
| K48 | A CI's errors pause the gate | Fixed | |
| K49 | A lint of a control's base | Fixed | It went with the recipe. See [three-kinds-of-job](three-kinds-of-job.md). |
| K50 | Days with many outages | Open | It is a matter of speed. |
| K51 | A red package pauses the gate | Narrowed | It is left for a broken change that adds or deletes a file, under `selects_tests`. See [three-kinds-of-job](three-kinds-of-job.md). |
| K52 | A restore widens diffs | Fixed | See [three-kinds-of-job](three-kinds-of-job.md). |
| K53 | A slow neighbour's tests | Narrowed | They no longer spread. A tree that has failed keeps its base, and runs them again. See [three-kinds-of-job](three-kinds-of-job.md). |
| K54 | Many breaks that name no test | Open | It is a matter of speed. |
| K55 | Many failing pairs | Open | It is a matter of speed. |
| K56 | A burst over TLS | Fixed | See [bounded-reads](bounded-reads.md). |
| K57 | Turns on a large machine | Fixed | See [alone-on-a-host](alone-on-a-host.md). |
| K58 | A change hangs only sometimes | Open | It is a matter of speed. |
| K59 | Main's test hangs in an outage | Narrowed | The wait is bounded by the length of the outage. See [hung-main](hung-main.md). |
| K60 | A change always hangs in a small pool | Fixed | It takes three timeouts. See [three-hangs](three-hangs.md). |
| K61 | A hang beside flakes | Open | It is a matter of speed. |
| K62 | A change breaks a flaky test | Open | It is a matter of speed. |
| K63 | A retry waits for another gate | Narrowed | The foremost build moves once, unless it is past half of a usual run. See [outside-losses](outside-losses.md). |
| K64 | An outsider takes machines down | Narrowed | It is fixed if builds of main are struck too, and otherwise an assumption. See [outside-losses](outside-losses.md). |
| K65 | Webhooks are lost at a take-over | Fixed | The last day's are posted again. See [confirmed-restores](confirmed-restores.md). |
| K66 | A possible copy posts no pause | Fixed | A store that waits for an admin posts nothing, by the rule. See [confirmed-restores](confirmed-restores.md). |
| K67 | A replaced gate answers reads | Assumption | |
| K68 | A repeated pause doubles | Narrowed | `--key` ends it. Without a key it is an assumption. |
| K69 | An ended pause returns | Fixed | See [confirmed-restores](confirmed-restores.md). |
| K70 | `status` shows an old main | Fixed | See [confirmed-restores](confirmed-restores.md). |
| K71 | `status` shows an old queue | Fixed | See [confirmed-restores](confirmed-restores.md). |
| K72 | A late push breaks the pace | Assumption | |
| U1 | Caches that go by name are shared | Fixed | A job's own package from its own registry is left for Go and pip. See [job-caches](job-caches.md#a-jobs-own-registry). |
| U2 | A pending check withdraws an approval | Fixed | It returns by itself. The gate's own question still needs a `/merge`. See [returns-after-a-check](returns-after-a-check.md). |
| U3 | A break lands if its partner landed first | Fixed | Every file shows by default. See [three-kinds-of-job](three-kinds-of-job.md). |
| U4 | Jobs read registry logins | Fixed | A login that a script builds from parts is not found. See [sealed-jobs](sealed-jobs.md). |
| U5 | A retry forgets failures | Fixed | See [lucky-passes](lucky-passes.md). |
| U6 | A CI reports a cancelled run as a failure | Overturned | See [overturned-verdicts](overturned-verdicts.md). |
| U7 | A submodule names any repository | Fixed | See [what-a-gate-may-read](what-a-gate-may-read.md). |
| U8 | A removed person stays signed in | Fixed | See [sign-in](sign-in.md). |
| U9 | A restore loses a `resume` | Fixed | See [undated-requests](undated-requests.md). |

## What the rules cost together

`python -m benchmarks.policies table field --undeclared --seeds 27001-27006` played six new days under each release. These are the median day's figures, with the worst in brackets. No good change failed, and the floor's p99 is 70 minutes. The p99s differ by less than the days do.

| | Median wait, minutes | p99 wait | Runs per change |
| --- | --- | --- | --- |
| 0.6.0 | 108 | 153 (180) | 2.32 |
| At commit 33d82b45 | 107 | 145 (191) | 2.29 |

The simulator charges nothing for a diff of every file, or for the 0.2 s that sealing adds to a job.

## Those with no fix

The review argued that fourteen of them have no fix, since the gate sees the same in a harmless case. A model that wrote none of those arguments tested each, and K12's, against the code. It only read, and ran nothing.

Four arguments failed:

| | Why | What followed |
| --- | --- | --- |
| K14 | Asking in both cases need not mean asking for ever. A commit can't be older than a parent that the gate made. | Fixed |
| K16 | Git serves no log of a ref, but a forge does. | Fixed with a forge |
| K34 | Under sealing, nothing private must outlast the job, so the checkout and the home could share a mount. | [Tried, and dropped](sealed-jobs.md#one-mount-for-the-home-and-the-checkout) |
| K12 | Jenkins's own API says whether a run is still going. | Fixed with `ci.jenkins_url`, which was tried only on a stand-in |

The others stood:

| | The two cases that look alike |
| --- | --- |
| K1 | A job that passed, and one that exited with 0 on a signal that nobody may watch. This is a price, and no impossibility: a tracer sees more, but crashed correct programs. |
| K3 | Content that goes just before the push ends, and just after. Two servers share no transaction. |
| K6 | A queue of tests that was emptied, and one that had no test. A job can read its tree from git, so hiding the variable gains nothing. |
| K11 | A second job of that name that has yet to report, and none. |
| K13 | A `/cancel` after the last reading, and none. An erased one does move a date, but any later activity hides that. |
| K16 | With plain git, a main that moved and came back, and one that never moved. |
| K17 | Every copy went back to one moment, or it is that moment. |
| K30 | A change that inherits a hole from a lost commit, and one that adds it. Neither tree can be cloned. |
| K41 | Bytes that are a secret, and bytes that are a hash. |
| K67 | A gate that is cut off and replaced, and one that is only cut off. A lease on reads would end it, along with all reads in a long outage of the origin. |
| K68 | One admin who repeats a pause, and a second who wants another. Two pauses are the safe mistake. |
| K72 | A push that is held up, and one that died. |
