"""Opens the store that a configuration names."""

from pathlib import Path

from tollgate.base.config import Config
from tollgate.store.backend import Backend, rows_of, whole_of
from tollgate.store.batching import Batched
from tollgate.store.etcd import EtcdBackend, Members
from tollgate.store.fenced import FencedStore
from tollgate.store.interface import ReadMoved, Store, StoreUnavailable
from tollgate.store.sqlite import SqliteBackend


async def open_backend(config: Config) -> Backend:
    return rows_of(config.gate, await _open_whole(config))


async def _open_whole(config: Config) -> Backend:
    """An unusable SQLite file is refused at once. etcd members may come up later, so none is asked yet."""
    if config.cluster.stores:
        return EtcdBackend(Members(config.cluster.stores, config.security), [*config.cluster.stores])
    backend = SqliteBackend(Path(config.cluster.sqlite_file))
    try:
        await backend.get([])
    except StoreUnavailable:
        await backend.close()
        raise
    return backend


async def open_store(
    config: Config, read_moved: ReadMoved | None = None, batcher: str | None = None
) -> Store:
    """`batcher` is the socket of one, if this coordinator may run it."""
    backend = await open_backend(config)
    routine = rows_of(config.gate, Batched(whole_of(backend), batcher)) if batcher else None
    return FencedStore(backend, config.cluster.lease_seconds, read_moved, routine)
