"""Stores the core's records before anything acts on them, and loads the state again. Read in this order:

    engine           the one way into the core: it stores the records, and then lets the effects out
    write_times      notices a slow store
    snapshots        loads the state from a snapshot and the records since, and saves snapshots
    follower         keeps a standby's copy of the state up to date
    archive          has the changes and builds that have left the state
    identity         says which gate this store belongs to

`mover` keeps the store small, by moving old archive rows to the origin, in the format of `segments`.
`moved_rows` reads them there. In a dry run, `kept_commits` keeps the queued commits in the store.
"""
