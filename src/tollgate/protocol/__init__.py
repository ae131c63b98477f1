"""The messages and connections between the leader, cells and workers."""
