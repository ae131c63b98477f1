"""Writes the messages that start a shard, with all that earlier builds have taught the leader.

That is each job's limit for hangs, and the `Precautions` that it needs to run undisturbed. A side build
brings its own jobs, and gets only their limits.
"""

from collections.abc import Callable, Iterable

from msgspec.structs import asdict, replace

from tollgate.base.config import Config, Job, is_undeclared
from tollgate.base.gates import Tenant, aliases_of
from tollgate.base.jobs_file import JobSet
from tollgate.core.effects import Dispatch
from tollgate.core.health.hangs import HangLimit
from tollgate.core.outcomes import Lost
from tollgate.packs.ticket import Ticket
from tollgate.pool.labels import Labels
from tollgate.pool.placement import Request
from tollgate.protocol.messages import (
    ALL_THE_ROOM,
    Confinement,
    Greet,
    Held,
    Limit,
    NamedSecrets,
    Start,
    StartTry,
)

# What so many trees have needed is the job's habit, and no chance.
HABITUAL_TREES = 3
# A job that has a precaution never shows that it no longer needs it.
KEPT_SECONDS = 4 * 3600.0

REMEMBERED_SETS = 100


class Precautions:
    """Remembers what a job needed to run undisturbed, so that the build which replaces a lost one has it.

    A worker names each precaution, such as having its host to itself. See journal/one-start.md.
    """

    def __init__(self) -> None:
        # By job and precaution: the trees that needed it, and when the last one did.
        self._trees: dict[str, dict[str, set[str]]] = {}
        self._needed_at: dict[tuple[str, str], float] = {}

    def learn(self, job: str, tree: str, names: Iterable[str], now: float) -> None:
        for name in names:
            self._trees.setdefault(job, {}).setdefault(name, set()).add(tree)
            self._needed_at[job, name] = now

    def forget_old(self, now: float) -> None:
        for job, name in [key for key, at in self._needed_at.items() if now - at > KEPT_SECONDS]:
            del self._needed_at[job, name], self._trees[job][name]

    def of(self, job: str, tree: str) -> tuple[str, ...]:
        return tuple(
            name
            for name, trees in self._trees.get(job, {}).items()
            if tree in trees or (len(trees) >= HABITUAL_TREES and name != ALL_THE_ROOM)
        )


def ticket_for(job: Job, request: Request) -> Ticket:
    """Each job of a build gets the diff of its own kind. See `core.diffs`."""
    if job.selects_tests:
        return request.ticket
    every_file = is_undeclared(job) and not request.dispatch.may_select
    return replace(request.ticket, base=request.ticket.bases[-1], true_base="", every_file=every_file)


class _Shards:
    """The shards of one set of jobs, by number."""

    def __init__(self, digest: str, config: Config, secrets: NamedSecrets) -> None:
        self.secrets = secrets.with_those_of(*config.jobs)
        self.digest, self.focusing = digest, config.focusing_shards
        self.jobs = [(job, shard) for job in config.voting_jobs for shard in range(job.shards)]
        self.labels = [Labels(job.labels) for job, _ in self.jobs]


