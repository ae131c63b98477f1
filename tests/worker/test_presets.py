"""Failed tests, from real pytest runs and from `outputs/`: what Go 1.26, Gradle 9.3 and Bazel 6.6 printed."""

import asyncio
import sys
from pathlib import Path
from typing import get_args, get_type_hints

import pytest

from tests.pool.rig import until
from tests.worker.jobs import run, shell_runner
from tollgate.base.config import Job
from tollgate.worker.runner import JobResult
from tollgate.worker.shell.failures import FailureWatch, broken_test_in_reports
from tollgate.worker.shell.presets import PRESETS

GO = {"TestSum", "TestTable", "TestPanics", "example.com/m/c"}
GO_UNTIDY = {"TestNoNewline", "TestIndented", "TestSub", "Example_wrong", "example.com/m/b", "TestHangs"}
BAZEL = {f"//pkg:{name}" for name in ("sum_test", "sharded", "slow", "retried", "unbuilt")}
GRADLE = {"SumTest > deep", "SumTest > adds", "TableTest > row[0: a > b]"}
SUITE = """
import os, pathlib, pytest, time

@pytest.fixture
def broken(): raise OSError

class TestSum:
    @pytest.mark.parametrize("text", ["a - b::c"])
    def test_adds(self, text): assert not print("FAILED tests/quoted.py::test_text") is None

def test_set_up(broken): pass

@pytest.mark.xfail
def test_known(): assert False

def test_waits():
    while not pathlib.Path(os.environ["TOLLGATE_CHECKOUT"], "go").exists(): time.sleep(0.02)
"""
FAILED = ["tests/test_a.py::TestSum::test_adds[a - b::c]", "tests/test_a.py::test_set_up"]
# In the usual place, pytest would end by deleting what earlier runs of this whole suite left: gigabytes.
PYTEST = f"{sys.executable} -m pytest -p no:cacheprovider -p no:asyncio --basetemp=.temporary"


def run_pytest(folder, command, suite=SUITE, test_output="pytest"):
    runner = shell_runner(folder, command, test_output=test_output, junit="report.xml")
    checkout, reported, output = runner.workspace.folder / "checkout", [], bytearray()
    for name in ("tests", ".git"):
        (checkout / name).mkdir(exist_ok=True)
    (checkout / "pytest.ini").touch()
    (checkout / "tests/test_a.py").write_text(suite)
    runner.report_failure = reported.append
    return asyncio.create_task(run(runner, output.extend)), checkout, reported, output


def test_every_preset_can_be_configured():
    assert set(get_args(get_args(get_type_hints(Job)["test_output"])[0])) == PRESETS.keys()


@pytest.mark.parametrize(
    ("output", "names"),
    [
        ("go", GO),
        ("go-v", GO),
        ("go-json", GO),
        *((f"go-untidy{option}", GO_UNTIDY) for option in ("", "-v", "-json")),
        ("gradle", GRADLE),
        ("bazel", BAZEL),
        ("bazel-curses", BAZEL),
    ],
)
def test_a_tools_output_names_exactly_its_failed_tests(output, names):
    reported = []
    watch = FailureWatch(Job(command="x", test_output=output.partition("-")[0]), reported.append)
    watch.feed((Path(__file__).parent / f"outputs/{output}.txt").read_bytes())
    assert set(reported) == names
    assert (watch.broken_test, watch.failed) == (reported[-1], False)


@pytest.mark.parametrize(
    ("preset", "report", "classname", "name", "in_output"),
    [
        ("go", "report.xml", "example.com/m/a", "TestTable/two_words", "TestTable"),
        ("gradle", "report.xml", "com.ex.SumTest$Inner", "deep", "SumTest > deep"),
        ("gradle", "report.xml", "com.ex.TableTest", "row[0: a &gt; b]", "TableTest > row[0: a > b]"),
        ("bazel", "report.xml", "", "pkg/sharded_shard_1/2", "//pkg:sharded"),
        ("bazel", "testlogs/pkg/sharded/shard_1_of_2/test.xml", "com.ex.SumTest", "adds", "//pkg:sharded"),
        ("pytest", "report.xml", "", "tests.test_a", "tests/test_a.py"),
    ],
)
def test_a_report_names_a_test_as_the_output_does(tmp_path, preset, report, classname, name, in_output):
    (tmp_path / report).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / report).write_text(f'<testcase classname="{classname}" name="{name}"><failure/></testcase>')
    assert broken_test_in_reports(tmp_path, "**/*.xml", PRESETS[preset]()) == in_output


@pytest.mark.parametrize(
    "command",
    [
        *(
            f"{PYTEST} {options}"
            for options in ("", "-q", "-v", "-n 1", "-q -n 1", "-v -n 1", "-s --color=yes")
        ),
        f"cd tests && {PYTEST} -v",
        # These lose the plugin.
        f"PYTHONPATH=. {PYTEST} -v",
        f"PYTHONPATH=. {PYTEST} -v -n 1",
    ],
    ids=lambda command: command.replace(PYTEST, "pytest"),
)
async def test_pytest_reports_each_failure_while_it_goes_on(tmp_path, command):
    job, checkout, reported, output = run_pytest(tmp_path, command)
    await until(lambda: len(reported) >= len(FAILED) or job.done())
    assert (reported, job.done()) == (FAILED, False), output
    (checkout / "go").touch()
    assert await job == JobResult(False, FAILED[-1])
    assert b"1 failed" in output and b"1 passed" in output


