"""A restore brings each appeal back as it stood, and decides nothing by itself."""

import pytest

from tests.coordinator.backups import lead_until_caught_up
from tests.coordinator.history import DAY
from tests.coordinator.rig import FakePool, until
from tests.coordinator.test_appeals import forge, withdraw  # noqa: F401
from tests.coordinator.test_jobs_file import FILE, jobs
from tests.coordinator.test_quarantine import add
from tests.coordinator.test_restored_like_live import Restores
from tests.git.rig import FENCE
from tollgate.audit.history import History as AuditedHistory
from tollgate.audit.proofs import has_failed
from tollgate.base.errors import Conflict, Unavailable
from tollgate.coordinator.restore import appeals
from tollgate.coordinator.service.commands import THE_GATE

BACKUPS = ["older than the verdict", "newer", "none"]


@pytest.fixture
async def history(site, monkeypatch, request):
    history = Restores(site, 0, monkeypatch, has_jobs_file=getattr(request, "param", False))
    await lead_until_caught_up(site)
    # A verdict comes early only once a run's length is known.
    await history.queue(history.commit("good"))
    await history.builds_end()
    await history.back_up()
    return history


async def fail_early(history, *commits, pull=None):
    """They are a stack. No more controls end until `go_on`."""
    history.site.farm.controls_left = 3
    changes = [await history.queue(each, (each, pull and pull + n)) for n, each in enumerate(commits)]
    await history.queue(history.commit("good"))
    await history.builds_end(enough=lambda: not history.state.queue)
    history.site.farm.controls_left = None
    await history.rest()
    assert (await history.site.change(changes[0].id)).confirmation == "pending"
    await history.back_up()
    return [each.id for each in changes]


def stack(history):
    return (parent := history.commit("needy")), history.commit("good", parent)


def backup(history, which):
    return dict(zip(BACKUPS, (history.backups[0], history.backups[-1], None), strict=True))[which]


async def comes_back_the_same(history, which, days_later=0):
    told = await history.told()
    await history.come_back(backup(history, which), days_later)
    await history.reads_as(told)
    await history.confirm()


@pytest.mark.parametrize("days_later", [2, 6])
async def test_a_confirmed_verdict_stays_so_though_an_old_backup_has_it_pending(site, history, days_later):
    (failed,) = await fail_early(history, history.commit("bad"))
    await history.builds_end()
    assert (await site.change(failed)).upheld_by
    await comes_back_the_same(history, "newer", days_later)
    assert not await site.events("lapsed")


@pytest.mark.parametrize("which", BACKUPS)
async def test_a_pending_verdict_gets_another_day_for_its_proof(site, history, which):
    (failed,) = await fail_early(history, history.commit("bad"))
    await comes_back_the_same(history, which, 2)
    await history.builds_end()
    assert (await site.change(failed)).upheld_by
    await site.check()


@pytest.mark.parametrize("which", BACKUPS)
async def test_the_last_round_runs_however_late_the_restore_comes(site, history, which):
    (failed,) = await fail_early(history, history.commit("needy"), pull=7)
    await history.builds_end()
    history.needy.clear()
    await comes_back_the_same(history, which, 6)
    await history.play_out()
    assert (await site.change((await site.change(failed)).retried_as)).state == "merged"


@pytest.mark.parametrize("which", BACKUPS)
async def test_an_appeal_whose_last_round_has_run_stays_closed(site, history, which):
    (failed,) = await fail_early(history, history.commit("needy"), pull=7)
    await history.builds_end()
    await history.time_passes(DAY)
    await history.builds_end()
    with pytest.raises(Conflict, match="already ended"):
        await withdraw(site, failed)
    await comes_back_the_same(history, which)
    assert not history.state.appeals


