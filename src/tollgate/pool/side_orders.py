"""Words the orders of side builds. Each brings its own jobs, and gets nothing that others have learnt."""

from msgspec.structs import asdict, replace

from tollgate.base.config import Config, Job
from tollgate.base.confinement import Confinement
from tollgate.base.gates import Tenant, aliases_of
from tollgate.core.effects import Aside, Dispatch
from tollgate.packs.ticket import Ticket
from tollgate.pool.orders import ticket_for
from tollgate.pool.placement import Request
from tollgate.pool.sharing import Labels
from tollgate.protocol.messages import Held, Start, StartTry


def _shards(dispatch: Dispatch) -> list[tuple[Job, int]]:
    assert dispatch.aside is not None
    return [(job, shard) for job in dispatch.aside.jobs for shard in range(job.shards)]


def side_request(dispatch: Dispatch, ticket: Ticket) -> Request:
    request, labels = Request(dispatch, ticket), [Labels(job.labels) for job, _ in _shards(dispatch)]
    for shard in sorted(request.shards, key=lambda shard: -len(labels[shard])):
        request.groups.setdefault(labels[shard], []).append(shard)
    return request


def side_start(config: Config, epoch: int, request: Request, shard: int, offer: int) -> Start:
    dispatch = request.dispatch
    job, job_shard = _shards(dispatch)[shard]
    start = Start(
        held=Held(
            build=dispatch.build,
            shard=shard,
            tree=dispatch.tree,
            job_digest="",
            epoch=epoch,
            offer=offer,
            gate=config.gate,
        ),
        attempt=dispatch.attempt,
        job=job,
        job_shard=job_shard,
        ticket=replace(
            ticket_for(job, request), aliases=aliases_of(config.repo.branch, config.default_branch)
        ),
        quarantined=dispatch.quarantined,
        quarantined_files=dispatch.quarantined_files,
        prepare_seconds=config.cluster.prepare_seconds,
        log_bytes=config.retention.log_bytes_per_shard,
        tenant=config.tenant or Tenant(),
    )
    if not (dispatch.aside and dispatch.aside.is_try):
        return start
    sealed = replace(start, job=replace(job, sealed=True))
    return StartTry(**asdict(sealed), confinement=_confinement(config, dispatch.aside))


def _confinement(config: Config, aside: Aside) -> Confinement:
    """A job gets the secrets that other jobs list too, so all of those are withheld."""
    tries = config.tries
    return Confinement(
        secrets=tries.secrets,
        show=tries.show,
        ports=tries.ports,
        listed=tuple(sorted({*config.listed_secrets, *aside.secrets})),
        is_command_public=bool(config.jobs_file),
    )
