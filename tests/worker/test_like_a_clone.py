"""Ordinary commands, run in a fresh clone and in a checkout that other builds have used. Both must agree."""

import asyncio
import hashlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.git.rig import Host, run_git
from tests.worker.content_server import LFS_ATTRIBUTES, gitmodules, pointer
from tests.worker.machine import Machine
from tests.worker.sources import with_lfs, with_submodule
from tollgate.base.config import Checkout
from tollgate.packs.faults import ServerFault
from tollgate.packs.publish import blame
from tollgate.worker.checkout import file_times, lfs_files
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation

pytestmark = pytest.mark.usefixtures("no_retries")
PYTHON = sys.executable
MAKEFILE = """\
api/rates.txt spec/rates.txt web/rates.txt: spec/rates.in
\ttr a-z A-Z <$< >$@
api/list.txt web/list.txt: lib
\tls lib | wc -l >$@
web/logo.txt: logo.bin
\tcp $< $@
web/vendor.txt: vendor/README
\tcp $< $@
$(OUTSIDE)/built: api/rates.txt
\tcp $< $@
"""
MAIN = {
    ".gitattributes": LFS_ATTRIBUTES + "*.bat text eol=crlf\n",
    ".gitignore": "/out\n__pycache__\n",
    "Makefile": MAKEFILE,
    "build.ninja": "rule copy\n  command = cp $in $out\nbuild out/rates: copy spec/rates.in\n",
    "run.bat": "echo\n",
    "old.txt": "to be deleted\n",
    "spec/rates.in": "car 2\n",
    "tax.py": "RATE = 2\n",
    "test_tax.py": "import tax, unittest\n\n\nclass Tax(unittest.TestCase):\n"
    "    def test_rate(self):\n        assert tax.RATE == 3\n",
    "main.c": "int main(void) { return 7; }\n",
    **{f"{folder}/rates.txt": "CAR 2\n" for folder in ("api", "spec", "web")},
    **dict.fromkeys(("api/list.txt", "web/list.txt", "web/logo.txt", "web/vendor.txt"), "stale\n"),
    # A clone takes some ticks of the clock for each of these folders.
    **{f"{folder}/{number}": f"{number}\n" for folder in ("b", "lib", "u") for number in range(600)},
}
CLONE = """rm -rf clone && git clone -q --recursive -b change {url}/origin.git clone && cd clone &&
git checkout -q --detach && git branch -qD change && git branch -q main origin/main"""
MAKE = "make -s {0} && git diff --name-only && cat {0}"
TIMES = [
    *map(MAKE.format, ("api/rates.txt", "web/rates.txt", "api/list.txt", "web/list.txt")),
    *map(MAKE.format, ("web/logo.txt", "web/vendor.txt")),
    "make $OUTSIDE/built | wc -l",
    "find . -name .git -prune -o ! -newer $OUTSIDE/built -print",
    "touch now && find . -name .git -prune -o -newer now -print",
    "ls -tr web/rates.txt api/rates.txt spec/rates.in logo.bin",
    "git diff-index --name-only HEAD; git diff-files --name-only; git ls-files --modified",
    "echo 'CAR 3' > api/rates.txt; git status --short",
]
REMOTE = [
    "git remote; git remote show origin | grep -E 'HEAD branch|merges with'",
    "git ls-remote --symref origin HEAD main",
    "git remote set-head origin --auto >/dev/null && git symbolic-ref refs/remotes/origin/HEAD",
    "git fetch -q origin HEAD && git diff --name-only FETCH_HEAD HEAD",
    "git fetch -q origin main && git merge-base FETCH_HEAD HEAD",
    "git fetch -q --prune --tags && git rev-parse origin/main origin/HEAD origin",
    "git fetch -q --depth=1 origin +main:trunk && git rev-parse trunk",
    "git fetch -q --deepen=5 && git diff --name-only origin/main...HEAD",
    "git fetch -q --unshallow 2>&-; git diff --name-only origin/main...HEAD",
    "git checkout -qB main && git fetch -q && git diff --name-only origin/main...HEAD",
    "git checkout -qb mine && git tag mine && git ls-remote origin mine",
    "cd spec && git fetch -q origin main && git rev-parse FETCH_HEAD",
    "git worktree add -q --detach .w && cd .w && git fetch -q origin main && git rev-parse FETCH_HEAD",
    'GIT_LFS_SKIP_SMUDGE=1 git clone -q "$(git remote get-url origin)" .c && cat .c/tax.py',
    "git fetch -q --deepen=5 origin $(git rev-parse HEAD)",
    "git -C vendor fetch -q origin $(git rev-parse origin/main:vendor) && git -C vendor remote",
    "git clone -q . .c && cat .c/*.bin",
    "git pull -q --no-rebase origin main && git status --short",
]
BASE = [
    "git diff --name-status origin/main...HEAD; git diff --stat origin/main; git show origin/main:tax.py",
    "git worktree add -q --detach .base origin/main && cat .base/*.bin",
    "git checkout -q origin/main -- . && cat *.bin",
    "git cat-file --filters origin/main:logo.bin; git cat-file --filters origin/main:old.bin",
    "git archive origin/main | tar -xO logo.bin same.bin old.bin",
    "git diff --submodule=diff origin/main -- vendor | grep -v ^Submodule",
    "git -C vendor diff --name-only $(git rev-parse origin/main:vendor) HEAD",
    "git -C vendor checkout -q $(git rev-parse origin/main:vendor) && cat vendor/*.bin",
    "git checkout -q origin/main && git submodule -q update --init --recursive && ls gone vendor/inner/src",
    "git checkout -q origin/main && git submodule -q update && git checkout -q - 2>&- && "
    "git submodule -q update && cat vendor/README",
    "git worktree add -q --detach .base origin/main && cd .base && export GIT_LFS_SKIP_SMUDGE=1 && "
    "git -c protocol.file.allow=always submodule -q update --init && cat vendor/README gone/README",
    "git lfs fetch origin origin/main >/dev/null && git lfs ls-files origin/main --name-only",
]
GIT = [
    "git status --short --ignored; git ls-files --stage --eol | cksum; git write-tree",
    "git rev-parse --is-inside-work-tree --is-bare-repository --git-dir --show-cdup",
    "find . -name .git -prune -o -printf '%p %y %m %l\\n' | sort | cksum",
    "git fsck --no-dangling --no-progress && git gc -q && git grep -c RATE",
    "echo x >> tax.py && git stash -q && git status --short && git stash pop -q && git diff",
    "echo x > new && git add -A && git commit -qm x && git show --stat --format=%s && git reset -q --hard @^",
    "rm -r api logo.bin && git checkout -q . && cat logo.bin && git clean -fdxn",
    "git mv tax.py duty.py && git rm -q run.bat && git diff --cached --no-renames --name-status",
    "git submodule status --recursive | cut -d'(' -f1; git submodule foreach -q 'echo $sm_path'",
    "git submodule -q sync && git submodule -q update --init --recursive && git status --short",
    "git lfs ls-files && git lfs fsck && git lfs pull && git status --short",
    "echo x > logo.bin && git commit -qam x && git checkout -q @^ && cat *.bin",
    "git archive HEAD | tar -t | cksum; git describe --always --dirty | wc -c",
    "git config core.filemode; git config core.bare; git check-ignore out; git blame -s tax.py | wc -l",
    "printf 'exit 3' > .git/hooks/pre-commit; chmod +x .git/hooks/*; git commit --allow-empty -m x",
]
RUNNERS = [
    f"{PYTHON} -m unittest -q 2>&1 | tail -1",
    f"{PYTHON} -m pytest -q -c /dev/null --rootdir . test_tax.py | grep -o '[0-9]* passed'",
    f"PYTHONPYCACHEPREFIX=$OUTSIDE/bytecode {PYTHON} -Sc 'import tax; print(tax.RATE)'",
    "make -s main && ./main",
    "ninja >/dev/null && cat out/rates && ninja",
]


