# Jobs from main

## The problem

Only the operator could edit a job, by a rolling restart. That voided every build, and ended the rebuilds of every confirmed verdict. With the jobs in the repository an edit becomes an ordinary change, so it must not weaken its own test, and must not cost the queue a run.

## Which jobs a build runs

| Option | Why not, or why |
| --- | --- |
| Read main's file, and void every build when an edit lands | This was the first sketch. The row `push` below measures it: the p99 rises by 45 to 67 minutes. |
| Build nothing behind an edit until it has landed | It wastes no workers, but everyone behind waits one more run, just as above. It was not built. |
| **Each candidate has the jobs in its own tree** | The changes behind an edit are built with the new jobs at once, and its landing voids nothing. Two edits in the queue, a revert, a stack and a merge that makes a third version of the file need no rule of their own. |

A build is planned before its merge, so its jobs are a guess: those of its parent. If the merge shows others, the build is cancelled before it has a worker, and planned again. `Planned` is therefore always true of what ran, and no reader of the record has to follow a later correction.

The digest is of the parsed jobs, with defaults left out. A comment, a byte order mark or a key that repeats its default is no edit.

## How an edit passes both sets

| Option | Why not, or why |
| --- | --- |
| One build with the shards of both sets | A build's shards are placed together. A team with four workers and a job of four shards could never land an edit. |
| Two chain builds, and a rule that both must pass | A pass of one set and a failure of the other look like a flake to the proof, the luck rule and every policy. |
| **A chain build, and a companion that it can't pass without** | "Passed" keeps its meaning. The two are placed apart, and the companion runs only the jobs that differ. |

If only the companion fails, the two change roles, and the proof is an ordinary one. The chain build is left to finish first. Otherwise a tree that fails both sets would change roles for ever in a pool that runs one build at a time.

Controls run the jobs from before the edit. A new job may well fail on main, such as one that calls a script which the edit adds, and main must not be called red for that. The price is that no control can see an outage which strikes only a new job. The rebuilds overturn such a verdict later.

No later pass carries an edit, since it has not run the old jobs. An edit may carry the changes ahead of it, unless those jobs were waived.

## The cost

`python -m benchmarks.job_edits field --seed 101 --seed 102 --seed 103` makes five of a day's changes edits. These are p99 waits in minutes, on seeds that nothing was tuned on.

| Each of the five | Seed 101 | 102 | 103 |
| --- | --- | --- | --- |
| Is no edit | 77.2 | 88.4 | 82.8 |
| Adds a comment | 77.2 | 88.4 | 82.8 |
| Changes the command | 78.3 | 86.3 | 83.4 |
| Fails its own command | 76.1 | 88.8 | 83.5 |
| Fails main's command | 79.6 | 91.2 | 107.1 |
| Voids every build, as a restart does (`push`) | 122.3 | 155.8 | 127.4 |

After a later change to the timing of proofs, the same days gave 75.9, 84.6 and 81.7 with no edit. Good edits then added 1.7 to 3.3 minutes, those that fail their own command 0.8 to 6.6, and those that fail main's 4.5 to 10.8.

An edit that fails only main's jobs is the hard case, and it is what a renamed script gives. Every build behind it passes, so blame cleared it until it was first. Two changes to the policy mend that:

| | Seed 41, tuned on | 101 | 102 | 103 |
| --- | --- | --- | --- | --- |
| Blame alone | 247 | | | |
| A failure of the old jobs makes it a suspect | 117 | 104 | 103 | 92 |
| And a scout runs those on main plus the edit, at once | 82 | 80 | 91 | 107 |

The scout gains 11 and 25 minutes on two of the new seeds, and loses 15 on the third. That loss was not traced.

Finding the file in each merge first cost the leader two reads of trees. With 20,000 entries in the top folder, its CPU time for a merge went from 1.1 to 7.7 ms. The merging process already holds those folders, and now tells what each tree has at the path. That gives 1.9 ms against 1.3 with no jobs file, and 0.41 against 0.30 with ten entries. Each is one run of 400 merges on a busy machine.

## Smaller decisions

- **Jobs are stored by digest** for as long as a build or an appeal names them, so rebuilds and pending proofs keep the verdict's jobs. Jobs in the server's file are not. Their commands may hold secrets, and the record is shown to every viewer.
- **`[[jobs]]` beside `jobs_file` is refused.** Treating them as limits would have left jobs in the server's file that never run.
- **A waiver is for one commit and for the jobs that main had.** It can be given after a failure, since a quick job's verdict may come before an admin can act. It is not kept on the origin: a restore that loses it errs on the safe side.
- **A broken file on main has no fallback.** The last good jobs may be just what the push meant to remove. With no jobs there is no control, so a repair is never failed by its tests: the pause tells of them.
- **The file is bounded.** A valid one of 52 KB took 13 seconds to read, for its regular expressions, and a long dotted key took 5. Either would have outlasted every leader's lease.

## Wrong guesses

- A companion's pass counted as a pass of the tree, so an edit whose new job took machines down was retried for ever with no pause. The storm found that. It also found that the words for a stall raised on a build with no shard left.
- A companion is a scout to the core, and its job was told so in `TOLLGATE_KIND`. Its failure also did not keep the edit's base, so a job that selects tests could have skipped the failed one on the next try.
- The rule for suspects ignored a tree on which the new jobs had failed too, since a change ahead may be the cause. One flake then kept such an edit in the line. An independent test saw it stay first for 140 failed builds, because the policy's tries kept putting the controls off. That was a fault of any gate. Past 24 failures, only controls now set the pace of a proof.
- A waiver for a change that edits nothing failed it for main's broken file. It is now refused.
- With several gates, a secret that only a jobs file listed went to the other gates' jobs. Such a file is now refused.

## On a real cluster

Sixty pull requests went through Gitea to three coordinators on etcd, with 24 workers. The 21st replaced one job with two. The leader was killed when that edit had been merged for its builds, and its successor just after the edit had landed. 58 merged, and the two that broke the job in force failed. One that broke only the old job, behind the edit, merged. By the jobs' own log, each commit on main had passed every job in the file before it and after, and the audit was clean.
