# K28 and K50: judging machines, and resources that grow

**Found in** the project's own records, by an outside review.

## K50: the leader's heap

The heap of 0.2.0 had grown from 130 to 390 MB in a day, and nobody had traced it. Here one leader took 6,000 changes in nine minutes, of which 1% failed and 1% were withdrawn.
It grew from 112 to 149 MB, with 36 to 40 descriptors. The cell stayed at 48 MB and 27 descriptors, so the lead about its descriptors did not show.

A second run, under `tracemalloc`, put the largest growth in two caches that have bounds: raw trees, up to 64 MiB in each of the mirror's two repositories, and parsed folders, up to 500,000 entries.
No leak was found. The run was too short to see those caches fill, so the level at which the heap stops is not measured. With 50,000 queued the leader used 480 MB.

The other two parts are limits of size: a cell has one core for its workers' logs, and the chain of endings is kept for good on purpose. Nothing was changed.

## K28: the wrong machine is blamed

Each row is one run of a real gate: 100 changes on four machines of two workers, with the leader killed half way. Every change got its right ending, and `audit` passed.

| fault | what the gate made of it |
| --- | --- |
| Five changes name a submodule commit that does not exist | They failed as `unbuildable`, after 23 lost builds in all. No machine was avoided. |
| One machine fails every build | It ended out of service, so the new leader had found it by itself. |
| One machine fails a third of its builds | It was never noticed. The gate ran 261 builds, against 214 with the one that fails all. |

A slow machine and a repaired one were not tried. The judgment of a machine decides only where builds go. A wrong one costs time: at most a quarter of the machines are taken out, never below `min_workers`, and each is tried again.
Its one use in a verdict is to keep a retry away from a doubtful machine. Losses over a change's missing content count as a server's, which can't take a machine out of service.
A machine that spoils fewer than about 40% of its builds is still seldom noticed, and its failures then count as flakes. The [runbook](../../docs/operate/runbook.md#sick-machines) states the rules. Nothing was changed, so there is no test and no cost.
