# Hard days on separate machines

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These figures are of commit ef178b0. [Performance](../docs/performance.md) has today's.

The aim was two `hard` days, one with an outage, within 15% of the simulator and with no violation. **At 60 times their speed it was missed.** The day with an outage
was 22% over at p99. The other was 10% over at p99, but 52% at the median. At 30 times, the day with an outage was 8% under. No run broke a promise or failed a good change.

## Method

All runs and simulations are of commit ef178b0, and each run was made once. [`tollgate bench`](../docs/design/lab.md#on-a-running-cluster) played 2,100 approvals on 100,000 files,
with fake jobs, etcd and TLS, and audited the result without the workers' own logs. The simulator's figures are from `tollgate sim hard --seed S --json`.

One machine of 8 cores held the origin and the load. Three of 8 cores each had a coordinator, a store member and two cells. Three of 2 cores each had 1,000 workers, in ten
processes that each acted as a machine. All were virtual AMD EPYC machines on a tunnelled network, whose processors may differ by up to a factor of 2.

Seed 1 has many breaks, a flake storm, and no workers from minute 108 to 153. Seed 3 has many breaks, a crowded project and a red main.

## Results

| | seed 1, 60 times | seed 1, 30 times | seed 3, 60 times |
| --- | --- | --- | --- |
| Wait p50, minutes | 168.6 | 132.3 | 140.5 |
| The simulator's, and the gap | 133.8, **+26%** | 133.8, -1% | 92.5, **+52%** |
| Wait p99 | 236.3 | 177.9 | 190.8 |
| The simulator's, and the gap | 193.3, **+22%** | 193.3, -8% | 172.9, +10% |
| The floor's p99 | 130.9 | 130.9 | 117.1 |
| Merged, failed, withdrawn: the same as simulated | 1,789, 253, 58 | 1,789, 253, 58 | 1,748, 289, 63 |
| Violations, unfinished changes | 0, 0 | 0, 0 | 0, 0 |
| Leaked workers | 0 | not measured | 0 |
| Runs per change, and the simulator's | 2.42, 3.12 | 2.62, 3.12 | 2.64, 3.10 |
| Acknowledgement p99, s | 1.34 | 1.38 | 1.68 |
| Last pass to main p99, s | 2.1 | 4.5 | 2.4 |
| The leader's average cores until the last verdict, with its git | 1.16 | 0.91 | 1.33 |
| Its most memory, with its git, MiB | 832 | 749 | 977 |
| Most changes queued | 1,358 | 1,061 | 1,105 |
| Workers stopped, started again, and first build after that, in real seconds | 108, 152, 157 | 216, 305, 311 | |

The run at 30 times differed in three ways, all to fit it into the time that the machines were held:

- Its workers were killed with SIGKILL. At 60 times their machines lost power.
- For its first six minutes it shared the machines with the gate of seed 3, whose queue was empty and which only searched for partners.
- `bench` was made to audit 70 minutes of the day after the last verdict, without waiting for those searches. It therefore **reported 81 leaked workers**. The record
  then had 74 live builds, all such searches, with 89 shards not yet ended. That fits the 81, but does not prove that none leaked.

## Is the gap the gate's fixed costs times the speed?

Probably in part, but these runs can't prove it. Verdicts come one after another. When the next one's build had already ended, a landing took 0.29 to 0.33 s at the median,
and a rejection 0.11 to 0.15 s, at either speed. A day has 450 to 490 such steps. That is about 110 s, which counts as 110 minutes at 60 times, and most of it falls in the backlog.
A build also took 0.6 to 0.7 s at the median from its plan to its start. At a day's true speed none of this would show.

But the draw matters as much. Real trees have other hashes than simulated ones, so each run draws its own flakes and run times. I kept each day's events and changed only the seed
in its header. I then gave the simulator `Delays(push=20, read=8, merge=0.15)`. The first two are the costs above at 60 times, and the third is a guess.

| simulated p50 / p99, minutes | seed 1 | with delays | seed 3 | with delays |
| --- | --- | --- | --- | --- |
| The day's own draw | 134 / 193 | 138 / 182 | 92 / 173 | 85 / 171 |
| Draw 101 | 110 / 156 | 173 / 239 | 87 / 174 | 105 / 166 |
| 102 | 106 / 142 | 169 / 254 | 80 / 180 | 105 / 184 |
| 103 | 142 / 284 | | 120 / 186 | |
| 104 | 122 / 157 | | 87 / 163 | |
| 105 | 105 / 170 | | 83 / 176 | |
| Real, at 60 times | | 169 / 236 | | 140 / 191 |

- Seed 1's simulated p99 spans a factor of 2, so one run against one simulation can't resolve 15%. Against the median of its six draws, 163, the real runs are 45% and 9% over.
- With delays, two of seed 1's three draws come out like the real run at 60 times. The delays made its own draw no worse at p99.
- **Seed 3's median of 140 is above every simulation, with delays too.** It was not traced, nor played at 30 times.
- The real outage was about 4 minutes too long at 60 times, and the 500th build began 8 minutes after the first. The worker machines were then at full load.
  With an outage of 51 minutes the simulator gave 131 / 171, so the draw hides that effect too.

## Against the earlier run

[Seed 1 at a39660f](real-machines.md#hard-seed-1-the-verdicts-were-the-bottleneck) gave 226 / 284, with verdicts 2.5 s apart on an overloaded leader's machine of 4 cores.
Here that machine's 8 cores were 30 to 37% busy on average. The code changed too, so the gain can't be divided between the two.

Searches for partners went on for 340 minutes of the day after the last verdict, on about 100 workers at first. So a whole `hard` day takes `bench` 14 minutes at 60 times, and not 8.
