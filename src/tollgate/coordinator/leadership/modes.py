"""A gate is live or a dry run. Each has its kind of origin, and its kinds of the parts that write there."""

from typing import NamedTuple

from tollgate.base.config import Repo
from tollgate.coordinator.landing.dry_run import DryRunLfs, DryRunOutbox, DryRunPins, DryRunTakeover
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.restore.restore_notes import DryRunNotes, RestoreNotes
from tollgate.coordinator.storage.kept_commits import DryRunCommits, KeptCommits
from tollgate.git.origin.dry_run import DryRunOrigin
from tollgate.git.origin.origin import Origin
from tollgate.packs.publish.fork_lfs import ForkLfs


class Mode(NamedTuple):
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
