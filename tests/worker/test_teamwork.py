"""Shards that write in the home take turns at a machine, unless main shows that they wait for each other."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from tests.pool.rig import until
from tests.worker.jobs import run, shell_runner
from tests.worker.test_neighbours import home, own_turns  # noqa: F401
from tollgate.pool.precautions import KEPT_SECONDS, Precautions
from tollgate.protocol.messages import SHARDS_WAIT
from tollgate.worker.runner import Disturbed, Verdict
from tollgate.worker.sandbox.claims import MACHINE, Claims, name_of
from tollgate.worker.sandbox.sandbox import claims_file
from tollgate.worker.shell.runner import ShellRunner

pytestmark = pytest.mark.usefixtures("home")


def shard(folder, command, kind, precautions):
    made = shell_runner(folder, f"flock ~/.tool true; {command}", kind=kind)
    given = replace(made.assignment, run="one", precautions=precautions)
    return ShellRunner(given, made.workspace, made.sandbox)


async def build(folder, leader, passes, kind="main"):
    """Returns whether a second shard got in, and the first one's result. `passes` is told the former."""
    (answer := folder / "answer").unlink(missing_ok=True)
    command = f"echo; until [ -s {answer} ]; do sleep 0.02; done; grep True {answer}"
    runner, output = shard(folder, command, kind, (str(MACHINE), *leader.of("job", kind))), bytearray()
    job = asyncio.create_task(run(runner, output.extend))
    await until(lambda: output)
    with contextlib.closing(Claims(claims_file(), name_of(b"one"))) as second:
        answer.write_text(str(passes(together := second.take_turn([MACHINE]))))
        try:
            return together, (await job).passed
        except Disturbed as lost:
            leader.learn("job", kind, lost.lacked, 0)
            return together, "lost"


async def test_shards_that_pass_only_together_leave_main_green(tmp_path):
    leader = Precautions()
    builds = [await build(tmp_path, leader, bool) for _ in range(4)]
    assert builds == [(False, "lost"), (True, "lost"), (False, "lost"), (True, True)]
    leader.forget_old(2 * KEPT_SECONDS)
    assert await build(tmp_path, leader, bool, "chain") == (True, True)


@pytest.mark.parametrize("outage", [1, 2, 3])
async def test_one_outage_does_not_make_them_run_together(tmp_path, outage):
    leader = Precautions()
    builds = [await build(tmp_path, leader, lambda _, n=n: n >= outage) for n in range(4)]
    assert builds[2:] == [(False, outage < 3), (False, True)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="main gets one trial")
async def test_a_flake_in_the_trial_does_not_keep_them_apart(tmp_path):
    leader = Precautions()
    builds = [await build(tmp_path, leader, passes) for passes in (bool, lambda _: False, bool)]
    assert (False, False) not in builds


async def test_a_changes_failure_begins_no_trial_nor_does_any_after_a_pass_in_turn(tmp_path):
    leader = Precautions()
    assert await build(tmp_path, leader, bool, "chain") == (False, False)
    assert await build(tmp_path, leader, lambda _: True, "chain") == (False, True)
    assert await build(tmp_path, leader, bool) == (False, False)


async def test_shards_that_run_together_keep_other_builds_out_until_the_last_has_ended(tmp_path):
    def begin(name, awaited):
        command = f"cd {tmp_path}; touch {name}.up; until [ -e {awaited} ]; do sleep 0.02; done"
        return asyncio.create_task(run(shard(tmp_path / name, command, "chain", (SHARDS_WAIT,)), len))

    first = begin("a", "b.up")
    await until((tmp_path / "a.up").exists)
    second = begin("b", "go")
    assert await first == Verdict(True)
    for needs in ([], [MACHINE]):
        with contextlib.closing(Claims(claims_file())) as another:
            assert not another.take_turn(needs)
    (tmp_path / "go").touch()
    assert await second == Verdict(True)
