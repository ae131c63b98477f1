"""Real tools, run with and without isolation. But for what is hidden, both must do the same."""

import asyncio
import contextlib
import os
import pwd
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.pool.rig import until
from tests.worker.jobs import run_to_the_end, shell_runner, start
from tests.worker.test_leftovers import small_disk
from tollgate.worker.checkout.slots import Slot
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation

MOVE = f"{sys.executable} -c 'import os, sys; os.replace(*sys.argv[1:])'"
JOBS = {
    "a temporary file is renamed into the checkout": f"{MOVE} $(mktemp) made; ls made",
    "a folder is renamed out of it": f"mkdir out; t=$(mktemp -d); {MOVE} out $t/out; {MOVE} $t/out $PWD/back",
    "a temporary file is linked into it": "t=$(mktemp); echo x > $t; ln $t linked; cat linked",
    "a download is renamed into a cache": f"mkdir -p ~/.cache; {MOVE} $(mktemp -p ~/.cache) ~/.cache/file",
    "a file in the home is edited and deleted": "sed -i s/Mine/x/ ~/.bashrc; cat ~/.bashrc; rm ~/.bashrc",
    "a folder in the home is made anew": "mv ~/venv/lib ~/venv/old; rm -r ~/venv; mkdir ~/venv; ls ~/venv",
    "the shell's history is switched off": "echo x > /dev/null; cat /dev/null; test -c /dev/null",
    "git links a local clone": "git init -q; git commit -qm x --allow-empty; git clone -ql . $(mktemp -d)",
    "a build folder beside the checkout": "mkdir ../build; cd ../build; touch made; ls",
    "the checkout's path is real": 'test "$TOLLGATE_CHECKOUT" = "$(pwd -P)"; test "$PWD" = "$(realpath .)"',
    "ssh learns a host": "mkdir -p ~/.ssh; chmod 700 ~/.ssh; echo host >> ~/.ssh/known_hosts; cat ~/.ssh/k*",
    "ssh makes a key": "mkdir -p ~/.ssh; ssh-keygen -qN '' -t ed25519 -f ~/.ssh/new; ls ~/.ssh/new* | wc -l",
    "a login is written": "echo mine > ~/.netrc; chmod 600 ~/.netrc; stat -c %F%a ~/.netrc; cat ~/.netrc",
    "a forge's client saves settings": "echo x > ~/.config/gh/config.yml; cat ~/.config/gh/config.yml",
    "git keeps a password": "git config --global credential.helper store; git config --global -l | sort",
    "git's settings are appended to": "printf '[a]\\nb = c\\n' >> ~/.gitconfig; git config a.b",
    "a test gives git a home": "HOME=$PWD; git config --global a.b c; cat .gitconfig; git config --global -l",
    "an installer edits a start-up file": "echo 'TOOL=1' >> ~/.bashrc; cat ~/.bashrc",
    "a tool is installed on the search path": (
        "printf '#!/bin/sh\\necho ran' > ~/.local/bin/tool; chmod +x ~/.local/bin/tool; tool"
    ),
    "npm installs a package": (
        """mkdir p; echo '{"name":"p","version":"1.0.0","bin":"p"}' > p/package.json; """
        "printf '#!/bin/sh\\necho ran' > p/p; npm install -g --offline --silent --prefix ~/.local ./p; p"
    ),
    "make builds a program": "echo 'int main(){return 0;}' > a.c; make -s a; ./a",
    "the output is opened by name": "echo x | tee /dev/stderr /dev/stdout > /dev/fd/1; cat /dev/stdin",
    "signals and the umask": "grep -E '^(Sig(Blk|Ign)|Umask)' /proc/self/status; yes | head -1",
    "an orphan is reaped": "(sleep 0.01 & echo $! > pid); while kill -0 $(cat pid) 2>&-; do sleep 0.01; done",
    "a server is stopped by name": "sleep 600 & pkill -P $$ sleep; wait $! 2>&- || echo $?",
    "a terminal and shared memory": (
        f"{sys.executable} -c 'import multiprocessing, os; os.openpty(); multiprocessing.Lock()'"
    ),
    "the disks are listed": "df . > /dev/null; df > /dev/null",
    "it keeps its own account": f"{sys.executable} -c 'import os; os.seteuid(os.getuid())'",
    "the machine's names": "id -u; uname -n; getent hosts localhost; cat /etc/hosts",
}
NEEDS = {"npm": "npm", "make": "cc", "ssh-keygen": "ssh-keygen", "pkill": "pkill"}


