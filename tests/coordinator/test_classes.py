"""A real leader holds each class to its cap, whichever way a change comes in."""

import asyncio
import contextlib
import secrets
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_appeals import archive_until, forge, overturned  # noqa: F401
from tests.coordinator.test_outbox import REFUSE_FENCE
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.base.config import ChangeClass
from tollgate.base.errors import ClassFull, Conflict, TollgateError
from tollgate.coordinator.approvals import class_caps
from tollgate.core.classes import held_since, turns
from tollgate.runtime.tokens import Caller

BOT, OTHER_BOT, ANN = (Caller(name, "admin") for name in ("bot", "other-bot", "ann"))


@pytest.fixture(autouse=True)
def quick_and_patient(monkeypatch):
    """No position expires, however slow the machine is."""
    monkeypatch.setattr(class_caps, "GATHER_SECONDS", 0.01)
    monkeypatch.setattr(turns, "GRACE_SECONDS", 300)


async def start(site, cap):
    agents = ChangeClass(name="agents", max_queued=cap, approvers=("bot", "other-bot"))
    site.config, site.farm.held = replace(site.config, classes=(agents,)), True
    return (await site.elect()).leader.engine.state


async def approve(site, commit, by=BOT, key=None, pull=None, **more):
    """None if it is held."""
    request = ApprovalRequest(commit=commit, key=key or commit, **more)
    try:
        return (await site.ask(lambda service: service.approve(request, by, pull)))[0]
    except ClassFull:
        return None


async def in_turn(attempt):
    async with asyncio.timeout(60):
        while not (answer := await attempt()):
            await asyncio.sleep(0.01)
    return answer


async def withdraw(site, change):
    await site.ask(lambda service: service.withdraw(change.id))


async def retry(site, request):
    try:
        return await site.ask(lambda service: service.retry(request, BOT))
    except ClassFull:
        return None


async def agents(site):
    return (await site.ask(lambda service: service.status())).classes[0]


@pytest.mark.parametrize("has_failed_before", [False, True])
async def test_a_held_top_brings_back_no_bottom_that_fails_while_it_waits(site, has_failed_before):
    await start(site, 1)
    gone = await site.approve(site.host.change("gone"))
    bottom = await approve(site, commit := site.host.change("bottom"), after=gone.id)
    engine = site.current.leader.engine
    marks = [held_since.mark(engine.state.next_change, engine.now())]
    await withdraw(site, gone)
    assert (await site.verdict(bottom.id)).reason == "parent"
    marks.append(held_since.mark(engine.state.next_change, engine.now()))
    await site.elect()

    top = site.host.change("top", commit)
    with contextlib.nullcontext() if has_failed_before else pytest.raises(Conflict, match="failed while"):
        await in_turn(lambda: approve(site, top, held_since=marks[has_failed_before]))


async def test_of_many_at_once_only_the_cap_gets_in_and_others_are_not_held(site):
    await start(site, 3)
    commits = [site.host.change(f"c{number}") for number in range(12)]
    answers = await asyncio.gather(*(approve(site, each, author=each) for each in commits))
    assert [each.class_name for each in answers if each] == ["agents"] * 3
    assert site.pins == 3
    assert (await approve(site, site.host.change("own"), ANN, author="bot")).class_name is None
    view = await agents(site)
    assert (view.queued, view.max_queued, view.held) == (3, 3, 9)
    site.farm.held = False
    await asyncio.gather(*(in_turn(lambda each=each: approve(site, each, author=each)) for each in commits))
    await site.check()
    report = await site.ask(lambda service: service.report(7, 10))
    assert {each.name: each.merged for each in report.classes if each.merged} == {
        "agents": 12,
        "(no class)": 1,
    }


async def test_the_cap_does_not_rest_on_the_early_refusal(site):
    await start(site, 2)
    commits = [site.host.change(name) for name in "ABCDE"]
    with mock.patch.object(class_caps.ClassCaps, "_needs_no_place", return_value=True):
        answers = await asyncio.gather(*(approve(site, each) for each in commits))
    assert len([*filter(None, answers)]) == 2


async def test_a_refusal_fetches_nothing(site):
    await start(site, 1)
    await approve(site, site.host.change("A"))
    assert not await approve(site, commit := site.host.change("B"))
    assert not site.current.leader._mirror.has(commit)


async def test_a_full_class_still_gives_every_other_answer(site):
    state = await start(site, 1)
    site.farm.held = False
    merged = await site.verdict((await approve(site, site.host.change("A"))).id)
    site.farm.held = True
    await withdraw(site, withdrawn := await approve(site, site.host.change("W")))
    await archive_until(site, lambda: state.changes.keys().isdisjoint([merged.id, withdrawn.id]))
    top = await approve(site, site.host.change("C", inner := site.host.change("B")))
    for ended in (merged, withdrawn):
        assert (await approve(site, ended.commit)).id == ended.id
    assert (await approve(site, top.commit)).id == (await approve(site, top.commit, key="new")).id == top.id
    for commit in (merged.commit, inner):
        with pytest.raises(Conflict):
            await approve(site, commit, key="another")
    for commit, more in (("nonsense", {}), (site.host.change("D"), {"after": 99})):
        with pytest.raises(TollgateError) as refusal:
            await approve(site, commit, **more)
        assert refusal.value.status == 400
    assert (await agents(site)).held == 0


async def test_a_commit_that_proves_bad_gives_its_place_back(site):
    await start(site, 1)
    with pytest.raises(TollgateError):
        await approve(site, "1" * 40)
    assert await approve(site, site.host.change("A"), OTHER_BOT)


