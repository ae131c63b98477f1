"""A real leader overturns a wrong verdict, and what may return is safe from failovers and restores."""

import asyncio
import secrets
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, resume, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_outbox import REFUSE_FENCE
from tests.coordinator.test_webhooks import hook  # noqa: F401
from tests.git.rig import FENCE
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.coordinator.landing import outbox
from tollgate.coordinator.service import returns
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.core import gate

pytestmark = pytest.mark.usefixtures("quick_appeals")


@pytest.fixture(autouse=True)
def forge(monkeypatch):
    """Only what a return asks of a forge. tests/forge/test_overturns.py has real ones."""
    forge = SimpleNamespace(
        returns=SimpleNamespace(vet=mock.AsyncMock(return_value=([], None)), asleep=set()),
        follow=mock.Mock(),
        adopt=mock.Mock(),
        look_at_head=mock.Mock(),
    )
    monkeypatch.setattr(returns.Returns, "_bridge", property(lambda _: forge, lambda *_: None), raising=False)
    monkeypatch.setattr(returns, "LOOK_SECONDS", 0.02)
    monkeypatch.setattr(returns, "FIRST_RETRY_SECONDS", 0.02)
    return forge


async def approve(site, commit, pull=7):
    request = ApprovalRequest(commit=commit, key=secrets.token_hex())
    return (await site.ask(lambda service: service.approve(request, THE_GATE, pull)))[0]


async def fails(site, commit=None, pull=7):
    """No rebuild ends until the trouble does."""
    site.farm.holds_rebuilds = True
    failed = await site.verdict((await approve(site, commit or site.host.change("broken"), pull)).id)
    assert failed.state == "failed"
    return failed


def trouble_ends(site):
    site.farm.is_mended, site.farm.holds_rebuilds = True, False


async def overturned(site, failed):
    async with asyncio.timeout(60):
        while (change := await site.change(failed.id)).confirmation != "overturned":
            await asyncio.sleep(0.02)
    return change


async def returns_and_lands(site, failed):
    assert (await site.verdict((await overturned(site, failed)).retried_as)).state == "merged"
    await site.check()


async def stays_out(site, failed):
    change = await overturned(site, failed)
    assert change.retried_as is None and "broken" not in site.titles()
    await site.check()
    return change.no_return


def withdraw(site, id):
    return site.ask(lambda service: service.withdraw(id))


async def archive_until(site, condition):
    """A leader saves by itself only after more records, which an idle gate may never write."""
    async with asyncio.timeout(60):
        while not condition():
            await site.current.leader._snapshots.save()
            await asyncio.sleep(0.02)


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_new_leader_with_an_empty_disk_builds_the_same_tree_after_main_has_moved_on(site, method):
    site.configure("repo", merge_method=method)
    # A change's builds stay out of the archive while a rebuild of it runs.
    with mock.patch("tollgate.core.appeals.rebuilds.MOST_STARTS", 0):
        state = (await site.elect()).leader.engine.state
        await site.verdict((await site.approve(site.host.change("A"))).id)
        failed = await fails(site)
        await site.verdict((await site.approve(site.host.change("C"))).id)
        await archive_until(site, lambda: failed.build not in state.builds)
        await site.current.leader.engine.stored()
        assert failed.build not in (await site.elect()).leader.engine.state.builds
    trouble_ends(site)
    await returns_and_lands(site, failed)
    story = await site.ask(lambda service: service.story(failed.id))
    cited = {failed.build, *story.change.overturned_by}
    assert len({build.tree for build in story.builds if build.id in cited}) == 1 < len(cited)
    assert site.titles() == ["A", "C", "broken"]


@pytest.mark.parametrize("point", ["before push pin", "after push pin", "after store approved"])
async def test_it_returns_once_wherever_the_leader_dies(site, point):
    leader = await site.elect()
    failed, trap = await fails(site), leader.trap(point)
    trouble_ends(site)
    await until(lambda: trap.sprung)
    await site.elect()
    await returns_and_lands(site, failed)
    assert len(await site.events("approved")) == 2


async def test_the_new_change_owes_no_passes_for_the_overturned_failures(site):
    state = (await site.elect()).leader.engine.state
    failed = await fails(site)
    assert state.changes[failed.id].owed.passes
    trouble_ends(site)
    assert not state.changes[(await overturned(site, failed)).retried_as].inherited.passes


async def test_a_standby_keeps_the_tree_though_the_origin_has_dropped_its_commit(site):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("broken"))
    await site.start_standby()
    site.farm.held, site.farm.holds_rebuilds = False, True
    await site.verdict(change.id)
    await until(lambda: not site.pins)
    site.host.forget_branches()
    await site.elect()
    trouble_ends(site)
    assert "no pull request" in await stays_out(site, change)


