"""A leader that can't merge or pack the first change, as for want of memory, makes way for one that can."""

import asyncio
from functools import partial
from typing import NoReturn

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.making_way import make_way_for_better_peer, peer_passes, works
from tollgate.git.merge.merger import Merged
from tollgate.packs.publish.packer import Packer
from tollgate.runtime.idleness import rest

MERGE_TRIAL_PATH = "/internal/merge-trial"
CHECK_SECONDS = 1.0
# Each trial may use up a peer's memory for a moment.
REST_SECONDS = 15.0


async def make_way_for_merges(context: CoordinatorContext, name: str, leader: Condition) -> NoReturn:
    """Raises `Stranded`. The peer must first make that merge, so equally tight ones never take turns."""
    while True:
        await rest(CHECK_SECONDS)
        if commit := leader.stuck_commit:
            await make_way_for_better_peer(
                context,
                name,
                partial(_only_peer_merges, context, commit),
                lambda peer: f"this coordinator can't merge and pack the first change, and {peer} has",
            )
            await asyncio.sleep(REST_SECONDS)


async def _only_peer_merges(context: CoordinatorContext, commit: str, url: str) -> bool:
    """The leader tries last, since trouble that both had may just have ended."""
    has_merged = await peer_passes(context, url + MERGE_TRIAL_PATH, "POST", commit)
    return has_merged and not await works(try_merge(context, commit))


async def try_merge(context: CoordinatorContext, commit: str) -> None:
    """Into main. The result is packed and thrown away, and a conflict is as good as any other."""
    mirror, merger = context.mirror, context.merger
    main = await mirror.last_main()
    try:
        merged = await merger.merge(merger.start_from(main.history), commit, main.history, shared=set())
        # Only workers are sent packs.
        if isinstance(merged, Merged) and not context.config.ci:
            async for _ in Packer(mirror.git, mirror.scratch).snapshot(merged.tree, main.tree, verify=False):
                pass
    except (MemoryError, OSError) as error:
        raise Unavailable(f"can't merge {commit}: {error!r}") from None
