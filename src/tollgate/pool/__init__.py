"""The leader's side of the workers: which exist, which build each gets, and what becomes of it.

Only `pool` and `cells` do I/O, so the simulator runs all the rest as it is. Read in this order:

- `executor` is what a leader asks of a pool, and `interface` is what the pool tells it. `pool` is the wiring.
- `scheduler` serves the queue of builds, and `choice` picks each one's workers from the `stock`.
- `oversized` keeps the builds that the pool can't hold out of that queue.
- `reconciler` makes each worker hold the shard of its `placement`, by the `commands` that it sends.
- `roster` knows the workers. It counts them by their `labels`, and by the `hosts` where jobs run alone.
- `machine_health` rests a machine that `diagnosis` finds to be sick.
- `side_builds` runs tries, and jobs that do not vote, on the workers that are left.
- `fairness` and `reservations` matter only where several gates share the pool.
"""
