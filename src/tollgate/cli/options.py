"""Options that several commands share."""

import functools
from pathlib import Path

import click

FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)
config_option = click.option(
    "--config", "config_file", required=True, type=click.Path(path_type=Path), help="The gate's TOML file."
)
_gate_option = functools.partial(click.option, "--gate", "gate_name", metavar="NAME", envvar="TOLLGATE_GATE")
gate_option = _gate_option(help="One of several gates.  [default: TOLLGATE_GATE, or the gate of [repo]]")
gate_or_all_option = _gate_option(help="One of several gates.  [default: TOLLGATE_GATE, or every gate]")
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for scripts.")
declared_option = click.option(
    "--declared/--undeclared",
    help="Whether the fake job declares `runs_all_tests`.  [default: undeclared]",
)
branch_option = click.option("--branch", help="The branch to guard.  [default: main]")