async def test_a_withdrawal_while_its_pin_is_pushed_stops_the_return_even_after_a_restore(site):
    leader = await site.elect()
    failed = await fails(site)
    backup, trap = await take_backup(site), leader.trap("after push pin", alone=True)
    trouble_ends(site)
    await until(lambda: trap.sprung)
    leader.leader.engine.request(returns.Requests.withdraw, leader.leader.engine.state.changes[failed.id])
    site.host.hook("pre-receive", f"grep -q ' {'0' * 40} .*@pins' && exit 1; exit 0")
    trap.go_on.set()
    await withdraw(site, failed.id)
    assert (await overturned(site, failed)).retried_as is None and site.pins
    await catch_up_from(site, backup)
    assert not site.current.leader.engine.state.queue


async def test_a_withdrawal_is_acknowledged_only_once_the_origin_has_it(site, monkeypatch):
    monkeypatch.setattr(outbox, "ENDING_SECONDS", 0.3)
    leader = await site.elect()
    failed = await fails(site)
    site.host.hook("pre-receive", REFUSE_FENCE)
    with pytest.raises(Unavailable, match="the origin has not taken it"):
        await leader.service.withdraw(failed.id)


@pytest.mark.parametrize("backup_is", ["older than the verdict", "newer"])
@pytest.mark.parametrize("since", ["nothing", "withdrawn", "approved again", "returned"])
async def test_a_restore_knows_what_has_happened_since_the_verdict(site, backup_is, since):
    await lead_until_caught_up(site)
    backup = await take_backup(site, "early")
    failed = await fails(site)
    backup = await take_backup(site) if backup_is == "newer" else backup
    if since == "withdrawn":
        await withdraw(site, failed.id)
    elif since == "approved again":
        site.farm.held = True
        await withdraw(site, (await approve(site, site.host.change("another version"))).id)
        site.farm.held = False
    elif since == "returned":
        await site.ask(lambda service: service.pause("it stays queued"))
        trouble_ends(site)
        returned = (await overturned(site, failed)).retried_as
    await catch_up_from(site, backup)
    await site.ask(lambda service: service.resume(every=True))
    trouble_ends(site)
    if since in ("nothing", "returned"):
        await returns_and_lands(site, failed)
        assert since == "nothing" or (await site.change(failed.id)).retried_as == returned
    else:
        assert since in await stays_out(site, failed)
        assert (await site.change(failed.id)).called_off == (since == "withdrawn")


async def test_nothing_returns_after_a_restore_without_the_origins_word(site):
    state = (await site.elect()).leader.engine.state
    failed = await fails(site)
    await until(lambda: any(each.purpose == "rebuild" and each.state == "running" for each in state.live()))
    await site.current.leader.engine.stored()
    backup = await take_backup(site)
    await withdraw(site, failed.id)
    await site.current.kill()
    site.host.delete_refs("refs/tollgate")
    await catch_up_from(site, backup)
    trouble_ends(site)
    state = site.current.leader.engine.state
    await until(lambda: state.indexes.won_appeals)
    await resume(site)
    assert f"may have been withdrawn: {failed.id}." in await site.paused() and not state.queue
    await withdraw(site, failed.id)
    await resume(site)
    assert "withdrawn" in await stays_out(site, failed)


async def test_nor_once_its_last_round_has_ended(site, monkeypatch):
    """Whoever then tried to withdraw it was told that there was no need."""
    thresholds = replace(gate.THRESHOLDS, rebuild_after_runs=(), last_rebuild_seconds=2.0)
    monkeypatch.setattr(gate, "THRESHOLDS", thresholds)
    state = (await site.elect()).leader.engine.state
    failed = await fails(site)
    backup, site.farm.holds_rebuilds = await take_backup(site), False
    await until(lambda: not state.appeals)
    with pytest.raises(Conflict, match="already ended"):
        await withdraw(site, failed.id)
    trouble_ends(site)
    assert not (await catch_up_from(site, backup)).leader.engine.state.appeals
    assert not (await site.change(failed.id)).may_return


async def test_a_new_leader_takes_a_withdrawal_to_the_origin_that_the_last_did_not(site):
    leader = await site.elect()
    failed = await fails(site)
    backup, trap = await take_backup(site), leader.trap("after store called_off")
    leader.leader.engine.request(returns.Requests.withdraw, leader.leader.engine.state.changes[failed.id])
    await until(lambda: trap.sprung)
    leader = await lead_until_caught_up(site)
    await until(lambda: leader.leader._outbox.is_empty and "is_called_off" in site.host.git("log", FENCE))
    await catch_up_from(site, backup)
    assert (await site.change(failed.id)).no_return == "withdrawn on request"


