"""Words the orders that start a shard, and keeps the limit for hangs that each shard is given."""

from collections.abc import Callable
from functools import cached_property

from msgspec.structs import fields, replace

from tollgate.base.config import Config, Job, is_undeclared
from tollgate.base.gates import aliases_of
from tollgate.core.effects import Dispatch
from tollgate.core.verdicts.hangs import HangLimit
from tollgate.packs.ticket import Ticket
from tollgate.pool.labels import as_abilities
from tollgate.pool.placement import Request
from tollgate.pool.precautions import Precautions
from tollgate.protocol.abilities import Abilities, needs_of
from tollgate.protocol.messages import Held, Limit, Start

# Workers are not sent these keys of a job, so they need not know them.
LEADERS_KEYS = {"labels", "rerun_lost_shards", "runs_all_tests", "runs_named_tests", "selects_tests"}


def _for_workers(job: Job) -> Job:
    """A key that spells its default out is left out too: the encoder omits only the default object itself."""
    given = (key.name for key in fields(job) if getattr(job, key.name) != key.default)
    return Job(**{name: getattr(job, name) for name in given if name not in LEADERS_KEYS})


def _ticket_for(job: Job, request: Request) -> Ticket:
    """Each job of a build gets the diff of its own kind. See `core.diffs`."""
    if job.selects_tests:
        return request.ticket
    every_file = is_undeclared(job) and not request.dispatch.may_select
    return replace(request.ticket, base=request.ticket.bases[-1], true_base="", every_file=every_file)


class Orders:
    def __init__(self, config: Config, epoch: int, hang_limit: Callable[[int], HangLimit]) -> None:
        self._config, self._epoch, self._hang_limit = config, epoch, hang_limit
        self._job_digest, self._focusing = config.job_digest, config.focusing_shards
        self._jobs = [(job, shard) for job in map(_for_workers, config.jobs) for shard in range(job.shards)]
        self._declared = [job for job in config.jobs for _ in range(job.shards)]
        self._labels = [as_abilities(job.labels) for job in config.jobs for _ in range(job.shards)]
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
        order = Start(
            held=held,
            attempt=dispatch.attempt,
            job=job,
            job_shard=job_shard,
            ticket=replace(_ticket_for(self._declared[shard], request), aliases=self._aliases),
            patience=dispatch.patience,
            focus=dispatch.focus if shard in self._focusing else None,
            prepare_seconds=self._config.cluster.prepare_seconds,
            log_bytes=self._config.retention.log_bytes_per_shard,
            precautions=self.precautions.of(job.name, dispatch.tree),
            is_rerun=is_rerun,
        )
        return replace(order, tenant=tenant) if (tenant := self._config.tenant) else order

    def request(self, dispatch: Dispatch, ticket: Ticket) -> Request:
        request = Request(dispatch, ticket)
        # A build's orders differ only in their jobs, whose needs are among the common ones.
        needs = self.common_needs | needs_of(self.start(request, request.shards[0]))
        for shard in sorted(request.shards, key=lambda shard: -len(self._labels[shard])):
            request.groups.setdefault(needs | self._labels[shard], []).append(shard)
        return request

    @cached_property
    def common_needs(self) -> Abilities:
        """What the configuration makes every worker need."""
        ticket = Ticket(tree="", root="", stream="", length=0, base="", checkout=self._config.checkout)
        # A control may show every file to a job that selects.
        ticket = replace(ticket, every_file=True)
        blank = Request(Dispatch(0, "", self._config.shards, attempt=1, priority=0), ticket)
        return Abilities().union(*(needs_of(self.start(blank, shard)) for shard in blank.shards))

    def note_lack(self, held: Held, now: float) -> None:
        self.precautions.learn(self._jobs[held.shard][0].name, held.tree, held.lacked, now)

    def new_limit(self, held: Held) -> Limit | None:
        """The order that a running shard needs, if its limit is out of date."""
        limit = self._limits[held.shard]
        if held.limit is None or held.ending or held.limit == limit or held.limit.is_close(limit):
            return None
        return Limit(build=held.build, limit=limit, gate=held.gate)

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
