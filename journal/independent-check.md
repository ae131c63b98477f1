# Checking the promises from outside

## The problem

`tollgate audit` reads the gate's own record, and was written beside the gate. A misreading of a promise that both
share would pass, and so would a record that is consistent but untrue. So [`verification/`](../verification/README.md)
was written from the design brief and the manual alone, without reading the core, the coordinator, the policies or the
audit. It uses the API, git and the standard library. Its README lists the 29 checks, and what it leaves out.

## The method

| question | choice | why not the alternative |
| --- | --- | --- |
| What ran? | The job hashes its own files, and reports straight to the recorder. | Events and workers' logs come from the code under test. |
| A job that can't reach the recorder? | It waits, and exits only once its result is recorded. | With best-effort reports, every missing pass could be excused by a partition. The cost: a machine that is cut off from the recorder gives its results late. |
| When did things happen? | One clock, the recorder's. It also holds the origin, and reads main every 10 ms. | The gate's own times are claims, and the reflog has only seconds. The cost: the origin's machine is never broken. |
| Is a tree right? | Each commit adds a file of its own, so the checker computes each tree without merging. | `git merge-tree` is what the gate uses. The cost: no renames or merges within a file. |
| Same base, or only an equal tree? | One outside push is an empty commit. No job that began before it may decide anything after it. | Tree hashes can't tell the two apart. |
| Was there a quorum? | Whoever breaks the store writes down when. | The gate's `status` would be judging itself. |

## Can the checks fail?

- `tests/verification` tells 63 lies about an honest record, at least one for each check. That found a bug in the
  checker: a pattern read `/v1/pause` as a path with an id, so `admin_pause` saw no pause and passed the first run unseen.
- On a real gate whose job exited 0 after reporting a failure, `passed`, `content`, `promotes` and `true_passes` failed.
  `tollgate audit` found nothing, as it must: it takes an exit status on trust.

## Runs

On one shared machine: etcd, three coordinators, `scouted`, 96 workers, 2 shards of 5 s, 2 changes a second. The faults
came 4 to 9 s apart: the leader killed, frozen or wiped; a store member wiped; two frozen; all stores and coordinators
killed; the cell killed; workers frozen or wiped.

| seed | method | faults | changes | merged | failed | withdrawn | leaders' terms | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | merge | no | 146 | 134 | 8 | 4 | 1 | `covers`, see below |
| 2 | squash | yes | 267 | 252 | 12 | 3 | 5 | 0 |
| 3 | merge | yes | 313 | 281 | 27 | 5 | 6 | 0 |
| 4 | squash | yes | 272 | 251 | 19 | 2 | 6 | 0 |
| 5 | merge | yes | 304 | 286 | 15 | 3 | 5 | 0 |

On 256 machines: TLS, etcd, `scouted`, 3,000 workers with real checkouts, 4 shards of 30 s, 6 changes a second for 240 or
300 s. The faults included one-way partitions, a killed or frozen leader, about 20 s without a quorum, a gate machine
replaced by an empty one, and power loss on all three gate machines and on 25 worker machines.

| run | commit | seed | method | changes | merged | failed | withdrawn | leaders' terms | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `13d280f` | 31 | merge | 1,788 | 1,629 | 115 | 44 | 5 | 0 |
| 2 | `13d280f` | 32 | squash | 1,496 | 1,364 | 98 | 34 | 4 | 0 |
| 3 | `b1d1159` | 32 | squash | 1,495 | 1,363 | 99 | 33 | 6 | 0 |
| 4 | `b1d1159` | 47 | merge | 1,416 | 1,308 | 82 | 26 | 5 | 1 change, in 3 checks: see below |
| 5 | `1249774` | 47 | merge | 1,415 | 1,307 | 82 | 26 | 6 | 0 |
| 6 | `1249774` | 58 | squash | 723 | 658 | 47 | 18 | 5 | 0 |

Runs 5 and 6 followed the last fix, with the same checker, on 20 larger machines with 3,010 workers. Run 5 repeated run 4's seed and
faults. Run 6 sent approvals for 120 s, and had no one-way partition and no replaced machine.

The outside pushes, the pause and the faults hold main still for much of a run. In run 1, 1,130 of 1,597 landings came
after the last fault. So run 3 also killed and froze the leader while the backlog landed. No run took away so many
workers that merging had to pause, so that half of promise 5 was not put to the test.

## Findings

- **A commit that was already in main got 201, not 409.** In run 4, a client approved main's tip 30 ms after an
  outside push had put it there. Admission judged by the last poll of main. The change ended as merged 63 ms after its
  approval, said that it came from outside, and nothing was pushed for it. So the five promises held, but the API's
  contract did not. `answers`, `covers` and `merged_once` fail on that run, and were left as they are. Since `1249774`
  admission reads the origin's main with each batch's fetch, which cures this and the next finding.
- **`covers` lags behind an outside push.** A change made on top of a push that the gate had not yet seen listed that
  push's commit, and dropped it later. The first check wanted `covers` never to change, which nothing promises. Its
  replacement tests every reply, not just the last, but does allow this lag: a commit of main may be listed until
  `status` has shown that commit. With the fix, that allowance could go.
- **`promote --urgent` during a pause** answered "waiting for the pause to end", and then landed at once. Fixed.
- **A leader that was silently cut off from the origin** kept its place and showed no pause. In run 1, a cut of 13 s
  stopped acknowledgements for 20 s. Since `b1d1159` such a leader makes way: in run 4, a cut of 32 s
  stopped them for 13 s.
- **Builds hardly started after a red main** in run 2, as retries shunned nearly every machine. No check saw it, since
  none bounds speed: it showed in the gate's own figures. With the fix, the same seed drained in 503 s, not 599 s.
- **One good change was failed**, in run 3. Three builds of its exact tree each flaked. The promises allow that.

## Tests that their authors had changed

| test | as strict? | done |
| --- | --- | --- |
| `test_without_any_cell_…` expects the loss once a cell is back | Yes. The behaviour changed on purpose. The job must still die with its lease, no machine is blamed, and it now also checks that the job did not start again. A new test covers the time without a cell. | Nothing |
| The "no build restarts" tests ignore builds of bare main | For changes' builds, yes. But bare main could have restarted any number of times. | `change_runs` now allows one run of it. |
| `ref: "main:refs/heads/other"` is no longer expected to be refused | No: it was dropped with nothing in its place. Accepting it is right, as `ref` is only shown. | A test approves with it, and checks that it stays text and makes no ref. |
| The Gitea tests wait until Gitea has noticed the first push | Yes. It is set-up, before any gate runs. The same commit added an assertion. | Nothing |
| The wipe and rewind faults move a disk aside before deleting it | Yes. The node still restarts on an empty or old directory. Only errors in deleting the discarded copy are ignored. | Nothing |
