"""Words the orders that start a shard, and keeps the limit for hangs that each shard is given."""

from collections.abc import Callable

from msgspec.structs import replace

from tollgate.base.config import Config, Job, is_undeclared
from tollgate.base.gates import Tenant, aliases_of
from tollgate.base.jobs_file import JobSet
from tollgate.core.effects import Dispatch
from tollgate.core.outcomes import Lost
from tollgate.core.verdicts.hangs import UNLEARNT, HangLimit
from tollgate.packs.ticket import Ticket
from tollgate.pool.placement import Request
from tollgate.pool.precautions import Precautions
from tollgate.pool.sharing import Labels
from tollgate.protocol.messages import Greet, Held, Limit, Start

REMEMBERED_SETS = 100


def ticket_for(job: Job, request: Request) -> Ticket:
    """Each job of a build gets the diff of its own kind. See `core.diffs`."""
    if job.selects_tests:
        return request.ticket
    every_file = is_undeclared(job) and not request.dispatch.may_select
    return replace(request.ticket, base=request.ticket.bases[-1], true_base="", every_file=every_file)


class _Shards:
    """Those of one set of jobs, by number."""

    def __init__(self, digest: str, config: Config) -> None:
        self.digest, self.config, self.focusing = digest, config, config.focusing_shards
        self.jobs = [(job, shard) for job in config.voting_jobs for shard in range(job.shards)]
        self.labels = [Labels(job.labels) for job, _ in self.jobs]


class Orders:
    def __init__(self, config: Config, epoch: int, hang_limit: Callable[[int], HangLimit]) -> None:
        self._config, self._epoch, self._hang_limit = config, epoch, hang_limit
        # By digest, the latest sets that came from a jobs file.
        self._sets: dict[str, _Shards] = {}
        self.follow_jobs(config.job_digest, config)
        self._aliases = aliases_of(config.repo.branch, config.default_branch)
        self.precautions = Precautions()

    def follow_jobs(self, digest: str, of_main: Config) -> None:
        """Only main's jobs have learnt limits."""
        self._main = _Shards(digest, of_main)
        self._limits = [self._hang_limit(shard) for shard in range(of_main.shards)]

    def _shards_of(self, jobs: JobSet | None) -> _Shards:
        if not jobs or jobs.digest == self._main.digest:
            return self._main
        if jobs.digest not in self._sets:
            if len(self._sets) >= REMEMBERED_SETS:
                del self._sets[next(iter(self._sets))]
            self._sets[jobs.digest] = _Shards(jobs.digest, self._config.with_jobs(jobs.jobs))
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
            limit=self._limits[shard] if shards is self._main else UNLEARNT,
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
        )

    def request(self, dispatch: Dispatch, ticket: Ticket) -> Request:
        request, labels = Request(dispatch, ticket), self._shards_of(dispatch.jobs).labels
        for shard in sorted(request.shards, key=lambda shard: -len(labels[shard])):
            request.groups.setdefault(labels[shard], []).append(shard)
        return request

    def note_lack(self, held: Held, lost: Lost, now: float) -> None:
        if shards := self._main if self._is_of_main(held) else self._sets.get(held.job_digest):
            self.precautions.learn(shards.jobs[held.shard][0].name, held.tree, lost.needs, now)

    def _is_of_main(self, held: Held) -> bool:
        return held.job_digest == self._main.digest or not self._config.repo.jobs_file

    def new_limit(self, held: Held) -> Limit | None:
        """The order that a running shard needs, if its limit is out of date."""
        if not self._is_of_main(held):
            return None
        limit = self._limits[held.shard]
        if held.limit is None or held.outcome or held.limit == limit or held.limit.is_close(limit):
            return None
        return Limit(build=held.build, limit=limit, gate=held.gate)

    def greeting(self, held: Held) -> Greet | None:
        if held.outcome or held.greeted_by >= self._epoch:
            return None
        return Greet(build=held.build, epoch=self._epoch, gate=held.gate)

    def relearn_limits(self, ended: Held) -> set[int]:
        """The shards whose limits this one's result has changed."""
        if not (self._is_of_main(ended) and self._relearn_limit(ended.shard)):
            return set()
        return {ended.shard, *filter(self._relearn_limit, self._main.config.job_shards(ended.shard))}

    def _relearn_limit(self, shard: int) -> bool:
        """Whether it changed. Only a marked change counts: it goes to every worker that runs that shard."""
        limit = self._hang_limit(shard)
        if limit == self._limits[shard] or limit.is_close(self._limits[shard]):
            return False
        self._limits[shard] = limit
        return True
