"""However pins are spread over refs, each keeps its commit and its facts until a fenced push drops it."""

import asyncio
import json
import shutil

import pytest
from msgspec.structs import replace

from tests.git.rig import PINS, approval, run_git
from tollgate.git.origin import pins as pins_module
from tollgate.git.origin.origin import Fenced, OriginDown, PushRefused

LOSE_REPLY = '[ "$1" != committed ] || kill -9 $PPID'


@pytest.fixture(autouse=True)
def small_groups(monkeypatch):
    for name, value in {"FEW": 2, "OWN_PUSH_FACTOR": 2, "SMALL_GROUP": 5, "LARGEST_GROUP": 8}.items():
        monkeypatch.setattr(pins_module, name, value)


def approvals(host, count):
    return [approval(host.change(f"c{number}")) for number in range(count)]


async def pin_singly(leader, changes):
    return [(await leader.origin.pin(leader.mark.epoch, 5, [change]))[0] for change in changes]


async def land(leader, change, names):
    main = await leader.origin.read_main()
    await leader.origin.land(leader.mark, change.key, main.commit, await leader.steps(main, change), names)


async def assert_pinned(host, leaders, changes):
    assert host.pins() == [change.id for change in changes]
    host.forget_branches()
    host.git("fsck", "--strict")
    for change in changes:
        assert host.git("for-each-ref", "--contains", change.commit, PINS)
    assert [pin.approval for pin in await (await leaders.standby()).origin.read_pins()] == changes


async def test_a_large_batch_takes_few_refs(host, leaders, leader):
    changes = approvals(host, 17)
    await leader.origin.pin(1, 5, changes)
    assert len(host.refs(PINS)) == 3
    await assert_pinned(host, leaders, changes)


async def test_refs_stay_few_while_approvals_come_one_by_one(host, leaders, leader):
    changes = approvals(host, 20)
    for change in changes:
        await leader.origin.pin(1, 5, [change])
        await leader.origin.unpin(leader.mark, [])
        assert len(host.refs(PINS)) <= 4 + len(host.pins()) // 5
    await assert_pinned(host, leaders, changes)


async def test_a_landing_drops_its_pins_and_gathers_the_others(host, leaders, leader):
    changes = approvals(host, 4)
    names = await pin_singly(leader, changes)
    await land(leader, changes[0], names[:1])
    assert len(host.refs(PINS)) == 1
    await assert_pinned(host, leaders, changes[1:])


async def test_a_group_goes_with_its_last_pin(host, leaders, leader):
    changes = approvals(host, 3)
    names = await leader.origin.pin(1, 5, changes)
    new = await leaders.next()
    await new.origin.unpin(new.mark, names[1:2])
    await assert_pinned(host, leaders, [changes[0], changes[2]])
    await new.origin.unpin(new.mark, names)
    assert not host.refs(PINS)


async def test_nothing_is_pushed_when_no_pin_would_change(host, leader):
    await pin_singly(leader, approvals(host, 2))
    before = host.git("for-each-ref")
    await leader.origin.unpin(leader.mark, ["0-0"])
    assert host.git("for-each-ref") == before


async def test_an_old_leader_neither_gathers_nor_brings_back_a_dropped_pin(host, leaders, leader):
    changes = approvals(host, 6)
    names = await pin_singly(leader, changes)
    new = await leaders.next()
    await new.origin.unpin(new.mark, names[:1])
    with pytest.raises(Fenced):
        await leader.origin.unpin(leader.mark, [])
    await assert_pinned(host, leaders, changes[1:])


async def test_pins_are_found_after_a_gathering_whose_reply_was_lost(host, leaders, leader):
    changes = approvals(host, 6)
    names = await pin_singly(leader, changes)
    hook = host.hook("reference-transaction", LOSE_REPLY)
    with pytest.raises(OriginDown):
        await leader.origin.unpin(leader.mark, [])
    hook.unlink()
    assert len(host.refs(PINS)) == 1
    await leader.origin.unpin(leader.mark, names[:2])
    await assert_pinned(host, leaders, changes[2:])


async def test_a_pin_whose_reply_was_lost_can_be_dropped(host, leader):
    [change] = approvals(host, 1)
    hook = host.hook("reference-transaction", LOSE_REPLY)
    with pytest.raises(OriginDown):
        await leader.origin.pin(1, 5, [change])
    hook.unlink()
    assert host.pins() == [change.id]
    await leader.origin.unpin(leader.mark, [f"{change.id}-1"])
    assert not host.refs(PINS)