async def test_a_return_waits_for_a_forge_that_is_away(site, forge):
    await site.elect()
    failed = await fails(site)
    forge.returns.vet.side_effect = [Unavailable("no answer"), Unavailable("no answer"), ([], None)]
    trouble_ends(site)
    await returns_and_lands(site, failed)


async def test_a_commit_returns_only_once_though_a_person_approves_it_again(site):
    state = (await site.elect()).leader.engine.state
    await site.ask(lambda service: service.changes())
    failed = await fails(site)
    await site.ask(lambda service: service.pause("it stays queued"))
    trouble_ends(site)
    await overturned(site, failed)
    await withdraw(site, failed.id)
    await archive_until(site, lambda: not state.changes)
    site.farm.is_mended = False
    await site.ask(lambda service: service.resume(every=True))
    again = await fails(site, failed.commit)
    trouble_ends(site)
    assert "only once" in await stays_out(site, again)


async def test_what_was_forced_off_main_is_not_built_again(site):
    await site.elect()
    await site.verdict((await site.approve(site.host.change("secret"))).id)
    failed = await fails(site)
    site.host.set_main(site.host.first)
    state = site.current.leader.engine.state
    await until(lambda: state.main == site.host.first)
    trouble_ends(site)
    await until(lambda: failed.id not in state.appeals)

    moved = (await site.events("main_moved"))[-1]["index"]
    later = [state.builds[each["build"]] for each in await site.events("planned") if each["index"] > moved]
    assert not any(each.seats for each in later if each.purpose == "rebuild")
    assert (await site.change(failed.id)).confirmation == "confirmed"
    assert "forced off" in (await site.change(failed.id)).no_return


async def test_a_retry_of_its_parent_leaves_a_child_that_was_called_off(site):
    await site.elect()
    site.farm.held = site.farm.holds_rebuilds = True
    parent = await approve(site, site.host.change("broken"))
    child = await approve(site, site.host.change("child", parent.commit), 8)
    site.farm.held = False
    assert (await site.verdict(child.id)).may_return
    await withdraw(site, child.id)
    retried = await site.ask(
        lambda service: service.retry(RetryRequest(changes=[parent.id], key="k"), THE_GATE)
    )
    assert [each.commit for each in retried.changes] == [parent.commit]


async def test_a_retry_of_its_child_does_not_bring_a_parent_that_was_called_off(site):
    await site.elect()
    site.farm.held = site.farm.holds_rebuilds = True
    parent = await approve(site, site.host.change("broken"))
    child = await approve(site, site.host.change("child", parent.commit), 8)
    site.farm.held = False
    await site.verdict(child.id)
    await withdraw(site, parent.id)
    with pytest.raises(Conflict, match="which was withdrawn"):
        await site.ask(lambda service: service.retry(RetryRequest(changes=[child.id], key="k"), THE_GATE))


async def test_nobody_else_may_use_the_key_of_a_return(site):
    await site.elect()
    with pytest.raises(TollgateError, match="the gate's own retries"):
        await site.approve(commit := site.host.change("A"), f"overturned-{commit}")


@pytest.mark.parametrize("pull", [7, None])
async def test_webhooks_reports_and_metrics_tell_of_an_overturn(site, hook, pull):  # noqa: F811
    receiver = hook(events=("failed", "overturned"))
    leader = await site.elect()
    failed = await fails(site, pull=pull)
    assert (await site.ask(lambda service: service.report(2, 10))).total.overturned == 0
    trouble_ends(site)
    await receiver.hears(f"failed {failed.id}", f"overturned {failed.id}")
    assert receiver.taken[-1]["change"]["retried_as"] == (2 if pull else None)
    assert (await site.ask(lambda service: service.report(2, 10))).total.overturned == 1
    assert b"tollgate_overturned_total 1.0" in leader.leader._metrics.render({})


@pytest.mark.parametrize("pull", [7, None])
async def test_slack_is_told_whether_it_has_returned_and_of_no_partner(site, hook, pull):  # noqa: F811
    slack = hook(events=("overturned",), format="slack")
    state = (await site.elect()).leader.engine.state
    failed = await fails(site, pull=pull)
    state.changes[failed.id].passed_alone = failed.build
    assert "passes alone" in (await site.change(failed.id)).verdict
    trouble_ends(site)
    await until(lambda: slack.taken)
    text, change = slack.taken[0]["text"], await site.change(failed.id)
    assert f"overturned, and it is {'queued again as change 2' if pull else 'not queued again'}:" in text
    assert change.verdict in text and "alone" not in text and not change.passes_alone
