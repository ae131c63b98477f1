"""Elects a leader, and wires together the parts that run for its term. Read in this order:

    context          what a coordinator keeps from one term to the next
    election         stands by, campaigns, leads, and resigns
    leader           makes the parts of a term, and hands each of the core's effects to one of them
    lease            renews the lease, even under overload
    stepping_down    when a leader gives way to a standby that would do better
    condition        how the leader is doing
    standbys         how the other coordinators are doing

A `Leader` also runs these:

    pool_reports     passes the executor's news to the core
    handover         stores what the next leader needs and no record holds
    shared_drains    tells the gates that share the workers of drained machines
    metrics          serves /metrics
"""
