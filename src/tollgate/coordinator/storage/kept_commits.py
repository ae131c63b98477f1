"""A dry run may pin nothing on the origin, so the store keeps a pack of each of its queued commits."""

import tempfile
from collections.abc import Sequence
from pathlib import Path

import structlog

from tollgate.base.errors import Conflict
from tollgate.core.model import Approval, Change
from tollgate.core.state import State
from tollgate.git.command import GitFailed, gave_no_verdict, git
from tollgate.git.mirror.mirror import Mirror
from tollgate.store.interface import Store, Term

log = structlog.get_logger()

MOST_BYTES_EACH = 2 * 2**20
MOST_BYTES = 64 * 2**20
# Nor do they take more than this share of the store's quota.
MOST_SHARE = 1 / 16
# So many are packed between two reads of main.
MISSING_AT_ONCE = 100
GONE_COMMIT = "its commit is gone from the origin, where it had no pin: push it, and approve it again"


class KeptCommits:
    """A live gate only uses up what a dry run before it has left."""

    def __init__(self, store: Store, term: Term, state: State, mirror: Mirror, quota_bytes: int) -> None:
        self._store, self._term, self._state, self._mirror = store, term, state, mirror
        self._most_bytes = min(MOST_BYTES, MOST_SHARE * quota_bytes)
        # By change, the size of its pack.
        self._sizes: dict[int, int] = {}
        # Those that had none when this term began, as after an upgrade.
        self._missing: list[int] = []
        self._is_cleared = False

    async def require_room_for(self, commit: str) -> None:
        """For a commit that the gate has made, before it is approved. A pin can hold any."""

    async def gone(self, changes: Sequence[Change]) -> set[int]:
        """Brings their commits into the mirror. Returns those that neither the origin nor the store has."""
        mirror = self._mirror
        refused = await mirror.fetch(each.commit for each in changes if not mirror.has(each.commit))
        lost = [each for each in changes if each.commit in refused]
        for change in lost:
            if pack := (await self._store.get([_row(change.id)]))[0]:
                await self._unpack(pack)
        return {each.id for each in lost if not mirror.has(each.commit)}

    async def _unpack(self, pack: bytes) -> None:
        try:
            await git(self._mirror.maintenance.fetched, "index-pack", "--stdin", "--strict", stdin=pack)
        except GitFailed as error:
            if gave_no_verdict(error):
                raise
            # It may rest on commits that main has lost.
            log.warning("can't use the store's copy of a commit", error=str(error))

    async def drop_all(self) -> None:
        """Once every queued commit is pinned."""
        if not self._is_cleared:
            await self._store.delete(self._term, _row(0), _row(self._state.next_change))
            self._is_cleared = True


class DryRunCommits(KeptCommits):
    async def load(self) -> None:
        """Call it at the start of a dry run's term."""
        queue = list(self._state.queue)
        packs = await self._store.get([*map(_row, queue)])
        self._sizes = {id: len(pack) for id, pack in zip(queue, packs, strict=True) if pack}
        self._missing = [id for id in queue if id not in self._sizes]
        await self._store.delete(self._term, _row(0), _row(min(queue, default=self._state.next_change)))

    async def add(self, approvals: Sequence[Approval]) -> None:
        """One that does not fit is left to its branch. The gate's own commit has none, and so must fit."""
        room, packs = self._most_bytes - sum(self._sizes.values()), {}
        for approval in approvals:
            is_own = self._mirror.objects.is_own(approval.commit)
            if pack := await self._pack(
                approval.commit, MOST_BYTES_EACH if is_own else min(room, MOST_BYTES_EACH)
            ):
                packs[approval.id], room = pack, room - len(pack)
        await self._store.put(self._term, {_row(id): pack for id, pack in packs.items()})
        self._sizes |= {id: len(pack) for id, pack in packs.items()}

    async def add_missing(self) -> None:
        if ids := self._missing[:MISSING_AT_ONCE]:
            known = filter(None, map(self._state.changes.get, ids))
            changes = [each for each in known if each.state == "queued"]
            gone = await self.gone(changes)
            await self.add([each for each in changes if each.id not in gone])
            del self._missing[: len(ids)]

    async def require_room_for(self, commit: str) -> None:
        if not await self._pack(commit, MOST_BYTES_EACH):
            raise Conflict("this revert is too large for a dry run to keep: push it, and approve that commit")

    async def drop_ended(self) -> None:
        for id in self._sizes.keys() - self._state.queue:
            await self._store.delete(self._term, _row(id), _row(id + 1))
            del self._sizes[id]

    async def _pack(self, commit: str, most_bytes: float) -> bytes | None:
        if most_bytes <= 0:
            return None
        wanted = f"{commit}\n^{self._state.main}\n".encode()
        try:
            with tempfile.TemporaryDirectory(dir=self._mirror.scratch) as folder:
                command = ("pack-objects", "--revs", "--quiet", "--window=0", f"{folder}/kept")
                name = (await self._mirror.git(*command, stdin=wanted)).decode().strip()
                pack = Path(folder, f"kept-{name}.pack")
                return pack.read_bytes() if pack.stat().st_size <= most_bytes else None
        except OSError as error:
            raise GitFailed(f"can't pack commit {commit}: {error}") from None


def _row(id: int) -> str:
    return f"commit/{id:012}"
