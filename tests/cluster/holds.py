"""Holds the builds of one purpose, which a job is not told, for as long as a test needs."""

import contextlib
import threading
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

from tests.cluster.harness import Api


def wait_for_leave(folder: Path | str) -> str:
    """A command that waits while `holding` is in force there, unless its build has another purpose."""
    build = f"{folder}/holding/$TOLLGATE_BUILD"
    return (
        f"touch {build}.asks 2>&- && until [ -e {build}.runs ] || [ ! -e {build}.asks ]; do sleep 0.1; done"
    )


@contextlib.contextmanager
def holding(purpose: str, folder: Path, api: Callable[[], Api]) -> Iterator[None]:
    (held := folder / "holding").mkdir()
    ended = threading.Event()

    def let_others_run() -> None:
        answered = set()
        while not ended.wait(0.1):
            for asking in set(held.glob("*.asks")) - answered:
                # The gate may be down, and is then asked again.
                status, build = api().send("GET", f"/v1/builds/{asking.stem}")
                if status == 200:
                    answered.add(asking)
                    if build["purpose"] != purpose:
                        asking.with_suffix(".runs").touch()

    (thread := threading.Thread(target=let_others_run)).start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
        held.rename(folder / f"held-{uuid.uuid4()}")
