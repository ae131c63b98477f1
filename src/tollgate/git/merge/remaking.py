"""Tells a squash from a copy that has its trailers and its committer, but lacks some of its work."""

from tollgate.git.commits import LandingCommit
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Mirror


async def is_faithful(mirror: Mirror, merger: Merger, squash: LandingCommit, history: str | None) -> bool:
    """Whether merging its changes into its parent gives its tree. `history` has the earlier squashes."""
    parent = mirror.objects.parents_of(squash.commit)[0]
    before = await mirror.squashes.history_of(parent, history or parent)
    future = merger.start_from(before)
    # The last holds the others, unless the trailers are untrue.
    for commit in filter(mirror.has, (each.commit for each in squash.changes)):
        if not isinstance(merged := await merger.merge(future, commit, before), Merged):
            return False
        future = merged
    return future.tree == squash.tree
