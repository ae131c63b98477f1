"""The HTTP API: tokens, routes, and forwarding to the leader."""
