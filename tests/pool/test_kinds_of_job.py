"""Each job of a build gets the diff of its own kind."""

import pytest
from msgspec.structs import replace

from tests.pool.test_abilities import PLAIN, TREE, upgrade
from tests.pool.world import World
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
    upgrade(world, "m")
    ticket = replace(PLAIN, base=base, true_base="".join(true_base), every_file=every_file)
    world.scheduler.dispatch(Dispatch(1, TREE, 3, attempt=1, priority=1, may_select=may_select), ticket)
    world.settle()
    given = {each.job.name: (each.ticket.bases, each.ticket.every_file) for each in world.starts}
    assert given == {"undeclared": undeclared, "all": REAL, "selects": for_a_selector}


@pytest.mark.parametrize(("job", "starts"), zip(JOBS, (False, True, False), strict=True))
def test_a_worker_that_cannot_show_every_file_gets_no_job_that_may_need_that(job, starts):
    world = World(jobs=(job,))
    for name in world.reports:
        world.report(name, boot="2", abilities=frozenset())
    world.settle()
    world.scheduler.dispatch(Dispatch(1, TREE, 1, attempt=1, priority=1), PLAIN)
    world.settle()
    assert bool(world.starts) == starts
