"""A build of main replays no result, and is otherwise the same job. Go, Make and Turborepo are real."""

import asyncio
import json
import os
import shutil
import subprocess

import pytest

from tests.pool.rig import until
from tests.worker.jobs import run_to_the_end, shell_runner
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.shell.switches import MARKER, ShortRunSigns

# Go takes no notice of a file outside the module, as it takes none of a service.
GO_TEST = """package a
import ("os"; "testing")
func TestIt(t *testing.T) {
    t.Log("the test runs")
    if _, err := os.Stat("%s"); err == nil { t.Fatal("the service is down") }
}
"""
DOWN = "the service is down"
WORKSPACE = {"name": "all", "private": True, "packageManager": "npm@10.0.0", "workspaces": ["a"]}
TURBO = {
    "package.json": WORKSPACE,
    "package-lock.json": {"lockfileVersion": 3, "packages": {"": WORKSPACE, "a": {}}},
    "turbo.json": {"tasks": {"test": {}}, "cacheDir": ".git/turbo"},
    "a/package.json": {"name": "a", "scripts": {"test": "go test ./..."}},
}


@pytest.fixture(params=[True, False], ids=["isolated", "not isolated"])
def isolation(request):
    return Isolation(enabled=request.param)


@pytest.fixture
def home(tmp_path, monkeypatch):
    (folder := tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(folder))
    for name in [name for name in os.environ if name.startswith(("GO", "GRADLE", "BAZEL", "XDG_"))]:
        monkeypatch.delenv(name)
    return folder


@pytest.fixture(scope="session")
def compiled(tmp_path_factory):
    """A cache with Go's own packages, which take long to build."""
    shutil.which("go") or pytest.skip("go is not on PATH")
    cache = tmp_path_factory.mktemp("go-build")
    packages = ["testing", "testing/internal/testdeps"]
    subprocess.run(["go", "vet", *packages], env=os.environ | {"GOCACHE": str(cache)}, check=True)
    return cache


@pytest.fixture
def module(tmp_path, home, compiled, monkeypatch):
    """A checkout with a Go module, whose test fails while the file `down` exists. Its cache is listed."""
    shutil.copytree(compiled, home / ".cache/go-build")
    monkeypatch.setenv("TOLLGATE_SHOW", f"{tmp_path}:{home}/.cache")
    (folder := tmp_path / "worker/checkout/a").mkdir(parents=True)
    (folder / "go.mod").write_text("module a\ngo 1.19\n")
    (folder / "a_test.go").write_text(GO_TEST % (tmp_path / "down"))
    return folder


async def build(folder, command, isolation, kind, selects_tests=True):
    (folder / "worker/checkout/.git").mkdir(parents=True, exist_ok=True)
    verdict, output = await run_to_the_end(
        shell_runner(folder, command, isolation, kind=kind, selects_tests=selects_tests)
    )
    return verdict.passed, output


async def assert_only_main_sees_an_outage(folder, command, isolation):
    assert (result := await build(folder, command, isolation, "chain"))[0], result
    (folder / "down").touch()
    assert (result := await build(folder, command, isolation, "chain"))[0], result
    passed, output = await build(folder, command, isolation, "main")
    assert not passed and DOWN in output


@pytest.mark.parametrize("wrapper", ["", "GOFLAGS=-tags=own", 'env -i "HOME=$HOME" "PATH=$PATH"'])
async def test_go_runs_its_tests_anew(tmp_path, module, isolation, wrapper):
    await assert_only_main_sees_an_outage(tmp_path, f"cd a; {wrapper} go test ./...", isolation)


async def test_a_job_that_does_not_select_replays_no_result_of_go(tmp_path, module):
    """Go takes no notice of a program that a test starts."""
    starts = 'if exec.Command("sh", "tool.sh").Run() != nil { t.Fail() }'
    test = f'package a; import ("os/exec"; "testing"); func TestIt(t *testing.T) {{ {starts} }}'
    (module / "a_test.go").write_text(test)
    for status in (0, 1):
        (module / "tool.sh").write_text(f"exit {status}")
        passed, output = await build(
            tmp_path, "cd a; go test ./...", Isolation(), "chain", selects_tests=False
        )
        assert passed == (status == 0), output


