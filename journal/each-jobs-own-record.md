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

A result of 0.7.0 names no job, and replays as it did. The first election of 0.8.0 files the limits that 0.7.0 had learnt under main's jobs. The stricter tally is one of the term's thresholds.
