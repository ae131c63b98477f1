"""Carries trees from the leader, through cells, to machines, as packs with no history in them.

    Publisher (leader) ──> Relay (each cell) ──> ObjectCache (each machine)

The leader appends the new objects of each batch of merges to a *stream*: a log of packs that begins at
a tree of main, its *root*. A build's ticket says how much of the stream its tree needs. Three requests exist:

    streams/NAME?start=S&need=N     the log from byte S to its end, which is at least N
    trees/ID[?have=OTHER]           all of a tree or of one commit, or what it adds to another
    sources?ask=REQUEST             a submodule's commit, history, tags or LFS content (`requests.py`)

A new leader, or a full log, starts a new stream. A machine reaches the new root from the one that it has.

A worker finds what else it lacks while it checks a tree out, and asks for it through its cell. Only the
leader talks to other servers, so no worker holds a credential or needs a route to them.

Read `ticket` first, then `transfer` and `format`, and then the leader's side in `publish/`. `declarations`
reads what a tree needs from elsewhere, and `disk` keeps it. `faults` and `room` say whose fault a failure is.
"""