async def test_nor_one_that_a_neighbour_has_kept_since_it_began(tmp_path, module):
    shutil.copytree(module, tmp_path / "other/worker/checkout/a")
    test = "cd a; go test -trimpath ./..."
    wait = f"touch $OUTSIDE/began; until [ -e $OUTSIDE/down ]; do sleep 0.02; done; {test}"
    waiting = asyncio.create_task(build(tmp_path, wait, Isolation(), "chain", selects_tests=False))
    await until((tmp_path / "began").exists)
    assert (await build(tmp_path / "other", test, Isolation(), "chain", selects_tests=False))[0]
    (tmp_path / "down").touch()
    assert DOWN in (await waiting)[1]


async def test_also_with_a_cache_that_the_worker_names(tmp_path, home, module, isolation, monkeypatch):
    monkeypatch.setenv("GOCACHE", str((home / ".cache/go-build").rename(tmp_path / "elsewhere")))
    monkeypatch.setenv("TOLLGATE_SHOW", f"{tmp_path}:{tmp_path}/elsewhere")
    monkeypatch.setenv("GOFLAGS", "-tags=own")
    await assert_only_main_sees_an_outage(tmp_path, "cd a; go test ./...", isolation)


@pytest.mark.parametrize("output", ["", ">log || ! cat log"], ids=["shown", "hidden"])
async def test_or_that_an_isolated_job_names(tmp_path, home, module, output):
    (home / ".cache/go-build").rename(tmp_path / "elsewhere")
    (tmp_path / "outside.sh").write_text(f"cd a; GOCACHE=$OUTSIDE/elsewhere go test ./... {output}")
    await assert_only_main_sees_an_outage(tmp_path, "sh $OUTSIDE/outside.sh", Isolation())


@pytest.mark.parametrize(
    "command", ["cd a; GOCACHE=$OUTSIDE/go-build go test ./...", "make -C a"], ids=["command", "Makefile"]
)
async def test_or_that_any_job_names_in_its_own_words(
    tmp_path, home, module, isolation, monkeypatch, command
):
    (home / ".cache/go-build").rename(tmp_path / "go-build")
    if "make" in command:
        (module / "Makefile").write_text("export XDG_CACHE_HOME := $(OUTSIDE)\nall:\n\tgo test ./...\n")
    monkeypatch.setenv("GOFLAGS", "-tags=own")
    await assert_only_main_sees_an_outage(tmp_path, command, isolation)


async def test_a_script_outside_the_tree_with_its_own_cache_and_flags_goes_by_the_kind(
    tmp_path, home, module
):
    (home / ".cache/go-build").rename(tmp_path / "elsewhere")
    command = "go test $(test $TOLLGATE_KIND = main && echo -count=1) ./..."
    (tmp_path / "outside.sh").write_text(f"cd a; GOFLAGS=-tags=own GOCACHE=$OUTSIDE/elsewhere {command}")
    await assert_only_main_sees_an_outage(tmp_path, "sh $OUTSIDE/outside.sh", Isolation())


def test_a_short_runs_line_is_found_wherever_the_chunks_end():
    printed = b"first\n[tollgate] This short run leaves out the other tests\n"
    for cut in range(len(printed)):
        signs = ShortRunSigns()
        signs.feed(printed[:cut])
        signs.feed(printed[cut:])
        assert signs.has_short_run and not signs.insists_on_cache


async def test_a_quoted_line_fails_no_build_of_main_though_gradle_has_run(tmp_path, home):
    (tmp_path / "java").symlink_to("/bin/sh")
    command = "$OUTSIDE/java -c true org.gradle.launcher.GradleMain; echo '> Task :fixture FROM-CACHE'"
    assert await build(tmp_path, command, Isolation(), "main") == (True, "> Task :fixture FROM-CACHE\n")


async def test_a_test_of_go_may_print_a_line_like_gos(tmp_path, module):
    line = 'os.Stdout.WriteString("ok  \\tfixture\\t(cached)\\n")'
    (module / "a_test.go").write_text(GO_TEST.replace('t.Log("the test runs")', line))
    passed, output = await build(tmp_path, "cd a; go test -v ./...", Isolation(), "main")
    assert passed and "(cached)" in output, output


