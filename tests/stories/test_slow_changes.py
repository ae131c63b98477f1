"""In a pool that is full of overdue builds, what the first change waits for still gets workers."""

import pytest

RUN = 100


@pytest.fixture
def gate(begin):
    """It has learnt how long a run takes, and its three workers have then run A, AB and ABC for longer."""
    gate = begin("scouted", workers=3, machines=3, shards=1)
    for name in "abcdefghij":
        gate.approve(name)
        gate.wait(RUN)
        gate.passes(*gate.workers.runs)
    gate.approve(*"ABC")
    gate.wait(2 * RUN)
    return gate


def test_a_build_of_main_that_goes_first_takes_the_workers_of_the_last_overdue_build(gate):
    gate.planner.controls.test_main(gate.change("A"), "the first change's verdict needs it")
    gate.wait(RUN / 10)
    assert "-A" not in gate.running
    gate.wait(RUN / 2)
    gate.wait(RUN / 10)
    assert "-A" in gate.running and "abcdefghijABC" not in gate.running
    gate.play()
