"""The processes of a worker machine: those that host its nodes, and the one that links it to a cell."""

import asyncio
import contextlib
import os
import pwd
import subprocess
from collections.abc import Sequence
from pathlib import Path

import structlog

from tollgate.base.errors import TollgateError
from tollgate.runtime.folders import close_folder
from tollgate.runtime.net import client_session
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.gate_folders import CACHE
from tollgate.worker.link.channel import Rendezvous
from tollgate.worker.link.machine_link import MachineLink
from tollgate.worker.link.switchboard import Switchboard
from tollgate.worker.node import Node
from tollgate.worker.reaper.signal_watch import why_signals_go_unseen
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.shard import Host

log = structlog.get_logger()

ISOLATED = Isolation()


async def run_workers(
    cells: Sequence[str],
    tokens_dir: str | Path,
    dir: Path,
    machine: str,
    names: Sequence[str],
    tls_ca: str | None = None,
    isolation: Isolation = ISOLATED,
    drain: asyncio.Event | None = None,
    rendezvous: Rendezvous | None = None,
    labels: tuple[str, ...] = (),
) -> None:
    """Without the `rendezvous` of a switchboard, it runs one for its own nodes."""
    if CACHE in names:
        raise TollgateError(f"a worker can't be named {CACHE}: the machine's object cache has that directory")
    if isolation.user:
        _require_account(isolation.user)
    close_folder(dir, isolation.user, is_workers=True)
    if isolation.user:
        _check_job_user(isolation.user, Path(tokens_dir) / "worker", dir)
        _open_to_job_user(dir, names)
    tokens = Tokens(tokens_dir)
    async with client_session(tls_ca) as session:
        cache = ObjectCache(dir / CACHE, session, tokens)
        for name in names:
            # A job may have filled the disk, and this process has files to write before it takes a shard.
            await Workspace(cache, dir / name).make_room()
        sandbox = Sandbox(isolation, dir, Path(tokens_dir))
        sandbox.check()
        sandbox.declare()
        if why := why_signals_go_unseen():
            log.warning(why)
        host = Host(machine, dir, cache, session, tokens, sandbox)
        machine_link, drain = MachineLink(), drain or asyncio.Event()

        async def run_nodes() -> None:
            async with asyncio.TaskGroup() as nodes:
                for name in names:
                    nodes.create_task(Node(name, host, machine_link, labels).run(drain))

        if rendezvous:
            await race(run_nodes(), machine_link.run(rendezvous, names[0]))
            return
        with contextlib.closing(Rendezvous()) as rendezvous:
            switchboard = Switchboard(rendezvous, machine, cells, session, tokens)
            await race(run_nodes(), machine_link.run(rendezvous, names[0]), switchboard.run())


async def run_switchboard(
    cells: Sequence[str], tokens_dir: Path, machine: str, tls_ca: str | None, rendezvous: Rendezvous
) -> None:
    async with client_session(tls_ca) as session:
        await Switchboard(rendezvous, machine, cells, session, Tokens(tokens_dir)).run()


def _open_to_job_user(dir: Path, names: Sequence[str]) -> None:
    """That account's git reads the cache and enters each worker's folder, whatever the umask is or was."""
    os.umask(os.umask(0) & ~0o055)
    # Other processes of the machine may be adding and deleting files meanwhile.
    subprocess.run(["chmod", "-Rf", "go+rX", "--", dir / CACHE], check=False)
    subprocess.run(["chmod", "-f", "go+rx", "--", *(dir / name for name in names)], check=False)


def _require_account(user: str) -> None:
    try:
        pwd.getpwnam(user)
    except KeyError:
        raise TollgateError(f"there is no account named {user} on this machine to run jobs as") from None
    if os.geteuid() != 0:
        raise TollgateError(f"only root can run jobs as {user}: start the worker as root")


def _check_job_user(user: str, token_file: Path, dir: Path) -> None:
    account = pwd.getpwnam(user)

    def may(test: str, path: Path) -> bool:
        groups = os.getgrouplist(user, account.pw_gid)
        return not subprocess.call(["test", test, path], user=user, group=account.pw_gid, extra_groups=groups)

    if may("-r", token_file):
        raise TollgateError(f"{user} can read {token_file}, so jobs could too: chmod 600 it, as root's own")
    if not may("-x", dir):
        raise TollgateError(
            f"{user} can't enter {dir}, where jobs run: chmod o+x its parents,"
            f" or give one that is another node's the group of {user} and the mode 710"
        )
