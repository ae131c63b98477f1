# What the fixes to jobs cost

**Superseded** by [sealed-jobs](sealed-jobs.md). These are the costs of the sandbox of 0.4.0.

`experiments/job_costs.py` ran three times on each of cfcd056 and bf4d696, alternately, as root on an idle AMD EPYC with 32 cores. Each range covers all runs.

| | 0.3.0 | now | why |
| --- | --- | --- | --- |
| An empty job, with ten folders and ten files in the home | 32 to 39 ms | 60 to 75 ms | [Its own home](job-home.md), and a turn from the reaper |
| A connection to a local server | 78 to 84 µs | 350 to 396 µs | [The reaper sees each](fixed-ports.md) |
| First checkout of 500,000 files, on ext4 | 14.5 to 18.4 s | 14.0 to 16.6 s | |
| Later checkouts there | 0.6 to 0.9 s | 0.7 to 1.1 s | |
| First checkout on tmpfs | 11.5 to 12.9 s | 10.5 to 12.0 s | |
| Later checkouts there | 0.7 to 1.1 s | 14.6 to 16.3 s | [Nothing is reused](bugs/070-mapped-edit-stays.md) |

The home was then an overlay for each of its folders, and has since become one. That was not measured again. The empty job leaves out the two runs of git that check a real one's view of its tree. The shares of the home and the turn were not measured apart.
