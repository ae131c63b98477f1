"""What a job leaves behind never disables its worker."""

import asyncio
import contextlib
import mmap
import os
import subprocess
import tempfile
import time
from functools import partial
from types import SimpleNamespace

import pytest

from tests.pool.rig import until
from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.machine import Machine, next_second
from tollgate.packs.faults import DiskFull, MachineFault, TreeFault
from tollgate.packs.ticket import Supply
from tollgate.worker.cache import repository
from tollgate.worker.checkout import workspace
from tollgate.worker.checkout.slots import Slot
from tollgate.worker.runner import PATIENT_ATTEMPTS, JobResult
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.shell import room

needs_root = pytest.mark.skipif(os.getuid() != 0, reason="only root can mount, and make another's files")
# Root, bound by modes and owners like any account.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]


def shell(command, cwd):
    subprocess.run(command, shell=True, cwd=cwd, check=True)


@contextlib.contextmanager
def small_disk(folder, options="size=8m"):
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", folder], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@needs_root
@pytest.mark.parametrize(
    ("mess", "stays"),
    [
        ("mkdir -p out/deep; touch out/deep/x; chown -R nobody out", ["x"]),
        ("mkdir out; touch out/x; chown -R nobody out; chmod 0 out", ["x"]),
        ("chown nobody .", ["README"]),
        ("mkdir -p a/b/c; touch a/b/c/x; chmod 0 a/b/c a/b a src .git .", []),
    ],
)
async def test_a_restarted_worker_sets_aside_what_it_may_not_delete(machine, mess, stays):
    await machine.build(machine.host.change("a"))
    shell(mess, machine.workdir)
    commit = machine.host.change("b")
    command = [*UNPRIVILEGED, *await machine.command(commit)]
    subprocess.run(command, check=True)  # noqa: ASYNC221
    machine.require_exactly(machine.host.tree(commit))
    left = {path.name for path in machine.workdir.parent.glob("set-aside-*/**/*")}
    assert left >= set(stays) and "a.txt" not in left

    shell("chown -R root .", machine.workdir.parent)
    subprocess.run(command, check=True)  # noqa: ASYNC221
    assert not list(machine.workdir.parent.glob("set-aside-*"))


@needs_root
async def test_a_mount_in_the_checkout_is_set_aside_with_its_files(machine):
    await machine.build(machine.host.change("a"))
    (shared := machine.workdir.parent / "shared").mkdir()
    with small_disk(shared):
        (shared / "precious").touch()
        shell(f"mkdir -p out/mounted; mount --bind {shared} out/mounted", machine.workdir)
        try:
            machine.require_exactly(await machine.build(machine.host.change("b")))
            assert (shared / "precious").exists()
        finally:
            shell("umount */out/mounted", machine.workdir.parent)


async def test_leftovers_of_any_depth_go(machine):
    await machine.build(machine.host.change("a"))
    deep = "import os\nfor _ in range(4000): os.mkdir('d'); os.chdir('d')"
    subprocess.run(["python3", "-c", deep], cwd=machine.workdir, check=True)  # noqa: ASYNC221
    machine.require_exactly(await machine.build(machine.host.change("b")))
    assert not list(machine.workdir.parent.glob("set-aside-*"))


@needs_root
@pytest.mark.parametrize("fill", ["head -c 16M /dev/zero > big", "seq 2000 | xargs touch"])
async def test_a_job_that_fills_the_disk_gives_it_back(machine, tmp_path, fill):
    with small_disk(tmp_path / "disk", "size=8m,nr_inodes=1000") as disk:
        small = Machine(machine.network, disk)
        await small.build(machine.host.change("a"))
        shell(f"! ({fill}) 2>/dev/null", small.workdir)
        await small.workspace.after_job(failed=False)
        small.require_exactly(await small.build(machine.host.change("b")))

        shell(f"! ({fill}) 2>/dev/null", small.workdir)
        with pytest.raises(TreeFault, match="disk full"):
            await small.workspace.after_job(failed=True)


