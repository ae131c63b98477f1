"""What a coordinator keeps from one term to the next."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from tollgate.base.config import Config
from tollgate.coordinator.leadership.metrics import Metrics
from tollgate.coordinator.storage.moved_rows import MovedRows
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.disk_watch import DiskWatch
from tollgate.runtime.tokens import Tokens
from tollgate.store.interface import Store


@dataclass(frozen=True)
class CoordinatorContext:
    config: Config
    folder: Path
    tokens: Tokens
    session: aiohttp.ClientSession
    store: Store
    mirror: Mirror
    merger: Merger
    metrics: Metrics
    disk: DiskWatch
    moved: MovedRows
    # The names of the gates that share the workers now, stopped or not. They change with no restart.
    gates_on_workers: Callable[[], list[str]] = list
