# Why a cluster took 1.6 times the processor time of 0.1.0

## Problem

An outside review measured 1.6 times the processor time of 693b42d on one day of `field`. We suspected the leader, with its larger policy and more merges.

## Measured

`tollgate bench` played the first 50 minutes of `peak` (290 changes) on 1,200 workers and 40,000 files, at 60 times its speed. Each column is one run unless it has two figures,
on a shared 32-core VM at a load of 12-27. The policy was still that of 0.2.0. The figures are cores on average.

| role | 693b42d | before | without the needless truncation | and with a silent fake job |
| --- | --- | --- | --- | --- |
| Coordinators | 0.44 | 0.52, 0.49 | 0.49 | 0.47 |
| Cells | 0.23 | 0.77, 0.72 | 0.61 | 0.26 |
| Workers | 0.52 | 0.84, 0.80 | 0.72 | 0.51 |
| The origin | 0.19 | 0.26, 0.23 | 0.26 | 0.23 |
| All | 1.39 | 2.38, 2.24 | 2.09 | 1.47 |
| Runs per change | 1.57 | 1.91, 1.89 | 1.90 | 1.90 |

The guess was wrong. The leader's Python took 0.16 of a core, of which the policy was 7%, and its profile was flat.
Most of the growth is the benchmark's own. The fake job now prints 20 times a run, so that silence can be told from work, and each print is an upload to a cell.
With the job silenced, the cluster takes 1.06 times the time of 693b42d, for 1.2 times the runs.

## What changed

A cell spent 43% of its samples writing logs, and 13% in truncating each file to the length that it already had. It now truncates only for a repeated upload.
The fake job still prints, since real jobs print far more.

## Still open

A job that prints all the time uploads four times a second. At about 1 ms of a cell for each upload, as estimated from these runs, 500 such workers would need more than one core.
Gathering for longer would fix that, and make `logs -f` lag. That was not built or measured.
