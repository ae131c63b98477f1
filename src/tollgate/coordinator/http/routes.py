"""Every request of the API: who may send it, its types, and what it does. `openapi.py` reads this too."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, Literal

from msgspec import Meta, Struct

from tollgate.api import schemas as views
from tollgate.api.quarantine import QuarantineRequest, QuarantineView, TestName
from tollgate.api.tries import TryPage, TryRequest, TryView
from tollgate.coordinator.service.gate_service import GateService
from tollgate.coordinator.service.overview import Overview, overview
from tollgate.core.ci_runs import CiRun
from tollgate.pool.pool import LogChunk
from tollgate.pool.roster import MachineSummary
from tollgate.runtime.tokens import Caller, Right

Index = Annotated[int, Meta(ge=0, lt=2**53)]
# Takes the service, the parameters, the body and, if it asks for one, the caller. Annotations give the types.
Answer = Callable[..., Awaitable[object]]
READ: tuple[Right, ...] = ("viewer", "approver", "admin")
APPROVE: tuple[Right, ...] = ("approver", "admin")
ADMIN: tuple[Right, ...] = ("admin",)


class Parameters(Struct, frozen=True, forbid_unknown_fields=True):
    """A request's parameters come from its path and its query."""


class Id(Parameters, frozen=True):
    id: Index


class Name(Parameters, frozen=True):
    name: str


class Test(Parameters, frozen=True):
    test: TestName


class Commit(Parameters, frozen=True):
    commit: Annotated[str, Meta(max_length=64)]


class Page(Parameters, frozen=True):
    state: Literal["queued", "ended", "all"] = "queued"
    q: Annotated[
        str,
        Meta(max_length=256, description="Words of a title or an author, an address, a commit, or an id."),
    ] = ""
    author: Annotated[str, Meta(max_length=256)] = ""
    exact_author: Annotated[bool, Meta(description="`author` must match the whole name.")] = False
    offset: Index = 0
    limit: Annotated[int, Meta(ge=0, le=1000)] = 100


class Top(Parameters, frozen=True):
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 100


class Span(Top, frozen=True):
    days: Annotated[int, Meta(ge=1, le=90, description="Days in UTC, of which today is the last.")] = 7


class LogPlace(Id, frozen=True):
    shard: Index = 0
    offset: Index = 0


class EventPlace(Parameters, frozen=True):
    after: Index = 0
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 1000


class Machines(Struct):
    machines: list[MachineSummary]


class Created(Struct):
    """Sent as `body`, with 201."""

    body: object


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    summary: str
    rights: tuple[Right, ...]
    parameters: type[Parameters]
    body: type[Struct] | None
    reply: type
    answer: Answer
    takes_caller: bool


ROUTES: list[Route] = []


def route(request: str, rights: tuple[Right, ...], reply: type) -> Callable[[Answer], Answer]:
    def register(answer: Answer) -> Answer:
        _, parameters, body, *rest = answer.__annotations__.values()
        method, path = request.split()
        ROUTES.append(
            Route(method, path, answer.__doc__ or "", rights, parameters, body, reply, answer, Caller in rest)
        )
        return answer

    return register


@route("POST /v1/changes", APPROVE, views.ChangeView)
async def approve(service: GateService, _: Parameters, body: views.ApprovalRequest, by: Caller) -> object:
    """Approve a commit. 201 is the acknowledgement; 200 is for a key or a queued commit seen before."""
    with service.approvals.places.dating(body.held_since):
        change, created = await service.approvals.approve(body, by, is_undated=by.is_undated)
    return Created(change) if created else change


@route("GET /v1/changes", READ, views.ChangePage)
async def list_changes(service: GateService, page: Page, _: None) -> object:
    """Search the queue, front first, or all that ever ended, latest first, or one and then the other."""
    ended = {"queued": False, "ended": True, "all": None}[page.state]
    return await service.queries.changes(
        page.author, page.offset, page.limit, ended, page.q, exact_author=page.exact_author
    )


@route("POST /v1/retries", APPROVE, views.Retried)
async def retry(service: GateService, _: Parameters, body: views.RetryRequest, by: Caller) -> object:
    """Approve ended changes again, with their failed parents and the changes that failed because of them.

    `skipped` says why any were refused. A withdrawn parent comes only if it is named.
    """
    with service.approvals.places.dating(body.held_since):
        return await service.approvals.retry(body, by)


