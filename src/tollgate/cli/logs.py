"""`tollgate logs`: what a change's jobs printed."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from typing import Any, NamedTuple

import click

from tollgate.api.client import ApiError, Client
from tollgate.base.errors import NotFound, TollgateError
from tollgate.cli.connection import POLL_SECONDS, Gate, gate_command
from tollgate.cli.output import harmless, print_json, say
from tollgate.cli.wording import has_failed, standing

Build = dict[str, Any]


class Piece(NamedTuple):
    build: Build
    shard: int
    text: str


@click.command()
@click.argument("number", metavar="ID", type=click.IntRange(min=1))
@click.option("--follow", "-f", is_flag=True, help="Print output as it comes, through rebuilds.")
@click.option(
    "--shard",
    type=click.IntRange(min=0),
    help="Print only this shard.  [default: those that failed, else all]",
)
@click.option("--build", "of_build", is_flag=True, help="Take ID as the id of a build, as `show` lists them.")
@click.option("--try", "of_try", is_flag=True, help="Take ID as the id of a try.")
@gate_command
async def logs(
    gate: Gate, number: int, follow: bool, shard: int | None, of_build: bool, of_try: bool
) -> None:
    """Print the job output of change ID: from its deciding build, or else from its latest.

    With --json it prints one object, or with --follow one for each piece of output.
    """
    async with gate.client(patience=60 if follow else 10) as client:
        if of_build:
            pieces = _of_build(client, await client.get(f"/v1/builds/{number}"), shard, follow)
        elif of_try:
            pieces = _of_try(client, number, shard, follow)
        else:
            pieces = _of_change(client, number, shard, follow)
        if not gate.as_json:
            await _print_text(pieces)
        elif follow:
            async for piece in pieces:
                print_json({"build": piece.build["id"], "shard": piece.shard, "text": piece.text})
        else:
            found = [piece async for piece in pieces]
            shards = [
                {"shard": each, "text": "".join(piece.text for piece in found if piece.shard == each)}
                for each in sorted({piece.shard for piece in found})
            ]
            print_json({"build": found[0].build["id"] if found else None, "shards": shards})


async def _of_change(client: Client, change: int, shard: int | None, follow: bool) -> AsyncIterator[Piece]:
    shown: set[int] = set()
    while True:
        story = await client.get(f"/v1/changes/{change}/story")
        view, build = story["change"], await _most_telling(client, story)
        if build and build["id"] not in shown:
            shown.add(build["id"])
            is_silent = True
            async for piece in _of_build(client, build, shard, follow):
                is_silent = False
                yield piece
            if follow:
                continue
            # A rebuild that has only just started must not hide the failure that led to it.
            if is_silent and build["state"] == "running" and (failed := _last_failed(story, shard)):
                async for piece in _of_build(client, failed, shard, follow):
                    yield piece
        passed = build and build["kind"] == "chain" and view["phase"] in ("passed", "landing")
        if not follow or view["state"] != "queued" or passed:
            break
        await asyncio.sleep(2 * POLL_SECONDS)
    if not shown:
        say(f"No job ran for this. {standing(view)}", err=True)
    elif follow:
        say(standing(view), err=True)


async def _of_try(client: Client, id: int, shard: int | None, follow: bool) -> AsyncIterator[Piece]:
    shown = None
    while True:
        view = await client.get(f"/v1/tries/{id}")
        if (build := view["build"]) and build["shards"] and build["id"] != shown:
            shown = build["id"]
            # A run that gives way is forgotten.
            with _unless_forgotten():
                async for piece in _of_build(client, build, shard, follow):
                    yield piece
        if not follow or view["state"] not in ("waiting", "running"):
            break
        await asyncio.sleep(POLL_SECONDS)
    if follow or not shown:
        say(f"Try {id}: {view['summary']}", err=True)


@contextlib.contextmanager
def _unless_forgotten() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.status != NotFound.status:
            raise


def _last_failed(story: dict[str, Any], shard: int | None) -> Build | None:
    builds: list[Build] = story["builds"]
    for build in reversed(builds):
        if any(has_failed(each) and shard in (None, each["shard"]) for each in build["shards"]):
            return build
    return None


async def _most_telling(client: Client, story: dict[str, Any]) -> Build | None:
    view, builds = story["change"], story["builds"]
    if view["current_build"] not in (None, *(build["id"] for build in builds)):
        builds = [*builds, await client.get(f"/v1/builds/{view['current_build']}")]
    started: dict[int, Build] = {build["id"]: build for build in builds if build["shards"]}
    if view["build"]:
        return started.get(view["build"])
    return started.get(view["current_build"]) or next(reversed(started.values()), None)


async def _of_build(client: Client, build: Build, shard: int | None, follow: bool) -> AsyncIterator[Piece]:
    while follow and build["state"] == "waiting":
        await asyncio.sleep(POLL_SECONDS)
        build = await client.get(f"/v1/builds/{build['id']}")
    if not (shards := build["shards"]):
        raise TollgateError(f"no job has run for build {build['id']}: its state is {build['state']}")
    # A scout may run only some of the shards.
    numbers = [each["shard"] for each in shards]
    if shard is not None and shard not in numbers:
        raise TollgateError(f"build {build['id']} has only these shards: {', '.join(map(str, numbers))}")
    failed = [each["shard"] for each in shards if has_failed(each)]
    offsets = dict.fromkeys([shard] if shard is not None else failed or numbers, 0)
    while True:
        # Read before the logs, so that the last round has all that was printed.
        live = follow and (await client.get(f"/v1/builds/{build['id']}"))["state"] == "running"
        for number in offsets:
            while True:
                chunk = await client.get(
                    f"/v1/builds/{build['id']}/log", shard=number, offset=offsets[number]
                )
                offsets[number] = chunk["next"]
                if not chunk["text"]:
                    break
                yield Piece(build, number, chunk["text"])
        if not live:
            return
        await asyncio.sleep(POLL_SECONDS)


async def _print_text(pieces: AsyncIterator[Piece]) -> None:
    """Headings go to standard error, as `tail` would print them."""
    source, line_open = None, False
    async for build, shard, text in pieces:
        if source != (build["id"], shard):
            source = (build["id"], shard)
            seat = next(each for each in build["shards"] if each["shard"] == shard)
            click.echo("\n" * line_open, nl=False)
            say(f"==> build {build['id']}, shard {shard} ({seat['job']}, on {seat['worker']}) <==", err=True)
        click.echo(harmless(text), nl=False)
        line_open = not text.endswith("\n")
    click.echo("\n" * line_open, nl=False)