@needs_root
async def test_a_failure_on_a_disk_that_another_has_filled_blames_nobody(machine, tmp_path):
    with small_disk(tmp_path / "disk") as disk:
        small = Machine(machine.network, disk)
        await small.build(machine.host.change("a"))
        shell("! head -c 16M /dev/zero > big 2>/dev/null", disk)
        with pytest.raises(DiskFull):
            await small.workspace.after_job(failed=True)
        with pytest.raises(DiskFull):
            await small.build(machine.host.commit(machine.host.first, {"new": os.urandom(2**19).hex()}))


@needs_root
async def test_a_tree_that_does_not_fit_on_the_disk_blames_nobody(machine, tmp_path):
    with small_disk(tmp_path / "disk") as disk:
        small = Machine(machine.network, disk)
        with pytest.raises(MachineFault):
            await small.build(machine.host.commit(machine.host.first, {"large": "x" * 2**24}))
        small.require_exactly(await small.build(machine.host.change("a")))


@needs_root
@pytest.mark.parametrize("mess", ["chown nobody .", "chown -R nobody:nogroup .", "chgrp nogroup src"])
async def test_a_reused_checkout_keeps_no_owner_that_a_job_gave_it(machine, mess):
    await machine.build(machine.host.change("a"))
    shell(mess, machine.workdir)
    machine.require_exactly(await machine.build(machine.host.change("b")))
    found = (path.lstat() for path in (machine.workdir, *machine.workdir.rglob("*")))
    assert {(each.st_uid, each.st_gid) for each in found} == {(0, 0)}


async def test_a_reused_checkout_keeps_no_attribute_of_a_folder(machine):
    await machine.build(machine.host.change("a"))
    os.setxattr(machine.workdir / "src", "user.left", b"by a job")
    await machine.build(machine.host.change("b"))
    assert "user.left" not in os.listxattr(machine.workdir / "src")


async def test_nor_a_flag_or_a_time_in_the_future(machine):
    await machine.build(machine.host.change("a"))
    look = partial(subprocess.run, ["lsattr", "-d", "src"], cwd=machine.workdir, capture_output=True)
    before = look().stdout
    shell("chattr +Ad src; touch -d 2100-01-01 src", machine.workdir)
    await machine.build(machine.host.change("b"))
    assert look().stdout == before and (machine.workdir / "src").stat().st_mtime < time.time() + 60


@pytest.mark.parametrize("in_memory", [False, pytest.param(True, marks=needs_root)])
async def test_an_edit_through_a_mapping_does_not_reach_the_next_job(machine, tmp_path, in_memory):
    host = machine.host
    host.set_main(host.commit(host.first, {"data/limit": "100"}))
    with small_disk(tmp_path / "disk") if in_memory else contextlib.nullcontext(tmp_path / "disk") as disk:
        other = Machine(machine.network, disk)
        for _ in range(2):
            await other.build()
            await next_second()
        await other.build()
        with (other.workdir / "data/limit").open("r+b") as file, mmap.mmap(file.fileno(), 0) as page:
            assert page[:] == b"100"
            page[:] = b"999"
        # Within the second of a checkout, git would compare the contents itself.
        await next_second()
        with (other.workdir / "README").open() as kept:
            await other.build()
            assert os.fstat(kept.fileno()).st_nlink == 1
        assert (other.workdir / "data/limit").read_text() == "100"


@contextlib.contextmanager
def machine_on_small_disk(machine, folder, monkeypatch, size):
    """Its temporary folder is there too, so its jobs take turns with no other test's."""
    with small_disk(folder / "disk", f"size={size}") as disk:
        (disk / "tmp").mkdir()
        monkeypatch.setattr(tempfile, "tempdir", str(disk / "tmp"))
        yield Machine(machine.network, disk / "worker")


