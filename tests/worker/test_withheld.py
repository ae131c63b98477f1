"""What a sandbox withholds or replaces never turns a failure in a clone into a pass."""

import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.git.rig import run_git
from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.test_like_a_shell import passes_in_user_namespace
from tests.worker.test_sandbox import SECRET, home, output_of, write  # noqa: F401
from tollgate.worker.sandbox.isolation import Isolation

EITHER_SEAL = pytest.mark.parametrize("sealed", [True, False])


@pytest.fixture(autouse=True)
def nothing_listed(monkeypatch):
    monkeypatch.delenv("TOLLGATE_SHOW")


@pytest.fixture
def short_folder():
    with tempfile.TemporaryDirectory() as name:
        yield Path(name)


@pytest.fixture(params=["a variable's", "the session's", "one in the home"])
def engine(request, short_folder, monkeypatch):
    """It only stands in for one, and never answers."""
    path = short_folder / ("podman/podman.sock" if request.param == "the session's" else "run/docker.sock")
    path.parent.mkdir()
    if request.param == "the session's":
        monkeypatch.setenv("XDG_RUNTIME_DIR", str(short_folder))
    else:
        monkeypatch.setenv("DOCKER_HOST", f"unix://{path}")
        monkeypatch.setenv("HOME" if "home" in request.param else "UNUSED", str(short_folder))
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
        listener.listen()
        yield path


def skips_without(engine, then="exit(1)"):
    script = f"import socket; s = socket.socket(socket.AF_UNIX); s.connect_ex('{engine}') or {then}"
    return f'{sys.executable} -c "{script}"'


@EITHER_SEAL
@pytest.mark.parametrize("then", ["exit(0)", "s.recv(1)"], ids=["and passes", "and waits"])
async def test_a_job_that_calls_a_hidden_engine_fails_and_says_what_to_list(tmp_path, engine, sealed, then):
    result, output = await run_to_the_end(shell_runner(tmp_path, skips_without(engine, then), sealed=sealed))
    assert not result.passed and f"engine at {engine}" in output and "show_to_jobs" in output


def test_so_does_an_ordinary_accounts(tmp_path, engine):
    assert passes_in_user_namespace(1000, tmp_path, f"test -S {engine}")
    assert not passes_in_user_namespace(1000, tmp_path, skips_without(engine, "exit(0)"))


async def test_but_not_if_the_operator_has_listed_or_hidden_it(tmp_path, engine):
    await output_of(tmp_path, skips_without(engine), isolation=Isolation(hide=(engine,)))
    await output_of(tmp_path, f"! {skips_without(engine)}", isolation=Isolation(show=(engine,)))


def make_venv(folder):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", folder], check=True)
    return next(folder.glob("lib/*/site-packages"))


def put_on_path(monkeypatch, folder):
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")


@pytest.mark.parametrize("place", ["/tmp", "/var/tmp", "/dev/shm"])
async def test_a_tool_in_a_temporary_folder_has_all_of_its_files(tmp_path, monkeypatch, place):
    with tempfile.TemporaryDirectory(dir=place) as name:
        write(make_venv(venv := Path(name, "tools/venv")) / "extra.py", "")
        write(Path(name, "share/data"), "data\n")
        put_on_path(monkeypatch, venv / "bin")
        assert await output_of(tmp_path, f"python -c 'import extra' && cat {name}/share/data") == "data\n"


@EITHER_SEAL
async def test_so_has_one_in_a_hidden_folder_or_behind_a_link_in_one(
    tmp_path, monkeypatch, short_folder, sealed
):
    write(make_venv(venv := tmp_path / "hidden/venv") / "extra.py", "")
    # Fnm puts such a link on the path of each shell.
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(short_folder))
    (link := short_folder / "shells/1").parent.mkdir()
    link.symlink_to(venv)
    put_on_path(monkeypatch, link / "bin")
    isolation = Isolation(hide=(venv.parent,))
    await output_of(tmp_path, "python -c 'import extra'", isolation=isolation, sealed=sealed)


