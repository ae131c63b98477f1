"""Which gate this is. The store keeps the answer, and the fence a copy."""

import secrets

import msgspec
from msgspec import Struct

from tollgate.git.origin.fence import Owner
from tollgate.store.interface import Store, Term

_KEY = "identity"


class _Row(Struct, frozen=True):
    owner: Owner
    upgrading: bool = False


class Identity:
    def __init__(self, store: Store, term: Term) -> None:
        self._store, self._term = store, term
        self._row = _Row(Owner())

    @property
    def owner(self) -> Owner:
        return self._row.owner

    @property
    def upgrading(self) -> bool:
        """Whether the upgrade from format 1 is under way."""
        return self._row.upgrading

    async def load(self) -> bool:
        """Returns whether the store has an identity."""
        if row := (await self._store.get([_KEY]))[0]:
            self._row = msgspec.json.decode(row, type=_Row)
        return bool(row)

    async def become_new_gate(self) -> None:
        await self.become_copy_of(secrets.token_hex(8))

    async def become_copy_of(self, gate: str, *, upgrading: bool = False) -> None:
        await self._save(_Row(Owner(gate, secrets.token_hex(8)), upgrading or self.upgrading))

    async def end_upgrade(self) -> None:
        await self._save(_Row(self.owner))

    async def _save(self, row: _Row) -> None:
        await self._store.put(self._term, {_KEY: msgspec.json.encode(row)})
        self._row = row
