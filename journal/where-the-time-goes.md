# Where the time goes

## The question for separate machines

At full size, how much of a change's wait is the gate's rules, and how much is its machinery? The simulator can't say, since its merges and pushes take no time. One machine can't say which role is busy, since all share its cores and its disk.
The smallest layout that answers it has a host for the origin and the load, three for the coordinators and the store, one for the cells, and three for the workers.
