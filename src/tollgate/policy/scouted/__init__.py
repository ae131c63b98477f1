"""The default policy. Scouts look for broken changes, a hunt finds each cause, and the chain leaves them out.

`policy` runs one *round* of these stages, many times in a run:

    read the builds     `evidence`, and `learning`, which keeps the `traits` that `job` adds up
    find the causes     `blame` keeps the hunts, which `weighing` weighs, or for joint ones `defects`
    lay the line        `expectations` decides whom `line` leaves out, and `cancel` stops what can't land
    give out workers    `chain`, `short_runs`, `probes`, `batches` and `futures`, within the `window`

These words each have one meaning here:

    line      each queued change, merged on top of those ahead that are expected to land
    column    a change's place in the policy's tables, which counts up in the queue's order
    row       a build's place in the tables of `evidence`
    scout     a build that only looks for broken changes. One that a hunt sends is a *probe*.
    placed    built where its changes stand in the line, and not on main alone
    defect    one fault of a change, which may fail several tests, or only beside a *partner*
    sign      how a failure showed: a test's name, a hang, an abort, or no name
    hunt      the search for the cause of one failure, its *anchor*. A *joint* one covers a defect's tests.
    mask      a defect that has yet to show, and will stop a shard before it tests the changes behind
"""
