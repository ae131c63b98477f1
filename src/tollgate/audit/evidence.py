"""What an audit reads: the gate's record, a copy of the origin, and what clients and workers wrote down."""

import os
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from tollgate.api.client import Client
from tollgate.audit.shell import Git
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.runtime.git_auth import sign_in

# The files of a saved run.
EVENTS, CLIENTS, ORIGIN, WORKERS = "events.jsonl", "clients.jsonl", "origin.bundle", "workers"
PAGE = 5000

Event = dict[str, Any]
Line = TypeVar("Line")


class Exchange(msgspec.Struct, kw_only=True):
    """One attempt at a request, as its client saw it. Times are seconds on the client's own clock."""

    v: Literal[1] = 1
    action: Literal["approve", "withdraw", "promote", "read", "push"]
    # The workload's name for the change, which is also the approval's key.
    name: str
    # When the first attempt at this request left.
    sent_at: float
    answered_at: float
    request: dict[str, Any]
    # 0: no answer came.
    status: int
    reply: dict[str, Any]

    @property
    def done(self) -> bool:
        return self.status in (200, 201)


class Ran(msgspec.Struct, frozen=True, gc=False):
    """A line of a worker's own log."""

    event: Literal["boot", "start", "end"]
    worker: str
    at: float
    build: int = 0
    shard: int = 0
    tree: str = ""
    outcome: str = ""
    gate: str = DEFAULT_GATE
    # It was confined as a try is.
    is_try: bool = False


@dataclass
class Evidence:
    events: list[Event]
    # A copy of the origin that is at least as new as `events`.
    git: Git
    # Main in that copy.
    main: str
    # Main at some time before `events` was read. The record must explain it.
    earlier_main: str
    clients: list[Exchange] = field(default_factory=list)
    ran: list[Ran] = field(default_factory=list)
    branch: str = "main"
    gate: str = DEFAULT_GATE
    # The record may not say so: it is trimmed, or a backup that is only looked at.
    dry_run: bool = False
    # What the jobs declare today. The record of that is soon trimmed.
    runs_all_tests: bool = False
    selects_tests: bool = False
    jobs_file: str = ""


async def read_events(client: Client, after: int, *, whole: bool = False) -> AsyncIterator[list[Event]]:
    """All that is shown of the record past index `after`, in pages. With `whole`, nothing may be hidden."""
    while (page := await client.get("/v1/events", after=after, limit=PAGE))["events"]:
        yield page["events"]
        after = page["events"][-1]["index"]
    if whole and page.get("held_back"):
        raise TollgateError(
            "the gate holds back the end of its record until the origin has taken an ending: run it again"
        )


async def read_live(
    client: Client, origin: str, branch: str, scratch: Path, credentials: tuple[str, str] | None = None
) -> Evidence:
    """The gate keeps working meanwhile, so main is read before the record, and the origin copied after it."""
    ref = f"refs/heads/{branch}"
    access = sign_in(_located(origin), credentials)
    heads = Git.create(scratch / "empty", access).lines("ls-remote", "--heads", "--", access.url, ref)
    pages = read_events(client, 0, whole=True)
    events = await _untrimmed(client, [event async for page in pages for event in page])
    git = copy_origin(origin, scratch, credentials)
    await _require_one_history(client, events)
    main = tip(git, branch)
    earlier_main = next((head.split()[0] for head in heads if head.split()[1] == ref), main)
    if earlier_main != main and git.attempt("cat-file", "-e", earlier_main).returncode:
        raise TollgateError(f"someone rewound {branch} during the audit: run it again")
    return Evidence(events, git, main, earlier_main, branch=branch)


async def _require_one_history(client: Client, events: list[Event]) -> None:
    """A restore drops the end of the record, and goes on after a gap. So each stretch's end is read again."""
    for last in [*(events[at - 1] for at in _gaps(events)), *events[-1:]]:
        if (await client.get("/v1/events", after=last["index"] - 1, limit=1))["events"] != [last]:
            raise TollgateError("the record was restored or trimmed during the audit: run it again")


def _gaps(events: list[Event]) -> list[int]:
    return [at for at in range(1, len(events)) if events[at]["index"] != events[at - 1]["index"] + 1]


async def _untrimmed(client: Client, events: list[Event]) -> list[Event]:
    """If retention overtook the reading, what came before that gap is left out."""
    if not (gaps := _gaps(events)):
        return events
    oldest = (await client.get("/v1/events", after=0, limit=1))["events"][0]["index"]
    return events[max((at for at in gaps if events[at]["index"] <= oldest), default=0) :]


def copy_origin(origin: str, folder: Path, credentials: tuple[str, str] | None = None) -> Git:
    """`origin` is a URL, or the path of a repository or a bundle."""
    copy, access = folder / "origin.git", sign_in(_located(origin), credentials)
    Git.create(folder / "empty", access).run(
        "clone", "--quiet", "--mirror", "--template=", "--", access.url, str(copy)
    )
    return Git(copy)


def _located(origin: str) -> str:
    return str(Path(origin).resolve()) if Path(origin).exists() else origin


def tip(git: Git, branch: str) -> str:
    found = git.attempt("rev-parse", "--verify", "--quiet", f"refs/heads/{branch}")
    if found.returncode:
        raise TollgateError(f"the origin has no branch {branch}: name the gate's with --branch")
    return found.stdout.decode().strip()


def load_saved(run: Path, scratch: Path, branch: str) -> Evidence:
    for name in (EVENTS, CLIENTS, ORIGIN):
        if not (run / name).is_file():
            raise TollgateError(f"{run} has no {name}: give a folder that `tollgate bench --out` wrote")
    git = copy_origin(str(run / ORIGIN), scratch)
    main = tip(git, branch)
    events, clients = read_lines(run / EVENTS, Event), read_lines(run / CLIENTS, Exchange)
    return Evidence(events, git, main, main, clients, read_ran([run / WORKERS]), branch)


def read_lines(path: Path, kind: type[Line]) -> list[Line]:
    try:
        return msgspec.json.Decoder(kind).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise TollgateError(f"{path}: {error}") from None


def write_lines(path: Path, lines: Iterable[object]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(list(lines)))


def read_ran(folders: Iterable[Path]) -> list[Ran]:
    """Every worker log under `folders`. Copies may overlap, and a power loss may have torn a line."""
    decoder = msgspec.json.Decoder(Ran)
    lines: dict[Ran, None] = {}
    for path in (path for folder in folders for path in _worker_logs(folder)):
        for line in path.read_bytes().splitlines():
            try:
                lines[decoder.decode(line.lstrip(b"\0"))] = None
            except msgspec.DecodeError:
                continue
    return list(lines)


def _worker_logs(folder: Path) -> Iterator[Path]:
    for where, below, files in os.walk(folder):
        # A rotated log, `.1`, is the older one.
        logs = sorted((name for name in files if "ran.jsonl" in name), reverse=True)
        yield from (Path(where, name) for name in logs)
        if "ran.jsonl" in files or "HEAD" in files:
            below.clear()  # A worker's checkout or a git cache: large, and with no logs in it.