@route("GET /v1/changes/{id}", READ, views.ChangeView)
async def get_change(service: GateService, path: Id, _: None) -> object:
    """One change.

    It reads as queued until the origin has its ending. A failure's `because_of` and `evidence` may change
    while `searching` is true. 410 if a restore may have lost the id.
    """
    return await service.queries.change(path.id)


@route("DELETE /v1/changes/{id}", APPROVE, views.ChangeView)
async def withdraw(service: GateService, path: Id, _: None, by: Caller) -> object:
    """Withdraw a change. 200 once it can no longer land; 409 if it is too late.

    409 too if its push is still in doubt after 5 s. 503 until the origin has the withdrawal.
    """
    return await service.commands.withdraw(path.id, by=by)


@route("GET /v1/changes/{id}/revert", READ, views.ChangeView)
async def last_revert(service: GateService, path: Id, _: None) -> object:
    """The latest change that was made to undo this one."""
    return await service.approvals.last_revert(path.id)


@route("POST /v1/changes/{id}/revert", APPROVE, views.ChangeView)
async def revert(service: GateService, path: Id, body: views.RevertRequest, by: Caller) -> object:
    """Make and approve the commit that undoes a merged change. 200 if that is queued; 409 if it conflicts.

    409 too if it has not merged, or is undone. Once a revert has ended, another needs its id in `replaces`.
    """
    change, created = await service.approvals.revert(path.id, by, body.replaces)
    return Created(change) if created else change


@route("GET /v1/changes/{id}/story", READ, views.Story)
async def get_story(service: GateService, path: Id, _: None) -> object:
    """A change with its last 100 builds, or fewer if they pass 1 MiB, their causes, and its evidence."""
    return await service.queries.story(path.id)


@route("GET /v1/changes/{id}/actions", READ, views.Actions)
async def list_actions(service: GateService, path: Id, _: None, by: Caller) -> object:
    """What the caller may do with a change just now."""
    return await service.approvals.actions(path.id, by)


@route("POST /v1/changes/{id}/promote", ADMIN, views.ChangeView)
async def promote(service: GateService, path: Id, body: views.PromoteRequest, by: Caller) -> object:
    """Move a change and its queued parents to the front."""
    return await service.commands.promote(path.id, urgent=body.urgent, by=by)


@route("POST /v1/changes/{id}/waive", ADMIN, views.ChangeView)
async def waive(service: GateService, path: Id, body: views.WaiveRequest, by: Caller) -> object:
    """Let an edit of the jobs file land on its own jobs alone. If it has failed, retry it afterwards."""
    return await service.commands.waive(path.id, body.reason, by)


@route("POST /v1/tries", APPROVE, TryView)
async def ask_for_try(service: GateService, _: Parameters, body: TryRequest, by: Caller) -> object:
    """Build a commit on today's main, on spare workers. It decides nothing. 200 is for a key seen before.

    409 if tries are off, or main has the commit. 429 if the caller has too many under way.
    """
    view, created = await service.tries.ask(body, by.name)
    return Created(view) if created else view


@route("GET /v1/tries", READ, TryPage)
async def list_tries(service: GateService, top: Top, _: None) -> object:
    """The latest tries, newest first."""
    return await service.tries.page(top.limit)


@route("GET /v1/tries/{id}", READ, TryView)
async def get_try(service: GateService, path: Id, _: None) -> object:
    """One try. Its logs are those of its `build`."""
    return await service.tries.one(path.id)


@route("DELETE /v1/tries/{id}", APPROVE, TryView)
async def cancel_try(service: GateService, path: Id, _: None, by: Caller) -> object:
    """Cancel a try of your own, or as an admin any. 409 if it has its result."""
    return await service.tries.cancel(path.id, by)


@route("GET /v1/builds/{id}", READ, views.BuildView)
async def get_build(service: GateService, path: Id, _: None) -> object:
    """One build. Its shards are numbered across all jobs."""
    return await service.queries.build(path.id)


@route("GET /v1/builds/{id}/log", READ, LogChunk)
async def get_log(service: GateService, place: LogPlace, _: None) -> object:
    """A piece of one shard's log. Ask again from `next` until `done`. 503 while its cell is down."""
    return await service.queries.log(place.id, place.shard, place.offset)


@route("POST /v1/checks", ("ci",), views.CheckReceipt)
async def report_check(service: GateService, _: Parameters, body: views.CheckReport) -> object:
    """Report a check of a build that a team's own CI runs. 200 once it is stored.

    `counted` is false if the build had ended. 404 if no recent build has that commit.
    """
    return await service.require_inbox().report(body)


