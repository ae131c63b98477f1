"""A freeze that is set in advance begins and ends by itself."""

import pytest

from tollgate.base.errors import Conflict
from tollgate.core import records as r
from tollgate.core.model import MOST_PAUSES


def freeze(gate, start=None, until=None, reason="freeze"):
    """The times count from now."""
    now = gate.world.now
    times = (None if seconds is None else now + seconds for seconds in (start, until))
    pause = gate.world.gate.requests.pause(now, reason, "ann", *times)
    gate.settle()
    return pause.id


@pytest.mark.parametrize("fails_over", [False, True])
def test_only_landings_wait_and_only_between_its_times(gate, fails_over):
    id = freeze(gate, 100, 200)
    gate.approve("A")
    gate.passes("A")
    gate.expect(merged="A")
    if fails_over:
        gate.fail_over()
    assert gate.world.gate.step(gate.world.now).wake_at == gate.world.now + 100
    gate.wait(100)
    assert [each.id for each in gate.world.state.pauses] == [id]
    gate.approve("B")
    gate.passes("AB")
    if fails_over:
        gate.fail_over()
    gate.wait(99)
    gate.expect(merged="A", queued="B")
    gate.wait(1)
    gate.expect(merged="AB")
    assert gate.runs == 2


def test_a_pass_that_comes_with_its_start_does_not_land(gate):
    freeze(gate, 10, 20)
    gate.approve("A")
    run = gate.run("A")
    gate.shard_ends(run, 0, "passed")
    gate.world.time += 10
    gate.passes(run)
    gate.expect(queued="A")
    gate.wait(10)


def test_its_end_ends_no_other_pause_and_adjacent_ones_leave_no_gap(gate):
    freeze(gate, until=10)
    freeze(gate, 10, 20)
    gate.approve("A")
    gate.passes("A")
    gate.wait(10)
    gate.pause("incident")
    gate.wait(10)
    assert gate.paused == "incident"
    gate.expect(queued="A")
    gate.resume()


def test_only_its_id_cancels_one_that_has_not_begun(gate):
    kept, cancelled = freeze(gate, 10, 20), freeze(gate, 30, 40)
    gate.pause("incident")
    gate.resume()
    gate.resume(every=True)
    gate.resume(cancelled)
    assert [each.id for each in gate.world.state.planned_pauses] == [kept]
    gate.wait(35)
    assert gate.paused is None


def test_a_repeat_is_the_same_pause_even_once_it_has_begun(gate):
    id = freeze(gate, 10, 20)
    assert freeze(gate, 10, 20) == id
    gate.wait(15)
    assert freeze(gate, -5, 5) == id
    gate.wait(5)
    with pytest.raises(Conflict, match="already be over"):
        freeze(gate, -10, 0)
    assert len(gate.records(r.Paused)) == 1


def test_the_clock_gives_no_order_that_would_outrank_the_origins_after_a_restore(gate):
    freeze(gate, 10, 20)
    given = gate.world.state.orders_index
    gate.wait(30)
    assert (len(gate.records(r.Resumed)), gate.world.state.orders_index) == (1, given)


def test_a_full_calendar_leaves_room_for_an_incident(gate):
    ids = [freeze(gate, start=10 + number) for number in range(MOST_PAUSES)]
    with pytest.raises(Conflict, match="are planned"):
        freeze(gate, start=5)
    gate.resume(gate.pause("incident"))
    for id in ids:
        gate.resume(id)


@pytest.mark.parametrize("start", [None, 10])
def test_pauses_that_differ_only_in_their_keys_end_apart(gate, start):
    start = start and gate.world.now + start

    def pause(key):
        return gate.world.gate.requests.pause(gate.world.now, "", "admin", start, key=key).id

    anns, robs = pause("ann"), pause("rob")
    gate.wait(10)
    assert pause("rob") == robs
    gate.resume(anns)
    assert [each.id for each in gate.world.state.pauses] == [robs]
    gate.resume(robs)
