"""The test that last noticed each mutation. Each run writes the list. A stale line only costs time."""

from pathlib import Path

from tests.mutations.catalog import MUTATIONS
from tests.mutations.mutation import Mutation

LISTING = Path(__file__).with_suffix(".tsv")


def read() -> dict[Mutation, str]:
    checks = {(check.file, check.name): check for check in MUTATIONS}
    rows = (line.split("\t") for line in LISTING.read_text().splitlines())
    return {checks[file, name]: test for file, name, test in rows if (file, name) in checks}


def write(witnesses: dict[Mutation, str]) -> None:
    LISTING.write_text(
        "".join(sorted(f"{each.file}\t{each.name}\t{test}\n" for each, test in witnesses.items()))
    )
