"""What a coordinator keeps from one term to the next, and which parts its terms are made of."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import aiohttp

from tollgate.base.config import Config, Repo
from tollgate.coordinator.landing.dry_run import DryRunLfs, DryRunOutbox, DryRunPins, DryRunTakeover
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.leadership.metrics import Metrics
from tollgate.coordinator.restore.restore_notes import DryRunNotes, RestoreNotes
from tollgate.coordinator.storage.kept_commits import DryRunCommits, KeptCommits
from tollgate.coordinator.storage.moved_rows import MovedRows
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.dry_run import DryRunOrigin
from tollgate.git.origin.origin import Origin
from tollgate.packs.publish.fork_lfs import ForkLfs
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


class Mode(NamedTuple):
    """A gate is live or a dry run. Each has its own kinds of the parts that write to the origin."""

    origin: type[Origin]
    outbox: type[Outbox]
    pins: type[QueuePins]
    kept: type[KeptCommits]
    takeover: type[Takeover]
    notes: type[RestoreNotes]
    fork_lfs: type[ForkLfs]


LIVE = Mode(Origin, Outbox, QueuePins, KeptCommits, Takeover, RestoreNotes, ForkLfs)
DRY_RUN = Mode(DryRunOrigin, DryRunOutbox, DryRunPins, DryRunCommits, DryRunTakeover, DryRunNotes, DryRunLfs)


def mode_of(repo: Repo) -> Mode:
    return DRY_RUN if repo.dry_run else LIVE