class Project:
    """A change to main's sources, LFS files and submodules, and another that a worker builds in between."""

    def __init__(self, host, server, folder):
        inner, vendor, gone = (Host(folder / f"{name}.git") for name in ("inner", "vendor", "gone"))
        files = {".gitmodules": gitmodules(inner="../inner.git"), "a.bin": server.upload("vendor.git", b"1")}
        files[".gitattributes"] = LFS_ATTRIBUTES
        old = vendor.commit(vendor.first, files, extra=link("inner", inner.change("old")))
        files = {"README": "newer\n", "a.bin": server.upload("vendor.git", b"2")}
        vendor.set_main(new := vendor.commit(old, files, extra=link("inner", inner.first)))
        files = MAIN | {f"{name}.bin": server.upload("origin.git", name.encode()) for name in ("logo", "old")}
        files["same.bin"] = server.upload("origin.git", b"same")
        files[".gitmodules"] = gitmodules(vendor="../vendor.git", gone="../gone.git")
        host.set_main(
            main := host.commit(host.first, files, extra=link("vendor", old) + link("gone", gone.first))
        )
        files = {"spec/rates.in": "car 3\n", "tax.py": "RATE = 3\n", "old.txt": None, "old.bin": None}
        files |= {"logo.bin": server.upload("origin.git", b"new logo"), "gone": None}
        files[".gitmodules"] = gitmodules(vendor="../vendor.git")
        self.change = host.commit(main, files, extra=link("vendor", new))
        files = {"api/rates.txt": "BUS 1\n", "api/list.txt": "0\n", "lib/7": None, "web/logo.txt": "other\n"}
        self.other = host.commit(self.change, files | {"web/vendor.txt": "other\n"})
        files |= {"logo.bin": server.upload("origin.git", b"logo"), "tax.py": "", "run.bat": "", "x/y": ""}
        self.older = host.commit(self.change, files, extra=link("vendor", old))
        host.git("branch", "change", self.change)


