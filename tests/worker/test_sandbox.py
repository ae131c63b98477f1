"""What an isolated job can and can't reach, with a home, secrets and sockets that each test makes."""

import os
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

import tollgate
from tests.pool.rig import until
from tests.worker.jobs import shell_runner, start
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.git.command import environment
from tollgate.runtime.private_paths import gate_paths, outermost, private_paths, remember_private
from tollgate.worker.reaper.mounter import Mounter
from tollgate.worker.reaper.namespaces import INIT
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox

SECRET = "hush-0123456789abcdef"


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    for name in ("XDG_CONFIG_HOME", "GIT_CONFIG_GLOBAL"):
        monkeypatch.delenv(name, raising=False)
    return tmp_path / "home"


def write(path, text=SECRET):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


async def output_of(folder, command, **options):
    job, output = start(folder, command, **options)
    assert await job == JobResult(True), output
    return output.decode()


@pytest.mark.parametrize(
    "name",
    [
        *("tokens/worker", "tollgate.toml", "worker/neighbour/checkout/file", "home/.ssh/id_ed25519"),
        *(
            "home/.git-credentials",
            "home/.netrc",
            "home/.config/gh/hosts.yml",
            "home/.config/tollgate-sessions/gate",
            "home/.config/git/credentials",
        ),
    ],
)
async def test_a_secret_can_be_neither_read_nor_changed(tmp_path, name):
    path = write(tmp_path / name)
    assert SECRET in await output_of(tmp_path, f"cat {path}", isolation=Isolation(enabled=False))
    attempts = f"cat {path}; echo x > {path}; rm -f {path}; mv {path.parent} {path.parent}.moved; true"
    assert SECRET not in await output_of(tmp_path, attempts)
    assert path.read_text() == SECRET


async def test_the_configuration_beside_the_tokens_says_what_else_to_hide(tmp_path, monkeypatch):
    settings = '[repo]\nurl = "%s"\n[[jobs]]\ncommand = "x"\n[cluster.cells]\ncell-1 = "http://localhost:1"\n'
    write(tmp_path / "tollgate.toml", settings % f"file://{tmp_path}/origin")
    files = [write(tmp_path / name) for name in ("origin.git/HEAD", "cell-1/log", "store.sqlite")]
    assert SECRET not in await output_of(tmp_path, f"cat {' '.join(map(str, files))}; true")

    write(tmp_path / "tollgate.toml", settings % "https://gate:the-password@localhost/repo")
    write(tmp_path / "tokens/admin")
    monkeypatch.setenv("ORIGIN", "https://gate:the-password@localhost/repo")
    monkeypatch.setenv("HEADER", f"Bearer {SECRET}")
    seen = await output_of(tmp_path, "env")
    assert SECRET not in seen and "the-password" not in seen


async def test_the_rest_of_the_machine_stays_as_it_is_for_a_job_that_is_not_sealed(tmp_path):
    write(tmp_path / "worker/cache/object", "cached\n")
    command = """set -e; echo kept > $OUTSIDE/file; ln $OUTSIDE/file $OUTSIDE/linked
        echo made > file; cd $OUTSIDE/worker; cat cache/object; touch cache/object 2>&- || id -u"""
    assert await output_of(tmp_path, command, sealed=False) == f"cached\n{os.getuid()}\n"
    assert (tmp_path / "linked").read_text() == "kept\n"
    assert (tmp_path / "worker/checkout/file").read_text() == "made\n"


async def test_the_gates_own_code_is_read_only(tmp_path):
    await output_of(tmp_path, f"test -r {tollgate.__file__} && ! test -w {tollgate.__file__}")


