"""The host finishes the push of a pin whose approval got 503, and the store is then restored."""

import pytest

from tests.coordinator.backups import lead_until_caught_up, restore_into, take_backup
from tests.coordinator.rig import PINS
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Unavailable
from tollgate.git.origin.origin import OriginDown


@pytest.fixture
async def backup(site):
    site.farm.held = True
    await lead_until_caught_up(site)
    return await take_backup(site)


async def unanswered(site, monkeypatch, commit):
    """Returns the ref that the host will make later, and its value."""
    origin, late = site.current.leader.origin, []
    push = origin.push_refs

    async def break_off(refspecs):
        tag, ref = refspecs[0].lstrip("+").split(":")
        assert ref.startswith(PINS)
        await push([f"+{tag}:refs/on-its-way/{ref}"])
        late.extend([ref, tag])
        raise OriginDown("the link broke")

    with monkeypatch.context() as broken, pytest.raises(Unavailable):
        broken.setattr(origin, "push_refs", break_off)
        await site.current.service.approve(ApprovalRequest(commit=commit, key=f"unanswered-{commit}"))
    return late


async def restore_with(site, backup, late):
    await restore_into(site, backup)
    site.host.git("update-ref", *late)
    return (await lead_until_caught_up(site)).leader.engine.state


@pytest.mark.parametrize("backed_up", ["before", "after"])
async def test_it_does_not_queue_a_commit_that_was_withdrawn_since(site, monkeypatch, backup, backed_up):
    late = await unanswered(site, monkeypatch, commit := site.host.change("A"))
    change = await site.approve(commit)
    await site.ask(lambda service: service.withdraw(change.id))
    if backed_up == "after":
        backup = await take_backup(site, "later")
    assert (await restore_with(site, backup, late)).queue == []


@pytest.mark.parametrize("of", ["its commit", "a child"])
async def test_it_does_not_displace_an_acknowledged_change(site, monkeypatch, backup, of):
    commit = site.host.change("A")
    late = await unanswered(site, monkeypatch, site.host.change("B", commit) if of == "a child" else commit)
    change = await site.approve(commit)
    assert (await restore_with(site, backup, late)).queue == [change.id]


@pytest.mark.parametrize("withdrawn", [False, True])
async def test_nor_if_the_next_leader_gave_that_a_lower_id(site, monkeypatch, backup, withdrawn):
    await unanswered(site, monkeypatch, site.host.change("other"))
    late = await unanswered(site, monkeypatch, commit := site.host.change("A"))
    await site.current.kill()
    await site.elect()
    change = await site.approve(commit)
    assert change.id == 1
    if withdrawn:
        await site.ask(lambda service: service.withdraw(change.id))
    state = await restore_with(site, backup, late)
    assert set(state.queue) - state.untraced == (set() if withdrawn else {change.id})


async def test_an_old_leaders_pin_of_a_parent_does_not_disprove_its_child(site, monkeypatch, backup):
    await unanswered(site, monkeypatch, site.host.change("other"))
    late = await unanswered(site, monkeypatch, parent := site.host.change("A"))
    await site.current.kill()
    await site.elect()
    child = await site.approve(site.host.change("B", parent))
    assert (await restore_with(site, backup, late)).queue == [child.id]
