"""Signing in through a browser, and out again."""

import asyncio
import contextlib
import os
import socket
import threading
import webbrowser
from collections.abc import AsyncIterator
from pathlib import Path
from urllib.parse import parse_qsl

import click
from aiohttp import web

from tollgate.api.client import ApiError
from tollgate.api.schemas import SIGN_IN_PATH
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.cli.connection import Gate, find_gate, folder_option
from tollgate.cli.options import json_option
from tollgate.cli.output import print_json, say
from tollgate.cli.sessions import forget_sessions, save_session
from tollgate.cli.wording import local_time

WAIT_MINUTES = 10
# The session has expired, or the gate no longer signs people in.
ALREADY_ENDED = (401, 404)


@click.command()
@click.option(
    "--no-browser",
    is_flag=True,
    help="Print a link to open on another machine, and ask you to paste the answer.",
)
@folder_option
@json_option
def login(no_browser: bool, folder: Path | None, as_json: bool) -> None:
    """Sign in to the gate in TOLLGATE_URL. Later commands then need no TOLLGATE_TOKEN."""
    gate = find_gate(folder, as_json, needs_token=False).named(DEFAULT_GATE)
    gate.run(_sign_in(gate, no_browser))
    if folder or os.environ.get("TOLLGATE_TOKEN"):
        say("A command with --dir or TOLLGATE_TOKEN still uses that token, and not your sign-in.", err=True)


@click.command()
@folder_option
def logout(folder: Path | None) -> None:
    """End and delete this machine's sign-in to the gate in TOLLGATE_URL."""
    gate = find_gate(folder, needs_token=False).named(DEFAULT_GATE)
    for token in (sessions := forget_sessions(gate.urls)):
        try:
            gate.run(_end_session(gate._replace(token=token)))
        except TollgateError as error:
            raise TollgateError(
                f"the sign-in is deleted here, but a copy of it would still work: {error}"
            ) from None
    say("Signed out." if sessions else "You were not signed in.")


async def _end_session(gate: Gate) -> None:
    async with gate.client() as client:
        try:
            await client.call("DELETE", "/v1/sessions")
        except ApiError as error:
            if error.status not in ALREADY_ENDED:
                raise


async def _sign_in(gate: Gate, no_browser: bool) -> None:
    addresses = asyncio.Queue[str]()
    async with gate.client() as client, _listening(addresses) as port:
        back = {"redirect_uri": (await client.request("GET", "/v1/sign-in")).url + SIGN_IN_PATH}
        start = await client.call("POST", "/v1/sign-in", {**back, "port": port})
        say(f"Sign in at {start['url']}", err=True)
        if no_browser:
            say("If the browser ends at a page that it can't open, paste that page's address here.", err=True)
            _read_pasted(addresses)
        else:
            threading.Thread(target=webbrowser.open, args=[start["url"]], daemon=True).start()
        proof = {"code": await _code(addresses, start["state"]), "verifier": start["verifier"]}
        try:
            session = await client.call("POST", "/v1/sessions", back | proof)
        except ApiError as error:
            raise TollgateError(str(error)) from None
    save_session([*gate.urls, *session["api"]], session["token"])
    if gate.as_json:
        print_json(session)
    else:
        say(
            f"Signed in as {session['name']} ({session['right']}), until {local_time(session['expires_at'])}."
        )


async def _code(addresses: asyncio.Queue[str], state: str) -> str:
    try:
        async with asyncio.timeout(60 * WAIT_MINUTES):
            while (answer := dict(parse_qsl((await addresses.get()).partition("?")[2]))).get(
                "state"
            ) != state:
                say("That address is not the answer to this sign-in.", err=True)
    except TimeoutError:
        raise TollgateError(f"nobody signed in within {WAIT_MINUTES} minutes: run this again") from None
    if "code" not in answer:
        why = answer.get("error_description") or answer.get("error")
        raise TollgateError(f"the provider did not sign you in: {why}")
    return answer["code"]


@contextlib.asynccontextmanager
async def _listening(addresses: asyncio.Queue[str]) -> AsyncIterator[int]:
    async def take(request: web.Request) -> web.Response:
        addresses.put_nowait(request.raw_path)
        return web.Response(
            text="Tollgate has the answer. You can close this page and go back to the terminal."
        )

    app = web.Application()
    app.router.add_get("/", take)
    runner = web.AppRunner(app, shutdown_timeout=1)
    await runner.setup()
    try:
        listener = socket.create_server(("127.0.0.1", 0))
        await web.SockSite(runner, listener).start()
        yield listener.getsockname()[1]
    finally:
        await runner.cleanup()


def _read_pasted(addresses: asyncio.Queue[str]) -> None:
    loop = asyncio.get_running_loop()

    def read() -> None:
        # Not `sys.stdin`, whose lock a blocked thread would hold as the command exits.
        while pasted := os.read(0, 2**16):
            loop.call_soon_threadsafe(addresses.put_nowait, os.fsdecode(pasted).strip())

    threading.Thread(target=read, daemon=True).start()
