"""The shell runner with real processes. The checkout is a plain directory: its own tests cover it."""

import asyncio
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pytest

from tests.pool.pids import NAME_SELF, pids_in
from tests.pool.rig import alive, until
from tests.worker.jobs import run, shell_runner, start
from tollgate.base.errors import TollgateError
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.reaper import reaper
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.shell import process, runner

# A child that ignores SIGTERM, and a daemon in a session of its own whose parent has gone.
BROOD = f"""
sh -c 'trap "" TERM; {NAME_SELF} >> $OUTSIDE/pids; exec sleep 600' &
(setsid sh -c '{NAME_SELF} >> $OUTSIDE/pids; exec sleep 600' &)
until [ "$(cat $OUTSIDE/pids | wc -l)" = 2 ]; do sleep 0.02; done
{NAME_SELF} > $OUTSIDE/shell
"""


@pytest.fixture(params=[True, False], ids=["isolated", "not isolated"])
def isolation(request):
    return Isolation(enabled=request.param)


async def reaper_of(folder):
    (job,) = await until(lambda: (folder / "shell").exists() and pids_in(folder / "shell"))
    return next(each.pid for each in psutil.Process(job).parents() if reaper.__file__ in each.cmdline())


def worker_process(folder, command, isolation):
    script = (
        "import asyncio, pathlib, sys; from tests.worker.jobs import Isolation, start\n"
        f"async def main(): await start(pathlib.Path(sys.argv[1]), sys.argv[2], {isolation})[0]\n"
        "asyncio.run(main())"
    )
    return psutil.Popen([sys.executable, "-c", script, folder, command], cwd=Path(__file__).parents[2])


def survivors(folder):
    pids = pids_in(folder / "pids")
    assert len(pids) == 2
    return list(filter(alive, pids))


@pytest.mark.parametrize("command", ["exit 1", "exit 4", "no-such-command", "kill -9 $$", "kill 0"])
async def test_any_ending_but_status_zero_is_a_failure(tmp_path, isolation, command):
    assert await start(tmp_path, command, isolation)[0] == JobResult(False)


@pytest.mark.parametrize(
    ("command", "has_passed"),
    [("false\necho next", False), ("false; echo next", False), ("set +e\nfalse\necho next", True)],
)
async def test_any_line_can_fail_a_job(machine, command, has_passed):
    assert await machine.run(command, first="") == (JobResult(has_passed), "next\n" * has_passed)


async def test_a_job_is_told_its_shard_and_none_of_the_gates_secrets(tmp_path, isolation, monkeypatch):
    for name in ("TOLLGATE_TOKEN", "GIT_ASKPASS", "SSH_AUTH_SOCK"):
        monkeypatch.setenv(name, "hush")
    monkeypatch.setenv("TOOLCHAIN", "kept")
    job, output = start(tmp_path, "cat; env >&2", isolation)
    assert await job == JobResult(True)
    wanted = {
        "TOLLGATE_BUILD=7",
        "TOLLGATE_TREE=abc",
        "TOLLGATE_SHARD=2",
        "TOLLGATE_SHARDS=3",
        "TOOLCHAIN=kept",
    }
    assert wanted <= set(output.decode().splitlines())
    assert b"hush" not in output


async def test_a_job_that_passes_leaves_no_process_behind(tmp_path, isolation):
    assert await start(tmp_path, BROOD, isolation)[0] == JobResult(True)
    assert not survivors(tmp_path)


async def test_a_cancelled_job_is_gone_by_the_time_the_runner_returns(tmp_path, isolation):
    job, _ = start(tmp_path, BROOD + "sleep 600", isolation)
    await reaper_of(tmp_path)
    while not job.done():
        job.cancel()
        await asyncio.sleep(0)
    assert job.cancelled()
    assert not survivors(tmp_path)


def holding_a_lock(folder, starter=""):
    """A job whose script clears up on SIGTERM. That outlasts the job's own shell, and needs the reaper."""
    (folder / "script").write_text(f"""
        clear_up() {{
            echo "FAILED clearing up"
            while kill -0 $daemon; do sleep 0.02; done
            {sys.executable} -S -c 'import socket; socket.socket().bind(("127.0.0.1", 0))' &&
                rmdir $OUTSIDE/lock
            exit 0
        }}
        trap clear_up TERM
        daemon=$(setsid sleep 600 >/dev/null & echo $!)
        mkdir $OUTSIDE/lock
        sh -c '{NAME_SELF} > $OUTSIDE/shell; exec sleep 600'
    """)
    return f"{starter} sh $OUTSIDE/script; true"


async def test_a_process_that_could_turn_sigterm_into_a_pass_is_noticed(tmp_path, isolation):
    plain = shell_runner(tmp_path, "sleep 0.3", isolation)
    assert await run(plain, len) == JobResult(True) and not plain.catches_sigterm()
    inner = "trap exit TERM; until [ -e $OUTSIDE/end ]; do sleep 0.02; done"
    catching = shell_runner(tmp_path, f"sleep 0.3; setsid --wait sh -c '{inner}'; true", isolation)
    job = asyncio.create_task(run(catching, len))
    await until(catching.catches_sigterm)
    (tmp_path / "end").touch()
    assert await job == JobResult(True) and catching.catches_sigterm()


