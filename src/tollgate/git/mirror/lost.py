"""Which commits a forced push took off main."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from tollgate.base.errors import Unavailable
from tollgate.core.model import MOST_FORCED_OFF
from tollgate.git.commits import read_landings
from tollgate.git.mirror.mirror import Main, Mirror

# A branch that holds more of a rewritten main is too long to be approved.
MOST_LOST = 50_000
# Among the ends of a lost history, it stands for those that could not be read.
UNREAD = "0" * 40


async def lost_from(
    mirror: Mirror, tips: Sequence[str], main: Main, *, fetching: bool = True
) -> dict[str, list[str]]:
    """What earlier `tips` of main had, and then what their squashes stood for. Each with its parents."""

    async def outside_main(commits: Sequence[str]) -> dict[str, list[str]]:
        for problem in (await mirror.fetch(commits)).values() if fetching else ():
            if isinstance(problem, Unavailable):
                raise problem
        known = [*filter(mirror.has, commits)]
        return await mirror.ancestry.between(known, [main.history], limit=MOST_LOST) if known else {}

    lost = await outside_main(tips)
    return lost | await outside_main(await _named_by(mirror, lost))


async def _named_by(mirror: Mirror, commits: Collection[str]) -> list[str]:
    """A squash is no child of the commit that it stands for, and only names it."""
    return [each.commit for landed in await read_landings(mirror.git, commits) for each in landed.changes]


async def ends_of_lost(mirror: Mirror, tip: str, main: Main) -> list[str]:
    """`tip`, if main has lost it, and the commits with which the lost history begins.

    Whatever holds a lost commit holds one of the latter, until they are put back. `tip` leads to the rest.
    """
    # Main must be read even if the host no longer gives it.
    await mirror.fetch([tip])
    if not mirror.has(tip):
        return [tip, UNREAD]
    lost = await lost_from(mirror, [tip], main, fetching=False)
    roots = [commit for commit in reversed(lost) if lost.keys().isdisjoint(lost[commit])]
    return [*dict.fromkeys([tip, *roots])] if lost else []


class Lost(NamedTuple):
    # Each commit has the id of the first change that was approved after main lost it.
    commits: dict[str, int]
    # Some of what main lost can't be read any more, so any commit of an earlier change may be part of it.
    unknown_below: int = 0


async def still_lost(mirror: Mirror, ends: Mapping[str, int], main: Main, after: int) -> Lost:
    """What main has lost since change `after` was approved, from the `ends_of_lost` of each forced push."""
    found, unknown_below = dict[str, int](), 0
    # The oldest commits of a lost history stand for all of it, unless one is back or has been forgotten.
    roots_suffice = len(ends) < MOST_FORCED_OFF
    # The newest come first, so that a commit that main has lost twice is listed only with the later id.
    for id in sorted({id for id in ends.values() if id > after}, reverse=True):
        tips = [commit for commit in ends if ends[commit] == id]
        lost = await lost_from(mirror, tips, main, fetching=False)
        roots_suffice &= lost.keys() >= set(filter(mirror.has, tips))
        if UNREAD in tips:
            unknown_below = max(unknown_below, id)
        elif not roots_suffice:
            # This leader may never have seen them.
            await mirror.fetch(tips)
            lost = await lost_from(mirror, tips, main, fetching=False)
            if not all(map(mirror.has, [*tips, *await _named_by(mirror, lost)])):
                unknown_below = max(unknown_below, id)
        found = dict.fromkeys([*tips, *lost], id) | found
    return Lost(found, unknown_below)
