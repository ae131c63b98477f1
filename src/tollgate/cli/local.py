"""`up` and `down`: a whole gate on this machine."""

import asyncio
import contextlib
import fcntl
import logging
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args, get_type_hints

import click
import msgspec
import pygit2

from tollgate.base.config import CONFIG_FILE, SQLITE_FILE, Config, Queue
from tollgate.base.config_file import Overrides, load_config, parse_config, resolve_repo
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.cli.options import FOLDER, branch_option, json_option
from tollgate.cli.output import print_json, print_table, progress, say
from tollgate.cli.setup import tell_of_undeclared_jobs
from tollgate.local import preflight
from tollgate.local.cluster import LocalCluster, Report
from tollgate.local.manifest import Node, Shape
from tollgate.local.preflight import advice_on_jobs
from tollgate.local.readiness import BranchTaken, awaited_choices, refused_gates
from tollgate.local.starter import STARTER_JOB, make_starter_repository
from tollgate.runtime.git_auth import shown_url
from tollgate.runtime.logins import login_secrets
from tollgate.runtime.process import log_to_stderr
from tollgate.store.guard.process import find_etcd
from tollgate.worker.shell.presets import PRESETS

dir_option = click.option(
    "--dir", "folder", required=True, type=FOLDER, help="The folder that holds all of the gate's data."
)
# Beyond this, processes of their own would cost many GiB.
MOST_WORKER_PROCESSES = 500
COUNT = click.IntRange(1, 50_000)


@click.command()
@dir_option
@click.option(
    "--repo", help="A git URL, or the path of a bare repository.  [default: a new one, to try things]"
)
@branch_option
@click.option("--job", help="The shell command that tests a checkout. Exit status 0 is a pass.")
@click.option(
    "--test-output",
    type=click.Choice(list(PRESETS)),
    help="The tool whose output names the job's failed tests, as they happen.",
)
@click.option(
    "--workers", type=COUNT, help="How many workers to run.  [default: 4, or one build's worth if more]"
)
@click.option(
    "--shards", type=int, help="How many copies of the job a build runs side by side.  [default: 1]"
)
@click.option("--coordinators", type=click.IntRange(1, 9), help="How many coordinators to run.  [default: 1]")
@click.option(
    "--store",
    type=click.Choice(["sqlite", "etcd"]),
    help="Where the gate keeps its record.  [default: sqlite]",
)
@click.option(
    "--policy",
    type=click.Choice(get_args(get_type_hints(Queue)["policy"])),
    help=f"The policy that chooses the builds.  [default: {Queue().policy}]",
)
@click.option(
    "--config",
    "config_file",
    type=click.Path(path_type=Path),
    help="A configuration file. The other options override it.",
)
@click.option(
    "--isolation/--no-isolation",
    default=None,
    help="Run jobs in a sandbox. Without one, they can read the gate's tokens and push to the origin."
    "  [default: isolation]",
)
@click.option(
    "--workers-per-machine",
    type=COUNT,
    help="How many workers share one cache.  [default: a quarter of them, up to 12]",
)
@click.option(
    "--nodes-per-process",
    type=COUNT,
    help="How many workers share one process.  [default: 1, or 12 beyond 500 workers]",
)
@click.option("--take-over", is_flag=True, help="Take the branch and the queue of a gate that is gone.")
@json_option
def up(
    folder: Path,
    repo: str | None,
    branch: str | None,
    job: str | None,
    test_output: str | None,
    shards: int | None,
    policy: str | None,
    config_file: Path | None,
    isolation: bool | None,
    take_over: bool,
    as_json: bool,
    **sizes: Any,
) -> None:
    """Start every process of a gate in the background, and return when it is ready.

    On a directory that has a gate, it starts whatever is not running, on the same data. If options or
    DIR/tollgate.toml have changed, it restarts the nodes that they affect, one at a time. A busy worker
    first finishes its shard, and then restarts by itself.
    """
    exists = (folder / "cluster.json").exists()
    if not exists and any((folder / name).exists() for name in ("nodes", SQLITE_FILE)):
        raise TollgateError(f"{folder} holds another gate's files but no cluster.json: use a new --dir")
    if not config_file and (folder / CONFIG_FILE).exists():
        config_file = folder / CONFIG_FILE
    starter = not exists and repo is None and not config_file
    if starter:
        repo, job = str(folder / "origin.git"), STARTER_JOB if job is None else job
    overrides = {
        "repo": _given({"url": repo and resolve_repo(repo), "branch": branch}),
        "jobs": _given({"command": job, "shards": shards, "test_output": test_output}),
        "queue": _given({"policy": policy}),
        "security": _given({"isolate_jobs": isolation}),
    }
    config = _hiding_its_sources(_configuration(config_file, overrides), config_file, folder)
    if not exists and config.cluster.coordinators and (folder / CONFIG_FILE).exists():
        raise TollgateError(f"{folder} holds the configuration of a deployment: use a new --dir")
    shape = _shape(LocalCluster.open(folder).manifest.shape if exists else None, config, sizes)
    if shape.store == "etcd":
        find_etcd()
    if shape.workers:
        preflight.check_isolation(config)
        for advice in advice_on_jobs(config.every_gate).values():
            say(f"{advice}.", err=True)
    log_to_stderr(logging.ERROR)

    moved: list[Node] = []

    async def bring_up(report: Report) -> LocalCluster:
        await preflight.check_certificates(config)
        await preflight.check_signing_key(config)
        checked = {DEFAULT_GATE, *(LocalCluster.open(folder).manifest.guarded if exists else ())}
        for gate in config.every_gate:
            await preflight.check_jobs(gate)
            if gate.gate not in checked or not (exists or starter):
                report("checking what the origin allows")
                await preflight.check_origin(gate)
        folder.mkdir(parents=True, exist_ok=True)
        with _locked(folder):
            if (folder / "cluster.json").exists():
                cluster = LocalCluster.open(folder)
                await cluster.configure(config, shape)
            else:
                served = make_starter_repository(config.repo) if starter else None
                cluster = LocalCluster.create(folder, config, shape, served)
            cluster.takes_over = take_over
            known = {node.name: node.url for node in cluster.nodes() if node.pid}
            try:
                await cluster.up(report)
            except BaseException as error:
                # A gate that was serving before stays up. A new one leaves no process behind.
                if not exists or isinstance(error, BranchTaken):
                    await cluster.down()
                raise
        moved.extend(node for node in cluster.nodes() if known.get(node.name, node.url) != node.url)
        return cluster

    with progress() as report:
        cluster = asyncio.run(bring_up(report))
    _describe(cluster, as_json)
    tell_of_undeclared_jobs(config.every_gate)
    for gate, refusal in asyncio.run(refused_gates(cluster.manifest)).items():
        say(f"Gate {gate} does nothing: {refusal}", err=True)
    for pause in asyncio.run(awaited_choices(cluster.manifest)):
        say(f"{pause}.", err=True)
    for node in moved:
        say(f"Another program took the port of {node.name}, which is now at {node.url}.", err=True)
    if draining := list(filter(cluster.process, cluster.manifest.draining)):
        say(f"{len(draining)} worker(s) will first finish their shards on the old settings.", err=True)
    if take_over and not as_json:
        say(f"If it adopted a queue, merging is paused: see `tollgate status --dir {cluster.folder}`.")


