# What a limit, a silence or an owed pass belongs to

## The problem

The gate knew a shard only by its number in a set of jobs, and the set only by one digest. So an edit of any job lost what had been learnt of all, and one job's length or silence spoke for another's. That gave bugs [314](bugs/314-quiet-suite-loses-its-limit.md), [315](bugs/315-unlike-evidence-forgives-a-hang.md) and [316](bugs/316-edit-wipes-out-failures.md).

## The rule

Each result names its job, by its name and a digest of its own definition, and the shard's number within that job.

| What | Belongs to | Why |
| --- | --- | --- |
| The limit for hangs | The definition, without its `paths` | Another command may be as quiet as it likes. Its shards share a limit, since tests move between them. |
| Whether a timeout is excused as merely slow | The definition, or all jobs if it has never passed | The excuse only buys a longer try. |
| What clears a timeout | The job's name, and its own shard | The remedy for a slow job is to edit its limit. |
| What a failed control forgives | The job's name, and whether it hung | |
| Passes owed | The tree, under any jobs | Otherwise each edit is a new lottery. |

## The options

These were reasoned, and only the last was built.

| Option | Outcome |
| --- | --- |
| Translate shard numbers wherever two sets meet | That was the old way, at one of the five places where they meet. The record does not hold the server's jobs, so it can't be done in a replay. |
| Put each set's layout on record once | It saves 25 bytes a result, but every layout must stay for as long as a build or an owed pass names it, in the archive and on the origin too. |
| Go by the name alone | A job whose command is replaced would keep its old limit for up to 1,000 passes. |
| **Name the job in each result** | Chosen. A build then says all there is to know of itself. |

## What it costs

These are the p99 waits in minutes, before and after, on seeds that nothing was tuned on. Each is `tollgate sim WORKLOAD --seed SEED`. The later figures also have the other fixes of that day, but for a rule on approvals that share a file, which was switched off.

| Workload | Seed 81101 | 81102 | 81103 |
| --- | --- | --- | --- |
| `field` | 83.6, 83.6 | 100.9, 100.9 | 80.1, 80.1 |
| `small` | 53.8, 53.8 | 26.3, 26.3 | 34.4, 34.4 |
| `real-sick` | 81.0, 81.0 | 122.4, 96.8 | 281.6, 281.6 |
| `outages` | 93.6, 98.6 | 91.9, 91.0 | 86.5, 91.9 |

Two days of `outages` lost five minutes, and one of `real-sick` gained 26. Three seeds can't tell either from chance.

A wrong guess: the first run had `outages` at 161 minutes, and the stricter tally was blamed. Switching it off changed nothing, and a bisection led to that other rule.

## Old records

A result of 0.7.0 names no job, and replays as it did. The first election of 0.8.0 files the limits that 0.7.0 had learnt under main's jobs. The stricter tally is one of the term's thresholds.
