"""Which gate this is, and whether the branch is its own. The store keeps the answer, and the fence a copy."""

import secrets
from typing import Self

import msgspec
from msgspec import Struct

from tollgate.git.origin.fence import Owner
from tollgate.store.interface import Store, Term

_KEY = "identity"
# A store of format 1 had no identity. All get this one, so that a backup from then still finds its refs.
FORMAT_1_GATE = "format-1"


class Identity(Struct, frozen=True):
    owner: Owner
    # Set until the first takeover of a store or an origin of format 1 is done.
    upgrading: bool = False

    @classmethod
    def of(cls, gate: str, *, upgrading: bool) -> Self:
        """As a new copy of `gate`."""
        return cls(Owner(gate, secrets.token_hex(8)), upgrading)

    @classmethod
    async def load(cls, store: Store, term: Term, *, has_records: bool) -> Self:
        """Call before the term stores any record: records without an identity are of format 1."""
        if row := (await store.get([_KEY]))[0]:
            return msgspec.json.decode(row, type=cls)
        identity = cls.of(FORMAT_1_GATE if has_records else secrets.token_hex(8), upgrading=has_records)
        await identity.save(store, term)
        return identity

    async def save(self, store: Store, term: Term) -> None:
        await store.put(term, {_KEY: msgspec.json.encode(self)})