def link(path, commit):
    return f"M 160000 {commit} {path}\n"


@pytest.fixture
def home(tmp_path, monkeypatch):
    (folder := tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(folder))
    for name in ("GIT_CONFIG_GLOBAL", "XDG_CONFIG_HOME"):
        monkeypatch.delenv(name, raising=False)
    settings = "[user]\nname = A\nemail = a@b\n[advice]\ndetachedHead = false\n"
    (folder / ".gitconfig").write_text(settings)
    subprocess.run(["git", "lfs", "install", "--skip-repo"], cwd=folder, check=True, capture_output=True)


def in_shell(command, folder):
    return subprocess.check_output(command, shell=True, cwd=folder, text=True)


@pytest.mark.parametrize(
    "commands",
    [TIMES, REMOTE[:9], REMOTE[9:], BASE, GIT, RUNNERS],
    ids=["times", "remote", "more remote", "base", "git", "runners"],
)
async def test_a_command_does_the_same_in_a_clone_and_in_a_reused_checkout(
    machine, server, tmp_path, home, commands
):
    project, machine = Project(machine.host, server, tmp_path), Machine(machine.network, tmp_path / "other")
    server.logins.clear()
    (outside := tmp_path / "outside").mkdir()
    in_clone, in_checkout = {}, {}
    for command in commands:
        job = f"export OUTSIDE={outside}; ({command}) 2>/dev/null; echo status $?"
        await machine.build(project.other)
        in_shell("touch api/* web/* && mkdir out && touch out/rates", machine.workdir)
        (outside / "built").touch()
        verdict, in_checkout[command] = await machine.run(job, project.change)
        assert verdict == JobResult(True)
        (outside / "built").touch()
        await asyncio.to_thread(in_shell, CLONE.format(url=server.url), tmp_path)
        in_clone[command] = await asyncio.to_thread(in_shell, job, tmp_path / "clone")
    assert in_checkout == in_clone


@pytest.mark.parametrize("files_per_process", [10, file_times.FILES_PER_PROCESS])
async def test_times_follow_the_paths_and_the_index_has_them(machine, monkeypatch, files_per_process):
    monkeypatch.setattr(file_times, "FILES_PER_PROCESS", files_per_process)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(3))
    host = machine.host
    names = [f"{folder}{'é' * (n % 9)}{n}" for folder in ("", "a-b/", "a/", "a/b/c/") for n in range(25)]
    extra = "M 120000 inline link\ndata 7\nmissing\n"
    host.set_main(main := host.commit(host.first, dict.fromkeys(names, "x"), extra=extra))
    await machine.build(host.commit(main, {"a/0": "y"}))
    (machine.workdir / "a/b/c/0").chmod(0o400)
    await machine.build(host.commit(main, {"a-b/0": "y"}))

    paths = machine.git("ls-files", "-z").split("\0")[:-1]
    found = [(machine.workdir / path).lstat() for path in paths]
    assert all(one.st_mtime_ns < other.st_mtime_ns for one, other in pairwise(found))
    assert all(each.st_mode & 0o200 for each in found)
    recorded = re.findall(r"[cm]time: (\d+):(\d+)", machine.git("ls-files", "--debug"))
    times = [time for each in found for time in (each.st_ctime_ns, each.st_mtime_ns)]
    assert [int(seconds) * 10**9 + int(rest) for seconds, rest in recorded] == times
    machine.git("fsck")