FILES = {
    "README": "The shop\n",
    "LICENSE": "Ours\n",
    "api/src/app/__init__.py": "# The app\n",
    "api/src/app/value.py": "print('theirs')",
    "api/old.py": "",
}


def make_clone(folder, files=FILES):
    for name, text in files.items():
        write(folder / name, text)
    run_git(folder, "init", "-q")
    run_git(folder, "add", ".")
    run_git(folder, "commit", "-qm", "Begin")
    return folder


@pytest.fixture
def checkout(tmp_path):
    """Its change edits a module, adds one, and deletes one."""
    for name, text in (FILES | {"api/src/app/value.py": "print('own')", "api/new.py": ""}).items():
        write(tmp_path / "worker/checkout" / name, text)
    (tmp_path / "worker/checkout/api/old.py").unlink()
    return tmp_path / "worker/checkout"


@EITHER_SEAL
@pytest.mark.parametrize("venv", ["project/.venv", "project/api/.venv", "elsewhere"])
@pytest.mark.parametrize("way", ["a path file", "a finder", "a variable", "the command"])
async def test_a_job_tests_its_own_tree_and_not_an_installed_clone(
    tmp_path,
    home,  # noqa: F811
    checkout,
    monkeypatch,
    way,
    venv,
    sealed,
):
    clone, packages = make_clone(home / "project"), make_venv(home / venv)
    folders = [f"{clone}/api/src", f"{clone}/api"]
    if way == "a variable":
        monkeypatch.setenv("PYTHONPATH", ":".join(folders))
    elif way == "a finder":
        write(packages / "__editable___app_finder.py", f"import sys; sys.path += {folders}")
        write(packages / "app.pth", "import __editable___app_finder")
    else:
        write(packages / "app.pth", "\n".join(folders))
    if way != "the command":
        put_on_path(monkeypatch, home / venv / "bin")
    python = f"~/{venv}/bin/python" if way == "the command" else "python"
    command = f"{python} -c 'import app.value, new' && ! {python} -c 'import old' 2>&-"
    told, printed = (await output_of(tmp_path, command, sealed=sealed)).splitlines()
    assert printed == "own" and str(clone) in told
    assert run_git(clone, "status", "--porcelain", "-uno") == "" and not (clone / "api/new.py").exists()
    assert not list(checkout.glob("**/.venv"))


async def test_also_if_only_its_script_names_an_environment_in_the_home(tmp_path, home, checkout):  # noqa: F811
    write(make_venv(home / ".virtualenvs/app") / "app.pth", f"{make_clone(home / 'project')}/api/src")
    write(checkout / "test.sh", ". ~/.virtualenvs/app/bin/activate; python -m app.value")
    assert (await output_of(tmp_path, "sh test.sh")).endswith("]\nown\n")


def test_so_does_that_of_an_ordinary_account(tmp_path, home, checkout, monkeypatch):  # noqa: F811
    monkeypatch.setenv("PROJECT", str(clone := make_clone(home / "project")))
    assert passes_in_user_namespace(1000, tmp_path, f"cd {clone} && grep own api/src/app/value.py")


async def test_a_clone_of_the_origin_is_known_whatever_the_change_has_moved(tmp_path, home):  # noqa: F811
    run_git(clone := make_clone(home / "project"), "remote", "add", "origin", "/srv/origin.git")
    write(tmp_path / "tollgate.toml", '[repo]\nurl = "/srv/origin.git"\n[[jobs]]\ncommand = "x"\n')
    await output_of(tmp_path, f"! test -e {clone}/api/src")


async def test_a_clone_of_another_project_and_a_listed_one_stay_as_they_are(tmp_path, home, checkout):  # noqa: F811
    other = make_clone(home / "library", {"README": "other\n", "api/src/library.py": ""})
    clone = make_clone(home / "project")
    command = f"cat {other}/README {other}/api/src/library.py {clone}/api/src/app/value.py"
    output = await output_of(tmp_path, command, isolation=Isolation(show=(clone,)))
    assert output == "other\nprint('theirs')"


