"""A policy that is made anew, under a long queue, goes on with the old one's chain."""

import math

import msgspec

from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.lab.sim import Delays
from tollgate.lab.workloads.workload import Fault, Withdraw
from tollgate.policy.scouted.tuning import Tuning

BROKEN = {number: defect(number % 7 / 8 + 0.1, test=f"t{number}") for number in range(20, 900, 37)}
CONFLICTING = range(410, 590, 30)
DELAYS = Delays(failover=RUN / 50, merge=RUN / 20_000, checkout=RUN / 200, push=RUN / 200, step=RUN / 2000)


def long_queue(*events, builds_per_step: int = 50) -> Play:
    traffic = changes(900, 300, BROKEN)
    for number in CONFLICTING:
        traffic[number - 1] = msgspec.structs.replace(traffic[number - 1], edits=traffic[number - 4].edits)
    tuning = Tuning(work_per_step=4 * builds_per_step)
    return Play([*traffic, *events], tuning=tuning, delays=DELAYS, workers=4000, flake_rate=0.02)


def cancelled_chain_builds(play: Play, since: float, why: str = "") -> int:
    ended = (build for build in play.chain_builds() if build.state == "cancelled" and why in build.note)
    return sum(build.ended_at >= since * RUN for build in ended)


def test_a_new_leader_cancels_no_more_than_the_old_one_would_have():
    calm, play = long_queue(), long_queue(Fault(at=2 * RUN, kind="kill", target="leader", seconds=1))
    for each in (calm, play):
        each.to_the_end()
        assert each.failed == sorted([*BROKEN, *CONFLICTING])
    assert not cancelled_chain_builds(play, 2, "does not merge there")
    adopted = (build for build in play.chain_builds() if build.planned_at < 2 * RUN <= (build.ended_at or 0))
    assert not [build for build in adopted if "is expected to land" in build.note]
    assert cancelled_chain_builds(play, 2) == cancelled_chain_builds(play, 2.1)
    for why in ("", "is expected to land"):
        assert cancelled_chain_builds(play, 2, why) <= cancelled_chain_builds(calm, 2, why)


def test_a_new_leader_that_finds_a_push_under_way_goes_on():
    kill = Fault(at=1.22 * RUN, kind="kill", target="leader", seconds=1)
    play = Play([*changes(300, 100), kill], delays=Delays(failover=1, push=RUN / 20, read=RUN / 50))
    assert play.until(1.23).state.landing
    assert play.to_the_end().merged == 300


def test_a_promotion_loses_neither_suspects_nor_conflicts():
    play = long_queue().until(2)
    while play.state.landing:
        play.sim.run(until=play.sim.now + RUN / 1000 + DELAYS.push)
    old = play.policy
    suspects = [id for id in play.state.queue if old.suspicion(play.state.changes[id])]
    assert set(CONFLICTING) < set(suspects)
    play.sim.gate.requests.promote(play.sim.now, play.state.changes[590])
    play.until(2.2)
    assert play.policy is not old
    assert all(play.policy.suspicion(play.state.changes[id]) for id in suspects if id in play.state.queue)
    assert not cancelled_chain_builds(play, 2, "does not merge there")


def test_what_happens_during_the_recall_is_heard_once():
    kill = Fault(at=2 * RUN, kind="kill", target="leader", seconds=1)
    play = long_queue(kill, Withdraw(at=2.04 * RUN, id="c500"), builds_per_step=10).until(2.3)
    play.sim.gate.step(play.sim.now)
    recorder = play.policy.recorder
    assert [id for id in recorder.columns.ids if id in play.state.queue] == play.state.queue
    list(recorder.read(bool, RUN))
    live = {build.id for build in play.state.live() if build.purpose != "partner"}
    open_shards = {id for id, each in recorder.observations.items() if any(map(math.isnan, each.reach))}
    assert open_shards == live
    failures = [(f.build, f.signature) for each in recorder.observations.values() for f in each.failures]
    assert len(failures) == len(set(failures)) > 20