MOVES = "export GOCACHE=/x GRADLE_USER_HOME=/y"


@pytest.mark.parametrize(
    ("script", "changed"),
    [
        (MOVES, {"GODEBUG", "GRADLE_OPTS"}),
        ("gradle --gradle-user-home /y", {"GRADLE_OPTS"}),
        ('GRADLE_USER_HOME ?= /y\nGRADLE_OPTS="$GRADLE_OPTS -Xmx2g"', {"GRADLE_OPTS"}),
        ("distributionBase=GRADLE_USER_HOME\nrm -r $(go env GOCACHE)", set()),
        (f"{MOVES}\nGODEBUG ?= mine=1\nGRADLE_OPTS = --offline", set()),
        (f"{MOVES}\nGODEBUG=${{GODEBUG:-mine=1}} gradle ${{GRADLE_OPTS:---offline}}", set()),
    ],
)
async def test_a_job_that_moves_a_cache_gets_a_variable_unless_it_has_a_default(
    tmp_path, home, script, changed
):
    (file := tmp_path / "worker/checkout/.github/scripts/test.sh").parent.mkdir(parents=True)
    file.write_text(script)
    _, output = await build(tmp_path, "env", Isolation(), "main")
    assert {
        line.partition("=")[0] for line in output.splitlines() if line.startswith(("GO", "GRADLE"))
    } == changed
    assert ("GRADLE_OPTS=-Dorg.gradle.caching=false\n" in output) == ("GRADLE_OPTS" in changed)


async def test_turborepo_runs_its_task_anew_and_go_inside_it(tmp_path, module, isolation):
    shutil.which("turbo") or pytest.skip("turbo is not on PATH")
    for name, content in TURBO.items():
        (module.parent / name).write_text(json.dumps(content))
    command = "DO_NOT_TRACK=1 TURBO_NO_UPDATE_NOTIFIER=1 npm_config_update_notifier=false turbo run test"
    await assert_only_main_sees_an_outage(tmp_path, command, isolation)


@pytest.mark.parametrize("default", ["", "$(shell go env GOFLAGS)"])
async def test_a_makefile_may_pass_its_flags_to_go_build(tmp_path, module, isolation, default):
    (module / "Makefile").write_text(f"GOFLAGS ?= {default}\nall:\n\tgo build $(GOFLAGS) ./...\n")
    assert (result := await build(tmp_path, "make -C a", isolation, "main"))[0], result


@pytest.mark.parametrize("is_variable", [True, False])
async def test_a_teams_own_count_holds(tmp_path, home, module, isolation, monkeypatch, is_variable):
    (settings := home / ".config/go/env").parent.mkdir(parents=True)
    settings.write_text(written := "" if is_variable else "GOFLAGS=-count=2")
    monkeypatch.setenv("GOFLAGS", "-count=2" if is_variable else "")
    _, output = await build(tmp_path, "cd a; go test -v ./...", isolation, "main")
    assert (output.count("the test runs"), settings.read_text()) == (2, written)


async def test_main_gets_only_variables_that_mean_nothing_else(tmp_path, home):
    chain, main = [(await build(tmp_path, "env", Isolation(), kind))[1] for kind in ("chain", "main")]
    differing = {line.partition("=")[0] for line in {*chain.splitlines()} ^ {*main.splitlines()}}
    assert differing == {"TOLLGATE_KIND", "TURBO_FORCE", "NX_SKIP_NX_CACHE", "PANTS_TEST_FORCE"}


async def test_only_main_has_the_files_for_bazel_and_gradle(tmp_path, home, isolation):
    (home / ".gradle").mkdir()
    (home / ".bazelrc").write_text("build --mine")
    command = f"cat ~/.bazelrc $BAZELRC ~/.gradle/init.d/* 2>&-; test -e {MARKER}"
    assert await build(tmp_path, command, isolation, "chain") == (False, "build --mine")
    is_marked, said = await build(tmp_path, command, isolation, "main")
    assert is_marked and "test --nocache_test_results\n" in said and "buildCacheEnabled = false" in said
    assert (home / ".bazelrc").read_text() == "build --mine"
