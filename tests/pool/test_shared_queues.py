"""Shards that take their tests from one queue skip none, however often they are started."""

from tests.pool.listener import Recorder
from tests.pool.rig import until


async def test_a_build_whose_offer_fails_is_lost_and_never_starts_twice(rig):
    """The queue holds one failing test, and a shard takes it by making a folder."""
    test = f"until [ -e {rig.marks}/go ]; do sleep 0.1; done; exit 1"
    await rig.up(command=f"if mkdir {rig.marks}/taken-$TOLLGATE_BUILD; then {test}; fi")
    rig.pause("m0-1")
    rig.dispatch(1)
    await until(lambda: any(rig.marks.glob("taken-*")))
    await until(lambda: rig.heard.lost or rig.histories()["m0-0"][-1]["event"] == "end")
    (rig.marks / "go").touch()
    rig.kill("m0-1")
    rig.start("m0-1")
    await until(lambda: rig.heard.lost or len(rig.heard.outcomes(1)) == 2)
    assert (rig.heard.outcomes(1), rig.heard.lost[1][1]) == ([], None)


async def test_a_disturbed_shard_loses_its_build_and_the_next_has_what_it_lacked(rig):
    """The shard that takes the failing test replays a short run's pass, unless its cache is turned off."""
    test = 'test $TOLLGATE_KIND != main && echo "[tollgate] This short run leaves out 1 test"'
    await rig.up(command=f"if mkdir {rig.marks}/taken-$TOLLGATE_BUILD; then {test}; fi")
    rig.dispatch(1)
    await until(lambda: rig.heard.lost)
    why, machine = rig.heard.lost[1]
    assert "replayed the result of a short run" in why and not (machine or rig.heard.aborted)
    rig.pool.release(1)
    rig.dispatch(2)
    await until(lambda: len(rig.heard.outcomes(2)) == 2)
    assert "failed" in rig.heard.outcomes(2)


async def test_a_lost_shard_that_runs_again_alone_skips_no_test_of_a_shared_queue(rig):
    rig.heard.moved = {}
    test = "echo $TOLLGATE_SHARD >draft; mv draft taker; until [ -e go ]; do sleep 0.1; done; exit 1"
    command = f"cd {rig.marks}; if mkdir taken-$TOLLGATE_BUILD; then {test}; fi"
    await rig.up(each=3, command=command, rerun_lost_shards=True)
    rig.dispatch(1)
    await until(lambda: rig.heard.outcomes(1) and (rig.marks / "taker").exists())
    rig.kill(rig.heard.seat(1, int((rig.marks / "taker").read_text())).worker)
    await until(lambda: rig.heard.moved)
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
