"""Shards that take their tests from one queue skip none, however often they are started."""

import pytest
from yarl import URL

from tests.pool.listener import Recorder
from tests.pool.rig import until
from tollgate.local.ports import reserve_url

BY_BUILD = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="see docs/known-issues.md")


@pytest.mark.parametrize("name", ["TOLLGATE_RUN", pytest.param("TOLLGATE_BUILD", marks=BY_BUILD)])
async def test_a_build_that_starts_twice_skips_no_test_of_a_shared_queue(rig, name):
    """The queue holds one failing test, and a shard takes it by making a folder."""
    test = f"until [ -e {rig.marks}/go ]; do sleep 0.1; done; exit 1"
    await rig.up(command=f"if mkdir {rig.marks}/taken-${name}; then {test}; fi")
    rig.pause("m0-1")
    rig.dispatch(1)
    await until(lambda: any(rig.marks.glob("taken-*")))
    await until(lambda: rig.histories()["m0-0"][-1]["event"] == "end")
    (rig.marks / "go").touch()
    rig.kill("m0-1")
    rig.start("m0-1")
    await until(lambda: len(rig.heard.outcomes(1)) == 2)
    if "failed" not in rig.heard.outcomes(1):
        pytest.fail("both shards passed")


async def test_a_shard_that_its_worker_starts_again_skips_no_test_of_a_shared_queue(rig):
    """The failing test is stopped, because it wants the port that the other shard has."""
    bind = f"import socket; s = socket.create_server(('127.0.0.1', {URL(reserve_url()).port}))"
    hold = "import os; os.system('touch bound; until [ -e go ]; do sleep 0.1; done')"
    await rig.up(
        command=f"""cd {rig.marks}
        if mkdir taken-$TOLLGATE_RUN; then
            until [ -e bound ]; do sleep 0.1; done; python3 -c "{bind}"; exit 1
        fi
        python3 -c "{bind}; {hold}" """
    )
    rig.dispatch(1)
    await until(lambda: 1 in rig.heard.started)
    await until(lambda: (rig.marks / "bound").exists())
    files = (rig.folder / "cell0").rglob
    await until(lambda: any(each.is_file() and b"starts again" in each.read_bytes() for each in files("*")))
    (rig.marks / "go").touch()
    await until(lambda: len(rig.heard.outcomes(1)) == 2)
    assert "failed" in rig.heard.outcomes(1)


async def test_a_gate_that_is_set_up_afresh_repeats_no_run(rig):
    await rig.up(shards=1, command=f"mkdir -p {rig.marks}/run-$TOLLGATE_RUN")
    for planned_at in (1000.0, 2000.0):
        rig.epoch, rig.heard = 0, Recorder()
        await rig.lead()
        await until(lambda: rig.pool.live == 2 and rig.pool.busy == 0)
        rig.dispatch(1, planned_at)
        await until(lambda: rig.heard.outcomes(1))
    assert len(list(rig.marks.glob("run-*"))) == 2
