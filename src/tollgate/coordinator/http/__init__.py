"""Serves the API, on the leader and on every standby. Read in this order:

routes           every request, with its types and the right that it needs; `openapi` describes them
server           parses a request, and has `callers` tell who sent it
forwarding       takes it to the leader, and `bundles` does so for a crowd of approvals
readers          lets many readers share one `reply`
limits           keeps a crowd from slowing the gate
"""
