"""Tells a restore from a copy of the gate that was started somewhere else, perhaps beside the live one."""

import hashlib
import socket
from collections.abc import Iterable
from pathlib import Path

from yarl import URL

from tollgate.base.config import Config
from tollgate.git.origin.fence import Home
from tollgate.runtime.net import is_loopback


def home_of(config: Config) -> Home:
    cluster = config.cluster
    members = cluster.stores.values()
    places = _addresses(members) or [str(Path(cluster.sqlite_file).resolve())]
    is_on_one_machine = all(is_loopback(URL(each).host or "") for each in members)
    return Home(
        store=" ".join(_digest(config.gate, each) for each in places),
        coordinators=" ".join(map(_digest, _addresses(cluster.coordinators.values()))),
        machine=_digest(socket.gethostname()) if is_on_one_machine else "",
    )


def is_elsewhere(own: Home | None, holders: Home | None, *, is_older: bool) -> bool:
    """Two gates can't share a member, or all coordinators. Before 0.6.0 a fence named no home."""
    if not (own and holders):
        return False
    # A container gets a new name at each start, so that alone says nothing of a store that is current.
    has_moved = is_older and all((own.machine, holders.machine)) and own.machine != holders.machine
    has_another_store = set(own.store.split()).isdisjoint(holders.store.split())
    return has_moved or (has_another_store and own.coordinators != holders.coordinators)


def _addresses(urls: Iterable[str]) -> list[str]:
    return sorted(f"{url.host}:{url.port}{url.path}" for url in map(URL, urls))


def _digest(*words: str) -> str:
    return hashlib.sha256(repr(words).encode()).hexdigest()[:16]
