"""A pytest plugin that names failed tests at once, runs those that are asked for, and excuses some.

It runs in the job's Python, of any age. It goes on the job's PYTHONPATH in a wheel, where pytest finds it by
an entry point. Unlike an option in PYTEST_ADDOPTS, that breaks nothing when a job sets its own path, and adds
nothing to `--collect-only`.
"""

import contextlib
import json
import os
import re
import sys
import time
import traceback
from pathlib import Path
from typing import Any

import pytest

NO_TESTS = 5
# A test is named once it has run so many seconds, and then so many times longer than the last that was named.
LONG_SECONDS, LONGER = 10.0, 1.1
# The worker sets this variable. The job's own run takes it away for as long as it lasts, since a run that a
# test starts must print what that test expects.
OUTERMOST = "TOLLGATE_PYTEST"
UNITTEST_TEARDOWN = {"tearDown", "doCleanups", "_callTearDown"}
FIXTURES_TEARDOWN = ("_pytest.fixtures", "finish")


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
            quarantine = Quarantine(config, quarantined)
            config.pluginmanager.register(quarantine)
            config.pluginmanager.register(ShownAsPassed(quarantine))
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


def _quarantined() -> "dict[str, list[str]]":
    """Each name, with the files of the repository that the gate was told to watch for it."""
    path = os.environ.get("TOLLGATE_QUARANTINE", "")
    names, files = _text_of(path).split("\n"), json.loads(_text_of(path + ".json") or "{}")
    return {name: files.get(name, []) for name in names if name}


def _text_of(path: object) -> str:
    try:
        return Path(str(path)).read_text("utf-8", "replace")
    except OSError:
        return ""


class Quarantine:
    """Such a test runs, and its failure counts as an expected one. A name may be a file's or a class's.

    A failure is excused only once it is logged. Until then, a plugin that reruns tests sees it as it is.
    """

    def __init__(self, config: Any, names: "dict[str, list[str]]") -> None:
        self._config, self._names = config, names
        # The functions that have been excused in this process.
        self._excused: set[str] = set()
        self._modules = {name.partition("::")[0] for name in names}
        self._checkout = Path(os.environ.get("TOLLGATE_CHECKOUT", "/")).resolve()

    def _names_of(self, item: Any) -> "list[str]":
        """Those that mean this very test, and no namesake under another root."""
        test = item.nodeid
        if test.partition("::")[0] not in self._modules:
            return []
        wider = [
            each for each in self._names if "[" not in each and test.startswith((each + "::", each + "["))
        ]
        names = [*wider, test] if test in self._names else wider
        return [each for each in names if not self._names[each] or self._is_named(each, _path_of(item))]

    def _is_named(self, name: str, path: Path) -> bool:
        """A job may run a copy of the checkout."""
        is_inside = self._checkout in path.parents
        text = "/" + (path.relative_to(self._checkout) if is_inside else path).as_posix() + "/"
        named = ["/" + each + "/" for each in self._names[name]]
        return any(text.startswith(each) if is_inside else each in text for each in named)

    def _is_watched(self, name: str, item: Any) -> bool:
        """Whether the gate would have seen an edit of the test's body, wherever it is inherited from."""
        module, body = _path_of(item), _body_of(item)
        spelled = Path(item.nodeid.partition("::")[0].rpartition("../")[2]).parts
        if self._names[name]:
            return self._is_named(name, body)
        if module.parts[-len(spelled) :] != spelled:
            # It is behind a link.
            return False
        function = name.partition("[")[0].rpartition("::")[2]
        return body == module or (function[:1].islower() and "def " + function + "(" in _text_of(body))

    def may_excuse(self, item: Any, call: Any) -> bool:
        # A teardown also ends the fixtures that other tests have shared, so its errors are never excused.
        if _is_teardown(call) or hasattr(item, "tollgate_failed_teardown"):
            return False
        return any(self._is_watched(each, item) for each in self._names_of(item))

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_teardown(self, item: Any) -> Any:
        """Pytest-retry tears a failed test down before its report, and keeps an error there to itself."""
        if (yield).excinfo:
            item.tollgate_failed_teardown = True

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self, item: Any, call: Any) -> Any:
        report = (yield).get_result()
        if vars(report).pop("tollgate_has_failed", False):
            report.outcome = "failed"
        elif report.skipped and self._is_switched_off(call):
            vars(report).pop("wasxfail", None)
            report.outcome = "failed"
            report.longrepr = "A quarantined test's failure kept this one from running: " + str(
                call.excinfo.value
            )
        names = self._names_of(item)
        if not names or _is_teardown(call) or not (report.failed or report.when == "call"):
            return
        report.tollgate_names = names
        if report.failed and self.may_excuse(item, call):
            report.tollgate_excused = str(report.longrepr)
            self._excused.add(item.name.partition("[")[0])
        elif report.failed and not hasattr(item, "tollgate_failed_teardown"):
            report.tollgate_unwatched = str(_body_of(item))

    def _is_switched_off(self, call: Any) -> bool:
        """Such plugins name the test that has failed, and count on its failure to fail the run."""
        words = re.findall(r"\w+", str(call.excinfo.value)) if call.excinfo and call.when == "setup" else []
        is_by_a_mark = any(module == "_pytest.skipping" for module, _ in _calls_in(call))
        return not is_by_a_mark and not self._excused.isdisjoint(words)

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_logreport(self, report: Any) -> Any:
        excused = getattr(report, "tollgate_excused", None) if not report.passed else None
        if excused is not None and report.failed:
            report.outcome, report.wasxfail = "skipped", "quarantined by Tollgate"
        yield
        for name in getattr(report, "tollgate_names", ()):
            if excused is not None:
                _say(self._config, "EXCUSED", name)
            elif report.when == "call" and report.passed and not hasattr(report, "context"):
                _say(self._config, "PASSED", name)
            elif hasattr(report, "tollgate_unwatched"):
                _say(self._config, name + " is not excused until --file names", report.tollgate_unwatched)
        if excused:
            _say(self._config, "|", excused.replace("\n", "\n[tollgate] | "))