@pytest.mark.parametrize("name", ["tools/git", "home/.local/bin/git", "modules/yarl.py", "home/.bashrc"])
async def test_a_job_cannot_plant_what_the_gate_or_a_login_would_run(tmp_path, home, monkeypatch, name):
    for existing in ("tools/other", "modules/other.py", "home/.bashrc"):
        write(tmp_path / existing, "")
    monkeypatch.setenv("PATH", f"{tmp_path}/tools:{home}/.local/bin:{home}:{os.environ['PATH']}")
    monkeypatch.syspath_prepend(tmp_path / "modules")
    path = tmp_path / name
    plant = f"mv {path} ~/old; mv {path.parent} ~/old; mkdir -p {path.parent}; echo planted >> {path}"
    await output_of(tmp_path, f"{plant}; touch ~/cache")
    assert not (path.exists() and path.read_text())
    await output_of(tmp_path, f"echo > {path}", isolation=Isolation(show=(path.parent, write(path, ""))))


async def test_not_even_a_job_of_root_can_change_python_git_or_the_systems_settings(tmp_path):
    paths = f"{os.__file__} $(command -v git) $(command -v sh) $(git --exec-path) /etc /usr/local"
    # A file's time shows whether a write gets through, and does no harm if it does.
    stamp = int(time.time()) - 1000
    command = f"for path in {paths}; do touch -m -d @{stamp} $path 2>&-; echo $path; done"
    tried = (await output_of(tmp_path, command)).splitlines()
    assert len(tried) == 6
    assert [path for path in tried if Path(path).stat().st_mtime == stamp] == []


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize(
    "name",
    [".bash_profile", ".netrc", ".gitconfig.local", ".config/any/settings", ".gnupg/gpg.conf", "tools/git"],
)
async def test_what_a_job_writes_in_the_home_ends_with_it(tmp_path, home, name, exists):
    if exists:
        write(home / name, "before")
    plant = f"mkdir -p $(dirname ~/{name}); echo planted > ~/{name}; cat ~/{name}"
    assert await output_of(tmp_path, plant) == "planted\n"
    assert (home / name).read_text() == "before" if exists else not (home / name).exists()
    assert not (tmp_path / "worker/scratch").exists()


async def test_a_job_finds_the_homes_files_and_keeps_what_is_shown(tmp_path, home):
    kept = [write(home / name, "") for name in (".cache/go-build/a", ".m2/wrapper/a", "shown/a")]
    write(home / ".m2/settings.xml", "settings\n")
    write(home / "large", "x" * 2**21)
    (home / "link").symlink_to(".m2")
    command = f"cat ~/link/settings.xml; wc -c < ~/large; echo kept | tee {' '.join(map(str, kept))}"
    seen = await output_of(tmp_path, command, isolation=Isolation(show=tuple(each.parent for each in kept)))
    assert seen == f"settings\n{2**21}\nkept\n"
    assert {path.read_text() for path in kept} == {"kept\n"}


@pytest.mark.parametrize("shown", [False, True])
async def test_a_job_cannot_point_a_shared_folder_at_the_rest_of_the_home(tmp_path, home, shown):
    (cache := tmp_path / "data/ccache").mkdir(parents=True)
    (home / ".ccache").symlink_to(cache)
    write(home / "settings/file", "")
    isolation = Isolation(show=(cache,) * shown)
    await output_of(tmp_path, "touch ~/.ccache/kept", isolation=isolation)
    assert (cache / "kept").exists() == shown
    await output_of(tmp_path, f"rm -r {cache} && ln -s ~/settings {cache}; true", isolation=isolation)
    await output_of(tmp_path, "echo planted > ~/settings/file", isolation=isolation)
    assert (home / "settings/file").read_text() == ""


async def test_a_tool_that_a_job_installs_goes_together_with_its_record(tmp_path, home, monkeypatch):
    monkeypatch.setenv("PATH", f"{home}/.local/bin:{os.environ['PATH']}")
    install = "mkdir -p ~/.local/share/lint; ln -s /bin/true ~/.local/bin/lint"
    for _ in range(2):
        await output_of(tmp_path, f"test -d ~/.local/share/lint || {{ {install}; }}; lint")


