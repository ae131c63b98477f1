# Restoring with several writes at once

## The problem

An outside study found that restoring 100,000 ended changes over a store that held them took 60 s. The gate is down for all of that time.
They are 300,000 rows, and etcd takes 120 in a write. Each of the 2,500 writes changed the restore's marker, so that a late copy of one could undo nothing. So each had to wait for the one before.

## What must be in order

Only a late removal can do harm. The rows have different keys, and a copy of one writes the same value again. So the marker now changes twice: after the removals, and at the end.

| Design | Into an empty store | Over the same rows | Of that, removing them |
| --- | --- | --- | --- |
| One write at a time | 29 s | 37 s | 10 s |
| Up to 16 writes at once | 9.8 s | 20 s | 12 s |
| **That, and six listings of the old rows at once** | 9.1 s | 16 s | 4.4 s |

These are single runs, with three members on eight busy cores. I had expected removals to gain from the second row too. They wait for the listing of their keys, which is now cut where the backup's own pages begin.

The members and their guards use 37 CPU seconds to take the rows, so eight idle cores could do it in 4.6 s.

## Not done

- **One removal of everything.** With millions of rows it might outlast a write's time limit.
- **Larger writes.** Every member would first need a higher `--max-txn-ops`.
- **Always 16 at once.** On a slow link they would share it, and all run out of time. So a restore begins with one, adds one after each write that took under a second, and halves them after a slower one.
