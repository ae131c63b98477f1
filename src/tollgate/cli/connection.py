"""How a client command finds the gate."""

import asyncio
import functools
import os
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, NamedTuple

import click

from tollgate.cli.options import json_option
from tollgate.client import Client, NoAnswer
from tollgate.errors import TollgateError
from tollgate.tokens import Tokens

POLL_SECONDS = 0.25

change_argument = click.argument("change", metavar="ID", type=click.IntRange(min=1))


class Gate(NamedTuple):
    urls: list[str]
    token: str
    tls_ca: str | None
    # A local cluster's directory.
    folder: Path | None
    as_json: bool

    def client(self, patience: float = 10) -> Client:
        return Client(self.urls, self.token, self.tls_ca, patience)


def find_gate(folder: Path | None, as_json: bool = False) -> Gate:
    if folder:
        from tollgate.local.manifest import Manifest

        manifest = Manifest.read(folder)
        return Gate(manifest.api, Tokens(folder / "tokens").own("admin"), manifest.tls_ca, folder, as_json)
    urls = os.environ.get("TOLLGATE_URL", "").replace(",", " ").split()
    token = os.environ.get("TOLLGATE_TOKEN", "").strip()
    if not urls or not token:
        raise TollgateError("which gate? Give --dir, or set TOLLGATE_URL and TOLLGATE_TOKEN")
    if not token.isprintable():
        raise TollgateError("TOLLGATE_TOKEN must be one token, on one line")
    for url in urls:
        if not url.startswith(("http://", "https://")):
            raise TollgateError(f"TOLLGATE_URL: {url} does not start with http:// or https://")
    return Gate(urls, token, os.environ.get("TOLLGATE_TLS_CA") or None, None, as_json)


def gate_command(command: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Adds --dir and --json to a coroutine, which gets them as `gate`."""

    @click.option(
        "--dir",
        "folder",
        type=click.Path(path_type=Path),
        help="A gate that `up` started. Otherwise TOLLGATE_URL and TOLLGATE_TOKEN name the gate.",
    )
    @json_option
    @functools.wraps(command)
    def connected(folder: Path | None, as_json: bool, **arguments: Any) -> None:
        try:
            asyncio.run(command(gate=find_gate(folder, as_json), **arguments))
        except NoAnswer as error:
            hint = f"start it with `tollgate up --dir {folder}`" if folder else "check TOLLGATE_URL"
            raise NoAnswer(f"can't reach the gate: {hint} ({error})") from None

    return connected