@pytest.mark.parametrize("hidden", ["home", "."])
async def test_a_hidden_home_stays_hidden_and_so_does_a_secret_that_it_links_to(tmp_path, home, hidden):
    secrets = [write(home / ".tool/file"), write(home / ".cache/file"), write(tmp_path / "tokens/admin")]
    (home / ".token").symlink_to(secrets[-1])
    isolation = Isolation(hide=(tmp_path / hidden,))
    assert SECRET not in await output_of(
        tmp_path, f"cat {' '.join(map(str, secrets))}; true", isolation=isolation
    )


@pytest.mark.parametrize(
    "plant",
    [
        "echo planted > elsewhere/tool",
        "rm elsewhere/tool; echo planted > elsewhere/tool",
        "mkdir -p v2/bin; echo planted > v2/bin/tool; ln -sfn v2 current",
        "mkdir -p modules; echo planted > modules/sitecustomize.py",
        "echo planted > settings/included",
    ],
)
async def test_nor_can_it_plant_one_behind_a_link_or_a_missing_name(tmp_path, home, monkeypatch, plant):
    write(tmp_path / "elsewhere/tool", "").chmod(0o755)
    write(tmp_path / "v1/bin/other", "").with_name("tool").symlink_to(tmp_path / "elsewhere/tool")
    (tmp_path / "current").symlink_to("v1")
    write(
        home / ".gitconfig", f"[include]\npath = {write(tmp_path / 'settings/other').with_name('included')}\n"
    )
    monkeypatch.setenv("PATH", f"{tmp_path}/current/bin:{os.environ['PATH']}")
    monkeypatch.syspath_prepend(tmp_path / "modules")
    await output_of(tmp_path, f"cd $OUTSIDE; {plant}; true")
    used = (tmp_path / name for name in ("current/bin/tool", "modules/sitecustomize.py", "settings/included"))
    assert not [path for path in used if path.exists() and path.read_text()]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