@needs_root
@pytest.mark.parametrize("ending", ["", "rm scratch", "rm scratch 2>&-"])
async def test_a_job_that_a_neighbour_left_no_room_runs_again_alone(machine, tmp_path, monkeypatch, ending):
    with machine_on_small_disk(machine, tmp_path, monkeypatch, "32m") as small:
        fill, quiet = "head -c 20M /dev/zero > scratch", "2>&-" if "2>&-" in ending else ""
        hold = f"{fill}; touch {tmp_path}/filled; until [ -e {tmp_path}/tried ]; do sleep 0.02; done"
        first = asyncio.create_task(Machine(machine.network, small.workdir.parents[1], "other").run(hold))
        await until((tmp_path / "filled").exists)
        second = f"{fill} {quiet}; status=$?; {ending or ':'}; touch {tmp_path}/tried; exit $status"
        verdict, output = await small.run(second)
        assert (await first)[0] == verdict == JobResult(True)
        assert "too little room" in output


@needs_root
async def test_a_job_that_runs_out_of_room_alone_has_not_failed_its_tests(machine, tmp_path, monkeypatch):
    with machine_on_small_disk(machine, tmp_path, monkeypatch, "8m") as small:
        with pytest.raises(TreeFault, match="disk full"):
            await small.run("head -c 64M /dev/zero > scratch; rm scratch; exit 1")
        assert (await small.run("exit 1"))[0] == JobResult(False)


@needs_root
async def test_a_handled_want_of_room_excuses_no_failure_on_a_tight_disk(tmp_path):
    with small_disk(tmp_path / "disk") as disk:
        verdict, _ = await run_to_the_end(shell_runner(disk, "echo x 2>&- >/dev/full; exit 1"))
        assert verdict == JobResult(False)


@needs_root
@pytest.mark.parametrize(
    ("attempt", "fault"), [(PATIENT_ATTEMPTS - 1, DiskFull), (PATIENT_ATTEMPTS, TreeFault)]
)
async def test_a_disk_that_others_have_mostly_taken_counts_against_a_job_only_in_the_end(
    machine, tmp_path, monkeypatch, attempt, fault
):
    with small_disk(tmp_path / "tmp") as disk:
        monkeypatch.setattr(tempfile, "tempdir", str(disk))
        shell("fallocate -l 6M old", disk)
        command = f"head -c 3M /dev/zero > {disk}/new; rm {disk}/new; exit 1"
        with pytest.raises(fault, match="disk full"):
            await Machine(machine.network, tmp_path / "other").run(command, attempt=attempt, sealed=False)


@needs_root
async def test_a_full_disk_is_freed_though_the_log_is_on_it(machine, tmp_path, monkeypatch):
    with machine_on_small_disk(machine, tmp_path, monkeypatch, "8m") as small:
        await small.build()
        shell("! head -c 64M /dev/zero > big 2>&-", small.workdir)
        write = partial((small.workdir.parent / "log").write_text, "x" * 2**16)
        monkeypatch.setattr(workspace, "log", SimpleNamespace(warning=lambda *_, **__: write()))
        assert await small.workspace.make_room()
        assert not small.workdir.exists()


@needs_root
async def test_a_restarted_worker_frees_what_its_last_job_filled(machine, tmp_path, monkeypatch):
    with machine_on_small_disk(machine, tmp_path, monkeypatch, "8m") as small:
        await small.build()
        (slot := Slot(small.workdir, None)).enter()
        shell("! head -c 64M /dev/zero > big 2>&-", slot.checkout)
        # As at the worker's death.
        os.close(slot._lock)
        small.restart()
        await small.workspace.make_room()
        assert not slot.checkout.exists()


@needs_root
async def test_a_cache_that_has_filled_the_disk_is_emptied(machine, tmp_path, monkeypatch):
    with machine_on_small_disk(machine, tmp_path, monkeypatch, "4m") as small:
        for _ in range(10):
            commit = machine.host.commit(machine.host.first, {"asset": os.urandom(2**19).hex()})
            await machine.network.elect()
            [ticket] = await machine.network.chain(commit)
            supply = Supply(ticket, lambda fetch: fetch(machine.network.cell_url))
            await small.workspace.fetch(supply)
            await small.check_out(supply)


