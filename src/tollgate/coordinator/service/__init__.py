"""All that a client or a forge can ask of the leader. It knows nothing of HTTP. Read in this order:

gate_service     the parts that the API's routes call
guard            holds each answer back until no failover or restore can undo it
approvals        approve, retry and revert
commands         withdraw, promote, pause, resume, drain and take over
late_requests    refuses a delayed request that could undo a later one
repeats          keeps an order whose answer was lost from being carried out over a later one
queries          the questions, with `views` to word the answers and `overview` for the dashboard
tries            builds of a commit that is not approved
quarantine       the list of quarantined tests
returns          queues a change again once its failure has been overturned
for_forge        what the forge's bridge may use of all this
"""