@click.command()
@dir_option
@json_option
def down(folder: Path, as_json: bool) -> None:
    """Stop every process of the gate, and their jobs. `up --dir DIR` carries on from the same data."""
    LocalCluster.open(folder)
    with _locked(folder):
        asyncio.run(LocalCluster.open(folder).down())
    if as_json:
        print_json({"stopped": str(folder)})
    else:
        say(f"Stopped. The data stays in {folder}.")


def _configuration(config_file: Path | None, overrides: Overrides) -> Config:
    """The file's settings, with the options laid over them."""
    if config_file:
        return load_config(config_file, overrides)
    if "command" not in overrides["jobs"]:
        raise TollgateError("which command tests a change? Give --job, or --config")
    return parse_config("", "these options", overrides)


def _hiding_its_sources(config: Config, config_file: Path | None, folder: Path) -> Config:
    """The origin's password may also be in the given file, and in the clone where the command runs."""
    sources = [config_file.resolve()] if config_file else []
    secrets = [secret for url in config.origins for secret in login_secrets(url) if secret]
    if secrets and (clone := pygit2.discover_repository(".")):
        with contextlib.suppress(OSError):
            settings = Path(clone, "config").read_bytes()
            if any(secret.encode() in settings for secret in secrets):
                sources.append(Path(clone))
    outside = (str(path) for path in sources if not path.is_relative_to(folder.resolve()))
    hidden = tuple(dict.fromkeys([*config.security.hide_from_jobs, *outside]))
    security = msgspec.structs.replace(config.security, hide_from_jobs=hidden)
    return msgspec.structs.replace(config, security=security)


def _shape(old: Shape | None, config: Config, sizes: dict[str, Any]) -> Shape:
    if not (with_jobs := [gate for gate in config.every_gate if not gate.ci]):
        if sizes["workers"]:
            raise TollgateError("with [ci] the gate has no workers: set ci.max_builds in place of --workers")
        return msgspec.structs.replace(old or Shape(), **_given(sizes) | {"workers": 0})
    needed = max(max(gate.shards, gate.queue.min_workers or 0) for gate in with_jobs)
    workers = sizes["workers"] or (old and old.workers) or max(4, needed)
    crowded = workers > MOST_WORKER_PROCESSES
    shape = old or Shape()
    if not (old and old.workers) or crowded != (old.workers > MOST_WORKER_PROCESSES):
        # Several machines, since a timeout counts only once it has repeated on another.
        per_machine = min(max(1, workers // 4), 12)
        sizes = {
            "workers_per_machine": per_machine,
            "nodes_per_process": per_machine if crowded else 1,
        } | _given(sizes)
    shape = msgspec.structs.replace(shape, **_given(sizes) | {"workers": workers})
    if shape.workers < needed:
        raise TollgateError(f"nothing can merge with fewer than {needed} workers: raise --workers")
    return shape


def _given(values: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in values.items() if value is not None}


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    # Whoever can read it can hold it. Releases up to 0.5.0 left it readable.
    (path := folder / ".lock").touch(0o600)
    with contextlib.suppress(PermissionError):
        path.chmod(0o600)
    with path.open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise TollgateError(f"another `up` or `down` is at work in {folder}") from None
        yield


def _describe(cluster: LocalCluster, as_json: bool) -> None:
    manifest = cluster.manifest
    facts = {
        "api": ",".join(manifest.api),
        "dashboard": f"{manifest.api[0]}/#token={cluster.token('viewer')}",
        # The gate made that password, and nobody could clone without it.
        "origin": manifest.origin if cluster.nodes("git") else shown_url(manifest.origin),
        "logs": str(cluster.folder / "logs"),
    }
    if (ci := cluster.config.ci) and not ci.account:
        facts["ci_token_file"] = str(cluster.folder / "tokens" / "ci")
    if cluster.config.gates:
        facts["gates"] = ",".join(manifest.running_gates)
    if as_json:
        print_json(facts | {"api": manifest.api})
        return
    say(f"The gate is ready. Approve a pushed commit with: tollgate approve REV --dir {cluster.folder}")
    print_table([], facts.items())
