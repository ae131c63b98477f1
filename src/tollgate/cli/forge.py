"""`tollgate gitea` and `tollgate github`: tie a gate to its repository on a forge."""

import asyncio
import contextlib
from pathlib import Path

import click

from tollgate.base.config import load_config
from tollgate.base.errors import TollgateError
from tollgate.cli.options import config_option
from tollgate.cli.output import say
from tollgate.forge.interface import ForgeError, Setup
from tollgate.forge.registry import open_forge
from tollgate.forge.webhooks import secret_file
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens, write_token


@click.command()
@config_option
@click.option("--gate-url", help="Where the forge reaches the gate.  [default: the dashboard's address]")
@click.pass_context
def connect(context: click.Context, config_file: Path, gate_url: str | None) -> None:
    """Point the forge's webhook at the gate, and set what else the gate can set by itself.

    It signs in with a file in the tokens folder: `gitea`, an access token, or `github.pem`, the App's private
    key. Pull requests that were approved before now are left alone. Exits 1 if a setting is left for you.
    """
    config, name = load_config(config_file), (context.parent and context.parent.info_name) or ""
    if not (settings := getattr(config, name)):
        raise TollgateError(f"{config_file} has no [{name}] table")
    if not (url := gate_url or config.dashboard_url):
        raise TollgateError(f"{config_file} lists no coordinator: give the gate's own file, or --gate-url")
    tokens = Tokens(config.security.tokens_dir)

    async def run() -> Setup:
        async with client_session() as session:
            forge = open_forge(config, tokens, session)
            await forge.require_access()
            if config.repo.dry_run:
                # The webhook may be a live gate's. A dry run does without, by asking every few seconds.
                with contextlib.suppress(ForgeError):
                    return await forge.check()
            if not tokens.lines(secret_file(name)):
                write_token(path := Path(config.security.tokens_dir, secret_file(name)))
                say(f"Wrote {path}. Every coordinator needs a copy.")
            await forge.connect(url, tokens.own(secret_file(name)))
            return await forge.check()

    standing = asyncio.run(run())
    ways = "An approving review or /merge" if settings.queue_on == "review" else "/merge"
    say(f"Connected to {settings.repo} as {standing.account}. {ways} now queues a change.")
    for problem in standing.problems:
        say(problem, err=True)
    if standing.problems:
        raise SystemExit(1)


gitea = click.Group("gitea", [connect], help="Tie the gate to the Gitea repository in its configuration.")
github = click.Group("github", [connect], help="Tie the gate to the GitHub repository in its configuration.")
