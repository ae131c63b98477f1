"""`tollgate gitea`: tie a gate to its Gitea repository."""

import asyncio
from pathlib import Path

import click

from tollgate.cli.options import config_option
from tollgate.cli.output import say
from tollgate.config import load_config
from tollgate.errors import TollgateError
from tollgate.forge.gitea import settings
from tollgate.forge.gitea.api import TOKEN_FILE, GiteaApi
from tollgate.net import client_session
from tollgate.tokens import Tokens, write_token


@click.group()
def gitea() -> None:
    """Tie the gate to the Gitea repository that its configuration names."""


@gitea.command()
@config_option
@click.option("--gate-url", help="Where Gitea reaches the gate.  [default: the dashboard's address]")
def connect(config_file: Path, gate_url: str | None) -> None:
    """Add the gate's webhook to the repository, and let pull requests be marked as merged.

    It acts as the gate's Gitea account, whose access token is in the tokens folder as `gitea`. Pull requests
    that were approved before now are left alone. Exits 1 if a setting is left for you to change.
    """
    config = load_config(config_file)
    if not (forge := config.gitea):
        raise TollgateError(f"{config_file} has no [gitea] table")
    if not (url := gate_url or config.dashboard_url):
        raise TollgateError(f"{config_file} lists no coordinator: give the gate's own file, or --gate-url")
    tokens = Tokens(config.security.tokens_dir)
    tokens.own(TOKEN_FILE)

    async def run() -> settings.Standing:
        async with client_session() as session:
            api = GiteaApi(forge, config.security, tokens, session)
            await settings.require_admin(api)
            await settings.require_scopes(api)
            if not tokens.lines(settings.SECRET_FILE):
                path = Path(config.security.tokens_dir, settings.SECRET_FILE)
                write_token(path)
                say(f"Wrote {path}. Every coordinator needs a copy.")
            await settings.connect(api, url, tokens.own(settings.SECRET_FILE))
            return await settings.read_standing(api, config.repo.branch)

    standing = asyncio.run(run())
    say(
        f"Connected to {forge.repo} as {standing.account}. An approving review or /merge now queues a change."
    )
    for problem in standing.problems:
        say(problem, err=True)
    if standing.problems:
        raise SystemExit(1)
