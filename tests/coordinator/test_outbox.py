"""What the gate has shown or confirmed is on the origin, and gets back there if the origin loses it."""

import asyncio

import pytest

from tests.coordinator.backups import catch_up_from, endings_on_origin, resume, take_backup
from tests.coordinator.rig import until
from tests.git.rig import FENCE
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing import outbox
from tollgate.core.records import Explained

REFUSE_FENCE = f"! grep -q ' {FENCE}'"


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(outbox, "ENDING_SECONDS", 1)


async def states_shown(site, change):
    """By every way to read a change."""
    views = [
        await site.change(change.id),
        await site.approve(change.commit),
        await site.ask(lambda service: service.by_key(change.key)),
        (await site.ask(lambda service: service.story(change.id))).change,
        *(await site.ask(lambda service: service.changes(ended=None))).changes,
    ]
    page = await site.ask(lambda service: service.events(0, 1000))
    endings = [each for each in page.events if each["type"] in ("withdrawn", "rejected", "arrived")]
    assert page.held_back == (views[0].state == "queued")
    ended = await site.ask(lambda service: service.changes(ended=True))
    builds = (await site.ask(lambda service: service.story(change.id))).builds
    assert endings or "withdrawn" not in " ".join(build.note for build in builds)
    total = (await site.ask(lambda service: service.report(2, 10))).total
    periods = (await site.ask(lambda service: service.trends())).periods
    verdicts = sum(view.state in ("merged", "failed") for view in views[:1])
    assert total.merged + total.failed == sum(each.merged + each.failed for each in periods) == verdicts
    assert verdicts or not (total.worker_seconds.useful or any(each.wait_seconds_max for each in periods))
    assert sum(each.withdrawn for each in periods) == (views[0].state == "withdrawn")
    assert [each.queued for each in periods if each.queued is not None][-1] == (views[0].state == "queued")
    return [view.state for view in views], len(endings), ended.total


@pytest.mark.parametrize("ending", ["withdrawn", "failed", "merged"])
@pytest.mark.usefixtures("impatient")
async def test_an_ending_is_not_shown_while_the_origin_lacks_it(site, ending):
    state = (await site.elect()).leader.engine.state
    site.farm.held = True
    change = await site.approve(site.host.change("broken"))
    site.host.hook("pre-receive", REFUSE_FENCE)
    site.farm.held = ending != "failed"
    if ending == "withdrawn":
        with pytest.raises(Unavailable):
            await site.current.service.withdraw(change.id)
    elif ending == "merged":
        site.host.git("update-ref", "refs/heads/main", change.commit)
    await until(lambda: not state.queue)
    for _ in ("this leader", "the next"):
        assert await states_shown(site, change) == (["queued"] * 5, 0, 0)
        with pytest.raises(Unavailable):
            await site.current.service.promote(change.id, urgent=False)
        await site.elect()

    site.host.hook("pre-receive", "exit 0")
    await site.verdict(change.id)
    # Once shown, it stays so, even for a leader that can't ask the origin.
    await site.start_standby()
    site.host.path.rename(site.folder / "away")
    await site.elect()
    assert await states_shown(site, change) == ([ending] * 5, 1, 1)


@pytest.mark.usefixtures("impatient")
async def test_nor_is_it_counted_in_the_backlog_or_the_metrics(site, monkeypatch):
    async def counted():
        backlog = (await site.ask(lambda service: service.status())).backlog
        return backlog.ended_per_hour > 0, b'changes_total{state="withdrawn"} 1' in leader._metrics.render({})

    leader, site.farm.held = (await site.elect()).leader, True
    change, _ = [await site.approve(site.host.change(name)) for name in "AB"]
    site.host.hook("pre-receive", REFUSE_FENCE)
    with pytest.raises(Unavailable):
        await site.current.service.withdraw(change.id)
    assert await counted() == (False, False)
    monkeypatch.setattr(leader.pool, "summary", list)
    assert leader.condition.readings(None)["queued"] == 2

    site.host.hook("pre-receive", "exit 0")
    await site.verdict(change.id)
    await leader.engine.stored()
    assert await counted() == (True, True)