async def test_repeating_an_old_key_keeps_no_place_from_others(site):
    await start(site, 1)
    await withdraw(site, old := await approve(site, site.host.change("A")))
    filler = await approve(site, site.host.change("B"))
    assert not await approve(site, old.commit, key="abandoned")
    await withdraw(site, filler)
    assert not await approve(site, theirs := site.host.change("C"), OTHER_BOT)
    assert (await approve(site, old.commit)).id == old.id
    assert await approve(site, theirs, OTHER_BOT)


async def test_a_free_place_goes_to_the_next_author_however_often_another_asks(site):
    await start(site, 1)
    first = await approve(site, site.host.change("A"))
    theirs, flood = site.host.change("B"), [site.host.change(name) for name in "CDE"]
    assert not await approve(site, theirs, OTHER_BOT)
    await withdraw(site, first)
    assert not any([await approve(site, each) for each in flood * 2])
    assert await approve(site, theirs, OTHER_BOT)


async def test_a_new_leader_and_a_restored_one_count_what_is_queued(site):
    await start(site, 2)
    first = await approve(site, site.host.change("A"))
    backup = await take_backup(site)
    await withdraw(site, first)
    for name in "BC":
        assert await approve(site, site.host.change(name))
    late = site.host.change("D")
    await site.current.leader._snapshots.save()
    await site.elect()
    assert not await approve(site, late)
    await catch_up_from(site, backup)
    assert not await approve(site, late)
    assert (await agents(site)).queued == 2


async def test_an_ending_that_a_restore_would_undo_frees_no_place(site):
    state = await start(site, 1)
    first = await approve(site, site.host.change("A"))
    site.host.hook("pre-receive", REFUSE_FENCE)
    site.unanswered.append(asyncio.create_task(site.current.service.withdraw(first.id)))
    await until(lambda: first.id in state.unsaved)
    assert not await approve(site, site.host.change("B"))


async def test_a_stack_taller_than_the_cap_lands_from_the_bottom_though_its_top_asked_first(site):
    await start(site, 1)
    await approve(site, site.host.change("A"))
    stack = [site.host.change("B")]
    for name in "CD":
        stack.append(site.host.change(name, stack[-1]))
    assert not any([await approve(site, each) for each in reversed(stack)])
    site.farm.held = False
    changes = await asyncio.gather(*(in_turn(lambda each=each: approve(site, each)) for each in stack))
    assert [each.id for each in changes] == [2, 3, 4]
    await site.check()


async def test_a_retry_takes_a_place_for_each_change_and_goes_on_where_it_stopped(site):
    await start(site, 1)
    stack = [await approve(site, site.host.change("A"), ANN)]
    for name in "BC":
        stack.append(await approve(site, site.host.change(name, stack[-1].commit), ANN))
    await withdraw(site, stack[0])
    await site.verdict(stack[-1].id)
    request = RetryRequest(changes=[stack[0].id], key="again")
    with pytest.raises(ClassFull) as refusal:
        await site.ask(lambda service: service.retry(request, BOT))
    assert (refusal.value.facts["queued"], refusal.value.facts["held"]) == ([4], [2, 3])
    site.farm.held = False
    retried = await in_turn(lambda: retry(site, request))
    assert [each.commit for each in retried.changes] == [each.commit for each in stack]
    await site.check()
    assert "".join(site.titles()) == "ABC"


async def test_a_retry_that_is_held_in_part_replaces_the_children_of_what_it_queued(site):
    await start(site, 1)
    await site.ask(lambda service: service.pause("keeps the child queued"))
    parent = await approve(site, site.host.change("A"), ANN)
    other = await approve(site, site.host.change("B"), ANN, after=parent.id)
    await approve(site, site.host.change("ahead"), ANN)
    child = await approve(site, site.host.change("C"), ANN, after=parent.id)
    for change in (other, parent):
        await withdraw(site, change)
    request = RetryRequest(changes=[parent.id, other.id], key="again", replace_queued=True)
    with pytest.raises(ClassFull) as refusal:
        await site.ask(lambda service: service.retry(request, BOT))
    held = refusal.value.facts["held"]
    assert held == [other.id, child.id]
    site.farm.held = False
    await site.ask(lambda service: service.resume())
    await in_turn(lambda: retry(site, RetryRequest(changes=held, key="the rest")))
    await site.check()
    assert sorted(site.titles()) == [*"ABC", "ahead"]


async def test_a_revert_and_its_retries_are_never_held(site):
    await start(site, 1)
    site.farm.held = False
    merged = await site.verdict((await approve(site, site.host.change("A"))).id)
    site.farm.held = True
    await approve(site, site.host.change("B"))
    revert, _ = await site.ask(lambda service: service.revert(merged.id, BOT))
    for _ in range(2):
        await withdraw(site, revert)
        (revert,) = (await retry(site, RetryRequest(changes=[revert.id], key=secrets.token_hex()))).changes
    assert (await agents(site)).queued == 2
    site.farm.held = False
    await site.check()


@pytest.mark.usefixtures("quick_appeals")
async def test_an_overturned_change_is_never_held_but_a_retry_of_it_is(site):
    await start(site, 1)
    site.farm.held, site.farm.holds_rebuilds = False, True
    failed = await site.verdict((await approve(site, site.host.change("broken"), pull=7)).id)
    await site.ask(lambda service: service.pause("keeps the class full"))
    await in_turn(lambda: approve(site, site.host.change("B")))
    site.farm.is_mended, site.farm.holds_rebuilds = True, False
    returned = await site.change((await overturned(site, failed)).retried_as)
    assert (returned.state, returned.class_name, (await agents(site)).queued) == ("queued", "agents", 2)
    await withdraw(site, returned)
    assert not await retry(site, RetryRequest(changes=[returned.id], key="again"))
