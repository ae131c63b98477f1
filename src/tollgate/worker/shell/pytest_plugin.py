"""A pytest plugin that names failed tests at once, runs those that are asked for, and excuses some.

It runs in the job's Python, of any age. It goes on the job's PYTHONPATH in a wheel, where pytest finds it by
an entry point. Unlike an option in PYTEST_ADDOPTS, that breaks nothing when a job sets its own path, and adds
nothing to `--collect-only`.
"""

import contextlib
import os
import sys
import time
from pathlib import Path
from typing import Any

import pytest

NO_TESTS = 5
# A test is named once it has run so many seconds, and then so many times longer than the last that was named.
LONG_SECONDS, LONGER = 10.0, 1.1
# The worker sets this variable. The job's own run takes it away for as long as it lasts, since a run that a
# test starts must print what that test expects.
OUTERMOST = "TOLLGATE_PYTEST"


@pytest.hookimpl(tryfirst=True)
def pytest_load_initial_conftests(early_config: Any) -> None:
    early_config.tollgate_is_outermost = bool(os.environ.pop(OUTERMOST, ""))
    if early_config.tollgate_is_outermost:
        early_config.add_cleanup(lambda: os.environ.update({OUTERMOST: "1"}))


@pytest.hookimpl(optionalhook=True)
def pytest_configure_node(node: Any) -> None:
    """Xdist's workers are part of the run that starts them."""
    node.workerinput[OUTERMOST] = _is_outermost(node.config)


def _is_outermost(config: Any) -> bool:
    inherited = getattr(config, "workerinput", {}).get(OUTERMOST)
    return bool(inherited or getattr(config, "tollgate_is_outermost", False))


def pytest_configure(config: Any) -> None:
    if _is_outermost(config) and not config.option.collectonly:
        config.pluginmanager.register(FailurePrinter(config))
        config.pluginmanager.register(LongTests(config))
        quarantined = _quarantined()
        if quarantined:
            config.pluginmanager.register(Quarantine(config, quarantined))
        only, first = os.environ.get("TOLLGATE_ONLY_TESTS", ""), os.environ.get("TOLLGATE_FIRST_TESTS", "")
        if only or first:
            config.pluginmanager.register(Focus(config, (only or first).split("\n"), then_rest=not only))


def _say(config: Any, outcome: str, test: str) -> None:
    terminal = config.pluginmanager.getplugin("terminalreporter")
    # A subtest is reported while output is being captured. Before release 7, a pause would begin a capture.
    capture = hasattr(pytest, "version_tuple") and config.pluginmanager.getplugin("capturemanager")
    if terminal:
        with getattr(capture, "global_and_fixture_disabled", contextlib.ExitStack)():
            # A row of dots may be unfinished, and the output may be a pipe.
            terminal.write("\n[tollgate] " + outcome + " " + test + "\n")
            sys.stdout.flush()


class FailurePrinter:
    def __init__(self, config: Any) -> None:
        self._config = config

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_logreport(self, report: Any) -> None:
        if report.failed:
            _say(self._config, "FAILED", report.nodeid)

    pytest_collectreport = pytest_runtest_logreport


class LongTests:
    """Under xdist, the other tests keep the job talking while one hangs."""

    def __init__(self, config: Any) -> None:
        self._config, self._named_from = config, LONG_SECONDS
        # A test may replace the module's clock.
        self._clock = time.monotonic
        self._began: Any = {}

    def pytest_runtest_logstart(self, nodeid: str) -> None:
        now = self._clock()
        test, began = next(iter(self._began.items()), ("", now))
        if now - began >= self._named_from:
            self._named_from = LONGER * (now - began)
            _say(self._config, "RUNNING for " + str(int(now - began)) + " s:", test)
        self._began[nodeid] = now

    def pytest_runtest_logreport(self, report: Any) -> None:
        # A test that kills its process has no teardown.
        if report.when == "teardown" or report.outcome != "passed":
            self._began.pop(report.nodeid, None)


def _quarantined() -> "set[str]":
    try:
        return set(Path(os.environ.get("TOLLGATE_QUARANTINE", "")).read_text("utf-8").split("\n")) - {""}
    except OSError:
        return set()


class Quarantine:
    """Such a test runs, and its failure counts as an expected one. A name may be a file's or a class's."""

    def __init__(self, config: Any, names: "set[str]") -> None:
        self._config, self._names = config, names
        self._files = {name.partition("::")[0] for name in names}

    def _names_of(self, test: str) -> "list[str]":
        if test.partition("::")[0] not in self._files:
            return []
        return [name for name in self._names if test == name or test.startswith((name + "::", name + "["))]

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self, item: Any) -> Any:
        report = (yield).get_result()
        # A teardown also ends the fixtures that other tests have shared, so its errors are never excused.
        if (
            report.failed
            and report.when != "teardown"
            and self._names_of(item.nodeid)
            and _is_at_its_path(item)
        ):
            report.tollgate_excused = str(report.longrepr)
            report.outcome, report.wasxfail = "skipped", "quarantined by Tollgate"

    def pytest_runtest_logreport(self, report: Any) -> None:
        excused = getattr(report, "tollgate_excused", None)
        for name in self._names_of(report.nodeid):
            if excused is not None:
                _say(self._config, "EXCUSED", name)
            elif report.when == "call" and report.passed and not hasattr(report, "context"):
                _say(self._config, "PASSED", name)
        if excused:
            _say(self._config, "|", excused.replace("\n", "\n[tollgate] | "))


def _is_at_its_path(item: Any) -> bool:
    """The gate watches the file that the name gives. Behind a link, an edit would go unseen."""
    named = Path(item.nodeid.partition("::")[0].rpartition("../")[2]).parts
    real = Path(str(getattr(item, "path", None) or item.fspath)).resolve()
    return real.parts[-len(named) :] == named


class Focus:
    def __init__(self, config: Any, names: "list[str]", *, then_rest: bool) -> None:
        """A name may be that of a file, which could not be imported."""
        self._config, self._names, self._then_rest = config, names, then_rest

    def _names_of(self, test: Any) -> "list[str]":
        return [name for name in self._names if test.nodeid == name or test.nodeid.startswith(name + "::")]

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_collection_modifyitems(self, items: Any) -> Any:
        # It chooses last: what the job itself leaves out may need another step's set-up.
        yield
        rest = [item for item in items if not self._names_of(item)]
        items[:] = list(filter(self._names_of, items)) + (rest if self._then_rest else [])
        if not self._then_rest:
            self._config.hook.pytest_deselected(items=rest)

    def pytest_sessionstart(self) -> None:
        coverage = self._config.pluginmanager.getplugin("_cov")
        if coverage and not self._then_rest:
            coverage.options.cov_fail_under = 0

    def pytest_runtest_logreport(self, report: Any) -> None:
        for name in self._names_of(report) if report.when == "call" and report.passed else ():
            _say(self._config, "PASSED", name)

    def pytest_sessionfinish(self, session: Any) -> None:
        if not self._then_rest:
            _say(self._config, "This short run leaves out", "the other tests")
        # The tests may belong to a later step of the job.
        if session.exitstatus == NO_TESTS and not self._then_rest:
            session.exitstatus = 0
