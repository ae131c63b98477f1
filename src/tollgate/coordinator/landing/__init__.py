"""Every leader's work with the origin: taking hold of the branch, landings, pins and endings.

Read in this order:

    takeover          how a new leader takes hold of the branch, through the states of `branch_state`
    lander            then watches main, and pushes each landing that the core intends
    queue_pins        keeps each queued commit on the origin, and `failed_trees` each that may be built again
    outbox            gives the origin each ending and admin's order before anyone is told of it
    held_orders       keeps the orders that come before the leader may answer
    host_trials       asks the host whether it would refuse a push
    lost_merges       what to do when main no longer has a change that merged
    dry_run           stands in for all that writes to the origin
"""
