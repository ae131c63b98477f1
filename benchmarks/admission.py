"""How fast a real local cluster takes approvals, beside bare git in the same run. Prints JSON lines.

    python -m benchmarks.admission burst 500 2000 10000 [--plain]
    python -m benchmarks.admission beside stack:1000 unpushed:500 files:300000
    python -m benchmarks.admission busy [--workers 20000] [--speed 10]
    python -m benchmarks.admission refs [--landed 200000]

There are three coordinators and etcd, fake jobs that declare nothing, and a repository of 2 million files.
Times are in seconds. In `cpu`, `leader` is its one process, and `git` is all its children, the origin's too.
"""

import asyncio
import contextlib
import functools
import json
import os
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import chain, pairwise, starmap
from multiprocessing import get_context
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import click
import psutil
import uvloop
from msgspec.structs import replace

from tollgate.api.client import Client
from tollgate.audit.shell import Git
from tollgate.base.config import Config, Repo, Security
from tollgate.cli.output import print_json
from tollgate.cli.setup import _make_certificates
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.figures import Spread
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import fake_job
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Manifest, Shape

COMPONENTS, FILES = 20_000, 100
# Bare git is timed on batches of this size. A sender has so many requests open, which its client allows.
BATCH, EACH_SENDER = 500, 250
GAP_SECONDS, LEAST_BESIDE = 0.5, 6
# From one request of a stack to the next. A parent that came after its child would be refused, at no cost.
IN_ORDER_SECONDS = 0.003
PROCESSES, START_SECONDS, PATIENCE_SECONDS = 4, 0.5, 600
WHO = ("-c", "user.name=a", "-c", "user.email=a@example.com")