@route("PUT /v1/checks/{commit}", ADMIN, CiRun)
async def try_checks(service: GateService, path: Commit, _: None) -> object:
    """For `tollgate check`: take reports on a commit that is no build's, and show those so far."""
    return service.require_inbox().trial(path.commit)


@route("GET /v1/status", READ, views.Status)
async def get_status(service: GateService, _: Parameters, __: None) -> object:
    """The state of the gate. It is answered without a leader too, and says why there is none."""
    return await service.queries.status()


@route("GET /v1/overview", READ, Overview)
async def get_overview(service: GateService, _: Parameters, __: None) -> object:
    """What the dashboard's front page shows. Unlike any other read, it may be a second old."""
    return await overview(service.queries)


@route("POST /v1/pause", ADMIN, views.Status)
async def pause(service: GateService, _: Parameters, body: views.PauseRequest, by: Caller) -> object:
    """Stop landings and verdicts, now or between two times. Approvals and builds go on.

    The answer has a `pause_id`. The same reason, times and key from the same token are the same pause.
    """
    return await service.commands.pause(body.reason, by, *body.times, key=body.key)


@route("POST /v1/resume", ADMIN, views.Status)
async def resume(service: GateService, _: Parameters, body: views.ResumeRequest, by: Caller) -> object:
    """End one of the status's `pauses`, or all. If several are in force, a request must say which.

    A restore's pause may need `confirm`, as in "3,7-9".
    """
    return await service.commands.resume(by, body.pause, confirm=body.confirm, every=body.all)


@route("POST /v1/take-over", ADMIN, views.Status)
async def take_over(service: GateService, _: Parameters, __: None, by: Caller) -> object:
    """Take the branch from a gate that is gone, and adopt its queue. It does nothing if no other holds it.

    409 if this gate has changes of its own.
    """
    return await service.commands.take_over(by)


@route("GET /v1/machines", READ, Machines)
async def list_machines(service: GateService, _: Parameters, __: None) -> object:
    """The machines of the pool. It may get 503 just after a failover."""
    return Machines(await service.queries.machines())


@route("PUT /v1/machines/{name}/drain", ADMIN, Machines)
async def drain(service: GateService, path: Name, _: None, by: Caller) -> object:
    """Let a machine finish its shards, and give it no more."""
    await service.commands.drain(path.name, drained=True, by=by)
    return Machines([each for each in await service.queries.machines() if each.name == path.name])


@route("DELETE /v1/machines/{name}/drain", ADMIN, Machines)
async def undrain(service: GateService, path: Name, _: None, by: Caller) -> object:
    """Put a drained machine back in service."""
    await service.commands.drain(path.name, drained=False, by=by)
    return Machines([each for each in await service.queries.machines() if each.name == path.name])


@route("GET /v1/trends", READ, views.Trends)
async def get_trends(service: GateService, _: Parameters, __: None) -> object:
    """Verdicts, waits and worker time over the last day."""
    return await service.queries.trends()


@route("GET /v1/flakes", READ, views.Flakes)
async def list_flakes(service: GateService, top: Top, _: None) -> object:
    """The flaky tests, worst first, with those that are quarantined and those that perhaps should be."""
    return await service.quarantine.flakes(top.limit)


@route("GET /v1/quarantine", READ, QuarantineView)
async def list_quarantine(service: GateService, _: Parameters, __: None) -> object:
    """The quarantined tests, and how each has fared since."""
    return await service.quarantine.show()


@route("POST /v1/quarantine", ADMIN, QuarantineView)
async def quarantine(service: GateService, _: Parameters, body: QuarantineRequest, by: Caller) -> object:
    """Quarantine a test, or replace its order. 200 once the origin has it. It voids no build.

    409 under `[ci]`, or if main lacks one of its `files`.
    """
    return await service.quarantine.add(body, by)


@route("DELETE /v1/quarantine", ADMIN, QuarantineView)
async def unquarantine(service: GateService, query: Test, _: None, by: Caller) -> object:
    """End a test's quarantine. 200 once the origin has that, and if it was not quarantined."""
    return await service.quarantine.remove(query.test, by)


@route("GET /v1/report", READ, views.Report)
async def get_report(service: GateService, span: Span, _: None) -> object:
    """Why the queue is slow now, and waits and worker time by day and by project."""
    return await service.queries.report(span.days, span.limit)


@route("GET /v1/events", READ, views.EventPage)
async def list_events(service: GateService, place: EventPlace, _: None) -> object:
    """The record, in pages of up to 1 MiB. Only an empty page is its end: ask again from `next`."""
    return await service.queries.events(place.after, place.limit)