@pytest.mark.parametrize("starter", ["", "setsid --wait"])
async def test_a_cancelled_job_may_give_back_its_lock(tmp_path, isolation, starter):
    shell = shell_runner(
        tmp_path, holding_a_lock(tmp_path, starter), isolation, test_pattern="^FAILED (?P<test>.+)"
    )
    output, reported = bytearray(), []
    shell.report_failure = reported.append
    job = asyncio.create_task(run(shell, output.extend))
    await reaper_of(tmp_path)
    job.cancel()
    with pytest.raises(asyncio.CancelledError):
        await job
    assert not (tmp_path / "lock").exists()
    assert b"FAILED clearing up" in output and not reported


async def test_a_dead_workers_job_may_give_back_its_lock(tmp_path, isolation):
    with worker_process(tmp_path, holding_a_lock(tmp_path), isolation) as worker:
        await reaper_of(tmp_path)
        worker.kill()
    await until(lambda: not (tmp_path / "lock").exists())


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
async def test_a_job_whose_reaper_is_stopped_is_killed_and_has_no_verdict(tmp_path, isolation, number):
    job, _ = start(tmp_path, BROOD + "sleep 600", isolation)
    psutil.Process(await reaper_of(tmp_path)).send_signal(number)
    if number == signal.SIGSTOP:
        job.cancel()
    with pytest.raises(asyncio.CancelledError if number == signal.SIGSTOP else TollgateError):
        await job
    assert not survivors(tmp_path)


async def test_so_is_a_process_of_it_that_has_cleared_its_variables(tmp_path):
    command = "env -i setsid sh -c 'echo $$ $0; exec sleep 600' $PPID & wait"
    job, output = start(tmp_path, command, Isolation(enabled=False))
    await until(lambda: output.endswith(b"\n"))
    stray, its_reaper = map(int, output.split())
    psutil.Process(its_reaper).kill()
    with pytest.raises(TollgateError):
        await job
    await until(lambda: not alive(stray))


async def test_an_orphan_that_succeeds_does_not_pass_the_job(tmp_path, isolation):
    assert await start(tmp_path, "(sleep 0.05 &); sleep 0.3; exit 1", isolation)[0] == JobResult(False)


async def test_a_job_outlasts_a_lease_but_not_a_frozen_worker(tmp_path, isolation):
    job, _ = start(tmp_path, BROOD + "sleep 600", isolation, lease=1)
    await until((tmp_path / "shell").exists)
    await asyncio.sleep(1.5)
    # A scan of a busy machine's processes must not hold up the heartbeats.
    assert len(await asyncio.to_thread(survivors, tmp_path)) == 2
    time.sleep(2)  # noqa: ASYNC251
    with pytest.raises(TollgateError, match="froze"):
        await asyncio.wait_for(job, 10)
    assert not survivors(tmp_path)


@pytest.mark.parametrize("reaper_too", [False, True])
async def test_a_dead_workers_job_is_gone_before_the_next_checkout(
    tmp_path, monkeypatch, isolation, reaper_too
):
    with worker_process(tmp_path, BROOD + "sleep 600", isolation) as worker:
        its_reaper = psutil.Process(await reaper_of(tmp_path))
        worker.suspend()
        if reaper_too:
            its_reaper.kill()
        worker.kill()
    if reaper_too and not isolation.enabled:
        assert survivors(tmp_path)
        monkeypatch.setattr(Workspace, "check_out", lambda *_: asyncio.sleep(0))
        monkeypatch.setattr(Workspace, "base", "def")
        await shell_runner(tmp_path, "true", isolation).prepare()
    await until(lambda: not survivors(tmp_path), 10)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose a process's id")
def test_a_stray_is_killed_though_it_has_the_id_of_an_earlier_process():
    script = """import os, pathlib, psutil, subprocess
from tollgate.worker.shell.runner import MARK, kill_strays
with subprocess.Popen(["sleep", "0.1"]) as earlier:
    list(psutil.process_iter())
pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(earlier.pid - 1))
command = ["/bin/sh", "-c", "echo; read line"]
stray = subprocess.Popen(command, env={MARK: "/worker"}, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
stray.stdout.readline()
kill_strays(pathlib.Path("/worker"))
stray.communicate()
print(stray.pid == earlier.pid, stray.returncode)"""
    command = ["unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", script]
    assert subprocess.check_output(command) == b"True -9\n"


async def test_a_reaper_serves_the_next_job_with_nothing_of_the_last(tmp_path, monkeypatch):
    seen = []
    for name in ("first", "second", "third"):
        (tmp_path / name).mkdir()
        with monkeypatch.context() as patch:
            patch.setenv(name, "set " * 30_000)
            command = "echo $PPID ${PWD%/*/*} ${#first} $(ls /proc/$$/fd)"
            job, output = start(tmp_path / name, command, Isolation(enabled=False))
            assert await job == JobResult(True)
        seen.append(output.decode().split())
        if name == "second":
            psutil.Process(int(seen[-1][0])).kill()
            await until(lambda: not alive(int(seen[-1][0])))
    first, second, third = seen
    assert first[0] == second[0] != third[0]
    assert (first[2], second[1:3]) == ("120000", [str(tmp_path / "second"), "0"])
    assert set(second[3:]) <= {"0", "1", "2", "3"}


