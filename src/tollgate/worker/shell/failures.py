"""Learns the names of failed tests from a job's output or from its JUnit reports."""

import contextlib
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from xml.etree import ElementTree

from tollgate.base.config import Job
from tollgate.worker.shell.presets import PRESETS, Preset, Pytest

LONGEST_LINE_BYTES = 4096
LARGEST_REPORT_BYTES = 64 * 2**20
COLOUR = re.compile(r"\x1b\[[0-9;]*m")
# All up to the last return to the line's start, and codes that move the cursor.
OVERDRAWN = re.compile(r"^.*\r|\x1b\[[0-9;?]*[A-Za-z]")


class FailureWatch:
    """Reads each line of a job's output, without its colours and cut to a bounded length."""

    def __init__(self, job: Job, report: Callable[[str], None]) -> None:
        self.preset = PRESETS[job.test_output]() if job.test_output else None
        self.first_test: str | None = None
        # Whether `failure_pattern` has matched.
        self.failed = False
        self._failure_pattern = re.compile(job.failure_pattern) if job.failure_pattern else None
        self._test_pattern = re.compile(job.test_pattern) if job.test_pattern else None
        self._report = report
        self._partial = b""

    def feed(self, data: bytes) -> None:
        """Empty `data` is the end of the output."""
        if not (self.preset or self._test_pattern or self._failure_pattern):
            return
        for line in self._lines(data):
            if (self.preset or self._test_pattern) and (test := self._test_in(OVERDRAWN.sub("", line))):
                self.first_test = self.first_test or test
                self._report(test)
            if self._failure_pattern and not self.failed and (match := self._failure_pattern.search(line)):
                self.failed = True
                self.first_test = self.first_test or match.groupdict().get("test")

    def _lines(self, data: bytes) -> Iterator[str]:
        *lines, partial = (self._partial + data).split(b"\n")
        self._partial = partial[:LONGEST_LINE_BYTES]
        for line in lines if data else filter(None, [partial]):
            yield COLOUR.sub("", line[:LONGEST_LINE_BYTES].decode(errors="replace")).rstrip("\r")

    def _test_in(self, line: str) -> str | None:
        if self._test_pattern and (match := self._test_pattern.search(line)):
            return match["test"]
        return self.preset.name_in_line(line) if self.preset else None


def first_junit_failure(checkout: Path, pattern: str, preset: Preset | None = None) -> str | None:
    try:
        reports = sorted(checkout.glob(pattern))
    except (OSError, ValueError, NotImplementedError):
        # The job has failed all the same, and only its test's name is missing.
        return None
    for path in reports:
        with contextlib.suppress(OSError, ElementTree.ParseError, ValueError, LookupError):
            # A job may leave a link to a file that only the worker can read, or a pipe that never ends.
            inside = path.resolve().is_relative_to(checkout.resolve())
            if not (inside and path.is_file() and path.stat().st_size <= LARGEST_REPORT_BYTES):
                continue
            root = ElementTree.parse(path)
            by_pytest = any(suite.get("name") == "pytest" for suite in root.iter("testsuite"))
            for case in root.iter("testcase"):
                if any(child.tag in ("failure", "error") for child in case):
                    names = case.get("classname", ""), case.get("name", "")
                    if naming := preset or (Pytest() if by_pytest else None):
                        return naming.name_in_report(path.relative_to(checkout), *names) or None
                    return ".".join(filter(None, names)) or None
    return None
