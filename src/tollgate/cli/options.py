"""Options that several commands share."""

import contextlib
import functools
import re
from datetime import datetime
from pathlib import Path

import click

FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)
config_option = click.option(
    "--config", "config_file", required=True, type=click.Path(path_type=Path), help="The gate's TOML file."
)
_gate_option = functools.partial(click.option, "--gate", "gate_name", metavar="NAME", envvar="TOLLGATE_GATE")
gate_option = _gate_option(
    help="Which gate, if there are several.  [default: TOLLGATE_GATE, or the gate of [repo]]"
)
gate_or_all_option = _gate_option(
    help="Which gate, if there are several.  [default: TOLLGATE_GATE, or every gate]"
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for scripts.")
declared_option = click.option(
    "--declared/--undeclared", help="Whether the simulated job declares `runs_all_tests`."
)
branch_option = click.option("--branch", help="The branch to guard.  [default: main]")

# `fromisoformat` takes any character for the T, and any fraction for one of a second.
_TIME = re.compile(
    r"\d{4}-?(\d\d-?\d\d|W\d\d(-?\d)?)([Tt ]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)?( ?(Z|[+-]\d\d(:?[0-5]\d)?))?)?"
)


def unix_time(_: click.Context, __: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    if _TIME.fullmatch(text):
        with contextlib.suppress(ValueError, OverflowError):
            return datetime.fromisoformat(text).timestamp()
    raise click.BadParameter(f"{text!r} is no ISO 8601 time of the form 2030-12-24T18:00+01:00")
