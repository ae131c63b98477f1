from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.lab.workloads.workload import FlakeRate

WIDE = Queue(policy="wide")


def test_the_chain_is_as_deep_as_the_pool():
    play = Play(changes(50, 1000), WIDE, workers=120).until(0.5)
    assert {build.change for build in play.chain_builds()} == set(range(1, 31))


def test_a_break_cuts_the_chain_and_takes_the_failures_of_a_proof():
    play = Play(changes(8, 100, {3: defect(0.5)}), WIDE).until(0.6)
    assert not play.live_on_top_of(3)
    play.to_the_end()
    assert play.failed == [3]
    states = [build.state for build in play.chain_builds() if build.change == 3]
    assert "passed" not in states and states.count("failed") >= 8
    assert play.state.changes[3].upheld_by


def test_a_later_pass_carries_a_flake():
    """Only the builds that start as changes 5 and 12 are approved flake."""
    flakes = [
        FlakeRate(at=(number + offset) * RUN / 100, rate=rate)
        for number in (5, 12)
        for offset, rate in ((-0.5, 1), (0.5, 0))
    ]
    play = Play([*changes(20, 100), *flakes], WIDE, flake_at=0.5)
    report = play.to_the_end()
    assert sorted(build.change for build in play.chain_builds() if build.state == "failed") == [5, 12]
    assert (report.merged, report.carried_share) == (20, 2 / 20)
