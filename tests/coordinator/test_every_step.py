"""The same short day, with the leader stopped just before and just after each thing that it writes."""

import asyncio

import pytest

from tests.coordinator.rig import POINTS, Site, Trap, lost_reply, until

pytestmark = pytest.mark.usefixtures("pin_layout")


async def day(site: Site) -> None:
    host = site.host
    first = host.change("A")
    commits = [first, host.change("W"), host.change("broken"), host.change("C", parent=first)]
    site.farm.held = True
    changes = [await site.approve(commit) for commit in commits]
    await site.ask(lambda service: service.withdraw(changes[1].id))
    # By id: an old leader's late push may give a change a second pin.
    queued = {change.id for change in changes} - {changes[1].id}
    await until(lambda: set(host.pins()) == queued and len(pins := host.pins_by_term()) == len(set(pins)))
    site.farm.held = False

    verdicts = [await site.verdict(change.id) for change in changes]
    assert [verdict.state for verdict in verdicts] == ["merged", "withdrawn", "failed", "merged"]
    assert [verdict.commit for verdict in verdicts] == commits
    assert [change.id for change in changes] == sorted(change.id for change in changes)
    assert [(await site.approve(commit)).id for commit in commits] == [change.id for change in changes]


async def check_day(site: Site) -> None:
    await site.check()
    assert site.titles() == ["A", "C"]
    assert len(await site.events("approved")) == 4
    assert len(await site.events("main_moved")) == 1, "the gate took its own push for an outsider's"
    assert set(site.farm.starts.values()) == {1}
    assert "lost" not in {event["state"] for event in await site.events("build_ended")}


@pytest.mark.parametrize("point", POINTS)
async def test_a_leader_that_is_killed_there_loses_and_repeats_nothing(site, point):
    old = await site.elect(trap := Trap(point))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(day(site))
        await until(lambda: trap.sprung)
        await old.kill()
        await site.elect()
    await check_day(site)


@pytest.mark.parametrize("point", POINTS)
async def test_a_leader_that_freezes_there_and_wakes_later_changes_nothing(site, point):
    old = await site.elect(trap := Trap(point))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(day(site))
        await until(lambda: trap.sprung)
        new = await site.elect()
        await until(lambda: not new.leader.engine.view.pauses.find("main_unread"))
        await old.wake()
    await check_day(site)


@pytest.mark.parametrize("point", ["before push pin", "before push main", "before push unpin"])
async def test_an_old_leader_may_still_push_until_the_fence_moves(site, point):
    old = await site.elect(trap := Trap(point))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(day(site))
        await until(lambda: trap.sprung)
        new = await site.elect(fence := Trap("before push fence"))
        await until(lambda: fence.sprung)
        trap.go_on.set()
        await until(lambda: old.checkpoints.done[point.removeprefix("before ")])
        new.checkpoints.awake.set()
    await check_day(site)


@pytest.mark.parametrize("first", ["before push main", "after push main"])
@pytest.mark.parametrize("second", ["after store elected", "before push fence", "after push fence"])
async def test_a_push_in_doubt_outlasts_a_second_leader_that_dies_taking_over(site, first, second):
    await site.elect(trap := Trap(first))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(day(site))
        for next_trap in (Trap(second), Trap("never")):
            await until(lambda: trap.sprung)
            await site.current.kill()
            await site.elect(trap := next_trap)
    await check_day(site)


@pytest.mark.parametrize(
    "point",
    [point for point in POINTS if "push" in point or point.endswith(("approved", "intended", "landed"))],
)
async def test_a_write_that_gets_no_answer_is_settled_by_the_same_leader(site, point):
    leader = await site.elect(trap := Trap(point, lost_reply(point.partition(" ")[2])))
    await day(site)
    assert trap.sprung
    assert not leader.task.done()
    await check_day(site)
