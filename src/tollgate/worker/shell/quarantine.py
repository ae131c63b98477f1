"""Gives a job the names of the tests that it may excuse, and reads from its output how they fared.

The job's exit status still decides. Pytest's plugin excuses them by itself, and docs/operate/quarantine.md
has recipes for other tools.
"""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from tollgate.worker.runner import Assignment

VARIABLE, FILE = "TOLLGATE_QUARANTINE", ".git/tollgate-quarantine"
# With this line, any job can tell of a failure that it has excused. A `failure_pattern` won't match it.
EXCUSED_LINE = "[tollgate] EXCUSED "


def write_list(given: Assignment, checkout: Path, seen_at: Path) -> dict[str, str]:
    """The file is there even if it is empty. Returns the job's variable."""
    if not given.quarantined and not (checkout / FILE).parent.is_dir():
        # An empty `.git` would look to Go like a broken repository.
        return {VARIABLE: os.devnull}
    (checkout / FILE).parent.mkdir(exist_ok=True)
    (checkout / FILE).write_bytes("".join(f"{test}\n" for test in given.quarantined).encode())
    if given.quarantined_files:
        # Pytest's plugin looks for it under this name.
        (checkout / f"{FILE}.json").write_bytes(msgspec.json.encode(dict(given.quarantined_files)))
    return {VARIABLE: str(seen_at / FILE)}


def names_a_python_test(tests: Sequence[str]) -> bool:
    """The job then gets pytest's plugin, whether or not it has said that it runs pytest."""
    return any(test.partition("::")[0].endswith(".py") for test in tests)


class QuarantinedResults:
    """Each result is a place in the list that the job was given. One failure outweighs any passes."""

    def __init__(self, tests: Sequence[str]) -> None:
        self._places = {test: place for place, test in enumerate(tests)}
        self._has_passed: dict[int, bool] = {}

    def __bool__(self) -> bool:
        return bool(self._places)

    def note(self, test: str, *, has_passed: bool) -> bool:
        """Returns whether that test is on the list."""
        if (place := self._places.get(test)) is not None:
            self._has_passed[place] = has_passed and self._has_passed.get(place, True)
        return place is not None

    def places(self, *, has_passed: bool) -> tuple[int, ...]:
        return tuple(sorted(place for place, result in self._has_passed.items() if result == has_passed))
