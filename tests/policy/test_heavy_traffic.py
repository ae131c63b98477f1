"""What the policy and the core leave out when many changes come."""

from unittest.mock import patch

from tests.policy.traffic import Play, changes, defect
from tollgate.core.planner import Planner
from tollgate.policy.scouted import weighing


def test_the_chain_is_thin_if_the_traffic_is_heavy_for_the_pool():
    """Even the smaller pool could run a build of each change."""
    small, large = (Play(changes(600, 120), workers=workers).to_the_end() for workers in (960, 2400))
    assert large.carried_share < 0.2 < 0.7 < small.carried_share
    assert small.runs_per_change < large.runs_per_change / 2
    assert small.wait_p99 < 1.1 * large.wait_p99


def test_a_settled_hunt_rests_and_still_takes_the_failures_of_its_culprit():
    def weighings(many_rows):
        play = Play(changes(150, 150, {20: defect(0.3)}), workers=2400)
        weigh = patch.object(weighing.Weighing, "_near", autospec=True, side_effect=weighing.Weighing._near)
        with patch.object(weighing, "MANY_ROWS", many_rows), weigh as spy:
            hunts = play.until(1.3).policy.blame.hunts.values()
            assert [hunt.finding.settled_on for hunt in hunts] == [19]
            assert all(each.explained > 0.5 for each in play.policy.evidence.by_sign["t"])
            return spy.call_count

    assert weighings(0) < 0.7 * weighings(weighing.MANY_ROWS)


def test_the_first_changes_trial_rests_between_its_own_news():
    play = Play(changes(700, 200, {100: defect(0.95)}), workers=6000)
    play.until(1.9)
    suspect = patch.object(Planner, "suspect", autospec=True, side_effect=Planner.suspect)
    head = patch.object(Planner, "suspect_head", autospec=True, side_effect=Planner.suspect_head)
    with suspect as worked_out, head as asked:
        play.until(2.3)
    assert 0 < worked_out.call_count < asked.call_count / 2
    play.to_the_end()
    assert play.failed == [100]
