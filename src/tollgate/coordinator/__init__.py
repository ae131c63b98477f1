"""Runs the core against the store, git and the pool, and serves the API. Start with `leader.py`."""
