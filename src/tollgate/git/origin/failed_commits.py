"""Keeps each failed commit on the origin for as long as its tree may be built again.

    …/@failed/COMMIT ───────────────> that commit
    …/@failed/group-… ──> holder ──> several commits

Such a ref is made only by the push that drops the commit's pin. So one that a person deletes, to purge a
secret, stays deleted. Unlike a pin, it tells a restore nothing.
"""

import secrets
from collections.abc import Mapping, Set
from typing import NamedTuple

from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.pins import LARGEST_GROUP, LONG_AGO

# Git lists every ref on every push, so more small refs than this are gathered.
MOST_SMALL_REFS = 48
SMALL_GROUP = 32
# A new holder costs the host a walk of the whole tree, so one push replaces at most so many.
# It replaces more for commits that may hold a secret. The most open verdicts fill 40 groups.
MOST_REPLACED, MOST_PURGED = 2, 8
_HOLDER = "Tollgate's hold on failed commits\n"

# This maps each ref to the commits that it holds. None deletes it.
Holds = Mapping[str, tuple[str, ...] | None]


class Keeping(NamedTuple):
    """What one push is to change."""

    new: Set[str] = frozenset()
    # None leaves the present refs alone. Otherwise these commits are let go, and small refs are gathered.
    spare: Set[str] | None = None
    # Of the spare ones, these must go soon.
    unwanted: Set[str] = frozenset()


class FailedCommits:
    """The refs that the origin has, and the edits that would change them. It pushes nothing."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._folder = mirror, mirror.failed_folder
        self._refs: dict[str, tuple[str, ...]] = {}

    @property
    def commits(self) -> set[str]:
        return set[str]().union(*self._refs.values())

    @property
    def are_scattered(self) -> bool:
        return sum(len(held) < SMALL_GROUP for held in self._refs.values()) > MOST_SMALL_REFS

    async def read(self) -> None:
        """Reads the refs as of the mirror's last `refresh`."""
        mirror, groups = self._mirror, f"{self._folder}group-"
        self._refs = {
            ref: tuple(mirror.objects.parents_of(tip)) if ref.startswith(groups) else (tip,)
            for ref, tip in (await mirror.refs(self._folder)).items()
            if mirror.has(tip)
        }

    def edits(self, keeping: Keeping) -> Holds:
        tidied = {} if keeping.spare is None else self._tidying(keeping.spare - keeping.new, keeping.unwanted)
        return tidied | {self._folder + each: (each,) for each in keeping.new if self._mirror.has(each)}

    def _tidying(self, spare: Set[str], unwanted: Set[str]) -> dict[str, tuple[str, ...] | None]:
        left = {ref: [each for each in held if each not in spare] for ref, held in self._refs.items()}
        thinned = [ref for ref, held in left.items() if 0 < len(held) < len(self._refs[ref])]
        going = {ref for ref, held in left.items() if not held}
        going.update(sorted(thinned, key=lambda ref: len(left[ref]) / len(self._refs[ref]))[:MOST_REPLACED])
        going.update([ref for ref in thinned if not unwanted.isdisjoint(self._refs[ref])][:MOST_PURGED])
        if self.are_scattered:
            going.update([ref for ref, held in left.items() if len(held) < SMALL_GROUP][:LARGEST_GROUP])
        moved = sorted({commit for ref in going for commit in left[ref]})
        groups = (tuple(moved[at : at + LARGEST_GROUP]) for at in range(0, len(moved), LARGEST_GROUP))
        return dict.fromkeys(going) | {f"{self._folder}group-{secrets.token_hex(8)}": each for each in groups}

    def refspecs(self, edits: Holds) -> list[str]:
        return [f"+{self._tip(ref, held)}:{ref}" if held else f":{ref}" for ref, held in edits.items()]

    def _tip(self, ref: str, held: tuple[str, ...]) -> str:
        if ref.endswith(held[0]):
            return held[0]
        return self._mirror.objects.write_commit(None, held, _HOLDER, at=LONG_AGO)

    def apply(self, edits: Holds) -> None:
        if edits:
            self._refs = {ref: held for ref, held in {**self._refs, **edits}.items() if held}