async def test_a_job_writes_its_own_copy_of_what_is_mounted_in_a_copied_folder(tmp_path, monkeypatch):
    """As /etc/hosts is, in a container."""
    source, target = write(tmp_path / "hosts", "before\n"), write(tmp_path / "tools/hosts", "")
    monkeypatch.setenv("PATH", f"{target.parent}:{os.environ['PATH']}")
    subprocess.run(["mount", "--bind", source, target], check=True)  # noqa: ASYNC221
    try:
        assert await output_of(tmp_path, f"echo added >> {target}; cat {target}") == "before\nadded\n"
    finally:
        subprocess.run(["umount", "--lazy", target], check=True)  # noqa: ASYNC221
    assert source.read_text() == "before\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_an_ordinary_accounts_job_can_write_beside_a_volume_in_its_home(tmp_path, home):
    volume = write(home / ".gradle/wrapper/mount point").parent
    script = (
        "import asyncio, pathlib, sys; from tests.worker.jobs import run, shell_runner\n"
        "runner = shell_runner(pathlib.Path(sys.argv[1]), 'cd ~/.gradle && touch daemon wrapper/new')\n"
        "sys.exit(not asyncio.run(run(runner, print)).passed)"
    )
    ordinary = "unshare --map-user=1000 --map-group=1000"
    steps = f'mount -t tmpfs tmpfs {volume} && {ordinary} "$@" && ! test -e {volume}/new'
    command = ["unshare", "--mount", "sh", "-c", steps, "sh", sys.executable, "-c", script, tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    assert not (home / ".gradle/daemon").exists()


@pytest.mark.parametrize("value", ["{}", "--password={}", '{{"token":"{}"}}'])
async def test_no_variable_holds_a_secret_of_any_gate_in_any_form(tmp_path, monkeypatch, value):
    settings = '[repo]\nurl = "https://gate:made%2Fup%3Dpush@localhost/repo"\n[[jobs]]\ncommand = "x"\n'
    write(tmp_path / "tollgate.toml", settings)
    write(tmp_path / "tokens/git-credentials", "https://reader:made-up-read@localhost\n")
    remember_private(other := write(tmp_path / "other/tokens/admin").parent, other, [other])
    for number, secret in enumerate(["made/up=push", "made-up-read", SECRET]):
        monkeypatch.setenv(f"HOLDS_{number}", value.format(secret))
    monkeypatch.setenv("HOLDS_NONE", "postgres://app:its-own-password@localhost/db")
    assert await output_of(tmp_path, "env | grep -o '^HOLDS_[^=]*'") == "HOLDS_NONE\n"


async def test_a_stopped_gates_files_are_hidden_for_as_long_as_it_has_tokens(tmp_path):
    file = write(tmp_path / "other/tollgate.toml", '[repo]\nurl = "x"\n[[jobs]]\ncommand = "x"\n')
    token, log = write(tmp_path / "other/tokens/admin"), write(tmp_path / "data/log")
    script = (
        "import sys, pathlib; from tollgate.runtime.private_paths import declare_role\n"
        "from tollgate.base.config_file import load_config\n"
        "folder, file = map(pathlib.Path, sys.argv[1:]); declare_role(folder, file, load_config(file))"
    )
    subprocess.run([sys.executable, "-c", script, log.parent, file], check=True)  # noqa: ASYNC221
    await output_of(tmp_path, f"! test -e {token} && ! test -e {log}")
    shutil.rmtree(token.parent)
    await output_of(tmp_path, f"test -e {log}")


def test_the_gates_git_finds_no_program_in_a_checkout(monkeypatch):
    monkeypatch.setenv("PATH", ":.:node_modules/.bin:/usr/bin:")
    assert environment()["PATH"] == "/usr/bin"


async def test_a_job_can_neither_unmount_what_hides_a_secret_nor_change_control_groups(tmp_path):
    secret = write(tmp_path / "tokens/worker")
    assert SECRET not in await output_of(tmp_path, f"umount -l {secret.parent}; cat {secret}; true")
    await output_of(tmp_path, "findmnt -no VFS-OPTIONS /sys/fs/cgroup | tail -1 | grep ^ro")


async def test_a_job_sees_only_its_own_processes_and_survives_killing_its_parent(tmp_path):
    command = f"""! test -e /proc/{os.getpid()}/cwd/pyproject.toml || exit 1
        kill -9 $PPID; trap '' TERM; kill 0; sleep 0.1; cd /proc; echo $$ [0-9]*"""
    own, *seen = (await output_of(tmp_path, command)).split()
    assert set(seen) == {"1", own}


async def test_an_agents_socket_is_out_of_reach_by_its_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as agent:
        agent.bind("agent")
        monkeypatch.setenv("SSH_AUTH_SOCK", str(tmp_path / "agent"))
        await output_of(tmp_path, "test -S $OUTSIDE/agent", isolation=Isolation(enabled=False))
        await output_of(tmp_path, "! test -S $OUTSIDE/agent")


async def test_git_keeps_its_settings_but_none_that_holds_a_credential(tmp_path, home):
    key = write(tmp_path / "keys/deploy key")
    write(home / "included", f'[url "https://me:{SECRET}@localhost/"]\ninsteadOf = forge:\n')
    settings = write(
        home / ".gitconfig",
        f'[user]\nname = "A \\"B\\""\n[http "https://a.b/"]\nproxy = p\nextraHeader = Bearer {SECRET}\n'
        f"[core]\nsshCommand = ssh -i '{key}'\n[include]\npath = included\n",
    ).read_text()
    files = f"~/.gitconfig ~/included '{key}'"
    command = f"git config --global user.email a@b && git config --list && {{ cat {files}; true; }}"
    seen = await output_of(tmp_path, command)
    assert {'user.name=A "B"', "user.email=a@b", "http.https://a.b/.proxy=p"} <= set(seen.splitlines())
    assert SECRET not in seen
    assert (home / ".gitconfig").read_text() == settings


async def test_a_job_cannot_leave_settings_for_the_gates_git_or_ssh(tmp_path, home):
    names = [".gitconfig", ".config/git/config", ".ssh/config"]
    plant = f"cd; for name in {' '.join(names)}; do mkdir -p $(dirname $name); echo x > $name; done; true"
    await output_of(tmp_path, plant)
    assert not [name for name in names if (home / name).exists() and (home / name).read_text()]


async def test_gits_store_of_passwords_stays_hidden_when_git_writes_it_anew(tmp_path, home):
    write(home / ".gitconfig", "[credential]\nhelper = store\n")
    write(home / ".git-credentials", f"https://me:{SECRET}@localhost\n")
    command = """touch $OUTSIDE/began; until [ -e $OUTSIDE/written ]; do sleep 0.02; done
        cat ~/.git-credentials; echo kept > ~/.ccache/file"""
    (home / ".ccache").mkdir()
    job, output = start(tmp_path, command, Isolation(show=(home / ".ccache",)))
    await until((tmp_path / "began").exists)
    approval = f"protocol=https\nhost=localhost\nusername=me\npassword={SECRET}\n"
    subprocess.run(["git", "credential", "approve"], input=approval.encode(), check=True)  # noqa: ASYNC221
    (tmp_path / "written").touch()
    assert await job == JobResult(True)
    assert SECRET.encode() not in output
    assert (home / ".ccache/file").exists()


async def test_an_operator_can_hide_more_and_show_what_jobs_need(tmp_path, home):
    hidden, shown = write(tmp_path / "more/file"), write(home / ".ssh/known_hosts", "shown")
    write(home / ".ssh/key")
    isolation = Isolation(hide=(hidden.parent,), show=(shown,))
    assert await output_of(tmp_path, f"cat {hidden} ~/.ssh/* 2>&-; true", isolation=isolation) == "shown"


async def test_another_gates_files_are_hidden_while_it_runs(tmp_path):
    other = write(tmp_path / "other/token")
    script = (
        "import sys, pathlib; from tollgate.runtime.private_paths import declare_private\n"
        "declare_private([pathlib.Path(sys.argv[1])]); input()"
    )
    with subprocess.Popen([sys.executable, "-c", script, other.parent], stdin=subprocess.PIPE) as gate:  # noqa: ASYNC220
        await until(lambda: other.parent in private_paths())
        await output_of(tmp_path, f"! test -e {other}")
        gate.communicate(b"\n")
    await until(lambda: other.parent not in private_paths())


def test_each_role_of_a_local_gate_declares_its_one_folder(tmp_path):
    """A job that starts while they are deleted makes the declared paths again, and so blocks the deletion."""
    file = write(tmp_path / "gate/tollgate.toml", '[repo]\nurl = "origin.git"\n[[jobs]]\ncommand = "x"\n')
    for name in ("cluster.json", "origin.git/HEAD", "tokens/admin", "logs/cell-1.log"):
        write(file.parent / name)
    assert outermost(gate_paths(file, load_config(file))) == {file.parent}


def break_bubblewrap(folder, monkeypatch):
    write(folder / "bin/bwrap", "#!/bin/sh\necho 'bwrap: No permissions' >&2; exit 1\n").chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder / 'bin'}:{os.environ['PATH']}")