class ShownAsPassed:
    """Plugins such as pytest-dependency note each result last, and skip the tests that depend on a failure.

    They run between this hook and that of `Quarantine`, which gives the failure back.
    """

    def __init__(self, quarantine: Quarantine) -> None:
        self._quarantine = quarantine

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self, item: Any, call: Any) -> Any:
        report = (yield).get_result()
        if report.failed and call.when == "call" and self._quarantine.may_excuse(item, call):
            report.outcome, report.tollgate_has_failed = "passed", True


def _calls_in(call: Any) -> "list[tuple[str, str]]":
    """The module and the function of each frame of its error."""
    frames = traceback.walk_tb(call.excinfo.tb) if call.excinfo else ()
    return [(frame.f_globals.get("__name__", ""), frame.f_code.co_name) for frame, _ in frames]


def _is_teardown(call: Any) -> bool:
    """The traceback must tell, since pytest reports the errors of unittest's teardown as part of the call.

    It also ends a fixture that has parameters during the set-up of the first test with the next one.
    """
    calls = _calls_in(call)
    is_unittests = any(function in UNITTEST_TEARDOWN for _, function in calls)
    return call.when == "teardown" or FIXTURES_TEARDOWN in calls or is_unittests


def _path_of(item: Any) -> Path:
    return Path(str(getattr(item, "path", None) or item.fspath)).resolve()


def _body_of(item: Any) -> Path:
    """The file that has the test's code. A decorator may have put a function of its own in its place."""
    function, name = getattr(item, "function", None), getattr(item, "originalname", None) or item.name
    is_wrapped = getattr(function, "__name__", name) != name
    if is_wrapped and "def " + name + "(" in _text_of(_path_of(item)):
        return _path_of(item)
    return Path(str(item.reportinfo()[0])).resolve()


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
