"""Keeps a process running for each gate. They are forked, so they share the memory of the imports."""

import contextlib
import ctypes
import gc
import os
import signal
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection, Pipe
from pathlib import Path

import structlog

from tollgate.base.config import Config
from tollgate.base.gates import gate_path
from tollgate.coordinator.main import run_coordinator
from tollgate.runtime.folders import make_folder
from tollgate.runtime.process import fork, log_to_stderr, run_role
from tollgate.store.batching import run_batcher

log = structlog.get_logger()

PR_SET_PDEATHSIG = 1
POLL_SECONDS = 0.2
# From one start of a gate to the next, and from asking it to stop to killing it.
RESTART_SECONDS = 3.0
STOP_SECONDS = 5.0
# Gates start in their order, and only so many wait for a place at once. A frozen one counts only for a time.
MOST_WAITING, WAIT_SECONDS = 8, 20.0
# It is kept running as a gate is. No gate can have this name.
BATCHER = "@batcher"


class RunFolder:
    """Holds each gate's socket, a file with the id of its process, and the list of gates."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "run"
        self.path.mkdir(mode=0o700, exist_ok=True)
        self._descriptor = os.open(self.path, os.O_PATH)
        self._list = self.path / "gates-on-workers"
        self._listed: list[str] = []

    def mend(self) -> None:
        """Someone may have cleared the coordinator's folder. The sockets keep their addresses."""
        # The disk may be full.
        with contextlib.suppress(OSError):
            for each in (self.path.parent, self.path):
                each.mkdir(mode=0o700, exist_ok=True)
            os.dup2(fresh := os.open(self.path, os.O_PATH), self._descriptor, inheritable=False)
            os.close(fresh)

    def list_gates_on_workers(self, gates: list[str]) -> None:
        if gates != self.gates_on_workers() or not self._list.exists():
            # The disk may be full.
            with contextlib.suppress(OSError):
                (draft := self._list.with_suffix(".new")).write_text("\n".join(gates))
                draft.replace(self._list)
        self._listed = gates

    def gates_on_workers(self) -> list[str]:
        """While the file is missing, the last that this process knew."""
        with contextlib.suppress(OSError):
            self._listed = self._list.read_text().split()
        return self._listed

    def socket(self, gate: str) -> str:
        """Short enough for a socket's address, wherever the folder is."""
        return f"/proc/self/fd/{self._descriptor}/{gate}.sock"


@dataclass
class _Child:
    pid: int
    config: Config
    kill_at: float | None = None
    has_listened: bool = False


@contextlib.contextmanager
def keeper(name: str, folder: Path, run: RunFolder) -> Iterator[Connection]:
    """Enter it before any thread starts. Send it every gate, by name, whenever they change."""
    orders, line = Pipe()

    def keep() -> None:
        line.close()
        _Keeper(name, folder, run).run(orders)

    pid = fork(keep)
    orders.close()
    try:
        yield line
    finally:
        line.close()
        os.waitpid(pid, 0)


class _Keeper:
    def __init__(self, name: str, folder: Path, run: RunFolder) -> None:
        self._name, self._folder, self._run = name, folder, run
        self._children: dict[str, _Child] = {}
        self._may_start_at: dict[str, float] = {}

    def run(self, orders: Connection) -> None:
        _die_with_parent()
        for number in (signal.SIGINT, signal.SIGHUP):
            signal.signal(number, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
        log_to_stderr()
        gc.freeze()
        gates: Mapping[str, Config] = {}
        with contextlib.suppress(EOFError):
            while True:
                gates = orders.recv() if orders.poll(POLL_SECONDS) else gates
                wanted = {gate: each for gate, each in gates.items() if not each.repo.stopped}
                if any_gate := next((each for each in wanted.values() if each.cluster.stores), None):
                    wanted = {BATCHER: self._for_batcher(any_gate), **wanted}
                self._run.mend()
                self._run.list_gates_on_workers([gate for gate, each in gates.items() if not each.ci])
                self._stop_all_but(wanted)
                self._start_some(wanted, orders)
        while self._children:
            self._stop_all_but({})
            time.sleep(0.02)

    def _start_some(self, wanted: Mapping[str, Config], orders: Connection) -> None:
        now, children = time.monotonic(), self._children
        waiting = [gate for gate, child in children.items() if not child.has_listened]
        room = MOST_WAITING - sum(now < self._may_start_at[gate] + WAIT_SECONDS for gate in waiting)
        for gate, config in wanted.items():
            if room > 0 and gate not in children and now >= self._may_start_at.get(gate, 0):
                self._may_start_at[gate], room = now + RESTART_SECONDS, room - 1
                self._children[gate] = _Child(fork(partial(self._serve, gate, config, orders)), config)

    def _for_batcher(self, gate: Config) -> Config:
        """An edit that concerns only gates does not restart it."""
        used = running.config if (running := self._children.get(BATCHER)) else gate
        return used if (used.cluster, used.security) == (gate.cluster, gate.security) else gate

    def _stop_all_but(self, wanted: Mapping[str, Config]) -> None:
        for gate, child in list(self._children.items()):
            ended, status = os.waitpid(child.pid, os.WNOHANG)
            if ended:
                del self._children[gate]
                (self._run.path / f"{gate}.pid").unlink(missing_ok=True)
                if child.kill_at is None:
                    log.warning("a gate's process ended", gate=gate, status=os.waitstatus_to_exitcode(status))
            elif child.kill_at is None and (child.config != wanted.get(gate) or self._lost_socket(gate)):
                child.kill_at = time.monotonic() + STOP_SECONDS
                os.kill(child.pid, signal.SIGTERM)
            elif child.kill_at is not None and time.monotonic() >= child.kill_at:
                os.kill(child.pid, signal.SIGKILL)

    def _lost_socket(self, gate: str) -> bool:
        child, listens = self._children[gate], os.access(self._run.socket(gate), os.F_OK)
        child.has_listened |= listens
        return child.has_listened and not listens

    def _serve(self, gate: str, config: Config, orders: Connection) -> None:
        _die_with_parent()
        orders.close()
        name, run = self._name, self._run
        if gate == BATCHER:
            run_role(name, run_batcher(config, run.socket(BATCHER)))
            return
        structlog.contextvars.bind_contextvars(gate=gate)
        make_folder(folder := Path(f"{self._folder}{gate_path(gate)}"))
        # The disk may be full.
        with contextlib.suppress(OSError):
            (self._run.path / f"{gate}.pid").write_text(f"{os.getpid()}\n")
        batcher = run.socket(BATCHER) if config.cluster.stores else None
        shared = run.gates_on_workers, batcher, run.path
        run_role(name, run_coordinator(config, name, folder, run.socket(gate), *shared))


def _die_with_parent() -> None:
    """Without this, a gate could still be at work in its mirror when the service has started again."""
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
