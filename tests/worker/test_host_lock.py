"""A job that is not sealed runs alone on its host, whoever runs the others."""

import asyncio
import os
import subprocess
import sys
import time

import pytest

from tests.pool.rig import until
from tests.worker.jobs import run, shell_runner, start
from tests.worker.test_leftovers import needs_root
from tollgate.base.errors import TollgateError
from tollgate.worker.reaper import host_lock
from tollgate.worker.reaper.host_lock import HOST_LOCK_VARIABLE, HostLock, host_id, lock_path
from tollgate.worker.runner import Disturbed, JobResult
from tollgate.worker.sandbox.isolation import Isolation

NOT_SEALED = {
    "by its key": {"sealed": False},
    "for want of isolation": {"isolation": Isolation(enabled=False)},
}


@pytest.fixture
def ask():
    locks = []

    def new():
        # Turns go by the microsecond.
        time.sleep(1e-5)
        locks.append(HostLock(lock_path()))
        return locks[-1]

    yield new
    for lock in locks:
        lock.close()


@pytest.mark.parametrize(("first", "second"), [(True, True), (True, False), (False, True), (False, False)])
@pytest.mark.parametrize("asked_earlier", [False, True])
def test_only_sealed_jobs_run_side_by_side(ask, first, second, asked_earlier):
    running, other = (ask(), ask())[:: -1 if asked_earlier else 1]
    assert running.try_turn(alone=first)
    assert other.try_turn(alone=second) == (not first and not second)


@pytest.mark.parametrize(("second", "third"), [(True, True), (True, False), (False, True)])
def test_jobs_get_the_host_in_the_order_in_which_they_asked(ask, second, third):
    running, earlier, later = ask(), ask(), ask()
    assert running.try_turn(alone=True) and not earlier.try_turn(alone=second)
    front = later.first_in_line()
    running.close()
    assert later.first_in_line() not in (front, None)
    assert not later.try_turn(alone=third) and earlier.try_turn(alone=second)
    earlier.close()
    assert later.try_turn(alone=third)


@needs_root
def test_another_account_with_other_folders_waits_at_the_same_lock(ask, monkeypatch):
    lock_path().chmod(0o755)
    assert ask().try_turn(alone=True)
    script = f"""import os
from {host_lock.__name__} import *
os.chdir(lock_path()); os.setuid(65534); print(HostLock(Path()).try_turn(alone=False))"""
    assert subprocess.check_output([sys.executable, "-c", script]) == b"False\n"
    own = host_id(lock_path())
    monkeypatch.delenv(HOST_LOCK_VARIABLE)
    assert (str(lock_path()), host_id(lock_path()) != own) == (os.sep, True)


@pytest.mark.parametrize("how", NOT_SEALED.values(), ids=NOT_SEALED)
async def test_a_job_that_is_not_sealed_waits_for_a_sealed_one_and_keeps_the_next_out(tmp_path, ask, how):
    neighbour = ask()
    assert neighbour.try_turn(alone=False)
    job, output = start(tmp_path, "echo up; sleep 600", **how)
    await until(neighbour.first_in_line)
    assert not output
    neighbour.close()
    await until(lambda: output)
    newcomer = ask()
    assert not newcomer.try_turn(alone=False)
    job.cancel()
    await until(lambda: newcomer.try_turn(alone=False))


async def test_a_sealed_job_runs_beside_another(tmp_path, ask):
    assert ask().try_turn(alone=False)
    assert await start(tmp_path, "true")[0] == JobResult(True)


@pytest.mark.parametrize("is_running", [False, True])
async def test_a_frozen_worker_does_not_keep_its_turn(tmp_path, ask, is_running):
    runner = shell_runner(tmp_path / "job", "echo; sleep 600", lease=3, sealed=False)
    async with runner.turn():
        if is_running:
            job = asyncio.create_task(runner.run((output := bytearray()).extend))
            await until(lambda: output)
        another, give_up_at = ask(), time.monotonic() + 60
        # This loop is the freeze.
        while not another.try_turn(alone=False):
            assert time.monotonic() < give_up_at
            time.sleep(0.05)  # noqa: ASYNC251
        with pytest.raises(TollgateError, match="froze"):
            await (job if is_running else runner.run(bytearray().extend))


async def test_a_turn_lasts_until_what_the_job_left_has_been_deleted(tmp_path, ask):
    runner = shell_runner(tmp_path / "job", "true")
    async with runner.turn():
        await runner.run(bytearray().extend)
        alone = ask()
        assert not alone.try_turn(alone=True)
    await until(lambda: alone.try_turn(alone=True))


async def test_a_job_that_fails_while_memory_runs_out_runs_again_alone(tmp_path, monkeypatch):
    (counters := tmp_path / "vmstat").write_text("oom_kill 7\n")
    monkeypatch.setattr("tollgate.worker.shell.shortages.KERNEL_COUNTERS", counters)
    runner, output = shell_runner(tmp_path / "job", "echo killed; exit 137"), bytearray()

    def count_a_kill(data):
        output.extend(data)
        counters.write_text(f"oom_kill {7 + len(output)}\n")

    with pytest.raises(Disturbed, match="ran out of memory"):
        await run(runner, count_a_kill)
    assert await run(runner, count_a_kill) == JobResult(False)