async def test_a_sandbox_that_fails_to_start_blames_no_change(tmp_path, monkeypatch):
    break_bubblewrap(tmp_path, monkeypatch)
    job, output = start(tmp_path, "true")
    with pytest.raises(TollgateError, match="could not be started"):
        await job
    assert b"No permissions" in output


def test_a_machine_that_cannot_isolate_is_told_the_setting_that_goes_without(tmp_path, monkeypatch):
    break_bubblewrap(tmp_path, monkeypatch)
    with pytest.raises(TollgateError, match=r"No permissions.*--no-isolation"):
        shell_runner(tmp_path, "true").sandbox.check()
    monkeypatch.setenv("PATH", str(Path(tmp_path / "nothing")))
    with pytest.raises(TollgateError, match=r"install.*--no-isolation"):
        shell_runner(tmp_path, "true")


@pytest.mark.parametrize("moved", ["neighbour", "neighbour/origin.git", "neighbour/store"])
def test_a_worker_starts_though_another_gates_files_move_just_then(tmp_path, monkeypatch, moved):
    hidden = write(tmp_path / "neighbour/origin.git/HEAD").parent, write(tmp_path / "neighbour/store")
    stage = Mounter.stage

    def move_and_stage(mounter, folder):
        (tmp_path / moved).rename(tmp_path / "elsewhere")
        stage(mounter, folder)

    monkeypatch.setattr(Mounter, "stage", move_and_stage)
    Sandbox(Isolation(hide=hidden), tmp_path / "worker", tmp_path / "tokens").check()
    assert (tmp_path / "elsewhere").exists()


