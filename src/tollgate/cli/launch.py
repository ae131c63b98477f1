"""Starts a batch of `tollgate` commands as daemons: reads them as JSON, prints their pids, and exits.

Workers are forked from here after the imports, which costs a quarter of a fresh interpreter's memory.
"""

import gc
import importlib
import os
import sys
from functools import partial

import msgspec

from tollgate.cli.main import main
from tollgate.local.processes import Launch
from tollgate.runtime.supervisor import fork


def become(launcher: list[str], arguments: list[str], log: str) -> None:
    os.setsid()
    os.chdir("/")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), 1)
    os.dup2(1, 2)
    if arguments[0] == "worker" and not launcher:
        main(arguments, prog_name="tollgate", standalone_mode=False)
    else:
        command = [*launcher, sys.executable, "-P", "-m", "tollgate", *arguments]
        os.execvp(command[0], command)


def launch(launches: list[Launch]) -> list[int]:
    pids = []
    for launcher, arguments, log in launches:
        if arguments[0] == "worker" and not gc.get_freeze_count():
            importlib.import_module("tollgate.cli.roles")
            importlib.import_module("tollgate.worker.main")
            importlib.import_module("tollgate.worker.runner").load_runners()
            gc.freeze()
        pids.append(fork(partial(become, launcher, arguments, log)))
    return pids


if __name__ == "__main__":
    batch = msgspec.json.decode(sys.stdin.buffer.read(), type=list[Launch])
    sys.stdout.buffer.write(msgspec.json.encode(launch(batch)))
