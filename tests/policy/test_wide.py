from tests.policy.traffic import Play, changes, defect
from tollgate.base.config import Queue

WIDE = Queue(policy="wide")


def test_the_chain_is_as_deep_as_the_pool():
    play = Play(changes(50, 1000), WIDE, workers=120).until(0.5)
    assert {build.change for build in play.chain_builds()} == set(range(1, 31))


def test_a_break_cuts_the_chain_and_takes_two_failures():
    play = Play(changes(8, 100, {3: defect(0.5)}), WIDE).until(0.6)
    assert not play.live_on_top_of(3)
    play.to_the_end()
    assert play.failed == [3]
    assert [build.state for build in play.chain_builds() if build.change == 3] == ["failed", "failed"]


def test_a_later_pass_carries_a_flake():
    report = Play(changes(200, 100), WIDE, flake_rate=0.05).to_the_end()
    assert report.failed == 0
    assert 0 < report.carried_share < 0.15
