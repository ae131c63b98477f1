"""Keeps a machine's worker processes running. They are forked, so they share the memory of the imports."""

import contextlib
import gc
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Mapping

import structlog

from tollgate.base.errors import TollgateError
from tollgate.runtime.process import log_to_stderr

# A child's exit status when it refuses its settings. At its first start, another would not help.
REFUSED = 78
RESTART_SECONDS = 1.0
STOP_SECONDS = 15.0
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_AWAITED = {*STOP_SIGNALS, signal.SIGCHLD}

Bodies = Mapping[str, Callable[[], None]]


def fork(body: Callable[[], object]) -> int:
    """Runs `body` in a child process, which never returns into the caller's code."""
    if pid := os.fork():
        return pid
    status = 1
    try:
        body()
        status = 0
    except TollgateError as error:
        print(f"Error: {error}", file=sys.stderr)
        status = REFUSED
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(status)


def supervise(children: Bodies, services: Bodies) -> None:
    """Runs each child until SIGINT, or passes on a SIGTERM and waits for them to end.

    `services` run for as long as any child does. All get SIGINT when this process ends, however it does.
    """
    lifeline, held_end = os.pipe()
    bodies = {**services, **children}
    running: dict[int, str] = {}

    def stop_with_parent() -> None:
        os.read(lifeline, 1)
        os.kill(os.getpid(), signal.SIGINT)

    def start(name: str) -> int:
        def child() -> None:
            os.close(held_end)
            # A shell starts its background commands with this signal ignored.
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            # Started while the signals are blocked, so that they go to the main thread.
            threading.Thread(target=stop_with_parent, daemon=True).start()
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _AWAITED)
            bodies[name]()

        return fork(child)

    def start_missing(wanted: Bodies) -> None:
        present = set(running.values())
        running.update({start(name): name for name in wanted if name not in present})

    signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED)
    log_to_stderr()
    gc.freeze()
    # The settings worked for these once, so a refusal is passing trouble, which must not stop the others.
    restarted: set[str] = set()
    try:
        while not signal.sigpending() & STOP_SIGNALS:
            start_missing(bodies)
            received = signal.sigtimedwait(STOP_SIGNALS, RESTART_SECONDS) or signal.sigwaitinfo(_AWAITED)
            if received.si_signo in STOP_SIGNALS:
                # The wait took it away. A machine that is preempted may have only seconds left.
                signal.raise_signal(received.si_signo)
                break
            for name, status in _reap(running):
                if status == REFUSED and name not in restarted:
                    raise TollgateError(f"{name} can't run, for the reason above")
                restarted.add(name)
                structlog.get_logger().warning("starting a worker again", node=name, status=status)
        for pid, name in running.items():
            if name in children:
                os.kill(pid, signal.SIGTERM)
        while children.keys() & running.values() and signal.SIGINT not in signal.sigpending():
            start_missing(services)
            time.sleep(0.05)
            _reap(running)
    finally:
        os.close(held_end)
        deadline = time.monotonic() + STOP_SECONDS
        while running and time.monotonic() < deadline:
            time.sleep(0.05)
            _reap(running)
        for pid in running:
            os.kill(pid, signal.SIGKILL)


def _reap(running: dict[int, str]) -> list[tuple[str, int]]:
    ended = []
    with contextlib.suppress(ChildProcessError):
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            if child[0] in running:
                ended.append((running.pop(child[0]), os.waitstatus_to_exitcode(child[1])))
    return ended