def make_home(folder, monkeypatch):
    for name in (".config/gh", ".local/bin", "venv/lib"):
        (folder / "home" / name).mkdir(parents=True)
    (folder / "home/.bash_history").symlink_to(os.devnull)
    (folder / "home/.loop").symlink_to(".loop")
    (folder / "home/.netrc").write_text("")
    (folder / "home/.bashrc").write_text("# Mine\n")
    (folder / "home/.gitconfig").write_text("[user]\n\tname = A\n\temail = a@b\n")
    monkeypatch.setenv("HOME", str(folder / "home"))
    monkeypatch.setenv("PATH", f"{folder}/home/.local/bin:{os.environ['PATH']}")
    for name in ("XDG_CONFIG_HOME", "GIT_CONFIG_GLOBAL"):
        monkeypatch.delenv(name, raising=False)


@pytest.mark.parametrize("command", JOBS.values(), ids=JOBS)
async def test_a_job_does_the_same_with_and_without_isolation(tmp_path, monkeypatch, command):
    if missing := [tool for word, tool in NEEDS.items() if f"{word} " in command and not shutil.which(tool)]:
        pytest.skip(f"needs {missing[0]}")
    outputs = []
    for enabled in (False, True):
        with monkeypatch.context() as patch:
            make_home(folder := tmp_path / str(enabled), patch)
            job, output = start(folder, f"set -e; {command}", Isolation(enabled=enabled))
            assert await job == JobResult(True), output
            outputs.append(output)
    assert outputs[0] == outputs[1]


async def test_jobs_that_run_together_have_different_process_ids(tmp_path):
    jobs = [start(tmp_path / str(n), "echo $$; sh -c 'echo $$'") for n in range(8)]
    await asyncio.gather(*(job for job, _ in jobs))
    assert len({pid for _, output in jobs for pid in output.decode().split()}) == 16


async def test_a_job_cannot_see_the_checkout_of_one_that_starts_later(tmp_path):
    look = "touch $OUTSIDE/began; until [ -s $OUTSIDE/path ]; do sleep 0.02; done; ! ls $(cat $OUTSIDE/path)"
    look += " && ! ls $(cat $OUTSIDE/real)"
    first, output = start(tmp_path, look)
    await until((tmp_path / "began").exists)
    # As the workers of one gate do, the two hide each other's folders.
    second, its_path = start(tmp_path / "worker/other", "pwd; sleep 600")
    await until(lambda: its_path)
    (tmp_path / "real").write_text(str(real := (tmp_path / "worker/other/worker/checkout").resolve()))
    (tmp_path / "path").write_bytes(its_path)
    assert await first == JobResult(True), output
    assert real.is_dir()
    second.cancel()
    await asyncio.wait([second])
    assert (tmp_path / "worker/other/worker/checkout").is_dir()


async def test_a_worker_keeps_one_path_and_nothing_that_a_job_put_beside_its_checkout(tmp_path):
    paths = []
    for _ in range(2):
        job, output = start(tmp_path, "mkdir ../build && pwd")
        assert await job == JobResult(True), output
        paths.append(output)
    assert paths[0] == paths[1]


async def test_a_job_cannot_swap_its_checkout_for_a_link_to_the_gates_files(tmp_path):
    job, output = start(
        tmp_path, "cd ..; rmdir $TOLLGATE_CHECKOUT && ln -s $OUTSIDE/tokens $TOLLGATE_CHECKOUT"
    )
    assert await job == JobResult(True), output
    assert not os.path.lexists(tmp_path / "worker/checkout")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
@pytest.mark.parametrize("enabled", [False, True])
async def test_a_job_of_another_account_opens_its_output_and_gets_its_own_folders(monkeypatch, enabled):
    monkeypatch.setenv("XDG_CACHE_HOME", "/root/.cache")
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name)).chmod(0o755)
        (folder / "worker/checkout").mkdir(parents=True)
        shutil.chown(folder / "worker/checkout", "nobody")
        command = "echo x$XDG_CACHE_HOME | tee /dev/stderr > /dev/stdout && ln $(mktemp -p /tmp x.XXXXXX) a"
        command += "; find /tmp -maxdepth 1 -samefile a -delete; test -e a"
        job, output = start(folder, command, Isolation(enabled=enabled, user="nobody"))
        assert (await job, output) == (JobResult(True), b"x\nx\n")


def passes_in_user_namespace(id, folder, command, *shown, sealed=True):
    script = (
        "import asyncio, pathlib, sys; from tests.worker.jobs import Isolation, run, shell_runner\n"
        "isolation = Isolation(show=tuple(map(pathlib.Path, sys.argv[3:])))\n"
        f"runner = shell_runner(pathlib.Path(sys.argv[1]), sys.argv[2], isolation, sealed={sealed})\n"
        "print(asyncio.run(run(runner, sys.stderr.buffer.write)).passed)"
    )
    worker = ["unshare", f"--map-user={id}", f"--map-group={id}", sys.executable, "-c", script]
    return (
        subprocess.check_output([*worker, folder, command, *shown], cwd=Path(__file__).parents[2])
        == b"True\n"
    )


