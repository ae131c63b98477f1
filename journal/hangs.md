# Learning when a job is hung

**Partly superseded** by [one-rule](one-rule.md), [three-hangs](three-hangs.md) and [hung-main](hung-main.md). The gate still learns a limit, and takes it only for a symptom. The proof of a hang, and the limit for main, have changed.

## The problem

A timeout must repeat on another machine, and the default was two hours. So one hanging change held the queue for four.
The aim was a cost of under one more run to those behind it, without failing a slow job that still prints.

## The choices

**Length and silence are learnt differently.** The plain reading, "well past the longest recent pass", gives a limit of about 3.6 runs
once 1 to 3% of shards straggle to three times a run. Stragglers still print, so the length needs no allowance for them: it is 1.2 times the
90th percentile. Silence is then all that protects a good change, so it is a true maximum, kept for 500 to 1,000 passes.

**The worker applies the limit, and the leader sends it again when it moves by a tenth.** A limit sent only with the order to start would miss
every build that began before the first pass, and on a new gate that is all of them. The worker reports the limit that it holds, so a lost
order is repaired like any other.

**Only passes teach, so a suite that grows slower would never be learnt.** Every build would be stopped, main too. Three things prevent that.
Bare main gets four times the limit, and more after each failure. A timeout is excused once some pass has been nearly as silent: without
that, main's slow pass would have cleared main and convicted the change. And a commit that is approved again after a timeout gets four times as long.

**The floors are judgement, and were not measured.** A job that tests only what changed passes bare main in no time, which says nothing of
real work. So nothing is hung before 30 s, or 120 s while passes take under a second. Such a job can still be failed wrongly if its real work
is silent for longer. Its log then says to approve it again.

## What a hang costs

The simulator, 35-minute runs with a spread of 0.1, 3,000 workers, one hang among changes that come every 30 s. The figure is the most that any
other change waits beyond the same day without the hang, in runs. One seed. The last row is a draft of the policy that replaced 693b42d's.

| the job goes silent at this share of its run | 0.1 | 0.3 | 0.5 | 0.7 | 0.9 |
| --- | --- | --- | --- | --- | --- |
| `classic` | 2.58 | 2.58 | 2.58 | 2.58 | 2.58 |
| `wide` | 2.63 | 2.63 | 2.63 | 2.63 | 2.63 |
| 693b42d's `scouted`, which ignores symptoms | 1.51 | 1.51 | 1.51 | 1.51 | 1.51 |
| A second copy from the first long silence | 0.51 | 0.70 | 0.88 | 1.08 | 1.26 |

With a change every 15 minutes the last row is 0.18 to 1.07. A hang in the last third of a run misses the aim. The second copy starts 0.18 runs after the
silence, and must then run well past a pass itself. Two ways round that were left unbuilt. Letting a scout's timeout be the repeat would have a
hint help to fail a change. Building every change twice would cost a run each. A job that never prints gives no early warning at all.

## The learnt limit was a mistake

The floors above were wrong. With 1 s runs for documentation and a silent 40 s for the core, 46 of 64 real commits failed, in an outside review.
Nothing tells a hang from a quiet rebuild, so no floor that is learnt from passes can be right. The learnt limit now only raises the symptom. A shard is stopped once it is
also past `hang_after_seconds`, an hour by default, and has been silent for a sixth of that. The floors of 30 s and 120 s are gone.

Builds of main no longer teach, since a job that selects by diff has nothing to do there. Dropping them altogether would have let main's slow pass convict a change when the
whole suite had grown slower. So such a pass still excuses the timeout, and the change's next try gets four times as long, which then teaches the limit.

Before the first pass there is no learnt limit. Treating it as endless would hold a new gate for two hours whatever the setting, so `hang_after_seconds` alone applies.

The cost, in minutes, by the same method as above: 35-minute runs, one seed, and the policy of 332c2bb.

| the job goes silent at this share of its run | 0.1 | 0.3 | 0.5 | 0.7 | 0.9 |
| --- | --- | --- | --- | --- | --- |
| `scouted`, a change every 30 s | 34 | 41 | 48 | 55 | 60 |
| `scouted`, a change every 15 minutes | 35 | 42 | 49 | 56 | 61 |
| `classic`, a change every 15 minutes | 120 | 120 | 120 | 120 | 120 |

That is 1.0 to 1.7 runs, where it was 0.5 to 1.3. It stays near one hour, and not two, because the second copy starts at the symptom and runs beside the first.
