"""Each job of a build gets the diff of its own kind."""

import pytest
from msgspec.structs import replace

from tests.pool.world import PLAIN, TREE, World
from tollgate.base.config import Job
from tollgate.core.effects import Dispatch

JOBS = (
    Job(name="undeclared", command="x"),
    Job(name="all", command="x", runs_all_tests=True),
    Job(name="selects", command="x", selects_tests=True),
)
REAL, EVERY_FILE = (("real",), False), (("real",), True)


@pytest.mark.parametrize(
    ("for_a_selector", "may_select", "undeclared"),
    [
        pytest.param(REAL, False, EVERY_FILE, id="a chain build"),
        pytest.param(REAL, True, REAL, id="a scout"),
        pytest.param((("made", "real"), False), False, EVERY_FILE, id="a control"),
        pytest.param((("made", "real"), True), False, EVERY_FILE, id="that of a change that adds a file"),
    ],
)
def test_in_one_build(for_a_selector, may_select, undeclared):
    world, ((base, *true_base), every_file) = World(jobs=JOBS), for_a_selector
    ticket = replace(PLAIN, base=base, true_base="".join(true_base), every_file=every_file)
    world.scheduler.dispatch(Dispatch(1, TREE, 3, attempt=1, priority=1, may_select=may_select), ticket)
    world.settle()
    given = {each.job.name: (each.ticket.bases, each.ticket.every_file) for each in world.starts}
    assert given == {"undeclared": undeclared, "all": REAL, "selects": for_a_selector}
