"""Which gate this is, and of which repository and branch. The store keeps that, and the fence a part."""

import hashlib
import secrets
import time

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.git.origin.fence import Fence, Owner
from tollgate.store.interface import Store, Term

IDENTITY_KEY = "identity"


class _Row(Struct, frozen=True):
    owner: Owner
    upgrading: bool = False
    # Empty in a store from before format 4, until it holds its branch again.
    branch: str = ""
    # This store has replaced another copy, whose last fence had this epoch.
    replaced_epoch: int = 0
    # `repository_of` gives this. It is empty in a store from before format 6, until that is next led.
    repository: str = ""
    # What happens from then on is named after the repository and the branch too. See `name_at`.
    named_since: float = 0.0
    # The store had none, and no fence or admin has vouched for that of the configuration yet.
    is_repository_assumed: bool = False


def read_identity(row: bytes) -> tuple[str, str]:
    """The gate, and its branch if that is known."""
    found = msgspec.json.decode(row, type=_Row)
    return found.owner.gate, found.branch


def read_owner(row: bytes) -> Owner:
    return msgspec.json.decode(row, type=_Row).owner


class Identity:
    def __init__(self, store: Store, term: Term) -> None:
        self._store, self._term = store, term
        self._row = _Row(Owner())

    @property
    def owner(self) -> Owner:
        return self._row.owner

    @property
    def branch(self) -> str:
        return self._row.branch

    @property
    def repository(self) -> str:
        return self._row.repository

    @property
    def is_repository_assumed(self) -> bool:
        return self._row.is_repository_assumed

    @property
    def named_since(self) -> float:
        return self._row.named_since

    @property
    def replaced_epoch(self) -> int:
        return self._row.replaced_epoch

    @property
    def upgrading(self) -> bool:
        """Whether the upgrade from format 1 is under way."""
        return self._row.upgrading

    async def load(self) -> bool:
        """Returns whether the store has an identity."""
        if row := (await self._store.get([IDENTITY_KEY]))[0]:
            self._row = msgspec.json.decode(row, type=_Row)
        return bool(row)

    async def become_new_gate(self, branch: str) -> None:
        await self._save(_Row(Owner(secrets.token_hex(8), secrets.token_hex(8)), branch=branch))

    async def belong_to(self, branch: str) -> None:
        if branch != self.branch:
            await self._save(replace(self._row, branch=branch))

    async def move_to(self, repository: str, *, is_assumed: bool = False) -> None:
        if (repository, is_assumed) != (self.repository, self.is_repository_assumed):
            since = self._row.named_since or time.time()
            await self._save(
                replace(self._row, repository=repository, named_since=since, is_repository_assumed=is_assumed)
            )

    async def name_as(self, fence: Fence) -> None:
        """A backup of an earlier release does not know when the gate was upgraded."""
        if fence.owner.gate == self.owner.gate and 0 < fence.named_since < self.named_since:
            await self._save(replace(self._row, named_since=fence.named_since))

    def name_at(self, at: float) -> str:
        """Unlike `owner.gate`, which a copied repository's gate shares, as do all gates of format 1.

        Older events keep the name under which an earlier release may have sent them.
        """
        if at < self._row.named_since:
            return self.owner.gate
        return hashlib.sha256(f"{self.owner.gate} {self.repository} {self.branch}".encode()).hexdigest()[:16]

    async def become_copy_of(self, gate: str, *, upgrading: bool = False, replaced_epoch: int = 0) -> None:
        owner = Owner(gate, secrets.token_hex(8))
        await self._save(
            replace(
                self._row, owner=owner, upgrading=upgrading or self.upgrading, replaced_epoch=replaced_epoch
            )
        )

    async def end_upgrade(self) -> None:
        await self._save(replace(self._row, upgrading=False))

    async def _save(self, row: _Row) -> None:
        await self._store.put(self._term, {IDENTITY_KEY: msgspec.json.encode(row)})
        self._row = row
