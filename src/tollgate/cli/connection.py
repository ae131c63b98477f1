"""How a client command finds the gate."""

import asyncio
import contextlib
import functools
import os
import re
import shlex
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import click

from tollgate.api.client import ApiError, Client, NoAnswer
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE, GATE_NAME, gate_at, gate_flag, gate_path, without_gate
from tollgate.cli.options import gate_option, json_option
from tollgate.cli.sessions import saved_session
from tollgate.runtime.tokens import Tokens

POLL_SECONDS = 0.25
# What a gate says to a field, a path or a method that it does not have.
NOT_UNDERSTOOD = (400, 404, 405)
# What code raises when it reads an answer of another shape than it expects.
UNEXPECTED_ANSWER = (LookupError, TypeError, AttributeError, ValueError)
T = TypeVar("T")

change_argument = click.argument("change", metavar="ID", type=click.IntRange(min=1))
folder_option = click.option(
    "--dir",
    "folder",
    type=click.Path(path_type=Path),
    help="The folder of a gate that `up` started. Otherwise TOLLGATE_URL and TOLLGATE_TOKEN name the gate.",
)


class Gate(NamedTuple):
    urls: list[str]
    token: str
    tls_ca: str | None
    # A local cluster's directory.
    folder: Path | None
    as_json: bool
    was_named: bool = False

    def client(self, patience: float = 10) -> Client:
        return Client(self.urls, self.token, self.tls_ca, patience, dates_requests=True)

    @property
    def name(self) -> str:
        return gate_at(self.urls[0])

    @property
    def flag(self) -> str:
        return gate_flag(self.name if self.was_named or self.name != DEFAULT_GATE else None)

    def named(self, name: str | None) -> "Gate":
        """Another gate of the same installation."""
        if name is None:
            return self
        if not re.fullmatch(GATE_NAME, name):
            raise TollgateError(f"{name!r} is no gate's name: `tollgate status --gate default` lists them")
        return self._replace(urls=[without_gate(url) + gate_path(name) for url in self.urls], was_named=True)

    def command(self, words: str) -> str:
        """One that reaches this gate, for a hint."""
        words += self.flag
        return f"`tollgate {words}{f' --dir {shlex.quote(str(self.folder))}' if self.folder else ''}`"

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Says what to do about a gate that is silent, is another version, or does not know the token."""
        try:
            return asyncio.run(work)
        except NoAnswer as error:
            hint = f"start it with {self.command('up')}" if self.folder else "check TOLLGATE_URL"
            raise NoAnswer(f"can't reach the gate: {hint} ({error})") from None
        except ApiError as error:
            if error.status == 401 and self.token == saved_session(self.urls):
                raise TollgateError("your sign-in has ended: run `tollgate login`") from None
            if error.status == 401 and not self.folder:
                raise TollgateError(
                    "the gate does not know the token in TOLLGATE_TOKEN: ask its admin for one"
                ) from None
            if error.status in NOT_UNDERSTOOD and (mismatch := asyncio.run(self._mismatch())):
                raise TollgateError(f"{error} ({mismatch})") from None
            raise
        except UNEXPECTED_ANSWER:
            if mismatch := asyncio.run(self._mismatch()):
                raise TollgateError(f"can't read the gate's answer: {mismatch}") from None
            raise

    async def _mismatch(self) -> str | None:
        """Asked only after a failure, since most commands work across versions."""
        from importlib.metadata import version

        own = version("tollgate")
        # Halfway through an upgrade, the coordinators differ among themselves.
        for theirs in await asyncio.gather(*map(self._version_at, self.urls)):
            if theirs not in (None, own):
                advice = "use the gate's version, or upgrade the gate"
                return f"the gate runs Tollgate {theirs}, and this command is {own}: {advice}"
        return None

    async def _version_at(self, url: str) -> str | None:
        with contextlib.suppress(TollgateError, *UNEXPECTED_ANSWER):
            async with Client([url], self.token, self.tls_ca, 0) as client:
                return str((await client.get("/openapi.json"))["info"]["version"])
        return None


def find_gate(folder: Path | None, as_json: bool = False, *, needs_token: bool = True) -> Gate:
    if folder:
        from tollgate.local.manifest import Manifest

        manifest = Manifest.read(folder)
        if manifest.stopped:
            raise TollgateError(f"the gate is stopped: start it with `tollgate up --dir {folder}`")
        return Gate(manifest.api, Tokens(folder / "tokens").own("admin"), manifest.tls_ca, folder, as_json)
    urls = os.environ.get("TOLLGATE_URL", "").replace(",", " ").split()
    token = os.environ.get("TOLLGATE_TOKEN", "").strip() or saved_session(urls)
    if not urls:
        raise TollgateError("which gate? Give --dir, or set TOLLGATE_URL and TOLLGATE_TOKEN")
    if needs_token and not token:
        raise TollgateError(
            "run `tollgate login`, or set TOLLGATE_TOKEN too, to a token from the gate's admin"
        )
    if not token.isprintable():
        raise TollgateError("TOLLGATE_TOKEN must be one token, on one line")
    for url in urls:
        if not url.startswith(("http://", "https://")):
            raise TollgateError(f"TOLLGATE_URL: {url} does not start with http:// or https://")
    return Gate(urls, token, os.environ.get("TOLLGATE_TLS_CA") or None, None, as_json)


def gate_command(command: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Adds --dir and --json to a coroutine, which gets them as `gate`."""

    @folder_option
    @gate_option
    @json_option
    @functools.wraps(command)
    def connected(folder: Path | None, gate_name: str | None, as_json: bool, **arguments: Any) -> None:
        gate = find_gate(folder, as_json).named(gate_name)
        gate.run(command(gate=gate, **arguments))

    return connected