class CommandWriter:
    def __init__(self, config: Config, epoch: int, hang_limit: Callable[[Job], HangLimit]) -> None:
        self._config, self._epoch, self._hang_limit = config, epoch, hang_limit
        # By digest, the latest sets that came from a jobs file.
        self._sets: dict[str, _Shards] = {}
        # Each job has the limit that its shards were last given.
        self._limits: dict[Job, HangLimit] = {}
        self.follow_jobs(config.job_digest, config)
        self._aliases = aliases_of(config.repo.branch, config.default_branch)
        self.precautions = Precautions()

    def follow_jobs(self, digest: str, of_main: Config) -> None:
        listed = NamedSecrets(of_main.listed_secrets, of_tries=of_main.tries.secrets)
        self._main = _Shards(digest, of_main, listed)
        self._limits.clear()

    def limit_of(self, job: Job) -> HangLimit:
        if not (limit := self._limits.get(job)):
            limit = self._limits[job] = self._hang_limit(job)
        return limit

    def _shards_of(self, jobs: JobSet | None) -> _Shards:
        if not jobs or jobs.digest == self._main.digest:
            return self._main
        if jobs.digest not in self._sets:
            if len(self._sets) >= REMEMBERED_SETS:
                del self._sets[next(iter(self._sets))]
                self._limits.clear()
            self._sets[jobs.digest] = _Shards(
                jobs.digest, self._config.with_jobs(jobs.jobs), self._main.secrets
            )
        return self._sets[jobs.digest]

    def start(self, request: Request, shard: int, offer: int = 0, *, is_rerun: bool = False) -> Start:
        dispatch, shards = request.dispatch, self._shards_of(request.dispatch.jobs)
        job, job_shard = shards.jobs[shard]
        held = Held(
            build=dispatch.build,
            shard=shard,
            tree=dispatch.tree,
            job_digest=shards.digest,
            epoch=self._epoch,
            offer=offer,
            limit=self.limit_of(job),
            gate=self._config.gate,
        )
        return Start(
            held=held,
            attempt=dispatch.attempt,
            job=job,
            job_shard=job_shard,
            ticket=replace(ticket_for(job, request), aliases=self._aliases),
            patience=dispatch.patience,
            focus=dispatch.focus if shard in shards.focusing else None,
            quarantined=dispatch.quarantined,
            quarantined_files=dispatch.quarantined_files,
            prepare_seconds=self._config.cluster.prepare_seconds,
            log_bytes=self._config.retention.log_bytes_per_shard,
            precautions=self.precautions.of(job.name, dispatch.tree),
            is_rerun=is_rerun,
            tenant=self._config.tenant or Tenant(),
            secrets=shards.secrets,
        )

    def side_start(self, request: Request, shard: int, offer: int) -> Start:
        config, dispatch = self._config, request.dispatch
        job, job_shard = _shards(dispatch)[shard]
        held = Held(
            build=dispatch.build,
            shard=shard,
            tree=dispatch.tree,
            job_digest="",
            epoch=self._epoch,
            offer=offer,
            limit=self.limit_of(job),
            gate=config.gate,
        )
        start = Start(
            held=held,
            attempt=dispatch.attempt,
            job=job,
            job_shard=job_shard,
            ticket=replace(ticket_for(job, request), aliases=self._aliases),
            quarantined=dispatch.quarantined,
            quarantined_files=dispatch.quarantined_files,
            prepare_seconds=config.cluster.prepare_seconds,
            log_bytes=config.retention.log_bytes_per_shard,
            tenant=config.tenant or Tenant(),
            secrets=self._main.secrets,
        )
        if not (dispatch.side_build and dispatch.side_build.is_try):
            return start
        sealed = replace(start, job=replace(job, sealed=True))
        return StartTry(**asdict(sealed), confinement=_confinement(config))

    def request(self, dispatch: Dispatch, ticket: Ticket) -> Request:
        return _grouped(dispatch, ticket, self._shards_of(dispatch.jobs).labels)

    def jobs_of(self, request: Request) -> list[Job]:
        """The job of each shard that it runs."""
        jobs = self._shards_of(request.dispatch.jobs).jobs
        return [jobs[shard][0] for shard in request.shards]

    def note_lack(self, held: Held, lost: Lost, now: float) -> None:
        if job := self._job_of(held):
            self.precautions.learn(job.name, held.tree, lost.needs, now)

    def _job_of(self, held: Held) -> Job | None:
        """It is unknown if an earlier leader started it with other jobs than main's."""
        is_of_main = held.job_digest == self._main.digest or not self._config.repo.jobs_file
        shards = self._main if is_of_main else self._sets.get(held.job_digest)
        return shards.jobs[held.shard][0] if shards else None

    def new_limit(self, held: Held) -> Limit | None:
        """The command that a running shard needs, if its limit is out of date."""
        if held.limit is None or held.outcome or not (job := self._job_of(held)):
            return None
        limit = self.limit_of(job)
        if held.limit == limit or held.limit.is_close(limit):
            return None
        return Limit(build=held.build, limit=limit, gate=held.gate)

    def greeting(self, held: Held) -> Greet | None:
        if held.outcome or held.greeted_by >= self._epoch:
            return None
        return Greet(build=held.build, epoch=self._epoch, gate=held.gate)

    def relearn_limit(self, ended: Held) -> bool:
        """Whether this result has changed its job's limit. Only a marked change is worth sending round."""
        if not (job := self._job_of(ended)):
            return False
        before, limit = self.limit_of(job), self._hang_limit(job)
        if limit == before or limit.is_close(before):
            return False
        self._limits[job] = limit
        return True


def _shards(dispatch: Dispatch) -> list[tuple[Job, int]]:
    assert dispatch.side_build is not None
    return [(job, shard) for job in dispatch.side_build.jobs for shard in range(job.shards)]


def side_request(dispatch: Dispatch, ticket: Ticket) -> Request:
    return _grouped(dispatch, ticket, [Labels(job.labels) for job, _ in _shards(dispatch)])


def _grouped(dispatch: Dispatch, ticket: Ticket, labels: list[Labels]) -> Request:
    """`labels` are what each shard needs of its worker."""
    request = Request(dispatch, ticket)
    for shard in sorted(request.shards, key=lambda shard: -len(labels[shard])):
        request.groups.setdefault(labels[shard], []).append(shard)
    return request


def _confinement(config: Config) -> Confinement:
    tries = config.tries
    return Confinement(
        variables=(*tries.variables, *tries.secrets),
        show=tries.show,
        ports=tries.ports,
        is_command_public=bool(config.jobs_file),
    )