async def test_a_job_gets_lfs_content_that_the_cache_had_dropped_without_git_lfs(
    machine, server, monkeypatch
):
    monkeypatch.setattr(lfs_files, "shutil", SimpleNamespace(which=lambda _: None))
    host, files = (
        machine.host,
        {name: server.upload("origin.git", name.encode()) for name in ("a.bin", "b.bin")},
    )
    host.set_main(main := with_lfs(host, files))
    change = host.commit(main, {"b.bin": server.upload("origin.git", b"new")})
    await machine.build(change)
    shutil.rmtree(machine.cache.sources)
    await machine.build(change)
    assert in_shell("git archive origin/main | tar -xO a.bin b.bin", machine.workdir) == "a.binb.bin"


async def test_a_job_can_check_out_all_of_a_submodule_that_the_change_removes(
    machine, server, tmp_path, home
):
    host, machine = machine.host, Machine(machine.network, tmp_path / "other")
    Project(host, server, tmp_path)
    change = host.commit(host.main, dict.fromkeys(("vendor", "gone", ".gitmodules")))
    command = """git checkout -q origin/main && git submodule -q update --init --recursive &&
    cat vendor/a.bin vendor/inner/README"""
    assert await machine.run(command, change) == (JobResult(True), "1hello\n")


async def test_nothing_is_fetched_for_a_base_that_a_clone_would_not_fill(machine, server):
    files = {"huge/a.bin": server.upload("origin.git", b"a"), "b.txt": server.upload("origin.git", b"b")}
    machine.host.set_main(
        main := with_lfs(machine.host, files | {".lfsconfig": "[lfs]\nfetchexclude = huge\n"})
    )
    await machine.build(machine.host.commit(main, dict.fromkeys([*files, ".lfsconfig"])))
    assert not server.downloads


async def test_a_change_can_replace_what_the_bases_servers_have_lost(machine, server, tmp_path, monkeypatch):
    monkeypatch.setattr(blame, "REFUSAL_SECONDS", 0)
    host, lib = machine.host, Host(tmp_path / "lib.git")
    host.set_main(
        main := with_submodule(host, "../lib.git", "1" * 40, with_lfs(host, {"a.bin": pointer(b"a")}))
    )
    await machine.build(
        host.commit(main, {"a.bin": server.upload("origin.git", b"b")}, extra=link("lib", lib.first))
    )
    assert run_git(machine.workdir / "lib", "rev-parse", "HEAD") == lib.first


async def test_a_change_can_leave_a_server_that_is_down(machine, server, tmp_path):
    host, lib = machine.host, Host(tmp_path / "lib.git")
    with_content = with_lfs(host, {"a.bin": server.upload("origin.git", b"a")})
    host.set_main(main := with_submodule(host, "../lib.git", lib.first, with_content))
    supply = await machine.supply(host.commit(main, {"a.bin": None, "lib": None, ".gitmodules": None}))
    server.failing = 503
    await machine.check_out(supply)


async def test_but_a_build_waits_for_the_base_at_a_server_that_it_needs_too(machine, server):
    host, old = machine.host, server.upload("origin.git", b"old")
    host.set_main(main := with_lfs(host, {"a.bin": old}))
    supply = await machine.supply(host.commit(main, {"a.bin": server.upload("origin.git", b"new")}))
    server.failing, server.troubled = 503, hashlib.sha256(b"old").hexdigest()
    with pytest.raises(ServerFault):
        await machine.check_out(supply)


async def test_with_history_a_job_lists_a_submodules_commits_that_the_change_drops(machine, server, tmp_path):
    await machine.network.elect(Checkout(history=True), url=server.origin)
    host, lib = machine.host, Host(tmp_path / "lib.git")
    host.set_main(main := with_submodule(host, "../lib.git", lib.change("b", lib.change("a"))))
    await machine.build(with_submodule(host, "../lib.git", lib.first, main))
    assert re.findall("< Add (.)", machine.git("diff", "--submodule=log", "origin/main")) == ["b", "a"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
async def test_a_job_of_another_account_fetches_from_its_origin_and_so_does_the_next(machine):
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        (folder := Path(name)).chmod(0o755)
        other, job = Machine(machine.network, folder), "git ls-remote --symref origin HEAD | head -1"
        for name in ("first", "second"):
            done = await other.run(job, machine.host.change(name), isolation=Isolation(user="nobody"))
            assert done == (JobResult(True), "ref: refs/heads/main\tHEAD\n")
