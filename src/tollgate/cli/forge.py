"""`tollgate gitea` and `tollgate github`: tie a gate to its repository on a forge."""

import asyncio
import contextlib
from pathlib import Path

import click

from tollgate.base.config import Config
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.cli.options import config_option, gate_option
from tollgate.cli.output import say
from tollgate.forge.github.settings import connection_label
from tollgate.forge.interface import Forge, ForgeError, Setup
from tollgate.forge.registry import open_forge, settings_of
from tollgate.forge.webhooks import secret_file
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens, write_token


@click.command()
@config_option
@gate_option
@click.option("--gate-url", help="Where the forge reaches the gate.  [default: the dashboard's address]")
@click.pass_context
def connect(context: click.Context, config_file: Path, gate_name: str | None, gate_url: str | None) -> None:
    """Point the forge's webhook at the gate, and make the other settings that the gate is allowed to.

    It signs in with a file in the tokens folder: `gitea`, an access token, or `github.pem`, the App's private
    key. Pull requests that were approved before now are left alone. Exits 1 if a setting is left for you.
    """
    config, name = load_config(config_file), (context.parent and context.parent.info_name) or ""
    asked = [config.for_gate(gate_name)] if gate_name else config.every_gate
    if not (gates := [gate for gate in asked if getattr(gate, name)]):
        raise TollgateError(f"{config_file} has no [{name}] table")
    if not (url := gate_url or config.dashboard_url):
        raise TollgateError(f"{config_file} lists no coordinator: give the gate's own file, or --gate-url")
    tokens = Tokens(config.security.tokens_dir)

    async def tie(gate: Config, forge: Forge) -> None:
        await forge.require_access()
        if gate.repo.dry_run:
            # The webhook may be a live gate's. A dry run does without, by asking every few seconds.
            with contextlib.suppress(ForgeError):
                await forge.check()
                return
        if not tokens.lines(secret_file(name)):
            write_token(path := Path(config.security.tokens_dir, secret_file(name)))
            say(f"Wrote {path}. Every coordinator needs a copy.")
        await forge.connect(url, tokens.own(secret_file(name)), _gated_branches(config, gate))

    async def run() -> list[Setup]:
        async with client_session() as session:
            forges = [open_forge(gate, tokens, session) for gate in gates]
            for gate, forge in zip(gates, forges, strict=True):
                await tie(gate, forge)
            # Only now, since what a gate needs depends on which other branches have one.
            return [await forge.check() for forge in forges]

    problems = []
    for gate, standing in zip(gates, asyncio.run(run()), strict=True):
        settings = getattr(gate, name)
        ways = "An approving review or /merge" if settings.queue_on == "review" else "/merge"
        where = f" for {gate.repo.branch}" if config.gates else ""
        say(f"Connected to {settings.repo} as {standing.account}. {ways} now queues a change{where}.")
        for branch in sorted(standing.gated - _gated_branches(config, gate)):
            mark = "webhook" if name == "gitea" else f"label {connection_label(branch)}"
            say(f"{branch} counts as gated by another installation. If it is not, delete its {mark}.")
        problems += standing.problems
        for problem in standing.problems:
            say(problem, err=True)
    if config.security.tls_ca and url.startswith("https:") and url in config.cluster.coordinators.values():
        say(f"The forge must trust {config.security.tls_ca}, or it delivers no webhook to {url}.")
    say("Now run `tollgate check`, which tests that the login in repo.url may push.")
    if problems:
        raise SystemExit(1)


def _gated_branches(config: Config, gate: Config) -> set[str]:
    """Those of that gate's repository."""
    repo = settings_of(gate).repo.casefold()
    return {
        each.repo.branch for each in config.every_gate if each.forge and each.forge.repo.casefold() == repo
    }


gitea = click.Group("gitea", [connect], help="Tie the gate to the Gitea repository in its configuration.")
github = click.Group("github", [connect], help="Tie the gate to the GitHub repository in its configuration.")
