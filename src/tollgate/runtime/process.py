"""What every long-running role shares: structured logs, the event loop, and a clean stop."""

import asyncio
import contextlib
import logging
import resource
import signal
import sys
from collections.abc import Callable, Coroutine
from typing import Any

import structlog
import uvloop
from structlog.typing import EventDict

from tollgate.base.redaction import redact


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