@pytest.mark.parametrize("admin", ["confirms", "withdraws"])
async def test_a_return_that_is_in_doubt_waits_for_an_admin(site, history, admin):
    ids = await fail_early(history, *stack(history))
    told = await history.told()
    await history.come_back(history.backups[0], all_answer=False)
    await history.reads_as(told)
    assert f"may have been withdrawn: {ids[0]}-{ids[1]}." in await site.paused()
    await history.outage_ends()
    await site.ask(lambda service: service.resume(every=True))
    assert history.state.pause_of("restored") and not history.state.queue
    if admin == "withdraws":
        await withdraw(site, ids[0])
    await site.ask(lambda service: service.resume(confirm=f"{ids[0]}-{ids[1]}" * (admin == "confirms")))
    await history.play_out()
    assert len(site.titles()) == (4 if admin == "confirms" else 2)


@pytest.mark.parametrize("which", BACKUPS)
@pytest.mark.parametrize("since", ["a change on top is withdrawn", "the parent is approved again"])
async def test_a_child_that_has_returned_stays_queued(site, history, which, since):
    parent, child = stack(history)
    ids = await fail_early(history, parent, child)
    await history.freeze_or_thaw()
    if since == "the parent is approved again":
        await history.queue(parent)
        history.needy.clear()
    await history.outage_ends()
    if since == "a change on top is withdrawn":
        await withdraw(site, (await history.queue(history.commit("good", child))).id)
    await comes_back_the_same(history, which)
    await history.play_out()
    assert (await site.change((await site.change(ids[1])).retried_as)).state == "merged"


@pytest.mark.parametrize("which", BACKUPS)
async def test_a_child_goes_on_waiting_for_a_parent_that_was_approved_again(site, history, which):
    parent, child = stack(history)
    ids = await fail_early(history, parent, child)
    await history.freeze_or_thaw()
    await history.queue(parent)
    await comes_back_the_same(history, which)
    history.needy.clear()
    await history.outage_ends()
    await history.play_out()
    assert (await site.change((await site.change(ids[1])).retried_as)).state == "merged"


@pytest.mark.parametrize("which", BACKUPS)
async def test_a_queued_change_that_was_replaced_does_not_return_when_it_fails_later(site, history, which):
    await history.back_up()
    site.farm.controls_left = 3
    first = await history.queue(history.commit("needy"), ("work", 7))
    await withdraw(site, (await history.queue(history.commit("good"), ("work", 7))).id)
    await comes_back_the_same(history, which)
    site.farm.controls_left = None
    await history.builds_end()
    await history.play_out()
    assert (await site.change(first.id)).confirmation == "overturned" and len(site.titles()) == 1


@pytest.mark.parametrize("which", ["older than the verdict", "none"])
async def test_a_verdict_keeps_a_quarantine_list_that_has_been_edited_since(
    site, history, which, monkeypatch
):
    monkeypatch.setattr(appeals, "TESTS_AT_ONCE", 1)
    for test in (tests := ("TestOne", "TestTwo")):
        await add(site, test, files=("README",))
    (failed,) = await fail_early(history, history.commit("bad"))
    await site.ask(lambda service: service.remove("TestOne", THE_GATE))
    await comes_back_the_same(history, which)
    await history.builds_end()
    assert (upheld_by := (await site.change(failed)).upheld_by)
    assert {site.farm.quarantined[build] for build in upheld_by} == {tests}


@pytest.mark.parametrize("history", [True], indirect=True)
@pytest.mark.parametrize("which", ["older than the verdict", "none"])
@pytest.mark.parametrize("is_an_edit", [False, True])
async def test_a_verdict_keeps_jobs_that_neither_the_backup_nor_main_has(site, history, which, is_an_edit):
    def edit(command):
        return site.host.commit(site.host.main, {FILE: jobs(command=command)})

    await history.queue(edit("then"))
    await history.builds_end()
    history.needy.add(commit := edit("its own") if is_an_edit else history.commit("needy"))
    failed = await history.queue(commit)
    await history.builds_end()
    await history.queue(edit("now"))
    await history.builds_end()
    appeal = history.state.appeals[failed.id]
    await comes_back_the_same(history, which)
    assert history.state.appeals[failed.id].control_job == appeal.control_job
    assert all(map(history.state.can_run, filter(None, (appeal.job, appeal.control_job))))
    await history.outage_ends()
    assert (await site.change(failed.id)).overturned_by


