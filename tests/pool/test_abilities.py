"""Workers of several releases in one pool."""

from typing import Literal

import msgspec
import pytest
from msgspec.structs import replace

from tests.pool.world import PLAIN, TREE, World
from tollgate.base.config import Checkout, Job
from tollgate.core.effects import Dispatch
from tollgate.protocol import abilities
from tollgate.protocol.abilities import OWN

MADE_BASE = replace(PLAIN, true_base="t")
NEW = replace(MADE_BASE, checkout=Checkout(history=True))
# Only such a job is given a base that the leader has made.
SELECTS = (Job(command="x", shards=2, selects_tests=True),)


def upgrade(world, prefix):
    for name in world.reports:
        if name.startswith(prefix):
            world.report(name, boot="2", abilities=OWN)
    world.settle()


def dispatch(world, build, ticket, **more):
    world.scheduler.dispatch(Dispatch(build, TREE, 2, attempt=1, priority=build, **more), ticket)
    world.settle()


@pytest.mark.parametrize(
    ("keys", "word"),
    [
        ({"secrets": ("KEY",)}, "job.secrets"),
        ({"command": "x $TOLLGATE_TRUE_BASE"}, "ticket.true_base"),
        ({"command": "x $TOLLGATE_RUN"}, "held.offer"),
    ],
)
def test_a_machine_that_would_misread_the_job_is_out_of_service_until_it_is_upgraded(keys, word):
    world = World(each=2, jobs=(Job(**{"command": "x", "shards": 2} | keys),))
    dispatch(world, 1, PLAIN)
    upgrade(world, "m1-0")
    assert (world.roster.live, world.roster.live_machines, world.starts) == (1, 1, [])
    assert word in world.roster.summary()[1].quarantined
    upgrade(world, "m1-1")
    assert (world.roster.live, world.out_of_service, world.heard.machines(1)) == (2, {"m0"}, {"m1"})


def test_old_workers_run_what_needs_nothing_new_of_them():
    world = World(jobs=(Job(command="x", shards=2, runs_all_tests=True),))
    dispatch(world, 1, MADE_BASE)
    assert world.heard.started.keys() == {1}
    assert b"runs_all_tests" not in msgspec.msgpack.encode(world.starts)


def test_a_build_that_no_worker_understands_is_named_and_holds_no_other_up():
    world = World(each=2, jobs=SELECTS)
    dispatch(world, 1, NEW, prefer=("m0",))
    dispatch(world, 2, PLAIN)
    assert (world.heard.started.keys(), world.scheduler.unmet_needs()) == ({2}, {"ticket.true_base"})
    world.release(2)
    upgrade(world, "m1")
    assert (world.heard.machines(1), world.scheduler.unmet_needs()) == ({"m1"}, set())


def test_later_builds_leave_a_waiting_build_the_machines_that_it_needs():
    world = World(each=2, jobs=SELECTS)
    upgrade(world, "m1")
    dispatch(world, 1, NEW, only=(0,), is_hint=True)
    dispatch(world, 2, NEW)
    for build in (3, 4, 5):
        dispatch(world, build, PLAIN, only=(0,), is_hint=True)
    assert world.heard.started.keys() == {1, 3, 4}
    world.release(1)
    assert world.heard.machines(2) == {"m1"}


def test_a_new_field_or_choice_is_needed_only_by_orders_that_use_it():
    class Part(msgspec.Struct, frozen=True):
        tool: Literal["old", "new"] | None = None

    class Order(msgspec.Struct):
        parts: tuple[Part, ...] = ()
        names: list[str] = []

    kind = msgspec.inspect.type_info(Order)
    assert not set(abilities._used(Order(), kind))
    used = set(abilities._used(Order((Part("new"),)), kind))
    assert used == {"parts", "parts.tool", "parts.tool=new"}
    assert set(abilities._known(kind)) == used | {"parts.tool=old", "names"}


def test_this_release_still_understands_all_that_goes_without_saying():
    assert set(abilities._known(abilities._START)) >= abilities.BASIC


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


@pytest.mark.parametrize("shards", [1, pytest.param(2, marks=OPEN)])
def test_a_script_that_may_read_a_new_variable_does_not_run_without_it(shards):
    world = World(jobs=(Job(command="./script", shards=shards),))
    world.scheduler.dispatch(Dispatch(1, TREE, shards, attempt=1, priority=1), PLAIN)
    world.settle()
    assert not world.starts or b"TOLLGATE_RUN" in msgspec.msgpack.encode(world.starts)
