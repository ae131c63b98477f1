"""The shapes of the HTTP API, and its client.

`schemas` has most requests and replies, and `tries` and `quarantine` have the rest. `client` sends them.
"""
