"""What a checkout needs beyond its tree: submodules, LFS content, history and tags.

    other servers ──> Supplier (leader) ──> Relay (each cell) ──> Source (each machine)

A worker finds what it lacks while it checks a tree out, and asks for it through its cell. Only the leader
talks to other servers, so no worker holds a credential or needs a route to them.
"""
