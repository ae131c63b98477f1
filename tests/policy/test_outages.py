"""Short outages that fail every build early. See journal/outages.md."""

import pytest

from tests.policy.traffic import RUN, Play, changes, defect
from tests.stories.timed import SMALL, TimedStory
from tollgate.base.config import Queue
from tollgate.core import records as r
from tollgate.core.landing.tally import tally
from tollgate.core.model import Build, ShardResult
from tollgate.core.proof.signs import failed_alike
from tollgate.core.thresholds import THRESHOLDS
from tollgate.lab.workloads.workload import Defect, Fault


def outage(at: float, runs: float) -> Fault:
    return Fault(at=at * RUN, kind="sour", target="machine", share=1, seconds=runs * RUN)


def begun(play: Play, first: float, last: float) -> list[Build]:
    return [each for each in play.builds if first * RUN < (each.started_at or 0) < last * RUN]


def red_at(play: Play) -> list[float]:
    pauses = (each for each in play.records if isinstance(each, r.PauseChanged))
    return [each.at / RUN for each in pauses if each.kind == "red_main"]


@pytest.mark.parametrize("policy", ["scouted", "wide", "classic"])
@pytest.mark.parametrize("test_names", [True, False])
def test_an_outage_holds_new_builds_and_counts_against_nobody(policy, test_names):
    traffic = [*changes(48, 16), outage(2, 0.4)]
    play = Play(traffic, Queue(policy=policy, window_start=50), test_names=test_names)
    report = play.to_the_end()
    assert {each.purpose for each in begun(play, 2.25, 2.4)} == {"canary"}
    failed = [each for each in play.builds if each.state == "failed"]
    assert len(failed) > 3 and all(each.in_outage for each in failed)
    assert not red_at(play) and not play.state.flaky_tests
    # The first change that it struck was approved at its start, and the hold ends a tenth of a run after it.
    assert report.failed == 0 and report.wait_max * 60 < (0.4 + 0.15 + 1.1) * RUN


def test_the_first_failures_of_an_outage_count_for_nothing_though_builds_beside_them_got_past():
    spreads = Fault(at=1.95 * RUN, kind="sour", target="machine", share=0.4, seconds=0.05 * RUN)
    play = Play([*changes(220, 100), spreads, outage(2, 0.3)], workers=2400)
    play.to_the_end()
    first = begun(play, 1.95, 2)
    failed = [each for each in first if each.state == "failed"]
    assert failed and any(each.state == "passed" and each.id > failed[0].id for each in first)
    assert all(each.in_outage for each in failed)


def test_compile_errors_that_name_nothing_hold_nobody_on_a_busy_day():
    broken = {n: Defect(test=f"build/{n}", at=0.05, kind="build") for n in (121, 122, 124, 126, 129, 133)}
    play = Play(changes(150, 100, broken), test_names=False, workers=2400)
    play.to_the_end()
    assert play.failed == list(broken)
    canaries = [each for each in play.builds if each.purpose == "canary"]
    assert canaries and all(each.state == "cancelled" for each in canaries)
    assert not any(each.in_outage for each in play.builds)


def test_a_canary_runs_on_while_changes_land():
    play = Play([*changes(60, 30), outage(1.5, 0.3)])
    play.to_the_end()
    landed = [each.at for each in play.records if isinstance(each, r.Landed)]
    first = next(each for each in play.builds if each.purpose == "canary")
    assert first.in_outage and any(first.started_at < at < first.ended_at for at in landed)


def test_a_long_outage_pauses_the_gate_until_it_ends():
    play = Play([*changes(12, 4), outage(1.6, 4)])
    assert play.to_the_end().failed == 0
    assert 1.6 + THRESHOLDS.longest_outage < red_at(play)[0] < 3


def test_a_new_leader_goes_on_holding():
    kill = Fault(at=2.25 * RUN, kind="kill", target="leader", seconds=RUN)
    play = Play([*changes(48, 16), outage(2, 0.45), kill])
    assert play.to_the_end().failed == 0 and play.sim.failovers == 1
    assert {each.purpose for each in begun(play, 2.25, 2.45)} == {"canary"}


def verdict_beside(*outages: Fault) -> r.Rejected:
    """The suspect's eight builds begin at about 2.5 runs, name its test at 3, and go on until 3.5."""
    play = Play([*changes(64, 16, {32: defect(0.5)}), *outages], keep_going=True)
    play.to_the_end()
    (verdict,) = (each for each in play.records if isinstance(each, r.Rejected))
    return verdict


