"""Runs one etcd member so that an old or empty disk can't cost an acknowledged write.

Raft trusts a member to remember what it acknowledged. A guard trusts no disk after a start: it lets its
etcd load, but carries none of its traffic until the rules in `rules.py` say that this is safe.
"""
