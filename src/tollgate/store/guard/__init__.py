"""Runs one etcd member so that an old or empty disk can't cost an acknowledged write.

Raft trusts a member to remember what it acknowledged. A guard trusts no disk after a start: it lets its
etcd load, but carries none of its traffic until the rules in `rules.py` say that this is safe.

Read `rules` first, and then `member`, which follows them. It runs etcd by `process`, talks to it by
`gateway`, asks the other guards by `peers`, and carries Raft by `tunnel`. `main` is the process, and
`salvage` reads one member's disk when the other two are gone.
"""
