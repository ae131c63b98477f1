import asyncio
import fcntl
import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

import psutil
import pytest
from structlog.testing import capture_logs

from tests.git.rig import full_disk
from tests.pool.pids import descendants_with
from tests.worker.machine import Machine, next_second
from tollgate.packs.faults import MachineFault, Unbuildable
from tollgate.worker.checkout import worktree
from tollgate.worker.main import _open_to_job_user


@pytest.mark.parametrize("large_index_bytes", [0, worktree.LARGE_INDEX_BYTES])
async def test_the_next_checkout_rewrites_only_what_differs(machine, monkeypatch, large_index_bytes):
    monkeypatch.setattr(worktree, "LARGE_INDEX_BYTES", large_index_bytes)
    machine.require_exactly(await machine.build(machine.host.change("a")))
    with (machine.workdir / "README").open() as kept:
        machine.require_exactly(await machine.build(machine.host.change("b")))
        assert os.fstat(kept.fileno()).st_nlink == 1


@pytest.mark.parametrize(
    "mess",
    [
        "echo HELLO > README; rm src/lines.txt; mkdir -p out/deep; touch out/deep/x src/stray",
        "echo '*' > .gitignore; touch ignored",
        "git update-index --assume-unchanged README; echo HELLO > README",
        "touch .git/index.lock .git/HEAD.lock; cd ../checkout.state/*/index; touch index.lock",
        "cd ../checkout.state/*/index; echo junk > index",
        "rm -rf .git; echo junk > .git",
        "git init -q src; git init -q nested",
        "mkdir -p cache/deep; touch cache/deep/x; chmod -R a-w cache src",
        "rm README; mkdir README; touch README/x; chmod +x src/lines.txt",
        "mv src ../moved; ln -s ../moved src",
        "cd ..; rm -rf checkout",
        "git config core.fsmonitor 'touch ran'; git config core.sparseCheckout true",
        "cp .git/index ../i; GIT_INDEX_FILE=$PWD/../i git update-index --skip-worktree README;"
        "cat ../i > .git/index; echo HELLO > README",
        "cp .git/index ../i; GIT_INDEX_FILE=$PWD/../i git update-index --skip-worktree deep/er/file;"
        "cat ../i > .git/index; echo edited > deep/er/file",
        "cp -p README ../old; echo HELLO > README; touch -r ../old README",
        "cp -p README ../old; echo HELLO > README; touch -r ../old README; touch -d tomorrow .git/index",
        "chmod a-w README src/lines.txt",
        "chmod a-w deep/er/file",
        "cp -p deep/er/file ../old; echo -n IN BOTH TREES > deep/er/file; touch -r ../old deep/er/file",
        "touch -r deep/er ../old; touch deep/er/stray; touch -r ../old deep/er",
        "chmod a-w deep/er .",
        "mv deep/er ../moved; cp -a ../moved deep/er; touch deep/er/stray",
        "cd ..; mv checkout moved; ln -s moved checkout",
    ],
)
@pytest.mark.parametrize(("settled", "hashed"), [(False, False), (True, False), (False, True)])
async def test_nothing_that_a_job_did_reaches_the_next(machine, monkeypatch, mess, settled, hashed):
    if hashed:
        monkeypatch.setattr(worktree, "times_show_edits", lambda _: False)
    machine.host.first = machine.host.commit(machine.host.first, {"deep/er/file": "in both trees"})
    commit = machine.host.change("a")
    await machine.build(commit)
    if settled:
        await next_second()
        await machine.build(commit)
    subprocess.run(mess, shell=True, cwd=machine.workdir, check=True)  # noqa: ASYNC221
    machine.require_exactly(await machine.build(machine.host.change("b")))
    assert (machine.workdir / "deep/er/file").read_text() == "in both trees"


async def test_only_directories_that_changed_are_listed(machine, monkeypatch):
    commit = machine.host.commit(machine.host.first, {f"part/{number}/file": "x" for number in range(50)})
    await machine.build(commit)
    await next_second()
    await machine.build(commit)
    (machine.workdir / "part/7/stray").touch()
    listed, scandir = [], os.scandir

    def noting(folder):
        listed.append(Path(f"/proc/self/fd/{folder}").readlink() if isinstance(folder, int) else Path(folder))
        return scandir(folder)

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", noting)
        tree = await machine.build(commit)
    assert [path.name for path in listed if "part" in path.parts] == ["7"]
    machine.require_exactly(tree)


async def test_a_mode_changed_in_the_second_of_the_checkout_is_undone(machine):
    commit = machine.host.change("a")
    await next_second()
    await machine.build(commit)
    (machine.workdir / "src/lines.txt").chmod(0o444)
    machine.require_exactly(await machine.build(commit))


async def test_a_link_in_place_of_a_directory_costs_only_that_directory(machine):
    commit = machine.host.change("a")
    await machine.build(commit)
    (machine.workdir / "src").symlink_to((machine.workdir / "src").rename(machine.workdir.parent / "moved"))
    with (machine.workdir / "README").open() as kept:
        machine.require_exactly(await machine.build(commit))
        assert os.fstat(kept.fileno()).st_nlink == 1


def replace_git_checkout(folder, monkeypatch, script):
    real = shutil.which("git")
    (folder / "bin").mkdir()
    (folder / "bin/git").write_text(f'#!/bin/sh\n[ "$4" = checkout ] || exec {real} "$@"\n{script}\n')
    (folder / "bin/git").chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder}/bin:{os.environ['PATH']}")


