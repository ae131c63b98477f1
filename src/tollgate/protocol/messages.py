"""What the leader, cells and workers say to each other.

A worker only ever reports its whole state, and the leader answers with whatever command brings that state
closer to what it wants. So a message may be lost or repeated: the next report puts things right.

    machine ──Report, Gone──> cell ──Report, Gone, Synced, Refused──> leader
    machine <──Forward, NameTaken, Ailing── cell <──Forward── leader

Leaders of gates that share the cells also send each other a `PoolDemand` through them.

All of them speak one protocol, which `version.py` names.
"""

from msgspec import Raw, Struct

from tollgate.base.config import Job, Name
from tollgate.base.gates import DEFAULT_GATE, Tenant
from tollgate.core.health.hangs import HangLimit
from tollgate.core.model import Focus, Symptom
from tollgate.core.outcomes import ShardOutcome
from tollgate.packs.ticket import Ticket

MACHINE_PATH = "/v1/machine"
# Where workers of the earliest releases dial. They too must be told to upgrade.
EARLY_WORKER_PATH = "/v1/worker"
LEADER_PATH = "/v1/leader"
LOG_PATH = "/v1/logs/{build}/{shard}/{worker}"
# A cell's status for a log of which it has nothing.
NO_SUCH_LOG = 204
LOG_CHUNK_BYTES = 256 * 1024
# A job that begins within this time is not worth two more reports.
PREPARING_SECONDS = 1.0
# Stands in the place of a label.
ANY_WORKER = ""
# The precaution for a job that failed while its machine was short of disk or memory: it runs alone.
ALL_THE_ROOM = "room"


class NamedSecrets(Struct, frozen=True, omit_defaults=True):
    """What the settings of a gate's jobs call secret. Its jobs share machines, so this is guarded in each."""

    # The variables that they list, and their commands, which may spell out secrets or name their files.
    listed: tuple[str, ...] = ()
    commands: tuple[str, ...] = ()
    # Those of `tries.secrets`. One may be a mere switch, so it is masked only if it is long enough.
    of_tries: tuple[str, ...] = ()

    def with_those_of(self, *jobs: Job) -> "NamedSecrets":
        return NamedSecrets(
            tuple(sorted({*self.listed, *(name for job in jobs for name in job.secrets)})),
            tuple(sorted({*self.commands, *(job.command for job in jobs)})),
            self.of_tries,
        )


