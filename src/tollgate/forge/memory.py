"""What the gate has seen on the forge, and the forge may not show again. It is kept in the store."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Protocol, TypeVar

import msgspec
from msgspec import Struct

Row = TypeVar("Row", bound=Struct)


class Rows(Protocol):
    async def get(self, keys: Sequence[str], /) -> list[bytes | None]: ...

    async def put(self, rows: Mapping[str, bytes], /) -> None: ...


class Memory:
    def __init__(self, rows: Rows, forge: str) -> None:
        self._rows, self._prefix = rows, f"forge/{forge}"

    async def recall(self, folder: str, names: Iterable[str], kind: type[Row]) -> dict[str, Row]:
        """A row that was never written has its defaults."""
        wanted = [*dict.fromkeys(names)]
        rows = await self._rows.get([f"{self._prefix}/{folder}/{name}" for name in wanted]) if wanted else []
        return {
            name: msgspec.json.decode(row or b"{}", type=kind) for name, row in zip(wanted, rows, strict=True)
        }

    async def one(self, folder: str, name: str, kind: type[Row]) -> Row:
        return (await self.recall(folder, [name], kind))[name]

    async def update(self, folder: str, name: str, kind: type[Row], change: Callable[[Row], Row]) -> Row:
        """The caller keeps other writers of that row away."""
        if (new := change(old := await self.one(folder, name, kind))) != old:
            await self.keep(folder, {name: new})
        return new

    async def keep(self, folder: str, rows: Mapping[str, Struct]) -> None:
        if rows:
            await self._rows.put(
                {f"{self._prefix}/{folder}/{name}": msgspec.json.encode(row) for name, row in rows.items()}
            )
