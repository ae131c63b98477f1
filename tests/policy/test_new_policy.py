"""A policy that is made anew, under a long queue, goes on with the old one's chain."""

import math
from collections.abc import Iterable

import msgspec
import pytest

from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.core.model import Build
from tollgate.lab.sim import Delays
from tollgate.lab.workloads.workload import Fault, OutsidePush, Withdraw
from tollgate.policy.scouted.tuning import Tuning

BROKEN = {number: defect(number % 7 / 8 + 0.1, test=f"t{number}") for number in range(20, 900, 37)}
CONFLICTING = range(410, 590, 30)
BURST_BROKEN = {number: defect(0.2 + number / 2000, test=f"t{number}") for number in range(20, 200, 37)}
BURST_CONFLICTING = range(35, 200, 30)
BURST_GUILTY = {*BURST_BROKEN, *BURST_CONFLICTING}
FAILOVER = Fault(at=2 * RUN, kind="kill", target="leader", seconds=1)
DELAYS = Delays(failover=RUN / 50, merge=RUN / 20_000, checkout=RUN / 200, push=RUN / 200, step=RUN / 2000)


def with_conflicts(traffic: list, numbers: Iterable[int]) -> list:
    """Each of these changes makes the same edit as the one three places ahead."""
    for number in numbers:
        traffic[number - 1] = msgspec.structs.replace(traffic[number - 1], edits=traffic[number - 4].edits)
    return traffic


def long_queue(*events, builds_per_step: int = 50, seed: int = 1) -> Play:
    traffic = with_conflicts(changes(900, 300, BROKEN), CONFLICTING)
    tuning = Tuning(work_per_step=4 * builds_per_step)
    return Play([*traffic, *events], tuning=tuning, delays=DELAYS, workers=4000, flake_rate=0.02, seed=seed)


def settled_burst(*events) -> Play:
    """Nothing flakes, and by run 2 every defect has shown. So the suspects are those that will fail."""
    first, *burst = with_conflicts(changes(200, 1000, BURST_BROKEN), BURST_CONFLICTING)
    # The first change lands before the others come, so that the length of a run is known.
    traffic = [first, *(msgspec.structs.replace(each, at=each.at + 1.1 * RUN) for each in burst)]
    return Play([*traffic, *events], tuning=Tuning(work_per_step=200), delays=DELAYS, workers=4000)


def cancelled_chain_builds(play: Play, since: float, why: str = "") -> list[Build]:
    ended = (build for build in play.chain_builds() if build.state == "cancelled" and why in build.note)
    return [build for build in ended if build.ended_at >= since * RUN]


def given_up(play: Play, why: str = "") -> list[Build]:
    """The chain builds that the policy has cancelled since run 2."""
    return cancelled_chain_builds(play, 2, f"is expected to {why}")


def adopted(builds: list[Build]) -> set[int]:
    return {build.id for build in builds if build.planned_at < 2 * RUN}


def suspects(play: Play) -> set[int]:
    return {id for id in play.state.queue if play.policy.suspicion(play.state.changes[id])}


@pytest.mark.parametrize("seed", [1, 2])
def test_a_new_leader_cancels_no_more_than_the_old_one_would_have(seed):
    """The two days are the same until the failover, and are compared before chance drives them apart."""
    calm, play = long_queue(seed=seed).until(2.3), long_queue(FAILOVER, seed=seed).until(2.3)
    at_once = (build for build in cancelled_chain_builds(play, 2) if build.ended_at < 2.1 * RUN)
    assert {build.note for build in at_once} <= {"it has landed", "the leader changed before it started"}
    failed = [build for build in calm.chain_builds() if build.state == "failed"]
    for why in ("fail", "land"):
        assert adopted(given_up(play, why)) <= adopted([*given_up(calm, why), *failed])
    play.until(3)
    if unforeseen := {build.note for build in cancelled_chain_builds(play, 2, "does not merge there")}:
        calm.until(3)
        assert unforeseen <= {build.note for build in cancelled_chain_builds(calm, 2)}
    play.to_the_end()
    assert play.failed == sorted([*BROKEN, *CONFLICTING])


