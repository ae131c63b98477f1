"""One gate's rows, in a store that several share."""

from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from tollgate.base.gates import DEFAULT_GATE
from tollgate.store.backend import EVERY_KEY, Backend, Row, Write


def prefix_of(gate: str) -> bytes:
    """Those of the other gates lie past every key of the default one, whose backups so never meet them."""
    return b"" if gate == DEFAULT_GATE else EVERY_KEY[1] + gate.encode() + b"/"


def rows_of(gate: str, backend: Backend) -> Backend:
    return Prefixed(backend, prefix) if (prefix := prefix_of(gate)) else backend


def whole_of(backend: Backend) -> Backend:
    return backend.whole if isinstance(backend, Prefixed) else backend


class Prefixed:
    def __init__(self, backend: Backend, prefix: bytes) -> None:
        self.whole, self._prefix = backend, prefix

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        return await self.whole.get([self._prefix + key for key in keys])

    async def scan(
        self, start: bytes, end: bytes, limit: int, values: bool = True, *, is_bulk: bool = False
    ) -> list[Row]:
        own = self._prefix
        return self._bare(await self.whole.scan(own + start, own + end, limit, values, is_bulk=is_bulk))

    async def commit(self, write: Write) -> bool:
        own = self._prefix
        return await self.whole.commit(
            replace(
                write,
                expect=[(own + key, value) for key, value in write.expect],
                put=[(own + key, value) for key, value in write.put],
                delete=[(own + start, own + end) for start, end in write.delete],
            )
        )

    async def dump(self, prefix: bytes = b"") -> AsyncIterator[list[Row]]:
        async for page in self.whole.dump(self._prefix + prefix):
            yield self._bare(page)

    async def close(self) -> None:
        await self.whole.close()

    def _bare(self, rows: list[Row]) -> list[Row]:
        return [(key.removeprefix(self._prefix), value) for key, value in rows]