@pytest.mark.parametrize(
    ("command", "preset"),
    [(f"PYTHONPATH=. {PYTEST} -q --tb=no", "pytest"), (f"{PYTEST} --junitxml=report.xml", None)],
    ids=["summary", "report"],
)
async def test_pytests_summary_and_its_report_give_the_same_name(tmp_path, command, preset):
    job, *_ = run_pytest(tmp_path, f"touch go; {command} -k 'not set_up'", test_output=preset)
    assert await job == JobResult(False, FAILED[0])


async def test_a_file_that_pytest_cannot_import_is_named(tmp_path):
    job, *_ = run_pytest(tmp_path, PYTEST, "import nothing_like_this")
    assert await job == JobResult(False, "tests/test_a.py")


@pytest.mark.parametrize(
    "command",
    [
        f"{PYTEST} -k set_up || true; {PYTEST} -k adds",
        f"{PYTEST} -k 'set_up or adds' || {PYTEST} -k adds",
    ],
    ids=["tolerated", "retried"],
)
async def test_the_verdict_names_the_failure_that_ended_the_job(tmp_path, command):
    job, _, reported, _ = run_pytest(tmp_path, command)
    assert (await job, set(reported)) == (JobResult(False, FAILED[0]), set(FAILED))


async def test_a_broken_test_is_reported_though_a_tolerated_one_follows(tmp_path):
    job, _, reported, _ = run_pytest(
        tmp_path, f"{PYTEST} -k adds; status=$?; {PYTEST} -k set_up; exit $status"
    )
    assert ((await job).passed, reported) == (False, FAILED)


async def test_pip_does_not_list_the_plugin(tmp_path):
    job, _, _, output = run_pytest(tmp_path, f"{sys.executable} -m pip freeze --exclude-editable")
    assert await job == JobResult(True)
    assert b"pytest==" in output and b"failures" not in output


async def test_only_the_exit_status_decides(tmp_path):
    job, _, reported, _ = run_pytest(tmp_path, f"touch go; {PYTEST} || true")
    assert (await job, reported) == (JobResult(True), FAILED)


async def test_the_preset_changes_neither_a_listing_nor_a_run_inside_a_test(tmp_path):
    inner = (
        f"import subprocess\ndef test_inner(): print(subprocess.getoutput('{PYTEST} -q --tb=no inner.py'))"
    )
    command = f"echo 'def test_no(): 1/0' > inner.py; {PYTEST} --collect-only -q; {PYTEST} -qs"
    job, _, _, output = run_pytest(tmp_path, command, inner)
    assert await job == JobResult(True)
    assert output.startswith(b"tests/test_a.py::test_inner\n") and b"1 failed" in output
    assert b"[tollgate]" not in output


INNER_RUNS = """
def test_twice(pytester):
    pytester.makepyfile("def test_no(): 1/0")
    for run in (pytester.runpytest, pytester.runpytest, pytester.runpytest_subprocess):
        assert "[tollgate]" not in run().stdout.str()
"""


@pytest.mark.parametrize("options", ["", "-n 1"])
async def test_the_plugin_stays_out_of_every_run_inside_a_test(tmp_path, options):
    job, _, reported, output = run_pytest(tmp_path, f"{PYTEST} -p pytester {options}", INNER_RUNS)
    assert (await job, reported) == (JobResult(True), []), output.decode()


STUCK = """
import pathlib, pytest, time

def test_stuck():
    while not pathlib.Path("go").exists(): time.sleep(0.02)

@pytest.mark.parametrize("number", range(2000))
def test_others(number): time.sleep(0 if pathlib.Path("go").exists() else 0.05)
"""


async def test_pytest_tells_of_a_test_that_has_not_ended_while_others_go_on(tmp_path):
    sooner = "echo 'import tollgate_failures as t; t.LONG_SECONDS = 1' > sooner.py"
    runner = shell_runner(tmp_path, f"{sooner}; {PYTEST} -p sooner -q -n 2", test_output="pytest")
    (runner.workspace.checkout / ".git").mkdir()
    (runner.workspace.checkout / "test_a.py").write_text(STUCK)
    ages, output = [], bytearray()
    runner.report_long_test = ages.append
    job = asyncio.create_task(run(runner, output.extend))
    await until(lambda: (ages and b" s: test_a.py::test_stuck" in output) or job.done())
    assert not job.done() and ages[0] >= 1, output
    job.cancel()
    await asyncio.wait([job])


def test_bazels_progress_tells_of_a_test_that_has_not_ended():
    watch, ages = FailureWatch(Job(command="x", test_output="bazel"), print), []
    watch.report_long_test = ages.append
    watch.feed(b"[3 / 4] Testing //:slow; 12s local\n[3 / 4] Compiling a.cc; 99s local\n")
    assert ages == [12]