async def test_a_link_in_the_change_shows_nothing_hidden_through_that_clone(tmp_path, home, checkout):  # noqa: F811
    clone = make_clone(home / "project")
    (checkout / "README").unlink()
    (checkout / "README").symlink_to(write(tmp_path / "tokens/worker"))
    assert SECRET not in await output_of(tmp_path, f"cat {clone}/README 2>&- || :")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
@pytest.mark.parametrize("owners", [(-1, 12345), (12345, 12345)], ids=["group", "owner"])
def test_a_new_file_shows_in_a_clone_that_is_not_the_accounts(tmp_path, home, checkout, owners):  # noqa: F811
    os.chown(clone := make_clone(home / "project"), *owners)
    write(checkout / "NEWS", "news\n")
    assert passes_in_user_namespace(1000, tmp_path, f"grep news {clone}/NEWS")


async def test_a_project_with_the_same_boilerplate_is_another_project(tmp_path, home, checkout):  # noqa: F811
    alike = dict.fromkeys(["README", "setup.py", "docs/conf.py", "docs/index.rst"], "# The library\n")
    other = make_clone(home / "library", alike | {"money.py": "print('money')"})
    for name in alike:
        write(checkout / name, "# The shop\n")
    assert await output_of(tmp_path, f"{sys.executable} {other}/money.py") == "money\n"


@pytest.mark.parametrize("listed", ["shared", "shared/project/api/src"], ids=["around it", "in it"])
async def test_what_is_listed_around_a_clone_or_in_it_stays(tmp_path, home, checkout, listed):  # noqa: F811
    clone = make_clone(home / "shared/project")
    command = f"cd {clone} && grep theirs api/src/app/value.py && touch api/src/lock"
    await output_of(tmp_path, command, isolation=Isolation(show=(home / listed,)))
    assert (clone / "api/src/lock").exists()


async def test_a_clone_stays_if_only_its_tools_are_named(tmp_path, home, checkout, monkeypatch):  # noqa: F811
    make_venv((clone := make_clone(home / "project")) / ".venv")
    put_on_path(monkeypatch, clone / ".venv/bin")
    for name in ("PWD", "OLDPWD"):
        monkeypatch.setenv(name, str(clone))
    write(checkout / "test.sh", "cat ~/project/api/src/app/value.py")
    assert await output_of(tmp_path, "sh test.sh") == "print('theirs')"


@pytest.mark.parametrize("tool", ["api/.venv/bin/lint", "api/src/tools/bin/lint"])
async def test_an_untracked_tool_deep_in_a_clone_stays(tmp_path, home, checkout, monkeypatch, tool):  # noqa: F811
    clone = make_clone(home / "project")
    write(clone / tool, "#!/bin/sh\n").chmod(0o755)
    (home / "bin").mkdir(exist_ok=True)
    if ".venv" not in tool:
        (home / "bin/lint").symlink_to(clone / tool)
    put_on_path(monkeypatch, home / "bin")
    await output_of(tmp_path, f"cd {clone} && ./{tool} && grep own api/src/app/value.py")


@EITHER_SEAL
async def test_a_clone_follows_a_folder_that_the_job_makes_anew(tmp_path, home, checkout, sealed):  # noqa: F811
    clone = make_clone(home / "project")
    command = f"rm -r api; mkdir api; touch api/made; cd {clone}; test -e api/made"
    await output_of(tmp_path, command, sealed=sealed)


@pytest.fixture
def read_only_clone(home):  # noqa: F811
    clone = make_clone(home / "project")
    subprocess.run(["mount", "--bind", "-o", "ro", clone, clone], check=True)
    yield clone
    subprocess.run(["umount", "--lazy", clone], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
async def test_a_read_only_clone_leads_to_the_checkout_too(tmp_path, checkout, read_only_clone):
    await output_of(tmp_path, f"grep own {read_only_clone}/api/src/app/value.py")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")
async def test_a_clone_does_not_keep_a_build_of_its_own(tmp_path, home, checkout):  # noqa: F811
    write((clone := make_clone(home / "project")) / "dist/index.js", "theirs")
    await output_of(tmp_path, f"mkdir dist; echo own >dist/index.js; cd {clone}; grep own dist/index.js")
