"""Signing in through a browser, and out again."""

import asyncio
import contextlib
import os
import socket
import threading
import webbrowser
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

import click
from aiohttp import web

from tollgate.api.client import ApiError, Client
from tollgate.api.schemas import OFFLINE_REFUSALS, PROVIDERS_ERROR, SIGN_IN_PATH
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


class _Arrival(NamedTuple):
    """The provider's answer, as a browser brought it or as it was pasted."""

    address: str
    # The browser waits to hear which page it must go to next, if any.
    next_page: asyncio.Future[str | None]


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
    arrivals = asyncio.Queue[_Arrival]()
    async with gate.client() as client, _listening(arrivals) as port:
        back = {"redirect_uri": (await client.request("GET", "/v1/sign-in")).url + SIGN_IN_PATH}
        start = await client.call("POST", "/v1/sign-in", {**back, "port": port})
        say(f"Sign in at {start['url']}", err=True)
        if no_browser:
            say("If the browser ends at a page that it can't open, paste that page's address here.", err=True)
            _read_pasted(arrivals)
        else:
            threading.Thread(target=webbrowser.open, args=[start["url"]], daemon=True).start()
        for is_last in (False, True):
            answer, next_page = await _answer(arrivals, start["state"])
            page = None
            try:
                session = await _redeem(client, answer, back | {"verifier": start["verifier"]})
                break
            except TollgateError as refusal:
                if is_last or refusal.facts.get(PROVIDERS_ERROR) not in OFFLINE_REFUSALS:
                    raise
                start = await client.call("POST", "/v1/sign-in", {**back, "port": port, "offline": False})
                say(f"The provider grants no offline access. Sign in without it at {start['url']}", err=True)
                page = start["url"]
            finally:
                next_page.set_result(page)
    save_session([*gate.urls, *session["api"]], session["token"])
    if gate.as_json:
        print_json(session)
    else:
        say(
            f"Signed in as {session['name']} ({session['right']}), until {local_time(session['expires_at'])}."
        )


async def _answer(
    arrivals: asyncio.Queue[_Arrival], state: str
) -> tuple[dict[str, str], asyncio.Future[str | None]]:
    try:
        async with asyncio.timeout(60 * WAIT_MINUTES):
            while True:
                address, next_page = await arrivals.get()
                if (answer := dict(parse_qsl(address.partition("?")[2]))).get("state") == state:
                    return answer, next_page
                next_page.set_result(None)
                say("That address is not the answer to this sign-in.", err=True)
    except TimeoutError:
        raise TollgateError(f"nobody signed in within {WAIT_MINUTES} minutes: run this again") from None


async def _redeem(client: Client, answer: dict[str, str], proof: dict[str, str]) -> Any:
    if "code" in answer:
        reply = await client.request("POST", "/v1/sessions", proof | {"code": answer["code"]})
        if reply.status < 300:
            return reply.json()
        refusal = TollgateError(reply.error)
        refusal.facts = {PROVIDERS_ERROR: reply.json().get(PROVIDERS_ERROR)} if reply.is_gates_error else {}
    else:
        why = answer.get("error_description") or answer.get("error")
        refusal = TollgateError(f"the provider did not sign you in: {why}")
        refusal.facts = {PROVIDERS_ERROR: answer.get("error")}
    raise refusal


@contextlib.asynccontextmanager
async def _listening(arrivals: asyncio.Queue[_Arrival]) -> AsyncIterator[int]:
    async def take(request: web.Request) -> web.Response:
        arrivals.put_nowait(arrival := _Arrival(request.raw_path, asyncio.Future()))
        if page := await asyncio.shield(arrival.next_page):
            return web.Response(status=303, headers={"Location": page})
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


def _read_pasted(arrivals: asyncio.Queue[_Arrival]) -> None:
    loop = asyncio.get_running_loop()

    def read() -> None:
        # Not `sys.stdin`, whose lock a blocked thread would hold as the command exits.
        while pasted := os.read(0, 2**16):
            arrival = _Arrival(os.fsdecode(pasted).strip(), loop.create_future())
            loop.call_soon_threadsafe(arrivals.put_nowait, arrival)

    threading.Thread(target=read, daemon=True).start()
