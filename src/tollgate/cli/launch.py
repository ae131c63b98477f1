"""Starts a batch of `tollgate` commands as daemons: reads them as JSON, prints their pids, and exits.

Workers are forked from here after the imports, which costs a quarter of a fresh interpreter's memory.
"""

import gc
import importlib
import os
import signal
import sys
import time
from functools import partial

import msgspec

from tollgate.cli.main import main
from tollgate.local.processes import Launch, find
from tollgate.runtime.process import fork

POLL_SECONDS = 0.1


def become(launch: Launch, log: int, go_ahead: int) -> None:
    launcher, arguments, _, after = launch
    os.setsid()
    os.chdir("/")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(log, 1)
    os.dup2(log, 2)
    os.close(log)
    # If the caller died before it had this pid on record, `down` would never find this process.
    if not os.read(go_ahead, 1):
        return
    os.close(go_ahead)
    while any(map(find, after)):
        time.sleep(POLL_SECONDS)
    if arguments[0] == "worker" and not launcher:
        main(arguments, prog_name="tollgate", standalone_mode=False)
    else:
        command = [*launcher, sys.executable, "-P", "-m", "tollgate", *arguments]
        os.execvp(command[0], command)


def launch_all(launches: list[Launch], go_ahead: int) -> list[int]:
    pids = []
    for launch in launches:
        if launch.arguments[0] == "worker" and not gc.get_freeze_count():
            importlib.import_module("tollgate.cli.roles")
            importlib.import_module("tollgate.worker.main")
            gc.freeze()
        log = os.open(launch.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        pids.append(fork(partial(become, launch, log, go_ahead)))
        os.close(log)
    return pids


if __name__ == "__main__":
    batch = msgspec.json.decode(sys.stdin.buffer.read(), type=list[Launch])
    sys.stdout.buffer.write(msgspec.json.encode(launch_all(batch, int(sys.argv[1]))))
