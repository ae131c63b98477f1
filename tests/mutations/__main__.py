"""Removes each safety check in turn from a copy of the source, and prints the tests that notice.

`python -m tests.mutations` exits 1 if a removal goes unnoticed, or if a check can't be found.
The test that noticed last time runs first, since whole suites for every check would take many hours.
"""

import compileall
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import click

from tests.forge.github import schemas
from tests.mutations import witnesses
from tests.mutations.catalog import MUTATIONS
from tests.mutations.mutation import Mutation

ROOT = Path(__file__).parents[2]
CACHES = shutil.ignore_patterns("__pycache__")
NO_SUCH_TEST = 4


@contextmanager
def copy_of(original: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder:
        yield Path(shutil.copytree(original, Path(folder, "copy")))


def first_failure(copy: Path, tests: str, *, may_be_gone: bool = False) -> str | None:
    # Not inside the copy: that is on Python's path, where what a job writes ends with it.
    scratch = copy.with_name("scratch")
    command = [sys.executable, "-m", "pytest", tests, "-xv", "--tb=no", f"--basetemp={scratch}"]
    env = os.environ | {"PYTHONPATH": str(copy / "src")}
    env["TOLLGATE_GITHUB_SCHEMAS"] = str(schemas.FOLDER)  # The copy has no tools of its own.
    done = subprocess.run(command, cwd=copy, env=env, capture_output=True, text=True, check=False)
    failure = re.search(r"^(tests/\S+::.+?) (?:FAILED|ERROR)", done.stdout, re.MULTILINE)
    if done.returncode and not failure and not (may_be_gone and done.returncode == NO_SUCH_TEST):
        raise click.ClickException(f"pytest did not run:\n{done.stdout}{done.stderr}")
    return failure[1] if failure else None


def remove(original: Path, check: Mutation, witness: str | None) -> str | None:
    """The first test that fails without the check."""
    with copy_of(original) as copy:
        path = copy / "src/tollgate" / check.file
        path.write_text(path.read_text().replace(check.code, check.without))
        found = first_failure(copy, witness, may_be_gone=True) if witness else None
        for suite in MUTATIONS[check]:
            found = found or first_failure(copy, suite)
        return found


def judge(original: Path, check: Mutation, witness: str | None) -> tuple[str | None, str]:
    """The test that notices, if it passes with the check in place, and what to print."""
    if not (found := remove(original, check, witness)):
        return None, "-"
    with copy_of(original) as copy:
        return (None, f"{found} fails with nothing removed") if first_failure(copy, found) else (found, found)


@click.command()
@click.option(
    "--only", default="", help="Only the checks whose file or name matches this regular expression."
)
@click.option("--jobs", default=os.cpu_count(), help="Copies to test at once.")
def main(only: str, jobs: int) -> None:
    checks = [check for check in MUTATIONS if re.search(only, f"{check.file} {check.name}")]
    for check in checks:
        if not check.matches():
            raise click.ClickException(f"{check.file} does not have `{check.code}` exactly once")
    known, unnoticed = witnesses.read(), 0
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(jobs) as pool:
        original = Path(folder, "copy")
        for part in ("src", "tests"):
            shutil.copytree(ROOT / part, original / part, ignore=CACHES)
        shutil.copy(ROOT / "pyproject.toml", original)
        compileall.compile_dir(original, quiet=1)
        results = pool.map(partial(judge, original), checks, map(known.get, checks))
        for check, (found, words) in zip(checks, results, strict=True):
            print(f"| {check.file} | {check.name} | {words} |", flush=True)
            if found:
                known[check] = found
            else:
                unnoticed += 1
    witnesses.write(known)
    print(f"{len(checks)} checks removed, {unnoticed} unnoticed")
    sys.exit(1 if unnoticed else 0)


if __name__ == "__main__":
    main()
