"""A job runs the tests that it is asked for, and confirms only those that ran. Pytest and Go are real."""

import asyncio
import json
import shlex
import shutil

import pytest

from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.test_presets import PYTEST
from tests.worker.test_result_caches import TURBO, compiled, home  # noqa: F401
from tollgate.core.model import Focus
from tollgate.worker.runner import JobResult

ODD = "t.py::test_odd[$(touch x) '\"; -k]"
PYTHON = r"""
import pytest
def test_good(): print("ran good")
def test_good_too(): print("ran another")
def test_bad(): assert False
@pytest.mark.skip
def test_skipped(): pass
@pytest.mark.parametrize("text", ["$(touch x) '\"; -k"])
def test_odd(text): pass
@pytest.fixture
def untidy():
    yield
    raise OSError
def test_untidy(untidy): pass
"""
GO = """package a
import "testing"
//go:generate touch generated
func TestGood(t *testing.T) { t.Run("TestNew", func(t *testing.T) {}) }
func TestGoodToo(t *testing.T) { t.Fatal("ran another") }
func TestBad(t *testing.T) { t.Fatal("no") }
func TestSkipped(t *testing.T) { t.Skip() }
"""


async def ask(folder, command, *tests, files=None, then_rest=False, kind="main", **job):
    runner = shell_runner(folder, command, kind=kind, focus=Focus(tests, then_rest), **job)
    for name, text in {".git/HEAD": "", **(files or {})}.items():
        (path := runner.workspace.checkout / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    return await run_to_the_end(runner)


async def ask_pytest(folder, command, *tests, **options):
    files = {"t.py": PYTHON, "pytest.ini": "[pytest]\npython_files = t.py"}
    return await ask(folder, command, *tests, files=files, test_output="pytest", **options)


async def test_any_job_gets_the_names_as_text_and_may_confirm_them(tmp_path):
    command = """printf '%s\\n' "$TOLLGATE_ONLY_TESTS" unasked | sed 's/^/[tollgate] PASSED /'; ! test -e x"""
    verdict, _ = await ask(tmp_path, command, "plain", ODD, "two\nlines", "nul\0")
    assert verdict == JobResult(True, None, ("plain", ODD))


@pytest.mark.parametrize("tool", [None, "pytest", "go", "bazel", "gradle"])
@pytest.mark.usefixtures("home")
async def test_a_job_that_ignores_the_request_confirms_nothing(tmp_path, tool):
    names = ("$(touch x)", "//a:b --run_under=touch", "A'; touch x; ' > b", "-exec=touch")
    command = '! test -e x && ! { echo "$GOFLAGS"; cat ~/.bazelrc .git/tollgate-*; } | grep touch'
    assert (await ask(tmp_path, command, *names, test_output=tool))[0] == JobResult(True)


@pytest.mark.parametrize("options", ["-s", "-n 2"])
async def test_pytest_runs_only_those_tests(tmp_path, options):
    asked = ("t.py::test_good", ODD, "t.py::test_skipped", "t.py::test_new")
    verdict, output = await ask_pytest(tmp_path, f"{PYTEST} {options}", *asked)
    assert verdict == JobResult(True, None, asked[:2]), output
    assert "2 passed" in output


@pytest.mark.parametrize("test", ["t.py::test_bad", "t.py::test_untidy"])
async def test_pytest_fails_a_named_test(tmp_path, test):
    assert (await ask_pytest(tmp_path, PYTEST, test))[0] == JobResult(False, test)


async def test_a_step_without_those_tests_lets_the_next_one_run(tmp_path):
    verdict, output = await ask_pytest(tmp_path, f"{PYTEST} -sk bad && {PYTEST} -sk good", "t.py::test_good")
    assert verdict == JobResult(True, None, ("t.py::test_good",))
    assert output.count("ran good") == 1


async def test_pytest_runs_named_tests_first_and_then_the_rest(tmp_path):
    verdict, output = await ask_pytest(tmp_path, f"{PYTEST} -sk good", "t.py::test_good_too", then_rest=True)
    assert verdict == JobResult(True, None, ("t.py::test_good_too",))
    assert output.index("ran another") < output.index("ran good")


async def test_a_file_that_could_not_be_imported_is_confirmed_by_its_tests(tmp_path):
    files = {"test_a.py": "def test_it(): pass", "test_b.py": "def test_it(): 1/0", "pytest.ini": ""}
    verdict, _ = await ask(tmp_path, PYTEST, "test_a.py", files=files, test_output="pytest")
    assert verdict == JobResult(True, None, ("test_a.py",))


@pytest.mark.parametrize("options", ["", "-json"])
async def test_go_runs_only_those_tests(tmp_path, home, compiled, options):  # noqa: F811
    shutil.copytree(compiled, home / ".cache/go-build")
    (settings := home / ".config/go/env").parent.mkdir(parents=True)
    settings.write_text("GOFLAGS=-tags=own")
    files = {"go.mod": "module m/a\ngo 1.19\n", "a_test.go": f"//go:build own\n{GO}"}
    command = f"go generate ./... && rm generated && go vet ./... && go test {options} ./..."

    async def verdict(*tests, kind="main"):
        return (await ask(tmp_path, command, *tests, files=files, kind=kind, test_output="go"))[0]

    assert await verdict("TestGood", "TestSkipped", "TestNew") == JobResult(True, None, ("TestGood",))
    assert await verdict("TestBad", "TestGood", kind="scout") == JobResult(False, "TestBad", ("TestGood",))
    assert await verdict("m/a") == JobResult(False, "TestBad")


@pytest.mark.parametrize(("kind", "option"), [("scout", ""), ("main", ""), ("scout", "--cache=local:rw")])
async def test_turborepo_keeps_no_short_pass_for_a_whole_run_to_replay(
    tmp_path,
    home,  # noqa: F811
    compiled,  # noqa: F811
    kind,
    option,
):
    shutil.which("turbo") or pytest.skip("turbo is not on PATH")
    shutil.copytree(compiled, home / ".cache/go-build")
    files = {name: json.dumps(content) for name, content in TURBO.items()}
    files |= {"a/go.mod": "module a\ngo 1.19\n", "a/a_test.go": GO}
    quiet = "DO_NOT_TRACK=1 TURBO_NO_UPDATE_NOTIFIER=1 npm_config_update_notifier=false"
    command = f"rm -rf a/.turbo; {quiet} turbo run test --env-mode=loose {option}"
    verdict, output = await ask(tmp_path, command, "TestGood", files=files, kind=kind, test_output="go")
    assert verdict.passed, output
    verdict, output = await run_to_the_end(shell_runner(tmp_path, command))
    assert not verdict.passed and "TestBad" in output


async def test_a_whole_run_that_replays_a_short_one_has_not_passed(tmp_path):
    kept, tests = "$OUTSIDE/kept", f"{PYTEST} -k 'good or bad' >out"
    command = f"test $TOLLGATE_KIND != main && cat {kept} || {{ {tests} && tee {kept} <out; }}"
    assert (await ask_pytest(tmp_path, command, "t.py::test_good"))[0].passed
    verdict, output = await run_to_the_end(shell_runner(tmp_path, command))
    assert not verdict.passed and "replayed the result of a short run" in output


@pytest.mark.parametrize("kept", ["$OUTSIDE/kept", "$HOME/.cache/kept"])
@pytest.mark.parametrize("sealed", [True, False])
@pytest.mark.usefixtures("home")
async def test_a_script_has_no_short_run_where_its_pass_could_outlast_it(tmp_path, kept, sealed, monkeypatch):
    if "HOME" in kept:
        monkeypatch.delenv("TOLLGATE_SHOW")
    # It keeps any pass, and prints nothing that could give a replay away.
    command = f'test -e {kept} || {{ test "$TOLLGATE_ONLY_TESTS" && mkdir -p {kept}; }}'
    short, _ = await ask(tmp_path, command, "good", kind="scout", runs_named_tests=True, sealed=sealed)
    whole, _ = await run_to_the_end(shell_runner(tmp_path, command, runs_named_tests=True, sealed=sealed))
    assert not whole.passed
    assert short.passed == (sealed and "HOME" in kept)


@pytest.mark.usefixtures("home")
async def test_bazels_wrapper_skips_a_sharded_target_as_bazel_demands(tmp_path):
    _, settings = await ask(tmp_path, "grep run_under ~/.bazelrc", "//a:wanted", test_output="bazel")
    wrapper = shlex.split(settings)[1].removeprefix("--run_under=")
    variables = {"TEST_TARGET": "//a:other", "TEST_SHARD_STATUS_FILE": str(tmp_path / "status")}
    process = await asyncio.create_subprocess_shell(f"{wrapper} false", env=variables)
    assert await process.wait() == 0 and (tmp_path / "status").exists()


async def test_a_short_run_tells_a_job_to_turn_its_own_caches_off(tmp_path):
    command = 'test "$TOLLGATE_KIND" = main && test -e .git/tollgate-run-all-tests'
    assert (await ask(tmp_path, command, "any", kind="scout"))[0].passed
