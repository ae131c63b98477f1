"""Finds the gate's landings on main, by their trailers.

From those it mends the squash history, when the fence that kept it was deleted or set back.
"""

from collections.abc import Container
from typing import NamedTuple, Protocol

from tollgate.git.commits import LandedChange, LandingCommit, read_landings
from tollgate.git.mirror import squash_history as history
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.fence import FenceCommit, Mark

# A squash history that was deleted is made again from this many landings.
MOST_RELINKED = 2000


class Landings(NamedTuple):
    """Each list has the oldest first."""

    own: list[LandingCommit]
    # Off main's line, as after someone's `git pull`, and from before trailers named their gate.
    unnamed: list[LandingCommit]


async def landings_since(
    mirror: Mirror, gate: str, base: str | None, main: str, queued: Container[LandedChange] = ()
) -> Landings:
    """Returns the landings after `base`, or all of them if that is gone.

    Naming a `queued` change counts as naming this gate.
    """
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


class Vouch(Protocol):
    async def made_here(self, landings: list[LandingCommit]) -> list[LandingCommit]:
        """Returns the landings that this gate may have made."""

    async def has_its_work(self, squash: LandingCommit, history: str | None) -> bool:
        """`history` has the earlier squashes."""


async def relink(
    mirror: Mirror, gate: str, mark: Mark, main: Main, seen: FenceCommit, vouch: Vouch | None
) -> str | None:
    """The squash history for a new fence: what this mirror saw of it, and the squashes since."""
    objects, kept = mirror.objects, seen.history
    known = [*(objects.parents_of(kept)[:1] if kept else ()), *seen.fence.commits[-1:]]
    held = [each for each in known if mirror.has(each) and await mirror.ancestry.holds(main.commit, each)]
    never_squashed = seen.commit and not known and mirror.repo.merge_method != "squash"
    # The trailers of a rewritten commit, or of a cherry-pick, say nothing of what it holds.
    if known[-1:] != held[-1:] or never_squashed or mark.next_change == 1:
        return kept
    since = next(iter(held), None)
    landings = (await landings_since(mirror, gate, since, main.commit)).own[-MOST_RELINKED:]
    squashes = [each for each in landings if len(objects.parents_of(each.commit)) == 1]
    squashes = await vouch.made_here(squashes) if vouch else squashes
    approved = {each: each.changes[-1].commit for each in squashes if objects.is_own(each.commit)}
    gone = await mirror.fetch(approved.values())
    if kept and approved:
        # Main may have been rewound past the end of that history.
        kept = await mirror.squashes.history_of(objects.parents_of(next(iter(approved)).commit)[0], kept)
    for squash, commit in approved.items():
        if commit not in gone and (not vouch or await vouch.has_its_work(squash, kept)):
            kept = history.extend(objects, kept or squash.commit, squash.commit, commit)
    return kept