OVERLAYS_LIMIT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an ordinary account's overlay can do neither"
)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another group")
@pytest.mark.parametrize("shown", [pytest.param((), marks=OVERLAYS_LIMIT), ("team", "venv")])
@pytest.mark.parametrize(
    "command", ["touch ~/team/new", f"{MOVE} ~/venv/lib ~/venv/old"], ids=["group", "rename"]
)
def test_an_ordinary_accounts_job_changes_any_folder_of_its_home(tmp_path, monkeypatch, command, shown):
    make_home(tmp_path, monkeypatch)
    (tmp_path / "home/team").mkdir()
    os.chown(tmp_path / "home/team", -1, 12345)
    assert passes_in_user_namespace(1000, tmp_path, command, *(tmp_path / "home" / name for name in shown))


@pytest.mark.parametrize("id", [0, 1000])
@pytest.mark.parametrize("folder", ["home/venv", "tools/old"])
def test_a_job_in_a_user_namespace_makes_an_old_folder_anew(tmp_path, monkeypatch, id, folder):
    make_home(tmp_path, monkeypatch)
    (tmp_path / folder / "inner").mkdir(parents=True)
    monkeypatch.setenv("PATH", f"{tmp_path}/tools:{os.environ['PATH']}")
    command = f'cd $OUTSIDE && rm -r {folder} && mkdir {folder} && test -z "$(ls {folder})"'
    assert passes_in_user_namespace(id, tmp_path, command)
    assert (tmp_path / folder / "inner").exists()


async def test_it_does_so_on_disk_where_memory_has_no_attributes(tmp_path):
    """As with tmpfs before Linux 6.6. Ramfs has none on any."""
    for name in ("stage", "disk", "tools/old/inner"):
        (tmp_path / name).mkdir(parents=True)
    script = """import os, subprocess, sys
from tollgate.worker.reaper.mounter import Mounter
subprocess.run(["mount", "-t", "ramfs", "ramfs", sys.argv[1] + "/stage"], check=True)
os.chdir(sys.argv[1] + "/stage")
Mounter([("use_disk", sys.argv[1] + "/disk", ""), ("copy", sys.argv[1] + "/tools", "")]).run()
subprocess.run("rm -r old && mkdir old", shell=True, cwd=sys.argv[1] + "/tools", check=True)"""
    worker = await asyncio.create_subprocess_exec("unshare", "-Urm", sys.executable, "-c", script, tmp_path)
    assert await worker.wait() == 0
    assert (tmp_path / "tools/old/inner").exists()


AS_NOBODY = "setpriv --reuid=65534 --regid=65534 --clear-groups"
SWITCHES = {
    "setpriv": f'{AS_NOBODY} cat "$PWD/file"',
    "su": 'su nobody -s /bin/sh -c "cat $PWD/file"',
    **{
        call: f"{sys.executable} -c \"import os; os.{call}; print(open('$PWD/file').read(), end='')\""
        for call in ("setuid(4242)", "seteuid(4242)", "setreuid(-1, 4242)")
    },
}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can switch accounts")
@pytest.mark.parametrize("sealed", [True, False])
@pytest.mark.parametrize("switch", SWITCHES.values(), ids=SWITCHES)
async def test_other_accounts_reach_a_checkout_only_from_inside_its_job(
    tmp_path, monkeypatch, switch, sealed
):
    monkeypatch.setattr(tempfile, "tempdir", tempfile.mkdtemp(dir=tmp_path))
    command = f"umask 22; echo source > file; {switch} && mkdir ../build && pwd > $OUTSIDE/new &&"
    command += " mv $OUTSIDE/new $OUTSIDE/path && until [ -e $OUTSIDE/done ]; do sleep 0.02; done"
    runner = shell_runner(tmp_path, command, sealed=sealed)
    runner.workspace.checkout.chmod(0o755)
    job = asyncio.create_task(run_to_the_end(runner))
    await until(lambda: job.done() or (tmp_path / "path").exists())
    assert not job.done(), job.result()
    file = runner.workspace.checkout.resolve() / "file"
    outsider = await asyncio.create_subprocess_shell(f"{AS_NOBODY} test -r {file}")
    assert (await outsider.wait(), file.exists()) == (1, True)
    (tmp_path / "done").touch()
    assert await job == (JobResult(True), "source\n")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can switch accounts")
