"""One role in the foreground. Each command imports only its own role."""

import asyncio
import os
import signal
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click
import msgspec

from tollgate.base.config import Config, Name, Security, Url
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError, explain
from tollgate.cli.options import FOLDER, config_option
from tollgate.runtime.folders import close_folder
from tollgate.runtime.private_paths import declare_private, declare_role
from tollgate.runtime.process import run_role
from tollgate.runtime.tokens import Tokens

ANY_PATH = click.Path(resolve_path=True, readable=False, path_type=Path)
name_option = click.option("--name", required=True, help="This node's name under [cluster] in that file.")
dir_option = click.option(
    "--dir", "folder", required=True, type=FOLDER, help="The folder that holds this node's data."
)


def _prepare(config_file: Path, section: str, name: str, folder: Path) -> Config:
    """The configuration, once it is known to list this node in that section of [cluster]."""
    config = load_config(config_file)
    if name not in (members := getattr(config.cluster, section)):
        raise TollgateError(
            f"{name} is not in cluster.{section}, which lists: {', '.join(members) or 'none'}"
        )
    close_folder(folder)
    declare_role(folder, config_file, config)
    return config


def _require_form(value: str, form: object, option: str) -> None:
    try:
        msgspec.convert(value, form)
    except msgspec.ValidationError as error:
        raise TollgateError(f"{option} {value!r}: {explain(error)}") from None


def node_command(run: Callable[[Path, str, Path], None]) -> click.Command:
    return click.command()(config_option(name_option(dir_option(run))))


@node_command
def coordinator(config_file: Path, name: str, folder: Path) -> None:
    """Run a coordinator. One of them leads; all of them serve the API and the dashboard.

    With [[gates]], it runs a process for each gate, and SIGHUP makes it read the configuration again.
    """
    # It waits until there is a handler.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    # Or importing numpy starts a thread for each core, and each spins for a tenth of a second.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from tollgate.installation.main import run_gates, run_lone_gate

    if (config := _prepare(config_file, "coordinators", name, folder)).gates:
        run_gates(config_file, config, name, folder)
    else:
        run_lone_gate(config_file, config, name, folder)


@node_command
def cell(config_file: Path, name: str, folder: Path) -> None:
    """Run a cell, which links up to about 500 workers to the leader and caches packs for them."""
    from tollgate.cell.main import run_cell

    run_role(name, run_cell(_prepare(config_file, "cells", name, folder), name, folder))


