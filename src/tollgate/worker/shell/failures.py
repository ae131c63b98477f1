"""Learns the names of failed tests from a job's output or from its JUnit reports."""

import contextlib
import re
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import regex
from lxml import etree

from tollgate.base.config import Job
from tollgate.core.model import Focus
from tollgate.worker.shell.presets import PRESETS, Preset, Pytest
from tollgate.worker.shell.quarantine import EXCUSED_LINE, QuarantinedResults

LONGEST_LINE_BYTES = 4096
LARGEST_REPORT_BYTES = 64 * 2**20
# A pattern gets this long for a line. Once its slow lines have used up the allowance, it gets far less.
LINE_SECONDS, SLOW_LINE_SECONDS, ALLOWANCE_SECONDS = 0.25, 0.001, 1.0
# Colours, the choice of a character set, and links.
COLOUR = re.compile(r"\x1b(\[[0-9;:]*m|\(B|\][^\x07\x1b]*(\x07|\x1b\\))")
CURSOR_MOVE = re.compile(r"\x1b\[[0-9;?]*[A-Za-z]")
# This is how TAP marks a test that may fail.
TOLERATED = re.compile(r"\s# TODO\b", re.IGNORECASE)
# With this line, any job can confirm a test that it was asked for.
PASSED_LINE = "[tollgate] PASSED "
# And with this one, it can tell of a test that has not ended.
RUNNING_LINE = re.compile(r"\[tollgate\] RUNNING for (\d+) s")


class LimitedPattern:
    """An operator's pattern. A line that it takes too long over does not match."""

    def __init__(self, pattern: str) -> None:
        self.gave_up = False
        self._pattern = regex.compile(pattern)
        self._allowance = ALLOWANCE_SECONDS

    def search(self, line: str) -> regex.Match[str] | None:
        began = time.thread_time()
        try:
            limit = LINE_SECONDS if self._allowance > 0 else SLOW_LINE_SECONDS
            return self._pattern.search(line, timeout=limit, concurrent=False)
        except TimeoutError:
            self.gave_up = True
            return None
        finally:
            if (spent := time.thread_time() - began) > SLOW_LINE_SECONDS:
                self._allowance -= spent


class FailureWatch:
    """Reads each line of a job's output, without its colours and cut to a bounded length."""

    def __init__(
        self,
        job: Job,
        report: Callable[[str], None],
        focus: Focus | None = None,
        quarantined: Sequence[str] = (),
    ) -> None:
        self.preset = PRESETS[job.test_output]() if job.test_output else None
        # The last that was named. A job goes on after a failure that it tolerates or retries, and ends with
        # one that counts.
        self.broken_test: str | None = None
        # Whether `failure_pattern` has matched.
        self.failed = False
        self._failure_pattern = LimitedPattern(job.failure_pattern) if job.failure_pattern else None
        self._test_pattern = LimitedPattern(job.test_pattern) if job.test_pattern else None
        self._report = report
        self.report_long_test: Callable[[float], None] = lambda seconds: None
        self._partial = b""
        self.quarantined = QuarantinedResults(quarantined)
        # A quarantined test was probably excused, so it is the `broken_test` only if no other is named.
        self._has_named_another = False
        # This says of each test that the job was asked for whether it has passed. One failure outweighs any
        # passes.
        self._asked: dict[str, bool | None] = dict.fromkeys(focus.tests if focus else ())

    @property
    def confirmed(self) -> tuple[str, ...]:
        return tuple(test for test, has_passed in self._asked.items() if has_passed)

    @property
    def gave_up(self) -> bool:
        return any(pattern and pattern.gave_up for pattern in (self._failure_pattern, self._test_pattern))

    def feed(self, data: bytes) -> None:
        """Empty `data` is the end of the output."""
        if not (
            self.preset or self._test_pattern or self._failure_pattern or self._asked or self.quarantined
        ):
            return
        *lines, partial = (self._partial + data).split(b"\n")
        self._partial = partial[:LONGEST_LINE_BYTES] + partial[LONGEST_LINE_BYTES:][-LONGEST_LINE_BYTES:]
        for line in lines if data else filter(None, [partial]):
            self._read(line)

    def _read(self, line: bytes) -> None:
        start = _plain(line[:LONGEST_LINE_BYTES])
        names = [self._test_in(drawn) for drawn in _drawings(start)]
        if self.preset and len(line) > LONGEST_LINE_BYTES and not any(names):
            # A tool's own words may follow a test's output that had no newline.
            names = list(map(self.preset.name_in_line, _drawings(_plain(line[-LONGEST_LINE_BYTES:]))))
        for test in filter(None, names):
            if not self.quarantined.note(test, has_passed=False):
                self.broken_test, self._has_named_another = self.broken_test if self.failed else test, True
                self._report(test)
            elif not (self._has_named_another or self.failed):
                self.broken_test = test
            if test in self._asked:
                self._asked[test] = False
        for test in (
            filter(None, map(self._passed_in, _drawings(start))) if self._asked or self.quarantined else ()
        ):
            self.quarantined.note(test, has_passed=True)
            if self._asked.get(test, False) is None:
                self._asked[test] = True
        if start.startswith(EXCUSED_LINE):
            self.quarantined.note(start.removeprefix(EXCUSED_LINE), has_passed=False)
        if running := RUNNING_LINE.match(start) or (self.preset and self.preset.running_in_line(start)):
            self.report_long_test(float(running[1]))
        if self._failure_pattern and not self.failed and (match := self._failure_pattern.search(start)):
            self.failed = True
            self.broken_test = match.groupdict().get("test") or self.broken_test

    def _passed_in(self, line: str) -> str | None:
        if line.startswith(PASSED_LINE):
            return line.removeprefix(PASSED_LINE)
        return self.preset.passed_in_line(line) if self.preset else None

    def _test_in(self, line: str) -> str | None:
        if self._test_pattern and (match := self._test_pattern.search(line)):
            return None if TOLERATED.search(line) else match["test"]
        return self.preset.name_in_line(line) if self.preset else None