async def test_a_git_that_succeeds_without_the_tree_gives_no_checkout(machine, tmp_path, monkeypatch):
    replace_git_checkout(tmp_path, monkeypatch, "true")
    with pytest.raises(Unbuildable, match="is missing"):
        await machine.build(machine.host.change("a"))


async def test_the_lock_lasts_as_long_as_anything_of_git(machine, tmp_path, monkeypatch):
    linger = f"until [ -e {tmp_path}/done ]; do sleep 0.05; done >/dev/null 2>&1 &"
    replace_git_checkout(tmp_path, monkeypatch, f'{linger}\nexec {shutil.which("git")} "$@"')
    try:
        await machine.build(machine.host.change("a"))
        with machine.workdir.with_suffix(".lock").open() as lock, pytest.raises(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    finally:
        (tmp_path / "done").touch()


async def test_a_new_worker_process_trusts_no_file(machine):
    """A power loss can leave a file with its size and times, and without its content."""
    commit = machine.host.change("a")
    await machine.build(commit)
    machine.restart()
    with (machine.workdir / "README").open() as old:
        machine.require_exactly(await machine.build(commit))
        assert os.fstat(old.fileno()).st_nlink == 0


async def test_files_follow_a_change_of_attributes(machine):
    await machine.build(machine.host.commit(machine.host.first, {".gitattributes": "* text eol=crlf\n"}))
    await next_second()
    await machine.build(machine.host.commit(machine.host.first, {".gitattributes": "* text eol=crlf\n"}))
    assert (machine.workdir / "README").read_bytes() == b"hello\r\n"
    await machine.build(machine.host.change("a"))
    assert (machine.workdir / "README").read_bytes() == b"hello\n"


@pytest.mark.parametrize("edit", ["--skip-worktree", "--assume-unchanged", "--force-remove"])
async def test_an_index_that_a_job_has_edited_is_not_used(machine, edit):
    await machine.build(commit := machine.host.change("a"))
    mess = (
        f"cp .git/index ../i; GIT_INDEX_FILE=$PWD/../i git update-index {edit} README; cat ../i > .git/index"
    )
    subprocess.run(mess, shell=True, cwd=machine.workdir, check=True)  # noqa: ASYNC221
    machine.require_exactly(await machine.build(commit))
    listed = subprocess.check_output(["git", "ls-files", "-v", "README"], cwd=machine.workdir)  # noqa: ASYNC221
    assert listed == b"H README\n"


async def test_a_file_of_the_last_tree_goes_though_the_index_has_forgotten_it(machine):
    host = machine.host
    await machine.build(host.commit(host.first, {"old": "x"}))
    with capture_logs() as logged:
        machine.require_exactly(await machine.build(host.commit(host.first, {".gitattributes": "*.x text"})))
    assert "starting a checkout again" not in [line["event"] for line in logged]


async def test_a_checkout_killed_half_way_is_repaired(machine):
    await machine.build(machine.host.change("a"))
    many = machine.host.commit(machine.host.first, {f"many/{number}": "x" for number in range(3000)})
    building = asyncio.create_task(machine.build(many))
    while not (machine.workdir / "many").exists():
        await asyncio.sleep(0.001)
    building.cancel()
    await asyncio.wait([building])
    assert not descendants_with("checkout")
    machine.require_exactly(await machine.build(machine.host.change("b")))


async def test_the_git_of_a_killed_worker_ends_before_the_next_checkout_starts(machine):
    many = machine.host.commit(machine.host.first, {f"many/{number}": "x" for number in range(5000)})
    command = await machine.command(many)
    small = await machine.supply(machine.host.change("b"))
    with psutil.Popen(command) as worker:
        while not (machine.workdir / "many").exists():
            await asyncio.sleep(0.001)
        worker.kill()
    machine.require_exactly(await machine.check_out(small))


async def test_a_full_disk_fails_the_checkout_and_spares_the_cache(machine):
    supply = await machine.supply(machine.host.commit(machine.host.first, {"big": "x" * 2**20}))
    machine.network.to_machines.clear()
    with full_disk(), pytest.raises(MachineFault):
        await machine.check_out(supply)
    assert not machine.workdir.exists()
    machine.require_exactly(await machine.check_out(supply))
    assert not machine.network.to_machines


@pytest.mark.skipif(os.getuid() != 0, reason="only root can act as another account")
async def test_the_job_user_gets_its_checkout_whatever_the_umask_was(machine):
    umask = os.umask(0o027)
    try:
        with tempfile.TemporaryDirectory(dir="/tmp") as name:
            (folder := Path(name)).chmod(0o755)
            other = Machine(machine.network, folder)
            with pytest.raises(MachineFault):
                await other.build(machine.host.change("a"), user="nobody")
            _open_to_job_user(folder, ["node"])
            await other.build(machine.host.change("b"), user="nobody")
    finally:
        os.umask(umask)


@pytest.mark.skipif(os.getuid() != 0, reason="only root can act as another account")
async def test_the_job_user_owns_the_checkout(machine):
    folder = Path(tempfile.mkdtemp(dir="/tmp"))
    folder.chmod(0o755)
    try:
        other = Machine(machine.network, folder)
        for name in "ab":
            await other.build(machine.host.change(name), user="nobody")
        assert {path.lstat().st_uid for path in other.workdir.rglob("*")} == {pwd.getpwnam("nobody").pw_uid}
    finally:
        shutil.rmtree(folder)