class Confinement(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a try may have of the machine that it runs on. Nobody has reviewed its code."""

    # The variables, listed paths and ports of the machine that the operator has named for tries.
    variables: tuple[str, ...] = ()
    show: tuple[str, ...] = ()
    ports: tuple[int, ...] = ()
    # The job's command is in the repository, so nothing that it spells out is secret from an author.
    is_command_public: bool = False


class Message(Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True, gc=False):
    pass


class Welcome(Message, frozen=True, kw_only=True):
    """A cell's first word. A machine has no configuration of its own."""

    lease_seconds: float
    protocol: int


class Held(Message, frozen=True, kw_only=True):
    """The shard that a worker has accepted. It holds it, ended or not, until it is told to stop."""

    build: int
    shard: int
    tree: str
    job_digest: str
    # This is the epoch of the leader that started it.
    epoch: int
    # Which of that leader's offers it is part of.
    offer: int = 0
    limit: HangLimit | None = None
    # This is the epoch of the last `Greet` that came before its job's end.
    greeted_by: int = 0
    # It has waited over `PREPARING_SECONDS` for its checkout or its turn, and its job has yet to begin.
    preparing: bool = False
    # All so far, oldest first.
    symptoms: tuple[Symptom, ...] = ()
    outcome: ShardOutcome | None = None
    gate: Name = DEFAULT_GATE

    @property
    def run(self) -> str:
        """Shared by the shards that were started together, and by no others."""
        return f"{self.gate}-{self.build}-{self.epoch}-{self.offer}"


class Report(Message, frozen=True, kw_only=True):
    """A worker's whole state. It is sent at every change, and in answer to a command to start."""

    worker: Name
    machine: Name
    # New with each start of the process. `serial` orders the reports of one boot, across cells.
    boot: str
    serial: int
    held: Held | None = None
    # It has been told to stop. It takes no new shard, and its going says nothing of the one that it holds.
    leaving: bool = False
    # Its own job could have told it so.
    may_be_jobs_doing: bool = False
    labels: tuple[Name, ...] = ()
    # The same for all workers that share a network and temporary folders, whatever their machines' names.
    host: str = ""
    # Why it can't seal a job, with the remedy.
    why_unsealed: str = ""
    # Its shard runs alone on that host, or waits to.
    has_host: bool = False
    # A cell puts this in the place of `held`, for the leaders of the other gates.
    taken: bool = False


class Gone(Message, frozen=True, kw_only=True):
    worker: str
    # True if it stopped answering, False if its connection was closed.
    silent: bool


class Synced(Message, frozen=True):
    """The cell has reported every worker that was attached when the leader connected."""


class Refused(Message, frozen=True, kw_only=True):
    """Why the cell has lately refused each machine of another protocol. It replaces the last such message."""

    reasons: tuple[str, ...]


class Start(Message, frozen=True, kw_only=True):
    """Tells a free worker to run one shard.

    It carries all that the worker needs, which has no configuration.
    """

    held: Held
    attempt: int
    job: Job
    # Among the shards of `job`. `held.shard` counts across the build's jobs.
    job_shard: int
    ticket: Ticket
    prepare_seconds: float
    log_bytes: int
    patience: int = 1
    focus: Focus | None = None
    # The tests that the job may excuse.
    quarantined: tuple[str, ...] = ()
    # The named files of those that have any, by which pytest's plugin tells a test from its namesakes.
    quarantined_files: tuple[tuple[str, tuple[str, ...]], ...] = ()
    tenant: Tenant = Tenant()
    secrets: NamedSecrets = NamedSecrets()
    # What earlier builds lacked.
    precautions: tuple[str, ...] = ()
    # Another worker has started this shard before.
    is_rerun: bool = False

    def runs_alone(self, *, can_seal: bool) -> bool:
        return self.job.runs_alone(can_seal=can_seal) or ALL_THE_ROOM in self.precautions

    @property
    def run(self) -> str:
        """A gate that is set up afresh counts its builds, epochs and offers from the start again."""
        return f"{self.held.run}-{round(self.ticket.planned_at * 1e6):x}"


class StartTry(Start, frozen=True, kw_only=True):
    """It has a tag of its own, so a worker that knows no tries can't take it for a `Start`."""

    confinement: Confinement


class Stop(Message, frozen=True, kw_only=True):
    """Cancels a shard that is running, and acknowledges one that has ended."""

    build: int
    gate: str = DEFAULT_GATE


class Limit(Message, frozen=True, kw_only=True):
    """Replaces the limit for hangs of a shard that is running."""

    build: int
    limit: HangLimit
    gate: str = DEFAULT_GATE


class Greet(Message, frozen=True, kw_only=True):
    """A new leader sends this to a running control.

    Its result then shows, with no clock, that it ended later.
    """

    build: int
    epoch: int
    gate: str = DEFAULT_GATE


WorkerCommand = Start | StartTry | Stop | Limit | Greet


class Need(Message, frozen=True, kw_only=True):
    """A gate's most urgent build, which is within its share and has found no workers."""

    # This time only puts the gates' needs in order.
    since: float
    # Labels, and how many workers must have them.
    groups: tuple[tuple[tuple[str, ...], int], ...]
    # Machines that it won't use.
    avoid: frozenset[str] = frozenset()
    # Other gates should cancel builds for it, if they hold more than their shares.
    is_owed: bool = False


class PoolDemand(Message, frozen=True, kw_only=True):
    """All that a gate asks of a shared pool. A cell sends an empty one for a leader that has gone."""

    gate: str
    # The version is its leader's epoch, and a serial number.
    version: tuple[int, int] = (0, 0)
    share: float = 1.0
    # This counts, by label, the workers that its builds hold or wait for.
    wanted: dict[str, int] = {}
    need: Need | None = None
    drained: frozenset[str] = frozenset()
    # Its jobs ask for these labels, even while it wants no worker.
    labels: frozenset[str] = frozenset()
    # Machines on which other gates must start nothing. See `pool/reservations.py`.
    reserved: frozenset[str] = frozenset()


class Ailing(Message, frozen=True):
    """From a cell to its machines, at each beat: it can't serve them, and another may."""


class NameTaken(Message, frozen=True, kw_only=True):
    """A cell's answer to a report, if another process is attached under that name."""

    worker: str


class Forward(Message, frozen=True, kw_only=True):
    worker: str
    # An encoded command, which the cell has no need to read.
    command: Raw
