"""What every long-running role shares: structured logs, the event loop, a clean stop, and forked children.

A machine's worker processes are forked, so that they share the memory of the imports.
"""

import asyncio
import contextlib
import gc
import logging
import os
import resource
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Coroutine, Mapping
from typing import Any

import structlog
import uvloop
from structlog.typing import EventDict

from tollgate.base.errors import TollgateError, redact

# A child's exit status when it refuses its settings. At its first start, another would not help.
REFUSED = 78
RESTART_SECONDS = 1.0
STOP_SECONDS = 15.0
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_AWAITED = {*STOP_SIGNALS, signal.SIGCHLD}

Bodies = Mapping[str, Callable[[], None]]


class _LossyLogger(structlog.WriteLogger):
    """Drops a line that it can't write. A full disk must not end the work that tells of it."""

    def msg(self, message: str) -> None:
        with contextlib.suppress(OSError):
            super().msg(message)

    log = debug = info = warn = warning = error = critical = exception = msg


def log_to_stderr(level: int = logging.INFO) -> None:
    structlog.configure(
        processors=[
            structlog.contextvars.merge_contextvars,
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            _without_credentials,
            structlog.processors.JSONRenderer(),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=lambda *_: _LossyLogger(sys.stderr),
    )


def _without_credentials(_: object, __: str, line: EventDict) -> EventDict:
    return {key: redact(value) if isinstance(value, str) else value for key, value in line.items()}


def _log_stray_error(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """The loop's own handler would print lines that are not JSON."""
    structlog.get_logger().warning(context["message"], exc_info=context.get("exception"))


def run_role(
    name: str, main: Coroutine[Any, Any, None], on_sigterm: Callable[[], None] | None = None
) -> None:
    """Runs `main` until it ends. SIGINT cancels it, and so does SIGTERM unless `on_sigterm` is given."""
    log_to_stderr()
    structlog.contextvars.bind_contextvars(node=name)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # A thread that feeds git waits this long for a busy loop at each few kilobytes. The default is 5 ms.
    sys.setswitchinterval(0.0005)

    async def until_signalled() -> None:
        asyncio.get_running_loop().set_exception_handler(_log_stray_error)
        task = asyncio.create_task(main)
        asyncio.get_running_loop().add_signal_handler(signal.SIGINT, task.cancel)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, on_sigterm or task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    uvloop.run(until_signalled())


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
