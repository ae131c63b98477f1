"""`tollgate quarantine`: the tests whose failures jobs may excuse."""

import shlex
from collections.abc import Mapping, Sequence
from difflib import get_close_matches
from typing import Any

import click

from tollgate.base.errors import TollgateError
from tollgate.base.wording import moment
from tollgate.cli.connection import Gate, gate_command
from tollgate.cli.options import unix_time
from tollgate.cli.output import duration, print_json, print_table, say

PATH = "/v1/quarantine"


@click.group()
def quarantine() -> None:
    """Let jobs excuse the failures of a flaky test, for a while.

    Pytest needs no edit of the job. Any other job finds the names in the file that TOLLGATE_QUARANTINE names.
    """


@quarantine.command()
@click.argument("test")
@click.option(
    "--reason", required=True, help="Why it is quarantined. Everyone who looks at the list sees this."
)
@click.option(
    "--until", metavar="TIME", callback=unix_time, help="When the quarantine ends.  [default: in two weeks]"
)
@click.option(
    "--file",
    "files",
    metavar="PATH",
    multiple=True,
    help="A file or folder that defines the test, if its name does not say. It may be repeated.",
)
@gate_command
async def add(gate: Gate, test: str, reason: str, until: float | None, files: tuple[str, ...]) -> None:
    """Quarantine TEST, named as `flakes` names it, or replace its reason and times.

    Running builds keep the list that they have. A change that edits the test's own file must still pass the
    test. A TIME is in ISO 8601, such as 2030-12-24T18:00Z.
    """
    async with gate.client() as client:
        reply = await client.call(
            "POST", PATH, {"test": test, "reason": reason, "until": until, "files": files}
        )
    added = next((each for each in reply["tests"] if each["test"] == test), None)
    if gate.as_json:
        print_json(added)
    elif added:
        say(f"{test} is quarantined until {moment(added['until'])}. Running builds are not affected.")
        say(f"It is not excused in a build that holds an edit of {added['own_files']}.")
        say(f"After the next build, {gate.command('quarantine list')} shows if a job knows that name.")
    else:
        say(f"The quarantine of {test} has already ended.")


@quarantine.command()
@click.argument("test")
@gate_command
async def remove(gate: Gate, test: str) -> None:
    """End the quarantine of TEST. Running builds keep the list that they have."""
    async with gate.client() as client:
        names = [each["test"] for each in (await client.get(PATH))["tests"]]
        # It is sent even so, in case the origin has yet to take an earlier removal.
        reply = await client.call("DELETE", PATH, query={"test": test})
    if test not in names:
        close = "".join(f" Did you mean {each}?" for each in get_close_matches(test, names, n=1))
        raise TollgateError(f"{test} is not quarantined.{close}")
    if gate.as_json:
        print_json(reply["tests"])
    else:
        say(f"{test} counts again. Running builds are not affected.")


@quarantine.command("list")
@gate_command
async def show(gate: Gate) -> None:
    """List the quarantined tests, and how each has fared since."""
    async with gate.client() as client:
        tests = (await client.get(PATH))["tests"]
    if gate.as_json:
        print_json(tests)
    elif tests:
        print_quarantined(tests)
    else:
        say("No test is quarantined.")


def print_quarantined(tests: Sequence[Mapping[str, Any]]) -> None:
    rows = [
        (each["test"], each["summary"], moment(each["until"]), each["by"], each["reason"]) for each in tests
    ]
    print_table(["test", "since then", "until", "by", "reason"], rows)


def print_suggestions(gate: Gate, flakes: Sequence[Mapping[str, Any]]) -> None:
    say("These have cost the most waiting, and an admin may want to quarantine them:")
    print_table(["test", "waiting"], [(each["test"], duration(each["wait_seconds"])) for each in flakes])
    name = shlex.quote(flakes[0]["test"])
    say(f"For the first, run {gate.command(f'quarantine add {name} --reason TEXT')}.")
