"""A machine that shuts down signals its processes in any order. None gives a result or blames a tree."""

import asyncio
import contextlib
import signal

import psutil
import pytest

from tests.pool.rig import HELD_JOB, alive, until

TRAPS = {"dies of it": "", "fails": "trap 'exit 1' TERM\n", "exits with 0": "trap 'exit 0' TERM\n"}


async def run_one(rig, trap=""):
    """Returns the worker, its reaper, and the rest of its family."""
    await rig.up(each=1, shards=1, command=trap + HELD_JOB.format(marks=rig.marks))
    await rig.run(1)
    worker = psutil.Process(rig.processes["m0-0"].pid)
    (reaper,) = (each for each in worker.children() if each.cmdline()[-1].endswith("reaper.py"))
    return worker, reaper, reaper.children(recursive=True)


def send(number, *processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


async def outcome(rig):
    await until(lambda: rig.heard.lost or rig.heard.outcomes(1))
    return rig.heard.outcomes(1) or rig.heard.aborted or rig.heard.lost[1]


@pytest.mark.parametrize("job", TRAPS)
async def test_a_signal_to_every_process_loses_the_shard(rig, job):
    worker, reaper, rest = await run_one(rig, TRAPS[job])
    # As systemd does at the end of a shutdown.
    for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
        send(number, *rest, reaper, worker)
    assert await outcome(rig) == ("worker m0-0 was shut down", None)


@pytest.mark.parametrize("first", ["the job", "the reaper"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
async def test_what_dies_before_its_worker_neither_fails_nor_aborts(rig, first, number):
    worker, reaper, rest = await run_one(rig)
    (job,) = rig.pids(1)
    send(number, *rest if first == "the job" else [reaper])
    await until(lambda: not alive(job))
    # Time enough for a result to get out.
    await asyncio.sleep(0.3)
    send(number, worker)
    _, machine = await outcome(rig)
    assert machine == (None if number == signal.SIGTERM else "m0")


async def test_nor_does_a_job_whose_network_dies_first(rig):
    worker, reaper, rest = await run_one(rig)
    (job,), (keeper,) = rig.pids(1), [each for each in rest if each.cmdline() == reaper.cmdline()]
    send(signal.SIGKILL, keeper)
    await until(lambda: not alive(keeper.pid))
    send(signal.SIGKILL, *rest)
    await until(lambda: not alive(job))
    # Time enough for a result to get out.
    await asyncio.sleep(0.3)
    send(signal.SIGKILL, worker)
    await outcome(rig)
    assert rig.heard.lost and not rig.heard.aborted


async def test_a_job_that_is_signalled_on_a_machine_that_stays_has_failed(rig):
    _, reaper, rest = await run_one(rig)
    # The keeper of the job's network is a copy of the reaper, and no part of the job.
    send(signal.SIGTERM, *(each for each in rest if each.cmdline() != reaper.cmdline()))
    assert await outcome(rig) == ["failed"]


async def test_a_job_that_alone_is_signalled_and_exits_with_0_has_not_passed(rig):
    await run_one(rig, TRAPS["exits with 0"])
    (test,) = map(psutil.Process, rig.pids(1))
    send(signal.SIGTERM, test.parent(), test)
    assert await outcome(rig) != ["passed"]


@pytest.mark.parametrize(
    ("end", "expected"),
    [
        ("the job passes", ["passed"]),
        ("the job fails", ("worker m0-0 was shut down", None)),
        ("the power goes", ("worker m0-0 was shut down", None)),
    ],
)
async def test_after_notice_only_a_pass_counts(rig, end, expected):
    worker, reaper, rest = await run_one(rig)
    send(signal.SIGTERM, worker)
    await until(lambda: rig.pool._roster.workers["m0-0"].report.leaving)
    if end == "the power goes":
        send(signal.SIGKILL, worker, reaper, *rest)
    else:
        rig.end(1, status=int(end == "the job fails"))
    assert await outcome(rig) == expected
