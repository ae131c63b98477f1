"""Removes each safety check in turn from a copy of the source, and prints the tests that notice.

`python -m tests.mutations` exits 1 if a removal goes unnoticed, or if a check can't be found.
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

from tests.forge.github import schemas
from tests.mutations.catalog import MUTATIONS
from tests.mutations.mutation import Mutation

ROOT = Path(__file__).parents[2]
CACHES = shutil.ignore_patterns("__pycache__")


def first_failure(copy: Path, suite: str) -> str | None:
    # Not inside the copy: that is on Python's path, where what a job writes ends with it.
    scratch = copy.with_name("scratch")
    command = [sys.executable, "-m", "pytest", suite, "-xq", "--tb=no", f"--basetemp={scratch}"]
    env = os.environ | {"PYTHONPATH": str(copy / "src"), "COLUMNS": "300"}
    env["TOLLGATE_GITHUB_SCHEMAS"] = str(schemas.FOLDER)  # The copy has no tools of its own.
    done = subprocess.run(command, cwd=copy, env=env, capture_output=True, text=True, check=False)
    failure = re.search(r"^(?:FAILED|ERROR) \S+::(\w+)(?:.*? - (.*))?", done.stdout, re.MULTILINE)
    if done.returncode and not failure:
        raise click.ClickException(f"pytest did not run:\n{done.stdout}{done.stderr}")
    if failure and suite == "tests/simulation":
        return re.sub(r"^[\w.]*(Breach|AssertionError): ", "", failure[2] or failure[1])[:70]
    return f"`{failure[1]}`" if failure else None


def remove(original: Path, check: Mutation, suites: list[str]) -> list[str | None]:
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(shutil.copytree(original, Path(folder, "copy"), ignore=CACHES))
        path = copy / "src/tollgate" / check.file
        path.write_text(path.read_text().replace(check.code, check.without))
        return [first_failure(copy, suite) for suite in suites]


@click.command()
@click.option(
    "--only", default="", help="Only the checks whose file or name matches this regular expression."
)
@click.option("--jobs", default=os.cpu_count(), help="Copies to test at once.")
def main(only: str, jobs: int) -> None:
    checks = [check for check in MUTATIONS if re.search(only, f"{check.file} {check.name}")]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(jobs) as threads:
        original, unnoticed = Path(folder, "copy"), 0
        for part in ("src", "tests"):
            shutil.copytree(ROOT / part, original / part, ignore=CACHES)
        shutil.copy(ROOT / "pyproject.toml", original)
        for check in checks:
            if not check.matches():
                raise click.ClickException(f"{check.file} does not have `{check.code}` exactly once")
        for suite in {suite for check in checks for suite in MUTATIONS[check]}:
            if failure := first_failure(original, suite):
                raise click.ClickException(f"{suite} fails with nothing removed: {failure}")
        for check, found in zip(
            checks, threads.map(lambda each: remove(original, each, MUTATIONS[each]), checks), strict=True
        ):
            unnoticed += not any(found)
            print(
                "|", " | ".join([check.file, check.name, *(each or "-" for each in found)]), "|", flush=True
            )
    print(f"{len(checks)} checks removed, {unnoticed} unnoticed")
    sys.exit(1 if unnoticed else 0)


if __name__ == "__main__":
    main()