@pytest.mark.parametrize(("sealed", "has_slot"), [(True, True), (False, True), (False, False)])
async def test_nor_in_the_workers_own_folder(monkeypatch, sealed, has_slot):
    if not has_slot:
        monkeypatch.setattr(Slot, "enter", lambda _: None)
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        command = f'umask 22; echo source > file; {AS_NOBODY} cat "$PWD/file"'
        runner = shell_runner(Path(name), command, sealed=sealed)
        for folder in (Path(name), runner.workspace.folder, checkout := runner.workspace.checkout):
            folder.chmod(0o755)
        assert (await run_to_the_end(runner))[0] == JobResult(True)
        outsider = await asyncio.create_subprocess_shell(f"{AS_NOBODY} test -r {checkout}/file")
        assert (await outsider.wait(), (checkout / "file").exists()) == (1, True)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can switch accounts")
async def test_their_git_runs_though_the_systems_settings_are_hidden(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", tempfile.mkdtemp(dir=tmp_path))
    with tempfile.NamedTemporaryFile("w", dir="/var/tmp") as settings:
        print("[credential]\nhelper = hidden", file=settings, flush=True)
        Path(settings.name).chmod(0o644)
        monkeypatch.setenv("GIT_CONFIG_SYSTEM", settings.name)
        command = f"cd /; GIT_CONFIG_SYSTEM={settings.name} {AS_NOBODY} git config --system --list"
        verdict, output = await run_to_the_end(shell_runner(tmp_path, command, sealed=False))
    assert verdict == JobResult(True) and "hidden" not in output, output


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can switch accounts")
async def test_a_stopped_job_may_clear_up_as_another_account_and_over_the_network(tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as service:
        service.bind(("127.0.0.1", 0))
        service.setblocking(False)
        unlock = f"{AS_NOBODY} bash -c 'echo unlock >/dev/udp/127.0.0.1/{service.getsockname()[1]}'"
        # A trap waits for the command under way, so that must have begun when the signal comes.
        waits = "sh -c 'echo >$OUTSIDE/started; exec sleep 600'"
        job, _ = start(tmp_path, f'trap "{unlock}; exit" TERM; {waits}')
        await until((tmp_path / "started").exists)
        job.cancel()
        with pytest.raises(asyncio.CancelledError):
            await job
        assert service.recv(100) == b"unlock\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cache in the home is a mount of its own")
async def test_a_cache_in_the_home_is_linked_into_the_checkout(tmp_path, monkeypatch):
    make_home(tmp_path, monkeypatch)
    assert await start(tmp_path, "echo x > ~/.cache/file; ln ~/.cache/file linked")[0] == JobResult(True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a listed folder is a mount of its own")
@pytest.mark.parametrize(
    "command",
    [
        f"mkdir out; {MOVE} out $OUTSIDE/out",
        "echo x > $OUTSIDE/cached; ln $OUTSIDE/cached linked",
        "git init -q; git commit -qm x --allow-empty; git clone -ql . $OUTSIDE/clone",
    ],
    ids=["a rename", "a link", "a local clone"],
)
async def test_files_move_between_the_checkout_and_a_listed_folder(tmp_path, monkeypatch, command):
    make_home(tmp_path, monkeypatch)
    assert await start(tmp_path, command)[0] == JobResult(True)


def test_a_listed_cache_outside_the_home_is_linked_and_renamed_into(tmp_path, monkeypatch):
    """By a job that is not sealed, and can't switch accounts."""
    make_home(tmp_path, monkeypatch)
    (tmp_path / "cache").mkdir()
    (tmp_path / "home/.cache").symlink_to(tmp_path / "cache")
    monkeypatch.delenv("TOLLGATE_SHOW")
    command = f"{MOVE} $(mktemp) ~/.cache/file && ln ~/.cache/file linked"
    assert passes_in_user_namespace(1000, tmp_path, command, tmp_path / "cache", sealed=False)
    assert (tmp_path / "cache/file").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
@pytest.mark.parametrize("has_mount", [False, True])
async def test_a_job_of_another_account_has_its_own_home_too(monkeypatch, has_mount):
    with tempfile.TemporaryDirectory(dir="/tmp") as name, contextlib.ExitStack() as stack:
        (folder := Path(name)).chmod(0o755)
        (folder / "home/.local").mkdir(parents=True)
        (folder / "home/.ccache").mkdir()
        (folder / "home/.profile").touch()
        subprocess.run(["chown", "-R", "nobody", folder / "home"], check=True)  # noqa: ASYNC221
        if has_mount:
            stack.enter_context(small_disk(folder / "home/.npm"))
        account = pwd.struct_passwd((*pwd.getpwnam("nobody")[:5], f"{folder}/home", "/bin/sh"))
        monkeypatch.setattr(pwd, "getpwnam", lambda _: account)
        command = "cd; for file in new .local/new .profile .ccache/kept; do echo x >> $file || exit; done"
        job, output = start(folder, command, Isolation(user="nobody", show=(folder / "home/.ccache",)))
        assert await job == JobResult(True), output
        written = [path for path in (folder / "home").rglob("*") if path.is_file() and path.read_text()]
        assert written == [folder / "home/.ccache/kept"]
