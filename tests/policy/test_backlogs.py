"""`scouted` on what makes a day hard. Each test is of one way in which a deep queue can collapse."""

import msgspec
import pytest

from tests.policy.traffic import PROOF, RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.lab.sim import Delays
from tollgate.lab.workloads.workload import Defect, OutsidePush

BROKEN = {number: defect(number % 7 / 8 + 0.1, test=f"t{number}") for number in range(20, 600, 23)}
LATE = {number: msgspec.structs.replace(each, at=1.0) for number, each in BROKEN.items() if number < 450}


def longest_wait(play: Play) -> float:
    """In runs."""
    return play.to_the_end().wait_max * 60 / RUN


def scouts(play: Play, why: str) -> list:
    return [build for build in play.builds if build.kind == "scout" and why in build.why]


def test_pairs_far_back_in_a_backlog_get_a_second_look_and_are_not_met_one_by_one():
    pairs = {number: defect(0.3, number - 72, test=f"p{number}") for number in (205, 305, 405, 505)}
    play = Play(changes(600, 6000, BROKEN | pairs), workers=2400)
    assert longest_wait(play) < 3.2
    assert play.failed == sorted(BROKEN | pairs)
    assert scouts(play, "where they stand")


def test_the_window_holds_in_a_backlog_while_the_rest_of_the_pool_scouts_ahead():
    play = Play(changes(600, 6000, BROKEN), Queue(window_start=50, window_increase=0), workers=1600)
    for runs in (0.5, 1.5, 2, 3):
        state = play.until(runs).state
        places = {
            kind: max(
                state.position(state.changes[b.change]) for b in play.builds if b.live and b.kind == kind
            )
            for kind in ("chain", "scout")[: 1 + (runs < 1)]
        }
        assert places["chain"] < 50 < places.get("scout", 600) - 500


@pytest.fixture(scope="module")
def long_backlog():
    return Play(changes(600, 6000, BROKEN), workers=1000)


def test_a_backlog_that_is_longer_than_the_pool_is_carried(long_backlog):
    # The pool takes the backlog in two waves.
    assert longest_wait(long_backlog) < 3.5 + PROOF
    assert long_backlog.to_the_end().carried_share > 0.5


def test_such_a_backlog_takes_under_1_4_runs_a_change(long_backlog):
    assert long_backlog.queue_runs_per_change() < 1.4


def test_scouts_that_wait_for_their_merges_are_not_sent_again():
    play = Play(changes(300, 3000, BROKEN), delays=Delays(merge=RUN / 400))
    play.until(1.5)
    assert (
        max(build.started_at - build.planned_at for build in scouts(play, "early") if build.started_at)
        > RUN / 2
    )
    unstarted = [build for build in scouts(play, "early") if not build.live and build.started_at is None]
    # One is needless once its changes are known to fail.
    assert all(set(play.state.members(build)) <= set(BROKEN) for build in unstarted)
    assert len(scouts(play, "early")) < 130


def test_builds_on_a_red_main_test_nothing_that_they_did_not_reach():
    bad = Defect(test="main", at=0.05, kind="build")
    pushes = [
        OutsidePush(at=1.2 * RUN, id="bad", edits=((999, 0, 0),), defects=(bad,)),
        OutsidePush(at=2.2 * RUN, id="revert", edits=((999, 1, 0),), reverts="bad"),
    ]
    play = Play([*changes(450, 150, BROKEN), *pushes], workers=2400)
    # The longest wait that it overtakes, its own length, and then a look and a build.
    assert longest_wait(play) < 1.3 + 1 + 2 + PROOF
    assert play.failed == [number for number in BROKEN if number <= 450]


def test_the_fix_of_a_red_main_is_found_in_the_middle_of_a_long_queue():
    bad = Defect(test="main", at=0.05, kind="build", unless=("c40",))
    push = OutsidePush(at=0.3 * RUN, id="bad", edits=((999, 0, 0),), defects=(bad,))
    play = Play([*changes(220, 1000), push]).until(4)
    assert next(iter(play.sim.endings)) == "c40"


@pytest.mark.parametrize("keep_going", [True, False])
def test_neighbours_that_break_the_same_tests_are_tested_alone(keep_going):
    codemod = {
        number: defect(0.15 + number % 8 / 10, test=f"codemod/{number % 8}") for number in range(200, 240, 2)
    }
    play = Play(changes(350, 150, codemod), workers=2400, keep_going=keep_going)
    assert longest_wait(play) < 3
    assert play.failed == list(codemod)
    assert len(scouts(play, "alone")) < 120
    assert all(play.policy.line.entries[id].was_alone for id in codemod)


def nameless_day(seed: int) -> Play:
    return Play(changes(450, 100, LATE), workers=2400, test_names=False, sharding="moving", seed=seed)


@pytest.mark.parametrize("seed", [1, 8, 9, 5, 2, 4])
def test_the_queue_keeps_up_with_nameless_failures_that_move_on_any_day(seed):
    """Nothing is known of the job as the day begins."""
    play = nameless_day(seed)
    assert longest_wait(play) < 3.5
    assert play.failed == list(LATE)