@pytest.mark.usefixtures("impatient")
async def test_a_commit_is_not_queued_again_while_the_origin_lacks_its_ending(site):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    site.host.hook("pre-receive", REFUSE_FENCE)
    with pytest.raises(Unavailable):
        await leader.service.withdraw(change.id)
    with pytest.raises(Unavailable, match="ending of change 1"):
        await leader.service.approve(ApprovalRequest(commit=change.commit, key="again"))


@pytest.mark.parametrize("failover", [False, True])
async def test_a_fence_that_has_gone_back_is_repaired(site, monkeypatch, failover):
    monkeypatch.setattr(outbox, "ENDINGS_A_PUSH", 2)
    site.configure("repo", merge_method="squash")
    host, leader = site.host, await site.elect()
    await site.verdict((await site.approve(host.change("A"))).id)
    older = host.git("rev-parse", FENCE)
    parent = host.commit(host.first, {"feature": "1\n", "backdoor": "on\n"})
    await site.verdict((await site.approve(parent)).id)
    site.farm.held = True
    for name in "WXY":
        change = await site.approve(host.change(name))
        await site.ask(lambda service: service.withdraw(change.id))  # noqa: B023
    await site.ask(lambda service: service.pause("a freeze"))
    await leader.leader._snapshots.save()
    whole = endings_on_origin(site)
    assert len(whole) == 5 and not leader.leader.engine.state.changes

    if failover:
        await leader.kill()
    host.git("update-ref", FENCE, older)
    if failover:
        await site.elect()
    await until(lambda: endings_on_origin(site) == whole and "a freeze" in host.git("log", "-1", FENCE))
    await resume(site)
    site.farm.held = False
    assert (await site.verdict((await site.approve(host.commit(parent, {"backdoor": None}))).id)).merged_as
    assert "backdoor" not in host.git("ls-tree", "--name-only", "main")


async def test_no_pin_is_dropped_before_its_ending_when_they_take_several_pushes(site, monkeypatch):
    monkeypatch.setattr(outbox, "ENDINGS_A_PUSH", 1)
    leader = await site.elect()
    site.farm.held = True
    first = site.host.change("A")
    changes = [await site.approve(commit) for commit in (first, site.host.change("B", parent=first))]
    trap = leader.trap("after push unpin")
    site.host.git("update-ref", "refs/heads/main", changes[1].commit)
    await until(lambda: trap.sprung)
    assert (endings_on_origin(site), site.host.pins()) == ({1: "merged"}, [2])


@pytest.mark.parametrize("backup_has", ["no orders", "other orders"])
async def test_promotions_pauses_and_drains_outlast_a_restore(site, backup_has):
    leader = await site.elect()
    site.farm.held = True
    a, b, c = [await site.approve(site.host.change(name)) for name in "ABC"]
    if backup_has == "other orders":
        await site.ask(lambda service: service.drain("machine-1", drained=True))
        await site.ask(lambda service: service.promote(b.id, urgent=False))
        await site.ask(lambda service: service.pause("an incident"))
    backup = await take_backup(site)
    await resume(site)
    d = await site.approve(site.host.change("D"))
    await site.ask(lambda service: service.drain("machine-1", drained=False))
    await site.ask(lambda service: service.drain("machine-2", drained=True))
    await site.ask(lambda service: service.promote(c.id, urgent=False))
    await site.ask(lambda service: service.promote(d.id, urgent=True))
    await site.ask(lambda service: service.pause("a freeze"))
    await until(lambda: leader.leader._outbox.is_empty)
    queue = list(leader.leader.engine.state.queue)

    state = (await catch_up_from(site, backup)).leader.engine.state
    assert (state.queue, state.drained) == (queue, {"machine-2"})
    assert (await resume(site)).paused == "a freeze"
    site.farm.held = False
    await site.verdict(d.id)
    assert site.titles() == ["D"]
    await resume(site)
    await site.check()
    await catch_up_from(site, backup)
    assert (await site.change(a.id)).state == "merged" and not (await resume(site)).paused


