"""Finds the gate's landings on main, by their trailers."""

from collections.abc import Container
from typing import NamedTuple

from tollgate.git.commits import LandedChange, LandingCommit, read_landings
from tollgate.git.mirror.mirror import Mirror


class Landings(NamedTuple):
    """Each list has the oldest first."""

    own: list[LandingCommit]
    # Off main's line, as after someone's `git pull`, and from before trailers named their gate.
    unnamed: list[LandingCommit]


async def landings_since(
    mirror: Mirror, gate: str, base: str | None, main: str, queued: Container[LandedChange] = ()
) -> Landings:
    """Those after `base`, or all if that is gone. Naming a `queued` change counts as naming this gate."""
    if base and mirror.has(base):
        line = set(await mirror.ancestry.line(main, base))
        found = await read_landings(mirror.git, [*reversed(await mirror.ancestry.between([main], [base]))])
    else:
        line = {each.commit for each in await read_landings(mirror.git, [main], "--first-parent")}
        found = await read_landings(mirror.git, [main], "--topo-order", "--reverse")
    landings = Landings([], [])
    for each in found:
        # Off the line there are also cherry-picks of ours, and the landings of another branch's gate.
        if each.commit in line:
            landings.own.append(each)
        elif mirror.objects.is_own(each.commit) and each.gate in ("", gate):
            is_named = each.gate or any(change in queued for change in each.changes)
            (landings.own if is_named else landings.unnamed).append(each)
    return landings