async def test_a_cache_does_not_keep_every_tree_that_main_has_had(machine, monkeypatch):
    monkeypatch.setattr(repository, "SPARE_ROOT_BYTES", 0)
    host, main = machine.host, machine.host.first
    for _ in range(8):
        host.set_main(main := host.commit(main, {"asset": os.urandom(2**16).hex()}))
        await machine.network.elect()
        machine.require_exactly(await machine.build())
    assert sum(path.stat().st_size for path in machine.cache.git_dir.glob("objects/pack/roots.*")) < 5 * 2**16


@needs_root
@pytest.mark.parametrize("name", [".cache", "any cache"])
async def test_a_full_cache_disk_fails_no_job_that_needs_it_and_hides_no_other_failure(
    machine, tmp_path, monkeypatch, name
):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    with small_disk(tmp_path / "home" / name) as disk:
        shell("! head -c 64M /dev/zero > old 2>&-", disk)
        other = Machine(machine.network, tmp_path / "other")
        # As the machine's own, so that a job's copy of the home does not stand in for it.
        isolation = Isolation(show=(disk,))
        with pytest.raises(DiskFull, match="is full"):
            await other.run(f"head -c 1M /dev/zero > '{disk}/new'", isolation=isolation)
        assert await other.run("false", isolation=isolation) == (JobResult(False), "")


@needs_root
@pytest.mark.parametrize(
    ("left", "command"),
    [
        (0, "exit 1"),
        (512, "echo 'database or disk is full'; exit 1"),
        (512, "head -c 64M /dev/zero > $DISK/scratch 2>&-; exit 1"),
    ],
)
async def test_a_temporary_folder_that_was_short_before_a_job_fails_no_change(
    machine, tmp_path, monkeypatch, left, command
):
    with small_disk(tmp_path / "tmp") as disk:
        monkeypatch.setattr(tempfile, "tempdir", str(disk))
        shell(f"fallocate -l {8192 - left - 32}k old", disk)
        with pytest.raises(DiskFull, match=f"{disk} is full"):
            await Machine(machine.network, tmp_path / "other").run(f"DISK={disk}; {command}", sealed=False)


@needs_root
async def test_the_machines_full_temporary_folder_is_nothing_to_a_sealed_job(machine, tmp_path, monkeypatch):
    with small_disk(tmp_path / "tmp") as disk:
        monkeypatch.setattr(tempfile, "tempdir", str(disk))
        shell(f"fallocate -l {8192 - 32}k old", disk)
        other = Machine(machine.network, tmp_path / "other")
        assert await other.run(f"head -c 1M /dev/zero > {disk}/new") == (JobResult(True), "")
        assert await other.run("false") == (JobResult(False), "")


@needs_root
@pytest.mark.parametrize(("left", "excused"), [(512, room.DOUBTFUL_ATTEMPTS), (0, PATIENT_ATTEMPTS - 1)])
async def test_a_disk_that_the_job_does_not_use_excuses_only_so_many_failures(
    machine, tmp_path, monkeypatch, left, excused
):
    command = "echo handled: No space left on device; false"
    with small_disk(tmp_path / "keys") as disk:
        shell(f"fallocate -l {8192 - left - 32}k old", disk)
        # Other tests have full disks too.
        monkeypatch.setattr(room, "_short_disks", lambda _: [disk])
        with pytest.raises(DiskFull, match="keys is full"):
            await machine.run(command, attempt=excused)
        assert (await machine.run(command, attempt=excused + 1))[0] == JobResult(False)


async def test_a_tests_name_is_no_complaint_about_a_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(room, "_short_disks", lambda _: [tmp_path])
    (watch := room.RoomWatch(tmp_path, tmp_path, tmp_path)).printed(b"test_enospc[disk full] PASSED")
    assert not await watch.other_full_disk(1)


async def test_the_words_alone_do_not_have_a_job_run_again(tmp_path, monkeypatch):
    monkeypatch.setattr(room, "free_bytes", lambda _: 2**40)
    (watch := room.RoomWatch(tmp_path, tmp_path, tmp_path)).printed(
        b"test_write[No space left on device] PASSED"
    )
    watch.poll()
    assert not watch.may_have_run_out
