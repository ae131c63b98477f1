"""The messages and connections between the leader, cells and workers.

Start with `messages`. `connection` carries them, between nodes whose `version` is the same.
"""
