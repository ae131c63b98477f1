"""An approver who signed in acts only on the changes that they wrote or approved."""

import pytest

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
    for caller in (person("approver"), person("login"), person(address), Caller("a token", "approver")):
        assert (await service.actions(1, caller)).actions == ["withdraw"]
    assert (await service.actions(1, person("ada", "admin"))).actions == ["withdraw", "promote"]
    for caller in (person("second approver"), person(address, "viewer")):
        assert (await service.actions(1, caller)).actions == []
    with pytest.raises(Forbidden, match="neither wrote nor approved change 1"):
        await service.withdraw(1, by=person("second approver"))
    assert (await site.change(1)).state == "queued"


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
