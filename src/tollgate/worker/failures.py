"""Learns the name of a failed test from a job's output or from its JUnit reports."""

import contextlib
import re
from pathlib import Path
from xml.etree import ElementTree

LONGEST_LINE_BYTES = 4096
LARGEST_REPORT_BYTES = 64 * 2**20
COLOUR = re.compile(r"\x1b\[[0-9;]*m")


class FailureWatch:
    """Looks for `failure_pattern` in each line, without its colours and cut to a bounded length."""

    def __init__(self, pattern: str) -> None:
        self._pattern = re.compile(pattern)
        self._partial = b""

    def feed(self, data: bytes) -> re.Match[str] | None:
        """Empty `data` is the end of the output."""
        *lines, partial = (self._partial + data).split(b"\n")
        self._partial = partial[:LONGEST_LINE_BYTES]
        for line in lines if data else filter(None, [partial]):
            text = COLOUR.sub("", line[:LONGEST_LINE_BYTES].decode(errors="replace")).rstrip("\r")
            if match := self._pattern.search(text):
                return match
        return None


def first_junit_failure(checkout: Path, pattern: str) -> str | None:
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
            for case in ElementTree.parse(path).iter("testcase"):
                if any(child.tag in ("failure", "error") for child in case):
                    return ".".join(filter(None, [case.get("classname"), case.get("name")])) or None
    return None
