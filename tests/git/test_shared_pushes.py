"""Under a pace, pins and other refs ride along with a landing. Neither may spoil it for the other."""

import asyncio

import pytest

from tests.git.rig import approval
from tollgate.git.origin.origin import OriginDown, PushRefused

BRANCH = "refs/heads/builds/1"


@pytest.fixture
async def leader(leaders):
    """Its `pushes` has the arguments of each."""
    leader = await leaders.next(pushes_per_minute=1200)
    leader.pushes, push = [], leader.mirror.push

    async def noted(*arguments):
        leader.pushes.append(" ".join(arguments))
        await push(*arguments)

    leader.mirror.push = noted
    return leader


async def beside(host, leader, work):
    """A pin and a branch wait while `work` has the turn. Returns each outcome, that of `work` first."""
    queued = host.change("queued")
    await leader.mirror.require([queued])
    async with leader.mirror.pace.turn():
        riders = [
            leader.origin.pin(1, 1, [approval(queued)]),
            leader.origin.push_refs([f"{queued}:{BRANCH}"]),
        ]
        riding = asyncio.gather(*riders, return_exceptions=True)
        while len(leader.origin._refs.pushes._waiting) < len(riders):
            await asyncio.sleep(0.01)
        try:
            outcome = await work
        except (PushRefused, OriginDown) as error:
            outcome = error
    return [type(each) if isinstance(each, Exception) else "done" for each in (outcome, *await riding)]


async def test_one_push_holds_a_landing_and_all_that_waits(host, leader):
    assert await beside(host, leader, leader.land(host.change("a"))) == ["done"] * 3
    assert len(leader.pushes) == 1
    assert host.main != host.first and host.refs(BRANCH) and len(host.pins()) == 1
    assert [pin.approval.id for pin in leader.origin.pins] == host.pins()


async def test_without_a_landing_they_share_a_push_of_their_own(host, leader):
    assert await beside(host, leader, asyncio.sleep(0)) == ["done"] * 3
    assert len(leader.pushes) == 1 and host.refs(BRANCH) and host.pins()


@pytest.mark.parametrize(
    ("refused", "outcomes"),
    [
        ("refs/heads/main", [PushRefused, "done", "done"]),
        ("@pins", ["done", PushRefused, "done"]),
        (BRANCH, ["done", "done", PushRefused]),
    ],
)
async def test_only_what_the_host_objects_to_is_refused(host, leader, refused, outcomes):
    host.hook("pre-receive", f"! grep -q {refused}")
    assert await beside(host, leader, leader.land(host.change("a"))) == outcomes
    made = [host.main != host.first, bool(host.pins()), bool(host.refs(BRANCH))]
    assert made == [each == "done" for each in outcomes]


async def test_a_refused_rider_does_not_keep_pins_from_being_dropped(host, leader):
    names = await leader.origin.pin(1, 1, [ended := approval(host.change("ended"))])
    host.hook("pre-receive", f"! grep -q {BRANCH}")
    assert await beside(host, leader, leader.origin.unpin(leader.mark, names)) == [
        "done",
        "done",
        PushRefused,
    ]
    assert ended.id not in host.pins()


async def test_a_lost_reply_leaves_every_rider_in_doubt(host, leader):
    async def lost(*arguments):
        raise OriginDown("the reply was lost")

    leader.mirror.push = lost
    assert await beside(host, leader, leader.land(host.change("a"))) == [OriginDown] * 3