def _plain(line: bytes) -> str:
    return COLOUR.sub("", line.decode(errors="replace")).rstrip("\r")


def _drawings(line: str) -> list[str]:
    """Each text that a terminal would have shown on that line."""
    return CURSOR_MOVE.sub("", line).split("\r")


def broken_test_in_reports(
    checkout: Path, pattern: str, preset: Preset | None = None, since: float = 0
) -> str | None:
    """The first failed test that never passed. Reports list each attempt of a retried test."""
    failed: dict[tuple[str, str], str] = {}
    passed: set[tuple[str, str]] = set()
    for path, root in _reports(checkout, pattern, since):
        by_pytest = any(suite.get("name") == "pytest" for suite in root.iter("{*}testsuite"))
        naming = preset or (Pytest() if by_pytest else None)
        for case in root.iter("{*}testcase"):
            # Node also gives a test that is marked "to do" its failure.
            if case.findall("{*}skipped"):
                continue
            names = case.get("classname", ""), case.get("name", "")
            if case.findall("{*}failure") or case.findall("{*}error"):
                name = naming.name_in_report(path, *names) if naming else ".".join(filter(None, names))
                failed.setdefault(names, name)
            else:
                passed.add(names)
    # What passed may only be a namesake.
    return failed[min(failed, key=passed.__contains__)] or None if failed else None


def _reports(checkout: Path, pattern: str, since: float) -> Iterator[tuple[Path, etree._Element]]:
    """A report that is older than `since` came with the tree, perhaps as a test's input."""
    try:
        reports = sorted(checkout.glob(pattern))
    except (OSError, ValueError, IndexError, NotImplementedError):
        # The job has failed all the same, and only its test's name is missing.
        return
    for path in reports:
        with contextlib.suppress(OSError, etree.LxmlError, ValueError, LookupError):
            # A job may leave a link to a file that only the worker can read, or a pipe that never ends.
            inside = path.resolve().is_relative_to(checkout.resolve())
            if not (inside and path.is_file() and path.stat().st_size <= LARGEST_REPORT_BYTES):
                continue
            if path.stat().st_ctime < since:
                continue
            # Real reports hold raw control characters and stray bytes, or were cut short by a crash.
            parser = etree.XMLParser(recover=True, huge_tree=True, resolve_entities=False)
            if (root := etree.fromstring(path.read_bytes(), parser)) is not None:
                yield path.relative_to(checkout), root
