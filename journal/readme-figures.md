# Which waits the README quotes

The README gave only the waits of 3,000 workers. A reader with one machine could learn nothing from that, and nobody could tell how much of it a plain queue would give too.

The README now quotes [a later measurement](measurements-0.7.0.md) of the same days, on other seeds.

All figures are minutes, of the median day among seeds 39001 to 39010, with the worst day in brackets.

## A plain queue

`python -m benchmarks.policies table midday --policy scouted --policy wide --policy classic --seeds 39001-39010`, at commit 39296c5e. That is 100 approvals an hour on 3,000 workers, and the floor's p99 is 66.

| Policy | Median wait | p99 wait | Runs per change |
| --- | --- | --- | --- |
| `scouted` | 46 | 74 (99) | 3.26 |
| `wide` | 97 | 205 (347) | 3.63 |
| `classic` | 946 | 1,793 (2,779) | 2.72 |

The README quotes `wide`. `classic` would flatter the default: it ends 16 changes an hour of the 100 that come, so its waits measure only the backlog.

The first plan was to compare on `field`, the day of the README's first row. I stopped that after eight minutes on two busy cores, before `wide` had finished its ten days.

## Four workers

This is the workload `small` with four workers and 8 approvals an hour for eight hours, at commit 41a155ea. A run takes 10 minutes on one worker, and the floor is 10.0 at the median and 13.8 at the p99. A day has about 64 changes, so its p99 is nearly its longest wait.

| Policy | Median wait | p99 wait |
| --- | --- | --- |
| `scouted` | 10.6 (26.1) | 53.4 (77.5) |
| `wide` | 10.6 (21.0) | 46.0 (83.6) |
| `classic` | 11.1 (29.0) | 54.4 (93.4) |

The default gains nothing here, and the README says so. Ten such small days can't rank the three.

## What running the quick start showed

The install steps activated Tollgate's virtual environment. Jobs inherit the `PATH` of the shell that runs `up`, so a job of `python3 -m pytest` then ran Tollgate's Python, found no pytest, and turned main red. The README and the deployment page now put that environment last on `PATH`.
