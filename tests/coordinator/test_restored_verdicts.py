"""A restore changes no verdict that is yet to come: a change ends as it would have without it."""

import pytest

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, resume, take_backup
from tests.coordinator.rig import until
from tests.git.rig import PINS


@pytest.fixture
async def backup(site):
    await lead_until_caught_up(site)
    site.farm.held = True
    return await take_backup(site, "empty")


async def go_on_from(site, backup):
    await catch_up_from(site, backup)
    while (await resume(site)).paused == "a freeze":
        pass
    site.farm.held = False


async def land_alone(site, change):
    await site.ask(lambda service: service.pause("a freeze"))
    await site.ask(lambda service: service.promote(change.id, urgent=True))
    site.farm.held = False
    assert (await site.verdict(change.id)).state == "merged"


async def test_a_parent_that_was_approved_again_behind_its_doomed_child_comes_back(site, backup):
    await site.ask(lambda service: service.pause("a freeze"))
    parent = await site.approve(site.host.change("A"))
    child = await site.approve(site.host.change("B", parent.commit))
    await site.ask(lambda service: service.withdraw(parent.id))
    again = await site.approve(parent.commit, "again")
    await go_on_from(site, backup)
    assert [(await site.verdict(each.id)).state for each in (child, again)] == ["failed", "merged"]


@pytest.mark.parametrize("pin", ["as it was made", "made again"])
@pytest.mark.parametrize("kin", ["child", "elder sibling", "younger sibling", "sibling in the backup"])
async def test_a_commit_that_landed_and_was_forced_off_main_does_not_come_back(site, backup, kin, pin):
    host = site.host
    secret = host.change("Secret")
    lands, stays = secret if kin == "child" else host.change("A", secret), host.change("B", secret)
    if kin in ("elder sibling", "sibling in the backup"):
        await site.approve(stays)
    if kin == "sibling in the backup":
        backup = await take_backup(site)
    landed, queued = await site.approve(lands), await site.approve(stays)
    await land_alone(site, landed)
    if pin == "made again":
        host.delete_refs(PINS)
        await lead_until_caught_up(site)
    await site.current.kill()
    host.set_main(host.first)
    await go_on_from(site, backup)
    assert f"would bring back commit {secret[:12]}" in (await site.verdict(queued.id)).verdict


@pytest.mark.parametrize("backup_has", ["nothing", "the change"])
@pytest.mark.usefixtures("pin_layout")
async def test_nor_does_one_that_was_pushed_to_main_and_forced_off(site, backup, backup_has):
    host, state = site.host, site.current.leader.engine.state
    await site.ask(lambda service: service.pause("a freeze"))
    secret = host.change("Secret")
    change = await site.approve(host.change("B", secret))
    await site.approve(host.change("C"))
    await site.approve(change.commit, "a second key")
    if backup_has == "the change":
        backup = await take_backup(site)
    for main in (secret, host.first):
        host.set_main(main)
        await until(lambda: state.main == main)  # noqa: B023
    again = await site.approve(secret)
    await site.current.checkpoints.lander_has_had_its_turn()
    await go_on_from(site, backup)
    assert f"would bring back commit {secret[:12]}" in (await site.verdict(change.id)).verdict
    assert (await site.verdict(again.id)).state == "merged"


async def test_one_that_was_approved_anew_after_that_does(site, backup):
    host = site.host
    await land_alone(site, first := await site.approve(host.change("A")))
    host.set_main(host.first)
    anew = await site.approve(host.change("B", first.commit))
    await go_on_from(site, backup)
    assert (await site.verdict(anew.id)).state == "merged"


async def test_too_old_a_backup_and_then_the_right_one_leave_a_new_approval_whole(site, backup):
    host = site.host
    commit = host.change("B", host.change("A"))
    parent, _ = await site.approve(commit), await site.approve(host.change("C", commit))
    await land_alone(site, parent)
    host.set_main(host.first)
    anew = await site.approve(commit, "anew")
    right = await take_backup(site)
    await catch_up_from(site, backup)
    await go_on_from(site, right)
    assert (await site.verdict(anew.id)).state == "merged"