async def standing(site, id):
    change = await site.change(id)
    return change.confirmation, change.upheld_by, change.overturned_by, change.may_return, change.no_return


async def news_that_the_host_refuses(site, history, news):
    """Returns the change, once the last leader has gone without telling anyone."""
    (failed,) = await fail_early(history, history.commit("needy"), pull=None)
    if news != "upheld":
        await history.builds_end()
    told = await standing(site, failed)
    with history.host_refuses_the_fence():
        if news == "appeal_dropped":
            history.engine.submit(lambda gate, now: gate.prefix_forced_off(now, failed))
        else:
            await (history.outage_ends() if news == "overturned" else history.builds_end())
        await history.rest()
        assert await site.events(news) and await standing(site, failed) == told
        page = await site.ask(lambda service: service.events(0, 5000))
        assert page.held_back and news not in {each["type"] for each in page.events}
        with pytest.raises(Unavailable, match="has yet to take"):
            await site.current.service.withdraw(failed)
        await site.current.kill()
    return failed, told


@pytest.mark.parametrize("news", ["upheld", "overturned", "appeal_dropped"])
async def test_nobody_hears_news_of_an_appeal_until_a_new_leader_has_told_the_origin(site, history, news):
    failed, told = await news_that_the_host_refuses(site, history, news)
    leader = await lead_until_caught_up(site)
    await until(lambda: leader.leader._outbox.is_empty)
    await history.come_back(history.backups[0])
    assert await standing(site, failed) != told


async def test_an_origin_that_went_back_is_told_again_how_an_appeal_ended(site, history):
    await fail_early(history, history.commit("needy"))
    await history.builds_end()
    await history.told()
    fence = site.host.git("rev-parse", FENCE)
    await history.outage_ends()
    await history.told()
    await site.current.kill()
    site.host.git("update-ref", FENCE, fence)
    outbox = (await lead_until_caught_up(site)).leader._outbox
    await until(lambda: outbox._is_whole and outbox.is_empty)
    await comes_back_the_same(history, "none")


@pytest.mark.parametrize("has_returned", [False, True])
async def test_a_dry_run_confirms_no_withdrawal_of_a_change_that_a_restore_could_bring_back(
    site, history, has_returned
):
    (failed,) = await fail_early(history, history.commit("needy"))
    site.configure("repo", dry_run=True)
    leader = await lead_until_caught_up(site)
    if has_returned:
        await history.outage_ends()
        await until(lambda: history.state.queue)
    with pytest.raises(Unavailable, match="once the gate is live"):
        await leader.service.withdraw(failed)
    assert not (history.state.queue or history.state.may_return(history.state.changes[failed]))


async def test_nor_of_a_new_approval_of_its_commit(site, history):
    await fail_early(history, commit := history.commit("needy"))
    site.configure("repo", dry_run=True)
    leader, site.farm.held = await lead_until_caught_up(site), True
    again = await site.approve(commit, "another key")
    with pytest.raises(Unavailable, match="once the gate is live"):
        await leader.service.withdraw(again.id)


async def test_a_deciding_build_that_ran_in_the_backup_ends_after_all_that_the_backup_saw(
    site, history, monkeypatch
):
    """Or an earlier control would pass for the last step of its proof."""
    failed = await history.queue(history.commit("bad"))
    await history.queue(history.commit("good"))
    backups, state, report = {}, history.state, FakePool._report

    def once_backed_up(pool, id, *rest):
        site.farm.held = id not in backups
        report(pool, id, *rest)

    monkeypatch.setattr(FakePool, "_report", once_backed_up)
    while state.is_queued(failed.id):
        await history.rest()
        running = set(state.live_builds)
        backups |= dict.fromkeys(running, (await history.back_up(), state.index))
        await until(lambda: state.live_builds.isdisjoint(running))  # noqa: B023
    deciding = (await site.change(failed.id)).build
    backup, index = backups[deciding]
    await history.come_back(backup)
    assert history.state.builds[deciding].ended_index > index
    audited = AuditedHistory(trimmed=False)
    for event in await site.events():
        audited.apply(event)
    assert has_failed(audited.builds[deciding])