@pytest.mark.usefixtures("impatient")
async def test_with_the_origin_down_orders_take_effect_and_are_not_confirmed(site):
    leader = await site.elect()
    site.farm.held = True
    _, second = [await site.approve(site.host.change(name)) for name in "AB"]
    await site.ask(lambda service: service.drain("machine-0", drained=True))
    away = site.host.path.rename(site.folder / "away")
    with pytest.raises(Unavailable, match="in force, but the origin has not taken it"):
        await leader.service.pause("a freeze")
    status = await site.ask(lambda service: service.status())
    assert status.paused == "a freeze" and "a restore would" in " ".join(status.notices)
    for order in (
        leader.service.promote(second.id, urgent=False),
        leader.service.drain("machine-1", drained=True),
    ):
        with pytest.raises(Unavailable, match="in force, but the origin has not taken it"):
            await order
    backup = await take_backup(site)
    await leader.kill()
    away.rename(site.host.path)
    # The backup's orders are newer than the origin's.
    assert (await catch_up_from(site, backup)).leader.engine.state.queue[0] == second.id
    # Refs that were set back would look the same.
    assert "may have been withdrawn" in (await resume(site)).paused
    assert (await resume(site, confirm="1-2")).paused == "a freeze"


async def test_a_fence_from_before_a_restore_that_is_put_back_is_repaired(site):
    await site.elect()
    site.farm.held = True
    withdrawn, queued = [await site.approve(site.host.change(name)) for name in "WA"]
    older = site.host.git("rev-parse", FENCE)
    leader = await catch_up_from(site, await take_backup(site))
    await resume(site)
    await site.ask(lambda service: service.withdraw(withdrawn.id))
    site.host.git("update-ref", FENCE, older)
    await until(leader.task.done)
    await site.elect()
    site.farm.held = False
    assert (await site.verdict(queued.id)).state == "merged"
    await until(lambda: endings_on_origin(site) == {withdrawn.id: "withdrawn", queued.id: "merged"})
    assert len(await site.events("restored")) == 1


async def test_a_promotion_that_is_repeated_is_one_order(site):
    await site.elect()
    site.farm.held = True
    _, second = [await site.approve(site.host.change(name)) for name in "AB"]
    for urgent in (False, False, True, True, False):
        await site.ask(lambda service: service.promote(second.id, urgent=urgent))  # noqa: B023
    assert [each["urgent"] for each in await site.events("promoted")] == [False, True]


async def test_an_ending_that_is_explained_and_archived_during_its_push_is_written_again(site):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    trap, engine = leader.trap("before push unpin", alone=True), leader.leader.engine
    withdrawal = asyncio.create_task(site.ask(lambda service: service.withdraw(change.id)))
    await until(lambda: trap.sprung)
    engine.submit(lambda gate, now: gate.write(Explained(now, change.id, (), ("a late explanation",))))
    await engine.stored()
    await leader.leader._snapshots.save()
    assert not engine.state.changes
    trap.go_on.set()
    await withdrawal
    await until(lambda: "a late explanation" in site.host.git("log", "--format=%b", FENCE))


async def test_a_resume_is_on_the_origin_when_it_is_answered(site):
    site.configure("repo", poll_seconds=30)
    await site.elect()
    await site.ask(lambda service: service.pause("a freeze"))
    await resume(site)
    assert "a freeze" not in site.host.git("log", "-1", FENCE)


async def test_a_push_of_too_many_endings_gets_smaller(site, monkeypatch):
    monkeypatch.setattr(outbox, "FEW_ENDINGS", 1)
    await site.elect()
    site.farm.held, tip = True, site.host.first
    for name in "ABCD":
        await site.approve(tip := site.host.change(name, parent=tip))
    count = "git log --format=%b $new --not --all | grep -o approved_at | wc -l"
    site.host.hook("pre-receive", f"new=$(grep ' {FENCE}' | cut -d' ' -f2); [ $({count}) -le 2 ]")
    site.host.set_main(tip)
    await until(lambda: len(endings_on_origin(site)) == 4)


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="every later push carries the refused title")
async def test_a_change_whose_title_the_host_refuses_can_be_withdrawn_and_the_next_lands(site):
    await site.elect()
    refuses = f"[ $ref = {FENCE} ] && git log $new | grep -q WIP && exit 1"
    site.host.hook("pre-receive", f"while read old new ref; do {refuses}; done; exit 0")
    site.farm.held = True
    change = await site.approve(site.host.change("A"), title="WIP")
    await site.current.service.withdraw(change.id)
    site.farm.held = False
    assert (await site.verdict((await site.approve(site.host.change("B"))).id)).state == "merged"