def test_a_new_leader_cancels_nothing_if_there_is_no_news():
    play = settled_burst(FAILOVER).until(1.999)
    old = play.policy
    assert len(play.chain_builds(live=True)) > 100
    play.to_the_end()
    assert play.policy is not old
    assert play.failed == sorted(BURST_GUILTY)
    assert not given_up(play)
    assert not cancelled_chain_builds(play, 2, "does not merge there")


def test_a_new_leader_cancels_no_build_for_a_change_that_is_back_in_the_chain():
    play = long_queue(FAILOVER).until(3)
    assert not given_up(play, "land")
    assert not [id for id in BROKEN if cancelled_chain_builds(play, 2, f"change {id} is expected to land")]


def test_a_new_leader_that_finds_a_push_under_way_goes_on():
    kill = Fault(at=1.22 * RUN, kind="kill", target="leader", seconds=1)
    play = Play([*changes(300, 100), kill], delays=Delays(failover=1, push=RUN / 20, read=RUN / 50))
    assert play.until(1.23).state.landing
    assert play.to_the_end().merged == 300


def test_a_promotion_loses_neither_suspects_nor_conflicts():
    play = settled_burst().until(2)
    old = play.policy
    assert suspects(play) == BURST_GUILTY
    play.sim.gate.requests.promote(play.sim.now, play.state.changes[200])
    # No build that starts after the promotion can have failed by the last of these.
    for runs in (2.05, 2.1, 2.2):
        assert suspects(play.until(runs)) == BURST_GUILTY
    assert play.policy is not old
    assert not cancelled_chain_builds(play, 2, "does not merge there")


def test_a_promotion_in_a_moving_queue_clears_nobody_who_will_fail():
    play = long_queue().until(2)
    while play.state.landing:
        play.sim.run(until=play.sim.now + RUN / 1000 + DELAYS.push)
    guilty = suspects(play) & {*BROKEN, *CONFLICTING}
    assert guilty & set(BROKEN) and guilty & set(CONFLICTING)
    play.sim.gate.requests.promote(play.sim.now, play.state.changes[590])
    assert suspects(play.until(2.2)) >= guilty.intersection(play.state.queue)
    assert not cancelled_chain_builds(play, 2, "does not merge there")


def test_what_happens_during_the_recall_is_heard_once():
    play = long_queue(FAILOVER, Withdraw(at=2.04 * RUN, id="c500"), builds_per_step=10).until(2.3)
    play.sim.gate.step(play.sim.now)
    policy, evidence = play.policy, play.policy.evidence
    assert [entry.change.id for entry in policy.line.queued(0, policy.line.end)] == play.state.queue
    list(policy._work or ())
    play.sim.gate.step(play.sim.now)
    list(policy._work or ())
    for record in play.sim.gate.take_output()[0]:
        policy.observe(record)
    list(policy._read(policy._round.job))
    running = {id for id, row in evidence.rows.items() if any(map(math.isnan, evidence.reach[row]))}
    # Only the new leader's copy of a build says whether a verdict has kept it.
    live = (play.state.builds[each.id] for each in play.chain_builds(live=True))
    assert running >= {each.id for each in live if each.started_at and not each.is_kept}
    assert not [id for id in running if (evidence.build(id).ended_at or math.inf) < play.sim.now]
    failures = [(each.build.id, each.key) for alike in evidence.by_sign.values() for each in alike]
    assert len(failures) == len(set(failures)) > 20


def test_what_landed_and_was_archived_is_still_in_main_after_a_push_from_outside():
    push = OutsidePush(at=1.6 * RUN, id="push", edits=((999, 0, 0),))
    play = Play([*changes(200, 100), push]).until(1.59)
    play.sim.world.archive_ended(1000)
    landed = [id for id, change in play.sim.world.archive.items() if change.state == "merged"]
    policy = play.until(1.65).policy
    entries = filter(None, map(policy.line.entries.get, landed))
    known = sum(1 << entry.column - policy.evidence.first for entry in entries)
    assert known and policy.evidence.tree(play.state.root) & known == known
