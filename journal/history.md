# Ended changes leave the state

**Partly superseded** by [bounded-store](bounded-store.md). Ended changes still leave the state this way, and the oldest now leave the store too.

## Problem

With a million ended changes, start-up, memory and look-ups must stay within twice those of a new gate, and no verdict
may be dropped.

## Options

| option | verdict |
| --- | --- |
| Keep all in memory and in the snapshot | A change with its builds is over 1 kB of JSON. Snapshots decode at about 70 MB/s, so a million would take over 15 s. Not built. |
| Write a row with each verdict | Puts a second write on the path of every landing, and needs it to be atomic with the append. Not built. |
| **Archive in batches, before each snapshot** | Rows are written first, then an `archived` record drops them from the state. A crash in between only repeats the write. |

A build's `ahead` is stored as runs of consecutive ids, so 300 changes ahead are a few pairs. Deciding builds have their own key
prefix, so retention is one range delete that can't reach them.

## Result

`python benchmarks/history.py`: see [the first release's figures](real-machines.md#the-figures-of-the-first-release). Its first run, on a machine at a load of about 45, gave a
look-up of 7.8 ms on the new gate and 13.7 ms with a million changes. The difference is not the size: the new gate's one
change is still in memory, and an archived one costs a read of the store besides the fenced write that confirms the answer.

Three later runs, on four cores of a busy machine, gave 2.9 and 4.3 ms, 2.3 and 4.8 ms, and 4.3 and 5.3 ms. So one of
them missed the factor of two. By then the confirmation on etcd went through its log, which slows both sides alike.
