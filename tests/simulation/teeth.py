"""Removes each safety check in turn from a copy of the source, and prints the tests that notice.

`python -m tests.simulation.teeth` exits 1 if a removal goes unnoticed, or if a check can't be found.
Other lists call `main(obj=...)` with their checks, and for each the tests that answer for it.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from tests.simulation.safety_checks import CHECKS, Check

ROOT = Path(__file__).parents[2]
SUITES = {
    "core": ["tests/stories", "tests/simulation"],
    "coordinator": ["tests/coordinator"],
    "git": ["tests/git"],
}
SCRATCH = shutil.ignore_patterns("__pycache__", "scratch")


def first_failure(copy: Path, suite: str) -> str | None:
    command = [sys.executable, "-m", "pytest", suite, "-xq", "--tb=no", f"--basetemp={copy / 'scratch'}"]
    env = os.environ | {"PYTHONPATH": str(copy / "src"), "COLUMNS": "300"}
    done = subprocess.run(command, cwd=copy, env=env, capture_output=True, text=True, check=False)
    failure = re.search(r"^(?:FAILED|ERROR) \S+::(\w+)(?:.*? - (.*))?", done.stdout, re.MULTILINE)
    if done.returncode and not failure:
        raise click.ClickException(f"pytest did not run:\n{done.stdout}{done.stderr}")
    if failure and suite == "tests/simulation":
        return re.sub(r"^[\w.]*(Breach|AssertionError): ", "", failure[2] or failure[1])[:70]
    return f"`{failure[1]}`" if failure else None


def remove(original: Path, check: Check, suites: list[str]) -> list[str | None]:
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(shutil.copytree(original, Path(folder, "copy"), ignore=SCRATCH))
        path = copy / "src/tollgate" / check.file
        path.write_text(path.read_text().replace(check.code, check.without))
        return [first_failure(copy, suite) for suite in suites]


@click.command()
@click.option(
    "--only", default="", help="Only the checks whose file or name matches this regular expression."
)
@click.option("--jobs", default=os.cpu_count(), help="Copies to test at once.")
@click.pass_obj
def main(suites: dict[Check, list[str]], only: str, jobs: int) -> None:
    checks = [check for check in suites if re.search(only, f"{check.file} {check.name}")]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(jobs) as threads:
        original, unnoticed = Path(folder), 0
        for part in ("src", "tests"):
            shutil.copytree(ROOT / part, original / part, ignore=SCRATCH)
        shutil.copy(ROOT / "pyproject.toml", original)
        for check in checks:
            if (original / "src/tollgate" / check.file).read_text().count(check.code) != 1:
                raise click.ClickException(f"{check.file} does not have `{check.code}` exactly once")
        for suite in {suite for check in checks for suite in suites[check]}:
            if failure := first_failure(original, suite):
                raise click.ClickException(f"{suite} fails with nothing removed: {failure}")
        for check, found in zip(
            checks, threads.map(lambda each: remove(original, each, suites[each]), checks), strict=True
        ):
            unnoticed += not any(found)
            print(
                "|", " | ".join([check.file, check.name, *(each or "-" for each in found)]), "|", flush=True
            )
    print(f"{len(checks)} checks removed, {unnoticed} unnoticed")
    sys.exit(1 if unnoticed else 0)


if __name__ == "__main__":
    main(obj={check: SUITES[check.file.partition("/")[0]] for check in CHECKS})