async def test_a_line_that_matches_the_pattern_fails_the_shard_at_once_and_names_the_test(
    tmp_path, isolation
):
    job, _ = start(
        tmp_path, BROOD + "echo FAILED a/b; sleep 600", isolation, failure_pattern=r"^FAILED (?P<test>\S+)"
    )
    assert await job == JobResult(False, "a/b")
    assert not survivors(tmp_path)


async def test_the_pattern_outranks_exit_status_zero(tmp_path):
    assert await start(tmp_path, "printf FAILED", failure_pattern="FAILED")[0] == JobResult(False)


async def test_a_junit_report_names_the_failed_test(tmp_path):
    command = """echo '<testcase name="sum"><error/></testcase>' > report.xml; exit 1"""
    assert await start(tmp_path, command, junit="**/*.xml")[0] == JobResult(False, "sum")


async def test_all_of_a_large_output_is_read(tmp_path):
    job, output = start(tmp_path, "head -c 20000000 /dev/zero", failure_pattern="FAILED")
    assert await job == JobResult(True)
    assert len(output) == 20_000_000


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
async def test_a_job_user_cannot_read_the_workers_files(isolation):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        (folder / "token").touch(mode=0o600)
        job, output = start(
            folder, "id -un; ! cat $OUTSIDE/token 2>&-", Isolation(enabled=isolation.enabled, user="nobody")
        )
        assert await job == JobResult(True)
        assert output == b"nobody\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
async def test_a_job_user_reaches_its_checkout_and_the_cache_by_their_full_paths():
    """Git does, and they lie deep in a hidden folder."""
    with tempfile.TemporaryDirectory() as name:
        gate = Path(name)
        gate.chmod(0o755)
        (gate / "nodes/worker/cache").mkdir(parents=True)
        command = f'ls "$PWD" {gate}/nodes/worker/cache'
        job, output = start(gate / "nodes", command, Isolation(user="nobody", hide=(gate,)))
        assert await job == JobResult(True), output


async def test_a_slow_pattern_neither_blocks_the_worker_nor_misses_the_last_line(tmp_path):
    command = f"yes {'a' * 40}b | head -4500; echo aa"
    job, output = start(tmp_path, command, failure_pattern=r"^(?P<test>(a|aa)+)$")
    longest = 0.0
    while not job.done():
        began = time.thread_time()
        await asyncio.wait([job], timeout=0.01)
        longest = max(longest, time.thread_time() - began)
    assert job.result() == JobResult(False, "aa") and b"\naa\n" in output
    assert longest < 2


async def test_a_failure_in_the_last_line_counts_however_slowly_the_output_is_read(tmp_path, monkeypatch):
    monkeypatch.setattr(runner, "DRAIN_SECONDS", 0.1)
    feed = runner.FailureWatch.feed
    monkeypatch.setattr(runner.FailureWatch, "feed", lambda *given: time.sleep(0.03) or feed(*given))
    job, output = start(tmp_path, "yes | head -c 100000; echo FAILED", failure_pattern="^FAILED")
    assert await job == JobResult(False)
    assert output.endswith(b"FAILED\n")


async def test_a_junit_pattern_that_names_no_file_leaves_the_failure_nameless(tmp_path):
    assert await start(tmp_path, "false", junit=".")[0] == JobResult(False)


@pytest.mark.parametrize(("given", "seen"), [(None, b"true\n"), ("woodpecker", b"woodpecker\n")])
async def test_a_job_is_told_that_it_is_ci(tmp_path, monkeypatch, given, seen):
    monkeypatch.setenv("CI", given) if given else monkeypatch.delenv("CI", raising=False)
    job, output = start(tmp_path, "echo $CI")
    assert (await job, output) == (JobResult(True), seen)


async def test_a_job_runs_under_a_python_that_was_built_for_an_old_c_library(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    monkeypatch.setattr("tollgate.worker.shell.process._idle", [])
    assert await start(tmp_path, "true")[0] == JobResult(True)


@pytest.mark.parametrize("is_idle", [True, False])
async def test_a_frozen_reaper_is_replaced_and_its_job_has_no_verdict(tmp_path, monkeypatch, is_idle):
    job, _ = start(
        tmp_path, BROOD + "until test -e $OUTSIDE/end; do sleep 0.02; done", lease=60 if is_idle else 5
    )
    frozen = psutil.Process(await reaper_of(tmp_path))
    if is_idle:
        (tmp_path / "end").touch()
        await job
    frozen.suspend()
    with monkeypatch.context() as patch:
        patch.setattr(process, "FROZEN_SECONDS", 0)
        with pytest.raises(TollgateError, match="froze"):
            await (start(tmp_path, "true", lease=5)[0] if is_idle else job)
    assert not (alive(frozen.pid) or survivors(tmp_path))
    assert await start(tmp_path, "true")[0] == JobResult(True)
