"""The keys of requests that got no definite answer, so that running the command again repeats the request."""

import asyncio
import contextlib
import hashlib
import secrets
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.runtime.tokens import SESSIONS_FOLDER


@contextlib.contextmanager
def key_for(request: object) -> Iterator[str]:
    """A key is on file only while no run uses it, so two runs at once never share one."""
    folder = Path(click.get_app_dir(SESSIONS_FOLDER))
    stem = f"unconfirmed-{hashlib.sha256(msgspec.json.encode(request)).hexdigest()}"
    key = _take_key(folder, stem) or secrets.token_hex(8)
    try:
        yield key
    except Unavailable as doubt:
        try:
            _keep(folder / f"{stem}.{key}")
        except OSError as error:
            raise TollgateError(
                f"{doubt}. But another run would be a new request, since its key can't be kept ({error}):"
                f" repeat it with --key {key}"
            ) from None
        doubt.args = (f"{doubt}. To repeat it from another machine or account, add --key {key}",)
        raise
    except (KeyboardInterrupt, asyncio.CancelledError):
        with contextlib.suppress(OSError):
            _keep(folder / f"{stem}.{key}")
        raise


def _keep(file: Path) -> None:
    file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    file.touch()


def _take_key(folder: Path, stem: str) -> str | None:
    with contextlib.suppress(OSError):
        for file in folder.glob(f"{stem}.*"):
            with contextlib.suppress(FileNotFoundError):
                file.unlink()
                return file.suffix[1:]
    return None
