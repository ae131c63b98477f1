# A mirror that had filled its disk was never swept

One long `target` run stood at 3,064 queued. Its disk filled up and its record was lost, so the cause can't be proven. Reading the code gave two faults that together stop a queue for good.

- The merges of a chain that was cut stayed on disk until its suspect failed, an hour or two later. A long queue is cut many times in that time.
- Unused merges were swept only at twice the size that the last sweep had kept, which they can't reach on a full disk. And the sweep came after a repack, which fails there.

Merges that lead to no live build and no landing are now let go. A sweep comes first, and also once the merges take more than the disk has left. Each has a test.

Starvation alone did not stop the old code. With 20,000 workers on six cores, all 3,051 changes of a cut of that day ended. Its queue did stand at 1,475 for about 25 minutes of the day while its builds ran, so a count that stands still is no proof of a stall.

Two neighbours were looked at too.

- A sweep assumed that any merge under way is held within 20 s. A run of merges that a sweep's announcement has overtaken is now made again.
- Coordinators of that run had reached 4 GB after seven terms. With 4,000 queued and the leader frozen eight times, they now level off at 230 to 300 MB.

The builds that were lost as "its tree could not be made again" are known to include scouts whose change was withdrawn and archived before their merge. Those are now cancelled. [Two other causes](new-tree-given-up-too-soon.md) were found later.