def test_an_outage_that_strikes_only_later_controls_does_not_put_a_verdict_off():
    verdict = verdict_beside(outage(3.2, 0.25))
    assert verdict.is_pending and verdict.at == verdict_beside().at


def test_nor_does_one_that_is_over_before_its_first_failure_shows():
    def played(*outages: Fault) -> Play:
        play = Play([*changes(220, 100, {170: defect(0.5)}), *outages], keep_going=True, workers=2400)
        play.to_the_end()
        return play

    third_control = [each for each in played().builds if each.purpose == "control"][2]
    play = played(brief := outage(third_control.started_at / RUN - 0.015, 0.03))
    failed = [each for each in play.builds if each.state == "failed" and not each.named_at]
    assert any(each.purpose == "control" for each in failed)
    assert all(each.in_outage and each.ended_at > brief.at + brief.seconds for each in failed)
    assert [each.is_pending for each in play.records if isinstance(each, r.Rejected)] == [True]


@pytest.mark.parametrize("at", [2.9, 3.1])
def test_a_full_proof_does_not_wait_for_builds_that_began_before_an_outage(at):
    play = Play([*changes(64, 16, {32: defect(0.3)}), outage(at, 0.15)], Queue(confirm_first=True))
    play.to_the_end()
    (verdict,) = (each for each in play.records if isinstance(each, r.Rejected))
    # The hold ends a tenth of a run after the outage, and six rounds then begin within a quarter.
    assert verdict.at < (at + 0.15 + 0.1 + 0.25 + 1) * RUN


def test_failures_that_nearly_all_showed_during_an_outage_fail_nobody_early():
    assert verdict_beside(outage(2.85, 0.4)).at > verdict_beside().at + 0.5 * RUN


class EarlyTrouble(TimedStory):
    """Once it begins, every job fails within seconds. A canary happens to get further than the others."""

    has_begun = False

    def _go_on(self, job, build, age):
        if not self.has_begun:
            super()._go_on(job, build, age)
        elif age >= (14 if build.purpose == "canary" else 2):
            self.world.end(job, "failed", "certificate")


def test_canaries_that_keep_getting_past_do_not_hide_a_red_main():
    gate = EarlyTrouble(workers=SMALL)
    gate.has_begun = True
    gate.approve("A")
    gate.until(lambda: gate.world.state.health == "red", runs=3)
    assert gate.world.state.outage.earlier == THRESHOLDS.most_outages


def test_a_main_that_was_pushed_from_outside_is_found_red_without_a_hold():
    gate = EarlyTrouble(workers=SMALL)
    gate.has_begun = True
    gate.pushes_to_main("X")
    gate.approve("A")
    gate.until(lambda: gate.world.state.health == "red", runs=0.3)
    assert not gate.world.state.outage


def ended(id: int, seconds: float, *, passed: bool = False, in_outage: bool = False) -> Build:
    result = ShardResult(
        shard=0, worker="w", tree="t", outcome="passed" if passed else "failed", seconds=seconds
    )
    return Build(
        id=id,
        kind="chain",
        candidate=1,
        change=1,
        base="",
        base_depth=0,
        job="",
        shards=1,
        planned_at=0,
        state="passed" if passed else "failed",
        reason=None if passed else "tests",
        results=[result],
        failed_index=0 if passed else id,
        excused=in_outage,
        in_outage=in_outage,
    )


def test_an_outage_forgives_none_of_the_failures_that_it_did_not_cause():
    struck = [ended(id, 30, in_outage=True) for id in (1, 2)]
    own = [ended(3, 400), ended(4, 400), ended(5, 600, passed=True)]
    assert tally([*struck, *own], struck, THRESHOLDS, ()) == tally(own, (), THRESHOLDS, ())
    assert tally(own, (), THRESHOLDS, ()).left.passes == 3


def test_a_control_that_an_outage_struck_still_speaks_for_a_suspect_that_fails_just_so():
    control = ended(1, 30, in_outage=True)
    assert failed_alike([control], [ended(2, 35)]) == [control]
    assert failed_alike([control], [ended(2, 400)]) == []


@pytest.mark.parametrize(
    ("starts", "owed"), [((20,), 1), ((3, 4), 2), ((3, 20), 4)], ids=["alone", "before it was seen", "after"]
)
def test_a_failure_that_an_outage_may_have_caused_takes_one_pass_and_not_two(starts, owed):
    control, own = ended(1, 30, in_outage=True), [ended(id, 400) for id in starts]
    control.ended_index = 10
    for each in own:
        each.started_index = each.id
    assert tally(own, [control], THRESHOLDS, ()).owed == owed
