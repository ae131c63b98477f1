"""Nothing that the gate does of its own accord makes a backup's orders pass for the latest."""

from tests.coordinator.backups import catch_up_from, take_backup


async def test_a_pause_comes_back_though_an_urgent_child_has_ended_since_the_backup(site):
    site.farm.held = True
    await site.elect()
    parent = await site.approve(commit := site.host.change("P"))
    child, fix = await site.approve(site.host.change("C", commit)), await site.approve(site.host.change("F"))
    await site.ask(lambda service: service.promote(fix.id, urgent=True))
    await site.ask(lambda service: service.promote(child.id, urgent=True))
    backup = await take_backup(site)
    await site.ask(lambda service: service.withdraw(child.id))
    await site.ask(lambda service: service.pause("a freeze"))

    state = (await catch_up_from(site, backup)).leader.engine.state

    assert [each.detail for each in state.pauses if each.kind == "admin"] == ["a freeze"]
    assert [(id, state.changes[id].urgent) for id in state.queue] == [(fix.id, True), (parent.id, False)]
