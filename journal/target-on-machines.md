# The `target` day on separate machines

## The questions

On one machine of 32 cores, no whole `target` day had ended. The longest run stopped moving at 3,064 queued, while its 20,000 workers, the leader and other work fought for the same cores and one disk. That left questions which only separate machines can answer:

1. Was that stall the gate's fault, or the machine's? Where is the bottleneck when the leader has cores of its own, and 80 worker machines each keep their own copy of 2 million files?
2. Does the day end with no violation or leak, a failover under 5 s and a p99 within 1.15 times the simulator's, through power losses, a partition, a slow link between sites, and a fifth of the machines replaced by cold ones?

The smallest layout that answers them has one host for the origin and the load, three for the coordinators and the store, a few for cells, and enough worker hosts that a fifth can be replaced.
