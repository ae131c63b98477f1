"""Durable state: one fenced store, over SQLite or over guarded etcd members. Read in this order:

    interface        what a coordinator needs: a lease, a log of records, rows and a snapshot
    backend          the little that SQLite and etcd each provide: sorted rows, and one conditional write
    layout           the keys and the values
    fenced           the store, written once over either backend
    connect          opens the one that a configuration names
    sqlite           the embedded backend, whose connection `sqlite_engine` holds in a child process
    etcd             the replicated backend; with several gates, `batching` gathers their requests
    guard            keeps an etcd member with an old disk out of the quorum

`backup` and `status` are for `tollgate store`, and `disk` syncs files.
"""