@click.command()
@click.option(
    "--cell",
    "cells",
    required=True,
    multiple=True,
    help="A cell's URL. Repeat it, or use commas, to name several.",
)
@click.option(
    "--tokens-dir", required=True, type=FOLDER, help="The folder that holds the token file `worker`."
)
@dir_option
@click.option(
    "--machine",
    default=socket.gethostname,
    show_default="the host name",
    help="This machine's name in the pool.",
)
@click.option("--count", default=1, type=click.IntRange(1, 50_000), help="How many workers to run.")
@click.option(
    "--label", "labels", multiple=True, help="A label that jobs may ask for, such as gpu. It may be repeated."
)
# Sharing a process saves 9 MiB for each idle node. It is off since one crash then ends many nodes' jobs.
# Raise it only to fit thousands of nodes on one machine. See journal/operations.md.
@click.option(
    "--nodes-per-process",
    default=1,
    type=click.IntRange(min=1),
    help="How many workers share one process. Raise it only for tests of scale.",
)
@click.option(
    "--name",
    "names",
    multiple=True,
    help="Run only the workers with these names, in this process, and ignore --count.",
)
@click.option(
    "--tls-ca",
    type=click.Path(exists=True, dir_okay=False),
    help="The certificate of the authority that signed the cells' certificates.",
)
# `Security.job_user` says what this gains, and when to set it.
@click.option("--job-user", help="Run jobs as this account, and not as the worker's. Needs root.")
@click.option("--hide", multiple=True, type=ANY_PATH, help="One more file or folder to hide from jobs.")
@click.option(
    "--show",
    multiple=True,
    type=ANY_PATH,
    help="A file or folder that jobs share, and may write. So are those in TOLLGATE_SHOW.",
)
# In a storm of 1,184 jobs on one machine, all restarted in 2.3 s in place of 6.5 to 8.0. It is off since jobs
# can then read the gate's tokens. Use it only where user namespaces are refused. See journal/one-machine.md.
@click.option(
    "--no-isolation", is_flag=True, help="Run jobs with no sandbox, so they reach all that their account can."
)
def worker(
    cells: tuple[str, ...],
    tokens_dir: Path,
    folder: Path,
    machine: str,
    count: int,
    labels: tuple[str, ...],
    nodes_per_process: int,
    names: tuple[str, ...],
    tls_ca: str | None,
    job_user: str | None,
    hide: tuple[Path, ...],
    show: tuple[Path, ...],
    no_isolation: bool,
) -> None:
    """Run this machine's worker nodes, each as a process that is restarted if it dies.

    A node runs one shard at a time. The nodes of a machine share one object cache. On SIGTERM each node
    finishes its shard, and then stops. SIGINT stops them at once.
    """
    from tollgate.runtime.process import supervise
    from tollgate.worker.link.channel import Rendezvous
    from tollgate.worker.main import run_switchboard, run_workers
    from tollgate.worker.runner import load_runners
    from tollgate.worker.sandbox.isolation import Isolation

    urls = [url.strip().rstrip("/") for given in cells for url in given.split(",")]
    for url in urls:
        _require_form(url, Url, "--cell")
    nodes = names or tuple(f"{machine}-{number}" for number in range(1, count + 1))
    for name in (machine, *nodes):
        _require_form(name, Name, "--machine or --name")
    for label in labels:
        _require_form(label, Name, "--label")
    Tokens(tokens_dir).own("worker")
    folder.mkdir(parents=True, exist_ok=True)
    isolation = Isolation(enabled=not no_isolation, user=job_user, hide=hide, show=show)
    load_runners()

    def host(group: tuple[str, ...], rendezvous: Rendezvous | None = None) -> None:
        drain = asyncio.Event()
        workers = run_workers(
            urls, tokens_dir, folder, machine, group, tls_ca, isolation, drain, rendezvous, labels
        )
        run_role(group[0], workers, on_sigterm=drain.set)

    def link(rendezvous: Rendezvous) -> None:
        # Nodes that are finishing their shards still need it.
        run_role(
            machine, run_switchboard(urls, tokens_dir, machine, tls_ca, rendezvous), on_sigterm=lambda: None
        )

    if names:
        host(names)
        return
    rendezvous = Rendezvous()
    children: dict[str, Callable[[], None]] = {
        nodes[first]: partial(host, nodes[first : first + nodes_per_process], rendezvous)
        for first in range(0, count, nodes_per_process)
    }
    supervise(children, services={"the link to the cells": partial(link, rendezvous)})


@click.command()
@click.option("--repo", required=True, type=FOLDER, help="The bare repository.")
@click.option("--listen", required=True, help="The URL to listen on, such as http://127.0.0.1:7430.")
@click.option(
    "--config",
    "config_file",
    type=click.Path(path_type=Path),
    help="The gate's TOML file, from which it takes [security] and any password.",
)
def git(repo: Path, listen: str, config_file: Path | None) -> None:
    """Serve a bare repository over HTTP, as the origin of a trial.

    If the configuration's repo.url has this port and a password, every client must give that password.
    """
    from tollgate.local.git_server import password_at, serve_origin

    _require_form(listen, Url, "--listen")
    config = load_config(config_file) if config_file else None
    security, password = (
        (config.security, password_at(listen, config.repo.url)) if config else (Security(), None)
    )
    declare_private([repo])
    run_role("git", serve_origin(repo, listen, security, password))
