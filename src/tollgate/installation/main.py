"""The coordinator service. SIGHUP makes it read the [[gates]] of its configuration again."""

import asyncio
import contextlib
import os
import signal
import sys
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import structlog

from tollgate.base.config import Config
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.coordinator.main import run_coordinator
from tollgate.installation.front import Front, GateConnections
from tollgate.installation.keeper import RunFolder, keeper
from tollgate.runtime.net import serve
from tollgate.runtime.private_paths import declare_role
from tollgate.runtime.process import run_role
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()


def run_lone_gate(config_file: Path, config: Config, name: str, folder: Path) -> None:
    """Once the file has [[gates]], the program starts afresh, since they are forked before any thread."""
    has_gates = False

    async def serve_until_it_has_gates() -> None:
        with _hangups() as file_changed:
            await race(run_coordinator(config, name, folder), follow_the_file(file_changed))

    async def follow_the_file(file_changed: asyncio.Event) -> None:
        nonlocal has_gates
        while not has_gates:
            await file_changed.wait()
            file_changed.clear()
            new = _read_again(config_file, name, config.cluster.coordinators[name], folder) or config
            if not (has_gates := bool(new.gates)) and new != config:
                log.warning("without [[gates]], new settings need a restart")

    run_role(name, serve_until_it_has_gates())
    if has_gates:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        options = ["--config", str(config_file), "--name", name, "--dir", str(folder)]
        os.execv(sys.executable, [sys.executable, "-P", "-m", "tollgate", "coordinator", *options])


def run_gates(config_file: Path, config: Config, name: str, folder: Path) -> None:
    tokens = Tokens(config.security.tokens_dir)
    tokens.own("cluster")
    run, url = RunFolder(folder), config.cluster.coordinators[name]
    front = Front(connections := GateConnections(run.socket), tokens, _by_name(config))

    async def follow_the_file(line: Connection, file_changed: asyncio.Event) -> None:
        while True:
            line.send(front.gates)
            log.info("running the gates", gates=list(front.gates))
            await file_changed.wait()
            file_changed.clear()
            before, new = front.gates, _read_again(config_file, name, url, folder)
            front.gates = _by_name(new) if new else before
            for gate in before:
                if before[gate] != front.gates.get(gate):
                    await connections.shut(gate)

    async def serve_gates(line: Connection) -> None:
        # Listen first: a second copy of this coordinator stops here, before any gate touches its mirror.
        async with (
            contextlib.aclosing(connections),
            serve(front.app, url, config.security, ends_with_caller=True),
        ):
            with _hangups() as file_changed:
                await race(follow_the_file(line, file_changed), _watch(line, run))

    with keeper(name, folder, run) as line:
        run_role(name, serve_gates(line))


@contextlib.contextmanager
def _hangups() -> Iterator[asyncio.Event]:
    loop, came = asyncio.get_running_loop(), asyncio.Event()
    loop.add_signal_handler(signal.SIGHUP, came.set)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
    try:
        yield came
    finally:
        loop.remove_signal_handler(signal.SIGHUP)
        signal.signal(signal.SIGHUP, signal.SIG_IGN)


def _read_again(config_file: Path, name: str, url: str, folder: Path) -> Config | None:
    try:
        if (new := load_config(config_file)).cluster.coordinators.get(name) != url:
            raise TollgateError(f"the address of {name} has changed, which needs a restart")
        declare_role(folder, config_file, new)
    except (TollgateError, OSError) as error:
        log.error("keeping the last configuration", error=str(error))
        return None
    return new


async def _watch(line: Connection, run: RunFolder) -> None:
    # The keeper sends nothing, so there is only its end to read.
    while not line.poll():
        await asyncio.sleep(1)
        run.mend()
    raise TollgateError("the process that keeps the gates running has ended")


def _by_name(config: Config) -> dict[str, Config]:
    return {each.gate: each for each in config.every_gate}
