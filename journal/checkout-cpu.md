# A shard's processor time before its job

## The problem

An outside study measured a shard's processor time before its job, at 500,000 files, as 2.5 times git's for a fresh checkout and 3.2 times for a reused one. The aim was 1.3 times for both. **It is missed, and for a reused checkout it lies below the floor.**

## Where the time goes

These are microseconds of processor time for each file, at 200,000 small files on ext4, on a machine at a load of about 30. They come from `benchmarks.checkout_cost` with a timer round each step. Git's reference is `checkout -f` and `clean -fdx`.

| Step | Fresh | Reused |
| --- | --- | --- |
| Planning and sweeping the folders | 4.9 | 0.4 |
| A second look at the files that got their times in the second of the last hand-over | | 0 to 6.7 |
| `git checkout` | 36.5 | 3.2 |
| Hashing what git wrote | 23.3 | 0.4 |
| [Giving every file a clone's time](file-times.md), and the index with it | 9.6 | 9.8 |
| All, with smaller steps | 78 | 14 to 21 |
| Git's reference, or for a fresh checkout its row above | 36.5 | 4.1 |
| `utime` on every file, and nothing else | | 3.5 |

A reused checkout needs git's look at every file, and one `utime` for each. Together those are 6.7, which is 1.6 times git's reference, before the index is edited. Git skips the times, and that is how [a broken change once landed](bugs/109-file-times.md).

## Options

| Option | Result |
| --- | --- |
| **Wait for the next second whenever that is shorter than the second look would be on one core** | Chosen. In two alternating pairs of runs, a reused checkout's processor time fell from 3.69 and 3.38 s to 2.79 and 2.81 s. With cores to spare it takes longer: 1.42 s against 1.18. The old rule assumed eight spare cores, and a storm has none. |
| Date the files in one process, not eight | 7.5 against 9.5 for each file, but several times as long on the clock. Not chosen. |
| Date each file by its name in an open folder | 3.5 either way. I had guessed that walking the path was the cost. |
| A native module for dating and hashing | Not built. By the table it could bring a reused checkout to about 1.9 times git's, and a fresh one to about 1.4. Every install would need a compiler or a wheel. |
| Run the job on an overlay, so that nothing needs a look | Not built. It leaves the dating, and renaming a folder would then fail where a clone allows it. |

## What stands in the way

The kernel's 3.5 microseconds for each file's time. A reused checkout is now at about 3.4 times git's reference, and 2.1 times its own floor. At 500,000 files that is 7 s of one core, or 0.3% of a 35-minute run, so the wait gains more from other work.
