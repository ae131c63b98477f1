"""How several gates share one pool."""

import math
import random

import pytest

from tests.pool.shared_world import LEASE, SharedWorld
from tollgate.base.config import Job
from tollgate.cell.gates import FORGOTTEN_BEATS
from tollgate.pool.fairness import fair_part

ONE_GPU = ((), (), (), ("gpu",))


@pytest.mark.parametrize(
    ("others", "part"), [([], 90), ([(1, 0)], 90), ([(1, 10)], 80), ([(1, 99)], 60), ([(1, 99), (9, 15)], 50)]
)
def test_what_a_gate_does_not_want_goes_to_the_others_by_their_shares(others, part):
    assert fair_part(90, 2, others) == part


def test_a_busy_gate_has_every_worker_until_another_has_waited_a_lease():
    world = SharedWorld((1, 2), (1, 2))
    busy, quiet = world.leaders
    busy.want(9)
    world.wait(1)
    quiet.want(1)
    world.wait(LEASE - 1)
    assert (world.held, busy.capacity) == ([12, 0], 5)
    world.wait(3 * LEASE)
    assert (world.held, busy.given_up) == ([10, 2], [6])
    quiet.finish(1)
    world.wait(1)
    assert (world.held, busy.capacity) == ([12, 0], 6)


def test_as_builds_end_the_gates_come_to_their_shares_and_none_is_cancelled():
    world = SharedWorld((3, 1), (2, 1), (1, 1))
    for leader in reversed(world.leaders):
        leader.want(20)
        world.wait(0.5)
    world.churn(30)
    assert world.held == [6, 4, 2] == [leader.capacity for leader in world.leaders]
    assert not any(leader.given_up for leader in world.leaders)
    assert "share is 6 of the 12 workers" in world.leaders[0].pool.notices[0]


def test_no_build_starts_only_to_be_cancelled_where_a_share_is_not_whole_builds():
    world = SharedWorld((1, 4), (1, 1))
    wide, narrow = world.leaders
    for leader in world.leaders:
        leader.want(20)
        world.wait(2 * LEASE)
    wide.given_up.clear()
    for _ in range(6):
        narrow.finish(narrow.running[0])
        world.wait(2 * LEASE)
    assert (world.held, wide.given_up) == ([4, 6], [])


def test_gates_take_turns_in_a_pool_too_small_for_all_and_a_wide_build_gets_its_own():
    world = SharedWorld((1, 4), *[(100, 1)] * 5, machines=((),), each=5)
    for leader in reversed(world.leaders):
        leader.want(9)
        world.wait(0.5)
    world.churn(40)
    assert min(len(leader.started) for leader in world.leaders) >= 4


@pytest.mark.parametrize("rivals_labels", [(), ("gpu",)])
def test_a_gate_gets_its_part_of_a_scarce_label_whoever_has_it(rivals_labels):
    world = SharedWorld((1, 1, *rivals_labels), (2, 2, "gpu"), machines=ONE_GPU)
    for leader in world.leaders:
        leader.want(20)
        world.wait(0.5)
    world.churn(30)
    assert world.held == [1 if rivals_labels else 9, 2]


def test_a_gate_whose_label_is_missing_keeps_no_worker_idle():
    world = SharedWorld((1, 1), (1, 2, "gpu"))
    for leader in reversed(world.leaders):
        leader.want(20)
        world.wait(2 * LEASE)
    assert (world.held, world.leaders[0].given_up, world.leaders[0].capacity) == ([12, 0], [], 12)


def test_a_gate_whose_jobs_fit_only_one_at_a_time_keeps_no_worker_idle():
    gpu = Job(name="gpu", command="x", labels=("gpu",))
    world = SharedWorld((1, 4), (1, 1), machines=ONE_GPU, each=1, first_also=[gpu])
    for leader in world.leaders:
        leader.want(9)
        world.wait(2 * LEASE)
    assert world.held == [0, 4]


def test_a_new_leader_adopts_its_own_builds_and_leaves_alone_those_with_the_same_ids():
    world = SharedWorld((1, 2), (1, 2))
    first, second = world.leaders
    first.want(2)
    second.want(3)
    world.wait(1)
    first.die()
    first.live.pop()
    first.lead()
    world.wait(2 * LEASE)
    assert (world.held, first.lost, second.lost) == ([2, 6], {}, {})


def test_a_gate_with_no_leader_loses_only_the_builds_that_are_in_the_way_until_it_is_forgotten():
    world = SharedWorld((1, 3), (1, 3), machines=((),), each=12)
    gone, other = world.leaders
    gone.want(4)
    world.wait(1)
    gone.die()
    world.wait(5 * LEASE)
    assert world.held == [12, 0]
    other.want(1)
    world.wait(LEASE)
    assert world.held == [9, 3]
    gone.lead()
    world.wait(LEASE)
    assert {build: machine for build, (_, machine) in gone.lost.items()} == {4: None}
    gone.die()
    world.wait(FORGOTTEN_BEATS + 1)
    assert world.held == [0, 3]


