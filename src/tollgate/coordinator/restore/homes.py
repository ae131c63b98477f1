"""Where a gate runs. Nothing else tells a restart from a copy of a store that lacks no record."""

import hashlib
from collections.abc import Iterable
from pathlib import Path

from yarl import URL

from tollgate.base.config import Config
from tollgate.git.origin.fence import Home


def home_of(config: Config) -> Home:
    cluster = config.cluster
    members = cluster.stores.values()
    places = _addresses(members) or [str(Path(cluster.sqlite_file).resolve())]
    return Home(
        store=" ".join(_digest(config.gate, each) for each in places),
        coordinators=" ".join(map(_digest, _addresses(cluster.coordinators.values()))),
    )


def is_elsewhere(own: Home | None, holders: Home | None) -> bool:
    """Two gates can't share a member, or all coordinators. Before 0.6.0 a fence named no home."""
    if not (own and holders):
        return False
    has_another_store = set(own.store.split()).isdisjoint(holders.store.split())
    return has_another_store and own.coordinators != holders.coordinators


def _addresses(urls: Iterable[str]) -> list[str]:
    return sorted(f"{url.host}:{url.port}{url.path}" for url in map(URL, urls))


def _digest(*words: str) -> str:
    return hashlib.sha256(repr(words).encode()).hexdigest()[:16]
