"""A job is given the quarantined tests, and real pytest and Go excuse those and no others."""

import shutil

import pytest

from tests.recipes import in_shard
from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.test_presets import PYTEST
from tests.worker.test_result_caches import compiled, home  # noqa: F401
from tollgate.worker.runner import JobResult

PYTHON = """
import unittest, pytest
def test_good(): pass
def test_bad(): assert not "the reason"
def test_bad_too(): assert False
@pytest.mark.parametrize("n", [1, 2])
def test_many(n): assert n == 1
@pytest.fixture
def unready(): raise OSError
def test_unready(unready): pass
class TestOld(unittest.TestCase):
    def test_parts(self):
        with self.subTest(1): self.fail()
"""
FAILING = ("test_bad", "test_bad_too", "test_many", "test_unready", "TestOld")
GO = """package a
import "testing"
func TestGood(t *testing.T) {}
func TestBad(t *testing.T) { t.Run("part", func(t *testing.T) { t.Fatal("no") }) }
"""


async def run(folder, command, files, *quarantined, pinned=None, **job):
    runner, named = shell_runner(folder, command, quarantined=pinned or quarantined, **job), []
    (runner.workspace.checkout / ".git").mkdir(exist_ok=True)
    for name, text in files.items():
        (path := runner.workspace.checkout / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    runner.report_failure = named.append
    return *await run_to_the_end(runner), named


async def check_recipe(folder, command, files, tool, bad, good, gone):
    for listed in [], [good, gone, "$(false) .*"]:
        verdict, output, _ = await run(folder, command, files, *listed, test_output=tool)
        assert (verdict.passed, verdict.test) == (False, bad), output
    # Later runs find the caches of earlier ones.
    for listed, fared in ([bad, gone], ((), (0,))), ([good, bad], ((0,), (1,))), ([good, bad], ((0,), (1,))):
        verdict, output, named = await run(folder, command, files, *listed, test_output=tool)
        assert (verdict, named) == (JobResult(True, None, (), *fared), []), output
    verdict, output, _ = await run(folder, command, files, test_output=tool)
    assert (verdict.passed, verdict.test) == (False, bad), output


@pytest.mark.parametrize("names", [(), ("a b", "$(touch x) 'é'")])
async def test_any_job_finds_the_names_in_a_file_and_may_tell_how_they_fared(tmp_path, names):
    command = (
        """test -f "$TOLLGATE_QUARANTINE" && sed '1s/^/[tollgate] PASSED /; 2s/^/[tollgate] EXCUSED /' """
    )
    verdict, output, _ = await run(tmp_path, f'{command} "$TOLLGATE_QUARANTINE"', {}, *names)
    assert verdict == (JobResult(True, None, (), (0,), (1,)) if names else JobResult(True)), output


async def test_the_exit_status_decides_if_a_job_ignores_the_list(tmp_path):
    command = "echo '--- FAIL: TestBad'; exit 1"
    verdict, _, _ = await run(tmp_path, command, {}, "TestBad", test_output="go")
    assert verdict == JobResult(False, "TestBad", (), (), (0,))


@pytest.mark.parametrize(("options", "tool"), [("-x", None), ("-n 2", "pytest"), ("-v", "pytest")])
async def test_pytest_runs_them_and_passes_with_no_edit_of_the_job(tmp_path, options, tool):
    names = [f"test_a.py::{each}" for each in ("test_good", *FAILING, "test_gone")]
    job = {"test_output": tool, "failure_pattern": "^FAILED"}
    verdict, output, named = await run(tmp_path, f"{PYTEST} {options}", {"test_a.py": PYTHON}, *names, **job)
    assert (verdict, named) == (JobResult(True, None, (), (0,), (1, 2, 3, 4, 5)), []), output
    assert "the reason" in output


@pytest.mark.parametrize("left_out", FAILING)
async def test_pytest_excuses_no_other_test(tmp_path, left_out):
    names = [f"test_a.py::{each}" for each in (*FAILING, "test_many[1]") if each != left_out]
    verdict, output, _ = await run(tmp_path, PYTEST, {"test_a.py": PYTHON}, *names, test_output="pytest")
    assert not verdict.passed and verdict.test.startswith(f"test_a.py::{left_out}"), output


@pytest.mark.parametrize("names", [(), ("test_a.py",)])
async def test_a_job_that_loads_no_plugins_unasked_can_ask_for_the_gates(tmp_path, names):
    command = f"PYTEST_DISABLE_PLUGIN_AUTOLOAD=1 {PYTEST} -p tollgate_failures"
    files = {"test_a.py": "def test_it(): assert False"}
    verdict, output, _ = await run(tmp_path, command, files, *names, test_output="pytest")
    assert (verdict.passed, verdict.test) == (bool(names), None if names else "test_a.py::test_it"), output


SHARED = (
    "import pytest\n@pytest.fixture(scope='session', autouse=True)\ndef shared():\n yield\n raise OSError"
)


@pytest.mark.parametrize(
    ("before", "files"),
    [
        ("", {"test_a.py": "import absent"}),
        ("", {"test_a.py": "def test(): pass", "conftest.py": SHARED}),
        ("ln -s other.py test_a.py; ", {"other.py": "def test(): assert False"}),
    ],
    ids=["an import", "a shared teardown", "a link"],
)
async def test_pytest_excuses_nothing_that_may_hide_another_break(tmp_path, before, files):
    verdict, output, _ = await run(tmp_path, before + PYTEST, files, "test_a.py")
    assert not verdict.passed, output


@pytest.mark.parametrize("body", ["pass", "self.fail()"])
@pytest.mark.parametrize(
    ("base", "method"),
    [
        ("TestCase", "def tearDown(self): raise OSError"),
        ("TestCase", "def setUp(self): self.addCleanup(int, 'x')"),
        ("IsolatedAsyncioTestCase", "async def asyncTearDown(self): raise OSError"),
    ],
    ids=["tearDown", "a cleanup", "asyncTearDown"],
)
async def test_pytest_does_not_excuse_the_teardown_of_a_unittest(tmp_path, base, method, body):
    text = f"import unittest\nclass TestA(unittest.{base}):\n {method}\n def test_it(self): {body}"
    verdict, output, _ = await run(tmp_path, PYTEST, {"test_a.py": text}, "test_a.py::TestA::test_it")
    assert not verdict.passed and "test_it" in output, output


async def test_nor_that_of_a_fixture_which_ends_as_the_test_is_set_up(tmp_path):
    text = """import pytest
@pytest.fixture(scope="module", params=["disk", "memory"])
def store(request):
    yield
    assert request.param != "disk"
def test_first(store): pass
def test_second(store): pass"""
    verdict, output, _ = await run(tmp_path, PYTEST, {"test_a.py": text}, "test_a.py::test_first")
    assert not verdict.passed, output


# As pytest-rerunfailures does, it notes each failure, and holds teardowns back for the rerun that it expects.
RERUNS = """import pytest
from _pytest.runner import runtestprotocol
@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    item.expects_rerun = getattr(item, "expects_rerun", False) or report.failed
    return report
def pytest_runtest_protocol(item, nextitem):
    reports = runtestprotocol(item, nextitem=nextitem, log=False)
    assert item.expects_rerun == any(report.failed for report in reports)
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    return True
"""
# The first notes results as pytest-dependency does, and the second as a recipe in pytest's manual.
NOTES_FAILURES = {
    "last": "@pytest.hookimpl(wrapper=True, tryfirst=True)\ndef pytest_runtest_makereport(item):\n"
    "    report = yield\n    FAILED.extend([item.name] * report.failed)\n    return report\n",
    "first": "def pytest_runtest_makereport(item, call):\n"
    "    FAILED.extend([item.name] * bool(call.excinfo))\n",
}
SKIPS_THE_REST = """import pytest
FAILED = []
def pytest_runtest_setup():
    if FAILED:
        pytest.%s(f"it depends on {FAILED[0]}")
"""


async def test_a_plugin_that_reruns_tests_sees_the_same_failure_at_each_step(tmp_path):
    files = {"conftest.py": RERUNS, "test_a.py": "def test_it(): assert False"}
    verdict, output, _ = await run(tmp_path, PYTEST, files, "test_a.py::test_it")
    assert verdict == JobResult(True, None, (), (), (0,)), output


@pytest.mark.parametrize(
    ("notes", "way", "is_sound"),
    [("last", "skip", True), ("last", "skip", False), ("first", "skip", False), ("first", "xfail", False)],
)
async def test_an_excused_failure_switches_off_no_other_test(tmp_path, notes, way, is_sound):
    tests = f"def test_login(): assert False\ndef test_pay(): assert {is_sound}"
    files = {"conftest.py": SKIPS_THE_REST % way + NOTES_FAILURES[notes], "test_a.py": tests}
    verdict, output, _ = await run(tmp_path, PYTEST, files, "test_a.py::test_login", test_output="pytest")
    assert (verdict.passed, verdict.test) == (is_sound, None if is_sound else "test_a.py::test_pay"), output


INHERITED = {
    "base.py": "class Base:\n    def test_it(self): assert False",
    "test_a.py": "from base import Base\nclass TestA(Base): pass",
}
WRAPPED = {
    "wrap.py": "def wrap(test): return lambda: test()",
    "test_a.py": "from wrap import wrap\n@wrap\ndef test_it(): assert False",
}
FAILS = {
    "sub/test_a.py": "import pytest\n@pytest.mark.parametrize('n', ['1][2'])\ndef test_it(n): assert False"
}


@pytest.mark.parametrize(
    ("files", "name", "named", "is_excused"),
    [
        (INHERITED, "test_a.py::TestA", (), False),
        (INHERITED, "test_a.py", ("test_a.py",), False),
        (INHERITED, "test_a.py", ("base.py", "test_a.py"), True),
        (INHERITED, "test_a.py::TestA::test_it", (), True),
        (WRAPPED, "test_a.py::test_it", ("test_a.py",), True),
        (FAILS, "test_a.py::test_it", ("test_a.py",), False),
        (FAILS, "test_a.py::test_it", ("sub",), True),
        (FAILS, "test_a.py::test_it[1]", (), False),
    ],
)
async def test_pytest_excuses_only_that_very_test_and_only_if_its_code_is_watched(
    tmp_path, files, name, named, is_excused
):
    verdict, output, _ = await run(
        tmp_path, f"! test -e sub || cd sub; {PYTEST}", files, pinned={name: named}
    )
    assert verdict.passed == is_excused, output
    assert ("is not excused until --file names" in output) == (files is INHERITED and not is_excused)


async def test_the_recipe_for_go(tmp_path, home, compiled):  # noqa: F811
    shutil.copytree(compiled, home / ".cache/go-build")
    files = {"go.mod": "module m/a\ngo 1.20\n", "a_test.go": GO}
    await check_recipe(tmp_path, in_shard("Go"), files, "go", "TestBad", "TestGood", "TestGone")