async def test_a_refused_pin_is_not_gathered(host, leaders, leader):
    refused, *changes = approvals(host, 6)
    hook = host.hook("pre-receive", "exit 1")
    with pytest.raises(PushRefused):
        await leader.origin.pin(1, 5, [refused])
    hook.unlink()
    await pin_singly(leader, changes)
    await leader.origin.unpin(leader.mark, [])
    await assert_pinned(host, leaders, changes)


async def test_a_pin_that_is_pushed_during_a_read_stays_known(host, leader, monkeypatch):
    read, names = leader.mirror.pins, []

    async def read_after_a_pin(folder):
        names.extend(await pin_singly(leader, approvals(host, 1)))
        return await read(folder)

    monkeypatch.setattr(leader.mirror, "pins", read_after_a_pin)
    await leader.origin.read_pins()
    await leader.origin.unpin(leader.mark, names)
    assert not host.refs(PINS)


async def test_pins_that_arrive_during_gatherings_are_kept(host, leaders, leader):
    changes = approvals(host, 16)
    pinning = asyncio.create_task(pin_singly(leader, changes))
    while not pinning.done():
        await leader.origin.unpin(leader.mark, [])
        await asyncio.sleep(0.005)
    await assert_pinned(host, leaders, changes)


async def test_a_group_is_edited_after_the_mirror_has_lost_it(host, leaders, leader):
    changes = approvals(host, 3)
    names = await leader.origin.pin(1, 5, changes)
    shutil.rmtree(leader.folder)
    await leader.mirror.maintenance.repair()
    await leader.origin.unpin(leader.mark, names[:1])
    await assert_pinned(host, leaders, changes[1:])


async def test_reading_its_own_pins_fetches_nothing(host, leader):
    await pin_singly(leader, approvals(host, 6))
    await leader.origin.unpin(leader.mark, [])
    host.path.rename(host.path.with_name("away"))
    with pytest.raises(OriginDown):
        await leader.origin.read_pins()
    [group] = (await leader.origin.pins.read()).values()
    assert len(group.pins) == 6
    run_git(leader.folder / "fetched.git", "fsck", "--strict")


@pytest.mark.usefixtures("eager_sweeps")
async def test_a_group_is_edited_after_the_mirror_has_swept_its_merges(host, leaders, leader):
    changes = approvals(host, 3)
    names = await leader.origin.pin(1, 5, changes)
    for _ in range(4):
        await asyncio.sleep(0.02)
        await leader.mirror.maintenance.tidy()
    assert leader.mirror.maintenance.sweeps
    pushed = host.git("for-each-ref", "--format=%(objectname)", PINS).split()
    assert pushed and all(map(leader.mirror.objects.kind, pushed))
    await leader.origin.unpin(leader.mark, names[:1])
    await assert_pinned(host, leaders, changes[1:])


def stack_of(host, count):
    commits = [host.change("s0")]
    for number in range(1, count):
        commits.insert(0, host.change(f"s{number}", commits[0]))
    return [replace(approval(commits[n]), covers=tuple(commits[n:])) for n in reversed(range(count))]


async def test_a_stack_is_held_by_its_top_and_names_each_commit_once(host, leaders, leader, monkeypatch):
    monkeypatch.setattr(pins_module, "LEAST_SHARED", 1)
    changes = [*stack_of(host, 6), *approvals(host, 1)]
    names = await leader.origin.pin(1, 5, changes)
    tips = host.git("for-each-ref", "--format=%(object)", PINS).split()
    assert sorted(tips) == sorted(each.commit for each in changes[-2:])
    assert host.git("for-each-ref", "--format=%(contents)", PINS).count(changes[2].commit) <= 3
    await assert_pinned(host, leaders, changes)
    await leader.origin.unpin(leader.mark, [names[2], names[5]])
    await assert_pinned(host, leaders, [*changes[:2], *changes[3:5], changes[6]])


@pytest.mark.parametrize("beneath", [{0: 0}, {0: 1}, {1: -1}, {2: 0}])
async def test_a_tag_whose_pins_rest_on_no_earlier_one_is_no_pin(host, leader, beneath):
    pin = {"epoch": 1, "index": 1, "approval": {"id": 1, "commit": host.first, "key": "key"}}
    for count, rest in enumerate(({1: 0}, beneath)):
        message = json.dumps({"pins": [pin, pin | {"epoch": 2}], "version": 3, "beneath": rest})
        header = f"object {host.first}\ntype commit\ntag odd\ntagger A <a@example.com> 1 +0000\n"
        host.git("update-ref", f"{PINS.rstrip('/')}/odd", host.git("mktag", stdin=f"{header}\n{message}\n"))
        assert len(await leader.origin.read_pins()) == (0 if count else 2)
