"""`tollgate store`: run a member, or look at, back up and restore either kind of store."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import click

from tollgate.base.config import Config
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.cli.options import FOLDER, config_option, gate_option, json_option
from tollgate.cli.output import print_json, print_table, progress, say
from tollgate.runtime.private_paths import declare_role
from tollgate.runtime.process import run_role
from tollgate.store import backup as backups
from tollgate.store.backend import Backend, rows_of
from tollgate.store.connect import open_backend
from tollgate.store.fenced import FencedStore
from tollgate.store.guard.main import run_store
from tollgate.store.guard.salvage import salvaged
from tollgate.store.status import StoreStatus, read_status

FILE = click.Path(dir_okay=False, path_type=Path)


@click.group(invoke_without_command=True, no_args_is_help=True)
@click.option("--config", "config_file", type=FILE, help="The gate's TOML file.")
@click.option("--name", help="This member's name under [cluster.stores] in that file.")
@click.option("--dir", "folder", type=FOLDER, help="The folder that holds this member's data.")
@click.option(
    "--init", is_flag=True, help="Create a new store. All three members need this flag and no data."
)
@click.pass_context
def store(
    context: click.Context, config_file: Path | None, name: str | None, folder: Path | None, init: bool
) -> None:
    """Run one of the three store members: an etcd, with a guard that keeps it out if its disk is stale.

    etcd is taken from TOLLGATE_ETCD, or else from PATH. The subcommands also work on a SQLite store.
    """
    if command := context.invoked_subcommand:
        if config_file or name or folder or init:
            raise click.UsageError(f"options go after the command: tollgate store {command} --config FILE")
        return
    if not (config_file and name and folder):
        raise click.UsageError("a member needs --config, --name and --dir")
    config = load_config(config_file)
    if name not in config.cluster.stores:
        listed = ", ".join(config.cluster.stores) or "none, so the coordinators use SQLite"
        raise TollgateError(f"{name} is not in cluster.stores, which lists: {listed}")
    declare_role(folder, config_file, config)
    run_role(name, run_store(config, name, folder, init))


@store.command()
@config_option
@gate_option
@json_option
def status(config_file: Path, gate_name: str | None, as_json: bool) -> None:
    """Show the store and its members. Exits 1 if it can't serve."""
    found = asyncio.run(read_status(load_config(config_file).for_gate(gate_name or DEFAULT_GATE)))
    if as_json:
        print_json(found)
    else:
        _print_status(found)
    if found.problem:
        raise SystemExit(1)


@store.command()
@click.argument("file", type=FILE)
@config_option
@click.option("--from-dir", type=FOLDER, help="Read this stopped member's disk, when the other two are lost.")
@gate_option
@json_option
def backup(
    file: Path, config_file: Path, gate_name: str | None, from_dir: Path | None, as_json: bool
) -> None:
    """Copy the store to a new FILE. The gate may keep running."""
    config = _one_gate(config_file, gate_name)
    backups.require_new(file := file.absolute())
    if from_dir:
        source = salvaged(from_dir, file.parent, config.cluster.store_quota_mib * 2**20)
    elif config.cluster.stores or Path(config.cluster.sqlite_file).exists():
        source = _opened(config)
    else:
        raise TollgateError(f"{config.cluster.sqlite_file} does not exist")

    async def run() -> backups.Summary:
        async with source as backend:
            with progress() as report:
                return await backups.back_up(
                    rows_of(config.gate, backend) if from_dir else backend, file, report
                )

    _print_summary(asyncio.run(run()), f"Saved to {file}", as_json)


@store.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@config_option
@click.option("--replace", is_flag=True, help="Overwrite a store that holds data.")
@click.option(
    "--take-over", is_flag=True, help="Take over the branch, because the gate that made the backup is gone."
)
@gate_option
@json_option
def restore(
    file: Path, config_file: Path, gate_name: str | None, replace: bool, take_over: bool, as_json: bool
) -> None:
    """Fill the store from the backup FILE. Stop the coordinators first.

    If there are several gates, set `stopped = true` for this one instead.

    When you start the gate again, it waits for `tollgate take-over`, catches up from the origin, and pauses.
    It does not wait if you give --take-over, or if --replace overwrites the store that held the branch.
    """
    # Not at the top: a member would load all of the coordinator's code.
    from tollgate.coordinator.restore.own_backup import (
        COMPARED_ROWS,
        about_to_overwrite,
        copy_of,
        require_own_backup,
    )

    config = _one_gate(config_file, gate_name)

    async def run() -> backups.Summary:
        with progress() as report:
            report(f"checking {file}")
            contents = backups.Contents(file, COMPARED_ROWS)
            async with _opened(config) as backend:
                store = FencedStore(backend, config.cluster.lease_seconds)
                await require_own_backup(contents, store, config.repo.branch)
                return await backups.restore(
                    backend,
                    contents,
                    replace,
                    report,
                    dry_run=config.repo.dry_run,
                    overwrote=await about_to_overwrite(store),
                    may_replace=copy_of(contents) if take_over else None,
                )

    _print_summary(asyncio.run(run()), "Restored", as_json)
    if not as_json:
        what, option = ("gate", f" --gate {config.gate}") if config.tenant else ("coordinators", "")
        say(f"Start the {what}, and read `tollgate status{option}`.")
        say(f"Run `tollgate take-over{option}` if it asks for that, and then `tollgate resume{option}`.")


def _one_gate(config_file: Path, name: str | None) -> Config:
    if (config := load_config(config_file)).gates and not name:
        others = ", ".join(config.gate_names[1:])
        say(f"This concerns the default gate alone. Give --gate for each of these: {others}.", err=True)
    return config.for_gate(name or DEFAULT_GATE)


@contextlib.asynccontextmanager
async def _opened(config: Config) -> AsyncIterator[Backend]:
    backend = await open_backend(config)
    try:
        yield backend
    finally:
        await backend.close()


def _print_summary(summary: backups.Summary, what: str, as_json: bool) -> None:
    if as_json:
        print_json(summary)
    else:
        say(f"{what}: {summary.rows:,} rows, through record {summary.last_index:,}.")


def _print_status(found: StoreStatus) -> None:
    term = found.last_term
    facts = [
        ("store", found.kind),
        ("state", found.problem or "serving"),
        ("last record", found.last_index),
        ("last leader", term and f"{term.name}, epoch {term.epoch}"),
        ("size", _mib(found.size_bytes) + (f" of {_mib(found.quota_bytes)}" if found.quota_bytes else "")),
    ]
    print_table((), facts)
    if found.members:
        click.echo()
        rows = [
            (
                member.name,
                member.url,
                member.role,
                member.size_bytes and _mib(member.size_bytes),
                member.state,
            )
            for member in found.members
        ]
        print_table(("member", "url", "role", "size", "state"), rows)


def _mib(size_bytes: int) -> str:
    return f"{size_bytes / 2**20:,.1f} MiB"
