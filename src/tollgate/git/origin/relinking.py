"""Mends the squash history from main, when the fence that kept it was deleted or set back."""

from typing import Protocol

from tollgate.git.commits import LandingCommit
from tollgate.git.mirror import squash_history as history
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.fence import FenceCommit, Mark
from tollgate.git.origin.landings import landings_since

# A squash history that was deleted is made again from this many landings.
MOST_RELINKED = 2000


class Vouch(Protocol):
    async def made_here(self, landings: list[LandingCommit]) -> list[LandingCommit]:
        """Those that this gate may have made."""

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
