"""An approver who signed in acts only on the changes that they wrote or approved."""

from types import SimpleNamespace

import pytest

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, take_backup
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.runtime.tokens import Caller, Forbidden


def person(name, right="approver"):
    return Caller(name, right, frozenset([name, f"{name}@example.org"]))


async def test_who_may_withdraw(site):
    service, site.farm.held = (await site.elect()).service, True
    commit = site.host.change("A")
    for by in ("approver", "second approver"):
        request = ApprovalRequest(commit=commit, key=by, author="Login@example.org")
        await site.ask(lambda service: service.approve(request, person(by)))  # noqa: B023
    address = site.host.git("log", "-1", "--format=%ae", commit)
    owners = map(person, ("approver", "second approver", "login", address))
    for caller in (*owners, Caller("a token", "approver")):
        assert (await service.actions(1, caller)).actions == ["withdraw"]
    assert (await service.actions(1, person("ada", "admin"))).actions == ["withdraw", "promote"]
    for caller in (person("stranger"), person(address, "viewer")):
        assert (await service.actions(1, caller)).actions == []
    with pytest.raises(Forbidden, match="neither wrote nor approved change 1"):
        await service.withdraw(1, by=person("stranger"))
    assert (await site.change(1)).state == "queued"


async def approved_by(site, *names):
    site.farm.held, commit = True, site.host.change("A")
    for by in names:
        request = ApprovalRequest(commit=commit, key=by)
        await site.ask(lambda service: service.approve(request, person(by)))  # noqa: B023
    return commit


async def withdraws(site, name, id):
    return (await site.ask(lambda service: service.withdraw(id, by=person(name)))).state == "withdrawn"


async def test_a_second_approver_withdraws_after_a_failover_and_after_anothers_retry(site):
    await site.elect()
    await approved_by(site, "ann", "bob")
    await site.elect()
    assert await withdraws(site, "bob", 1)
    await site.ask(lambda service: service.retry(RetryRequest(changes=[1], key="again"), person("ann")))
    with pytest.raises(Forbidden):
        await withdraws(site, "stranger", 2)
    assert await withdraws(site, "bob", 2)


async def test_a_second_approver_withdraws_after_a_restore(site):
    await lead_until_caught_up(site)
    await take_backup(site)
    await approved_by(site, "ann", "bob", "cy", "di")
    await catch_up_from(site, site.folder / "backup")
    assert sorted(site.current.leader.engine.state.changes[1].also_by) == ["bob", "cy", "di"]
    assert await withdraws(site, "bob", 1)


async def test_an_author_is_known_without_a_fetch(site, monkeypatch):
    async def fetch(*_):
        raise AssertionError("the origin may be down")

    service = (await site.elect()).service
    address = site.host.git("log", "-1", "--format=%ae", await approved_by(site, "ann"))
    monkeypatch.setattr(service.leader.service.commands._owners, "_mirror", SimpleNamespace(fetch=fetch))
    assert await withdraws(site, address, 1)


async def test_a_display_name_makes_nobody_an_owner(site):
    service, site.farm.held = (await site.elect()).service, True
    change = await site.approve(site.host.change("A"), author="Alex")
    with pytest.raises(Forbidden):
        await service.withdraw(change.id, by=person("alex"))


async def test_a_retry_brings_back_no_change_of_someone_else(site):
    def retry(id, name):
        return site.ask(lambda service: service.retry(RetryRequest(changes=[id], key=name), person(name)))

    await site.elect()
    site.farm.held = True
    parent = await site.approve(site.host.change("broken"), author="ann@example.org")
    child = await site.approve(site.host.change("B", parent.commit), author="bob@example.org")
    site.farm.held = False
    await site.verdict(child.id)
    for named in (parent, child):
        with pytest.raises(Forbidden, match=f"bob neither wrote nor approved change {parent.id}"):
            await retry(named.id, "bob")
    retried = await retry(parent.id, "ann")
    assert [each.commit for each in retried.changes] == [parent.commit]
    assert [f"change {child.id}" in each for each in retried.skipped] == [True]


async def test_a_name_with_a_lookalike_letter_is_another_persons(site):
    await site.elect()
    await approved_by(site, "\N{KELVIN SIGN}im")
    with pytest.raises(Forbidden):
        await withdraws(site, "kim", 1)
