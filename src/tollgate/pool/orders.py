"""Words the orders that start a shard, and keeps the limit for hangs that each shard is given."""

from collections.abc import Callable

from msgspec.structs import replace

from tollgate.base.config import Config, Job, is_undeclared
from tollgate.base.gates import Tenant, aliases_of
from tollgate.core.effects import Dispatch
from tollgate.core.outcomes import Lost
from tollgate.core.verdicts.hangs import HangLimit
from tollgate.packs.ticket import Ticket
from tollgate.pool.placement import Request
from tollgate.pool.precautions import Precautions
from tollgate.pool.sharing import Labels
from tollgate.protocol.messages import Greet, Held, Limit, Start


def ticket_for(job: Job, request: Request) -> Ticket:
    """Each job of a build gets the diff of its own kind. See `core.diffs`."""
    if job.selects_tests:
        return request.ticket
    every_file = is_undeclared(job) and not request.dispatch.may_select
    return replace(request.ticket, base=request.ticket.bases[-1], true_base="", every_file=every_file)


class Orders:
    def __init__(self, config: Config, epoch: int, hang_limit: Callable[[int], HangLimit]) -> None:
        self._config, self._epoch, self._hang_limit = config, epoch, hang_limit
        self._job_digest, self._focusing = config.job_digest, config.focusing_shards
        self._jobs = [(job, shard) for job in config.voting_jobs for shard in range(job.shards)]
        self._labels = [Labels(job.labels) for job in config.voting_jobs for _ in range(job.shards)]
        self._limits = [hang_limit(shard) for shard in range(config.shards)]
        self._aliases = aliases_of(config.repo.branch, config.default_branch)
        self.precautions = Precautions()

    def start(self, request: Request, shard: int, offer: int = 0, *, is_rerun: bool = False) -> Start:
        dispatch, (job, job_shard) = request.dispatch, self._jobs[shard]
        held = Held(
            build=dispatch.build,
            shard=shard,
            tree=dispatch.tree,
            job_digest=self._job_digest,
            epoch=self._epoch,
            offer=offer,
            limit=self._limits[shard],
            gate=self._config.gate,
        )
        return Start(
            held=held,
            attempt=dispatch.attempt,
            job=job,
            job_shard=job_shard,
            ticket=replace(ticket_for(job, request), aliases=self._aliases),
            patience=dispatch.patience,
            focus=dispatch.focus if shard in self._focusing else None,
            quarantined=dispatch.quarantined,
            prepare_seconds=self._config.cluster.prepare_seconds,
            log_bytes=self._config.retention.log_bytes_per_shard,
            precautions=self.precautions.of(job.name, dispatch.tree),
            is_rerun=is_rerun,
            tenant=self._config.tenant or Tenant(),
        )

    def request(self, dispatch: Dispatch, ticket: Ticket) -> Request:
        request = Request(dispatch, ticket)
        for shard in sorted(request.shards, key=lambda shard: -len(self._labels[shard])):
            request.groups.setdefault(self._labels[shard], []).append(shard)
        return request

    def note_lack(self, held: Held, lost: Lost, now: float) -> None:
        self.precautions.learn(self._jobs[held.shard][0].name, held.tree, lost.needs, now)

    def new_limit(self, held: Held) -> Limit | None:
        """The order that a running shard needs, if its limit is out of date."""
        limit = self._limits[held.shard]
        if held.limit is None or held.outcome or held.limit == limit or held.limit.is_close(limit):
            return None
        return Limit(build=held.build, limit=limit, gate=held.gate)

    def greeting(self, held: Held) -> Greet | None:
        if held.outcome or held.greeted_by >= self._epoch:
            return None
        return Greet(build=held.build, epoch=self._epoch, gate=held.gate)

    def relearn_limits(self, shard: int) -> set[int]:
        """The shards whose limits this one's result has changed."""
        if not self._relearn_limit(shard):
            return set()
        return {shard, *filter(self._relearn_limit, self._config.job_shards(shard))}

    def _relearn_limit(self, shard: int) -> bool:
        """Whether it changed. Only a marked change counts: it goes to every worker that runs that shard."""
        limit = self._hang_limit(shard)
        if limit == self._limits[shard] or limit.is_close(self._limits[shard]):
            return False
        self._limits[shard] = limit
        return True