def test_no_build_is_stopped_while_no_gate_has_a_leader():
    world = SharedWorld((1, 3), (1, 3))
    for leader in world.leaders:
        leader.want(4)
        world.wait(1)
    for leader in world.leaders:
        leader.die()
    world.wait(FORGOTTEN_BEATS + 1)
    assert world.held == [12, 0]


def test_a_machine_that_one_gate_drains_is_drained_for_all_even_between_its_leaders():
    world = SharedWorld((1, 1), (1, 1))
    first, second = world.leaders
    second.want(20)
    first.pool.set_drained({"m0"})
    world.wait(5)
    assert (first.pool.summary()[0].busy, first.pool.busy) == (3, 0)
    first.die()
    world.churn(15)
    assert world.held == [0, 9]


@pytest.mark.parametrize("then", ["nothing", "a new leader", "a long stop"])
def test_an_idle_gate_keeps_off_a_machine_that_another_has_drained(then):
    world = SharedWorld((1, 1), (1, 1))
    first, second = world.leaders
    first.pool.set_drained({"m0"})
    world.settle()
    if then != "nothing":
        first.die()
    if then == "a new leader":
        first.lead(drained={"m0"})
    world.wait(FORGOTTEN_BEATS + 5 if then == "a long stop" else 0)
    second.want(20)
    world.wait(1)
    assert world.held == [0, 9]


def test_a_gate_places_nothing_while_its_reading_of_the_others_drains_is_old():
    world = SharedWorld((1, 1), (1, 1))
    second = world.leaders[1]
    second.pool.set_stored_drains({}, lasts_until=-math.inf)
    second.want(20)
    world.wait(1)
    assert world.held == [0, 0]
    second.pool.set_stored_drains({"g0": frozenset({"m0"})}, lasts_until=math.inf)
    world.wait(1)
    assert world.held == [0, 9]


def test_the_store_ends_a_drain_that_the_cells_still_recall():
    world = SharedWorld((1, 1), (1, 1))
    first, second = world.leaders
    first.pool.set_drained({"m0"})
    world.settle()
    first.die()
    second.pool.set_stored_drains({"g0": frozenset()}, lasts_until=math.inf)
    second.want(20)
    world.wait(1)
    assert world.held == [0, 12]


def test_plain_builds_keep_off_the_labelled_workers_of_an_idle_gate():
    world = SharedWorld((1, 1), (1, 1, "gpu"), machines=ONE_GPU, each=1)
    plain = world.leaders[0]
    for build in range(1, 9):
        plain.want(1)
        world.wait(1)
        assert plain.started[build][0].machine != "m3"
        plain.finish(build)
        world.wait(1)


def test_gates_change_places_if_the_part_of_one_lies_on_a_machine_that_it_must_avoid():
    world = SharedWorld((1, 1), (1, 1), machines=((), ()))
    busy, other = world.leaders
    busy.want(20)
    world.wait(1)
    other.want(1, avoid=(barred := busy.started[6][0].machine,))
    world.wait(2 * LEASE + 2)
    assert world.held == [5, 1]
    assert other.started[1][0].machine != barred


def test_a_retry_gets_the_only_machine_that_it_may_use_from_a_foremost_build():
    world = SharedWorld((1, 3), (1, 3), machines=((), ()))
    busy, other = world.leaders
    busy.want(1)
    world.wait(1)
    other.want(1, avoid=tuple({"m0", "m1"} - {busy.started[1][0].machine}))
    world.wait(3 * LEASE)
    assert other.running


def test_an_idle_gate_hears_little_of_a_busy_one():
    world = SharedWorld((1, 1), (1, 1))
    busy, idle = world.leaders
    for build in range(1, 200):
        busy.want(1)
        world.settle()
        busy.finish(build)
        world.settle()
    assert sum(link.sent for link in idle.inboxes) < 40 < sum(link.sent for link in busy.inboxes)


@pytest.mark.parametrize("seed", range(20))
def test_gates_that_race_for_workers_all_get_on_and_each_started_build_really_has_its_own(seed):
    chance = random.Random(seed)
    gates = [
        (chance.choice([1, 1, 10]), chance.randint(1, 3), *["gpu"] * (chance.random() < 0.3))
        for _ in range(6)
    ]
    world = SharedWorld(*gates, machines=ONE_GPU, seed=seed)
    for leader in world.leaders:
        leader.want(chance.randint(1, 9))
    for _ in range(12):
        world.churn(5)
        for leader in world.leaders:
            seats = (
                (id, world.reports[seat.worker].held) for id in leader.running for seat in leader.started[id]
            )
            assert all(held and (held.gate, held.build) == (leader.config.gate, id) for id, held in seats)
    assert all(len(leader.started) > 1 and not leader.lost for leader in world.leaders)
