"""The coordinator service of a configuration that has [[gates]]. SIGHUP makes it read that again."""

import asyncio
import contextlib
import signal
from collections.abc import Mapping
from multiprocessing.connection import Connection
from pathlib import Path

import structlog

from tollgate.base.config import Config, load_config
from tollgate.base.errors import TollgateError
from tollgate.installation.doors import Doors
from tollgate.installation.front import Front
from tollgate.installation.keeper import RunFolder, keeper
from tollgate.runtime.net import serve
from tollgate.runtime.private_paths import declare_role
from tollgate.runtime.process import run_role
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()


def run_gates(config_file: Path, config: Config, name: str, folder: Path) -> None:
    tokens = Tokens(config.security.tokens_dir)
    tokens.own("cluster")
    run, url = RunFolder(folder), config.cluster.coordinators[name]
    front = Front(doors := Doors(run.socket), tokens, _by_name(config))
    file_changed = asyncio.Event()

    def read_again() -> Mapping[str, Config]:
        try:
            if (new := load_config(config_file)).cluster.coordinators.get(name) != url:
                raise TollgateError(f"the address of {name} has changed, which needs a restart")
            declare_role(folder, config_file, new)
        except (TollgateError, OSError) as error:
            log.error("keeping the last configuration", error=str(error))
            return front.gates
        return _by_name(new)

    async def follow_the_file(line: Connection) -> None:
        while True:
            line.send({gate: each for gate, each in front.gates.items() if not each.repo.stopped})
            log.info("running the gates", gates=list(front.gates))
            await file_changed.wait()
            file_changed.clear()
            before, front.gates = front.gates, read_again()
            for gate in before:
                if before[gate] != front.gates.get(gate):
                    await doors.shut(gate)

    async def serve_gates(line: Connection) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, file_changed.set)
        # Listen first: a second copy of this coordinator stops here, before any gate touches its mirror.
        async with contextlib.aclosing(doors), serve(front.app, url, config.security, ends_with_caller=True):
            await race(follow_the_file(line), _watch(line))

    with keeper(name, folder, run) as line:
        run_role(name, serve_gates(line))


async def _watch(line: Connection) -> None:
    # The keeper sends nothing, so there is only its end to read.
    while not line.poll():
        await asyncio.sleep(1)
    raise TollgateError("the process that keeps the gates running has ended")


def _by_name(config: Config) -> dict[str, Config]:
    return {each.gate: each for each in config.every_gate}