def clean_changes(count: int) -> Workload:
    edits = ((n * 7919 % COMPONENTS, n // COMPONENTS % FILES, 0) for n in range(count))
    header = Header(workload="clean", flake_rate=0, workers=8, components=COMPONENTS, files=FILES)
    return Workload(header, tuple(Approve(at=0, id=f"c{n}", edits=(each,)) for n, each in enumerate(edits)))


def make_origin(folder: Path, workload: Workload) -> tuple[Git, list[str]]:
    authors = Repository(folder / "authors.git", workload, is_lean=True)
    authors.make_origin(folder / "origin.git")
    return Git(folder / "origin.git"), [authors.commits[each.id] for each in workload.approvals]


@contextlib.asynccontextmanager
async def open_gate(
    folder: Path, workload: Workload, *, tls: bool = False, speed: float = 1
) -> AsyncIterator[LocalCluster]:
    (script := folder / "script.json").write_bytes(write_script(workload, speed, time.time()))
    security, workers = Security(), workload.header.workers
    if tls:
        _make_certificates(keys := folder / "tls", ["127.0.0.1"])
        security = Security(tls_ca=f"{keys}/ca.pem", tls_cert=f"{keys}/node.pem", tls_key=f"{keys}/node.key")
    job = fake_job(workload.header, str(script), speed, runs_all_tests=False)
    config = Config(repo=Repo(url=str(folder / "origin.git")), jobs=(job,), security=security)
    each = min(workers, 500)
    shape = Shape(
        coordinators=3, store="etcd", workers=workers, workers_per_machine=each, nodes_per_process=each
    )
    async with LocalCluster.create(folder / "gate", config, shape) as gate:
        yield gate


class BareGit:
    """Does only what every admission must: it fetches the commits, checked, and pushes a ref to them."""

    def __init__(self, folder: Path) -> None:
        self._origin, self._git = str(folder / "origin.git"), Git.create(folder / "bare.git")
        self._git.run("fetch", "--quiet", self._origin, "main:main")

    def seconds(self, commits: list[str]) -> float:
        git, began = self._git, time.monotonic()
        checked = "-c", "fetch.unpackLimit=1", "-c", "fetch.fsckObjects=true"
        git.run(*checked, "fetch", "--quiet", "--no-tags", self._origin, *commits)
        held = commits[0]
        if len(commits) > 1:
            parents = (word for commit in commits for word in ("-p", commit))
            held = git.line(*WHO, "commit-tree", "-mHold", *parents, git.line("mktree"))
        git.run("-c", "core.abbrev=no", "push", "--quiet", self._origin, f"{held}:refs/bare/{held}")
        return time.monotonic() - began


class Meter:
    """The time and the CPU since it was made."""

    def __init__(self, gate: LocalCluster, leader: str) -> None:
        self._gate, self._leader = gate, leader
        self._before, self._began = self._read(), time.monotonic()

    def figures(self) -> dict:
        seconds, used = time.monotonic() - self._began, self._read() - self._before
        return {"seconds": round(seconds, 2), "cpu": {role: round(each, 1) for role, each in used.items()}}

    def _read(self) -> Counter:
        cpu, children = Counter(), defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process)
        for node in self._gate.nodes():
            if node.name == node.host and (top := self._gate.process(node)):
                is_leader, family = node.name == self._leader, [top]
                rest = "git" if is_leader else node.role.replace("coordinator", "standbys")
                for process in family:
                    family += children[process.pid]
                    with contextlib.suppress(psutil.Error):
                        times = process.cpu_times()
                        cpu["leader" if is_leader and process is top else rest] += times.user + times.system
                        cpu[rest] += times.children_user + times.children_system
        return cpu


class Wait(NamedTuple):
    commit: str
    began: float
    seconds: float


def spread(waits: Iterable[Wait]) -> Spread:
    return Spread.of(each.seconds for each in waits)


def phases(waits: Iterable[Wait]) -> dict:
    """With `--phases`: the mean seconds in each, of the middle fifth of the waits and of the slowest 1%."""
    if not (path := os.environ.get("APPROVAL_METER")):
        return {}
    noted, rows = dict(map(json.loads, Path(path).read_text().splitlines())), []
    for wait in sorted((each for each in waits if each.commit in noted), key=lambda each: each.seconds):
        moments = [
            ("reaching_admission", wait.began),
            *noted[wait.commit].items(),
            ("", wait.began + wait.seconds),
        ]
        rows.append({name: end - start for (name, start), (_, end) in pairwise(moments)})
    groups = {
        "typical": rows[2 * len(rows) // 5 : 3 * len(rows) // 5 + 1],
        "slowest": rows[99 * len(rows) // 100 :],
    }
    return {
        title: {name: round(fmean(row.get(name, 0) for row in group), 3) for name in group[0]}
        for title, group in groups.items()
    }


async def approve(client: Client, commit: str, replies: Counter, delay: float = 0) -> Wait:
    """It lasts until the last answer. `replies` counts every attempt, by status."""
    await asyncio.sleep(delay)
    began, body = time.monotonic(), {"commit": commit, "key": commit}
    await client.request(
        "POST", "/v1/changes", body, on_attempt=lambda reply: replies.update([str(reply.status)])
    )
    return Wait(commit, began, time.monotonic() - began)


def send(manifest: Manifest, shares: list[tuple[str, list[str]]], start_at: float) -> tuple:
    """In a process of its own. Returns the waits, the replies, when the last came, and the CPU time."""
    replies, began = Counter(), time.process_time()

    async def sender(url: str, commits: list[str]) -> list[Wait]:
        async with Client([url], manifest.token, manifest.tls_ca, PATIENCE_SECONDS) as client:
            delay = start_at - time.monotonic()
            return await asyncio.gather(*(approve(client, each, replies, delay) for each in commits))

    async def all_senders() -> list[Wait]:
        return list(chain(*await asyncio.gather(*starmap(sender, shares))))

    return uvloop.run(all_senders()), replies, time.monotonic(), time.process_time() - began


async def all_at_once(gate: LocalCluster, commits: list[str]) -> dict:
    """Each approval may have a connection of its own, and each coordinator gets a third of them."""
    urls, leader = gate.manifest.api, await gate.leader()
    count = len(urls) * -(-len(commits) // (len(urls) * EACH_SENDER))
    shares = [(urls[number % len(urls)], commits[number::count]) for number in range(count)]
    with ProcessPoolExecutor(PROCESSES, get_context("spawn")) as pool:
        await asyncio.gather(*(asyncio.wrap_future(pool.submit(warm_up)) for _ in range(PROCESSES)))
        meter, began = Meter(gate, leader.name), time.monotonic() + START_SECONDS
        jobs = (pool.submit(send, gate.manifest, shares[n::PROCESSES], began) for n in range(PROCESSES))
        waits, replies, ends, cpu = zip(*await asyncio.gather(*map(asyncio.wrap_future, jobs)), strict=True)
    seconds, statuses = max(ends) - began, sum(replies, Counter())
    return {
        "a_second": round((statuses["200"] + statuses["201"]) / seconds, 1),
        "ack": spread(chain(*waits)),
        **phases(chain(*waits)),
        "replies": statuses,
        "seconds": round(seconds, 2),
        "cpu": meter.figures()["cpu"] | {"senders": round(sum(cpu), 1)},
    }


def warm_up() -> None:
    time.sleep(START_SECONDS)


async def require_queued(gate: LocalCluster, count: int) -> None:
    async with gate.client(patience=PATIENCE_SECONDS) as client:
        if (queued := (await client.get("/v1/status"))["queued"]) != count:
            raise click.ClickException(f"{count} were approved, and {queued} are queued")


def take(count: int, commits: Iterator[str]) -> list[str]:
    return [next(commits) for _ in range(count)]


@click.group(help=__doc__)
def main() -> None:
    pass


def command(play):
    @main.command(play.__name__, help=play.__doc__)
    @click.option("--phases", "is_metered", is_flag=True, help="Also say where the waits go.")
    @functools.wraps(play)
    def run(is_metered: bool, **options) -> None:
        with tempfile.TemporaryDirectory(prefix="tollgate-admission-") as folder:
            if is_metered:
                os.environ["PYTHONPATH"] = str(Path(__file__).with_name("approval_meter"))
                os.environ["APPROVAL_METER"] = f"{folder}/phases.jsonl"
            uvloop.run(play(Path(folder), **options))

    return run


@command
@click.argument("loads", nargs=-1, type=click.IntRange(1), required=True)
@click.option("--plain", is_flag=True, help="Without TLS.")
async def burst(folder: Path, loads: tuple[int, ...], plain: bool) -> None:
    """So many approvals at once, through all coordinators. Bare git is timed before and after each load."""
    workload = clean_changes(sum(loads) + BATCH * (len(loads) + 1))
    commits, queued = iter(make_origin(folder, workload)[1]), 0
    bare = BareGit(folder)
    before = bare.seconds(take(BATCH, commits))
    async with open_gate(folder, workload, tls=not plain) as gate:
        for load in loads:
            figures = await all_at_once(gate, take(load, commits))
            await require_queued(gate, queued := queued + load)
            after = bare.seconds(take(BATCH, commits))
            limit, before = BATCH / min(before, after), after
            ratio = round(figures["a_second"] / limit, 2)
            print_json({"load": load, "of_bare_git": ratio, "bare_git_a_second": round(limit), **figures})


def awkward_commits(origin: Git, case: str) -> list[str]:
    kind, _, size = case.partition(":")
    if kind == "unpushed":
        return [os.urandom(20).hex() for _ in range(int(size))]
    count, files = (int(size), 1) if kind == "stack" else (1, int(size))
    name, stream = f"{kind}-{os.urandom(4).hex()}", []
    for n in range(count):
        stream.append(
            f"commit refs/odd/{name}\ncommitter a <a@example.com> {1_700_000_000 + n} +0000\ndata 0\n"
        )
        stream.append("" if n else "from refs/heads/main\n")
        stream += (f"M 100644 inline {name}/{n % 30}/{n}/{f // 500}/{f}\ndata 1\nx\n" for f in range(files))
    origin.run("fast-import", "--quiet", feed="".join(stream).encode())
    return origin.lines("rev-list", "--reverse", f"main..refs/odd/{name}")


async def steadily(
    client: Client, commits: Iterable[str], beside: asyncio.Future, replies: Counter
) -> list[Wait]:
    waits = []
    for commit in commits:
        waits.append(asyncio.create_task(approve(client, commit, replies)))
        await asyncio.sleep(GAP_SECONDS)
        if beside.done() and len(waits) >= LEAST_BESIDE:
            break
    return await asyncio.gather(*waits)


@command
@click.argument("cases", nargs=-1, required=True)
async def beside(folder: Path, cases: tuple[str, ...]) -> None:
    """Two ordinary approvals a second, alone and then beside each of stack:N, unpushed:N and files:N."""
    workload = clean_changes(BATCH * (len(cases) + 1))
    origin, commits = make_origin(folder, workload)
    good = iter(commits)
    async with open_gate(folder, workload) as gate, gate.client(patience=PATIENCE_SECONDS) as client:
        leader, token = await gate.leader(), gate.manifest.token
        for case in ("unpushed:0", *cases):
            odd, answers, replies = awkward_commits(origin, case), Counter(), Counter()
            async with contextlib.AsyncExitStack() as stack:
                senders = [
                    await stack.enter_async_context(Client([leader.url], token, patience=PATIENCE_SECONDS))
                    for _ in odd[::EACH_SENDER]
                ]
                meter = Meter(gate, leader.name)
                work = asyncio.gather(
                    *(
                        approve(senders[n // EACH_SENDER], c, answers, n * IN_ORDER_SECONDS)
                        for n, c in enumerate(odd)
                    )
                )
                others = await steadily(client, good, work, replies)
                own = {"own": spread(await work), "own_replies": answers} if odd else {}
            name = case if odd else "alone"
            print_json(
                {
                    "case": name,
                    "others": spread(others),
                    **phases(others),
                    "replies": replies,
                    **own,
                    **meter.figures(),
                }
            )


@command
@click.option("--workload", "name", default="target", show_default=True)
@click.option("--workers", default=20_000, show_default=True)
@click.option("--speed", default=10.0, show_default=True)
@click.option("--first", default=3000, show_default=True, help="Approvals that make the leader busy.")
@click.option("--count", default=2000, show_default=True, help="Approvals that are timed.")
@click.option("--seconds", default=20.0, show_default=True, help="Between the two.")
async def busy(
    folder: Path, name: str, workers: int, speed: float, first: int, count: int, seconds: float
) -> None:
    """A burst while the leader plans, merges and starts the builds of a backlog."""
    whole = load_workload(name, 1)
    workload = Workload(
        replace(whole.header, workers=workers), tuple(whole.approvals)[: first + count + BATCH]
    )
    commits = make_origin(folder, workload)[1]
    limit = len(commits[-BATCH:]) / BareGit(folder).seconds(commits[-BATCH:])
    async with (
        open_gate(folder, workload, speed=speed) as gate,
        gate.client(patience=PATIENCE_SECONDS) as client,
    ):
        await asyncio.gather(*(approve(client, each, Counter()) for each in commits[:first]))
        meter = Meter(gate, (await gate.leader()).name)
        await asyncio.sleep(seconds)
        before, running = meter.figures(), (await client.get("/v1/status"))["builds_running"]
        figures = await all_at_once(gate, commits[first : first + count])
        cores = round(before["cpu"].get("leader", 0) / before["seconds"], 2)
        print_json(
            {
                "builds_running": running,
                "leader_cores_before": cores,
                "bare_git_a_second": round(limit),
                **figures,
            }
        )


def add_history(origin: Git, landed: int, changes: int) -> list[str]:
    """So many merges on main, each with a ref as a forge would keep it. Returns new changes on the tip."""

    def commit(mark: int, message: str, parents: str, path: str) -> str:
        head = f"commit refs/made\nmark :{mark}\ncommitter a <a@example.com> {1_700_100_000 + mark} +0000\n"
        content = f"M 100644 inline {path}\ndata 8\n{(mark - 1) // 2:8}\n"
        return f"{head}data {len(message)}\n{message}\n{parents}\n{content}"

    stream, tip = [], "refs/heads/main^0"
    for n in range(landed):
        path = f"h/{n % 40}/{n // 40 % 40}"
        stream.append(commit(2 * n + 1, f"Change {n}", f"from {tip}", path))
        stream.append(commit(2 * n + 2, f"Merge change {n}", f"from {tip}\nmerge :{2 * n + 1}", path))
        tip = f":{2 * n + 2}"
    stream += (commit(2 * landed + 1 + n, f"c{n}", f"from {tip}", f"n/{n}") for n in range(changes))
    marks = origin.folder / "marks"
    origin.run("fast-import", "--quiet", "--force", f"--export-marks={marks}", feed="".join(stream).encode())
    ids = {int(mark[1:]): id for mark, id in map(str.split, marks.read_text().splitlines())}
    new = [ids[2 * landed + 1 + n] for n in range(changes)]
    origin.run("update-ref", "refs/heads/main", ids[2 * landed])
    origin.run("update-ref", "-d", "refs/made")
    origin.run("pack-refs", "--all")
    # To make each ref with git would take minutes.
    heads = {
        f"refs/pull/{n}/head": id for n, id in enumerate([*(ids[2 * n + 1] for n in range(landed)), *new])
    }
    lines = (f"{id} {ref}\n" for ref, id in sorted((heads | {"refs/heads/main": ids[2 * landed]}).items()))
    (origin.folder / "packed-refs").write_text(
        "".join(["# pack-refs with: peeled fully-peeled sorted \n", *lines])
    )
    origin.run("commit-graph", "write", "--reachable", "--no-progress")
    return new


@command
@click.option("--landed", default=200_000, show_default=True, type=click.IntRange(1))
@click.option("--count", default=20, show_default=True, help="Approvals with each setting.")
async def refs(folder: Path, landed: int, count: int) -> None:
    """One approval at a time, on a host that keeps a ref for each landed change, and then hides those."""
    os.environ["MALLOC_TRIM_THRESHOLD_"] = str(2**26)
    origin, _ = make_origin(folder, workload := clean_changes(1))
    commits, bare = iter(add_history(origin, landed, 2 * (count + 4))), BareGit(folder)
    async with open_gate(folder, workload) as gate, gate.client(patience=PATIENCE_SECONDS) as client:
        for setting in ("none", "receive.hideRefs"):
            if setting != "none":
                origin.run("config", setting, "refs/pull")
            replies = Counter()
            _, *waits = [await approve(client, each, replies) for each in take(count + 1, commits)]
            limit = round(min(bare.seconds([each]) for each in take(3, commits)), 2)
            print_json(
                {
                    "setting": setting,
                    "ack": spread(waits),
                    **phases(waits),
                    "bare_git": limit,
                    "replies": replies,
                }
            )


if __name__ == "__main__":
    main()