def test_a_worker_starts_though_a_deleted_folder_is_not_yet_marked_as_such(tmp_path, monkeypatch):
    (hidden := tmp_path / "neighbour").mkdir()
    stage, readlink = Mounter.stage, Path.readlink

    def delete_and_stage(mounter, folder):
        hidden.rmdir()
        # Holds open the moment in which the kernel refuses mounts, and still gives the plain path.
        Path.readlink = lambda link: Path(str(readlink(link)).removesuffix(" (deleted)"))
        stage(mounter, folder)

    monkeypatch.setattr(Path, "readlink", readlink)
    monkeypatch.setattr(Mounter, "stage", delete_and_stage)
    Sandbox(Isolation(hide=(hidden,)), tmp_path / "worker", tmp_path / "tokens").check()
    assert not hidden.exists()


async def test_a_job_cannot_change_the_gates_python_through_the_cache_that_it_came_from(
    tmp_path, home, monkeypatch
):
    installed = write(tmp_path / "venv/lib/other.py", "").with_name("library.py")
    installed.hardlink_to(write(home / ".cache/uv/library.py", "as released"))
    monkeypatch.setattr(sys, "prefix", str(tmp_path / "venv"))
    monkeypatch.setattr(sys, "pycache_prefix", str(home / ".cache/compiled"))
    monkeypatch.setitem(sys.modules, "library", SimpleNamespace(__file__=str(installed)))
    shell_runner(tmp_path, "").sandbox.declare()
    command = "cd ~/.cache; mkdir -p compiled; echo x | tee uv/library.py compiled/planted"
    await output_of(tmp_path, command, isolation=Isolation(show=(home / ".cache",)))
    assert installed.read_text() == "as released" and not (home / ".cache/compiled/planted").exists()


async def test_a_job_fails_though_the_machines_shell_has_job_control(tmp_path, monkeypatch):
    monkeypatch.setattr("tollgate.worker.sandbox.isolation.INIT", ("/bin/bash", *INIT[1:]))
    monkeypatch.setenv("SHELLOPTS", "monitor")
    assert await start(tmp_path, "sleep 0.2; exit 1")[0] == JobResult(False)


async def test_a_store_outside_the_home_stays_hidden_when_git_replaces_it(tmp_path, home):
    store = write(tmp_path / "logins/store", SECRET)
    write(home / ".gitconfig", f"[credential]\nhelper = store --file {store}\n")
    command = f"echo; until [ -e $OUTSIDE/replaced ]; do sleep 0.02; done; ! cat {store} 2>&-"
    job, output = start(tmp_path, command)
    await until(lambda: output)
    write(store.with_name("store.lock"), SECRET).replace(store)
    (tmp_path / "replaced").touch()
    assert (await job, output) == (JobResult(True), b"\n")
