"""One push holds several landings, the failures between them and the waiting pins, whatever befalls it."""

import asyncio

import pytest

from tests.coordinator.backups import catch_up_from, endings_on_origin, resume, take_backup
from tests.coordinator.rig import Trap, lost_reply, until
from tests.coordinator.test_landing import REFUSE_MAIN, until_paused
from tests.git.replica import Replica
from tollgate.base.errors import Conflict
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.core import rules
from tollgate.core.gate import Gate
from tollgate.core.model import ShardResult
from tollgate.packs.publish.added_content import AddedContent

ENDINGS = {1: "merged", 2: "failed", 3: "failed", 4: "merged", 5: "failed"}


def state_of(site):
    return site.current.leader.engine.state


async def all_decided(site):
    """Behind a pause: A passes, a broken change and its child fail, B passes, and B's rival conflicts."""
    host = site.host
    await site.elect()
    await site.ask(lambda service: service.pause("until all is built"))
    broken, rival = host.change("broken"), host.commit(host.first, {"src/B.txt": "other\n"})
    for commit in (host.change("A"), broken, host.change("child", broken), host.change("B"), rival):
        await site.approve(commit, title="Mend it" if commit in (broken, rival) else "Typo [skip ci]")
    state = state_of(site)

    def is_decided(id):
        own = (state.candidates[each] for each in state.changes[id].candidates[-1:])
        return any(
            state.passed(each) or rules.verdict(state, each, rules.VerdictContext(4, may_be_early=True))
            for each in own
        )

    await until(lambda: not state.live_builds and all(map(is_decided, ENDINGS)))


async def stopped_at(site, point, **how):
    await all_decided(site)
    site.current.checkpoints.traps.append(trap := Trap(point, **how))
    site.unanswered.append(asyncio.create_task(site.current.service.resume()))
    await until(lambda: trap.sprung)
    return trap


async def endings(site):
    return {id: (await site.verdict(id)).state for id in ENDINGS}


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_the_push_has_every_ending_so_that_none_needs_another(site, method):
    site.configure("repo", merge_method=method)
    trap = await stopped_at(site, "after push main", alone=True)
    assert endings_on_origin(site) == ENDINGS and not site.pins
    assert state_of(site).queue == [*ENDINGS]
    site.host.hook("pre-receive", "exit 1")
    trap.go_on.set()
    assert await endings(site) == ENDINGS
    assert not {3, 5} & site.current.leader._outbox.due
    assert site.current.checkpoints.done["push main"] == 1
    await site.check()


async def test_a_change_that_fails_has_no_say_in_whether_the_push_is_skipped(site):
    await stopped_at(site, "after push main")
    assert site.host.git("log", "--first-parent", "--format=%s", "main").count("[skip ci]") == 2


@pytest.mark.parametrize("point", ["before push main", "after push main"])
@pytest.mark.parametrize("trouble", ["the reply is lost", "the leader dies", "the fence goes too"])
async def test_a_push_in_doubt_counts_whole_or_is_made_again(site, point, trouble):
    site.configure("repo", merge_method="squash")
    await stopped_at(site, point, error=lost_reply("push") if trouble == "the reply is lost" else None)
    if trouble != "the reply is lost":
        await site.current.kill()
        if trouble == "the fence goes too":
            site.was_standby = True
            site.host.delete_refs("refs/tollgate")
        await site.elect()
    assert await endings(site) == ENDINGS and site.titles() == ["A", "B"]
    await site.check()


async def test_its_failures_need_no_other_push_after_a_lost_reply(site, monkeypatch):
    # As under a pace, whose next turn is far off.
    await all_decided(site)
    monkeypatch.setattr(QueuePins, "needs_push", False)
    site.current.checkpoints.traps.append(Trap("after push main", lost_reply("push")))
    site.unanswered.append(asyncio.create_task(site.current.service.resume()))
    await until(lambda: not state_of(site).queue)
    assert not state_of(site).unsaved


@pytest.mark.parametrize("trouble", ["the reply is lost", "the leader dies"])
async def test_an_earlier_failure_that_it_took_along_is_shown_no_later_than_its_landing(
    site, monkeypatch, trouble
):
    # As under a pace, whose next turn is far off.
    monkeypatch.setattr(QueuePins, "needs_push", False)
    leader = await site.elect()
    await site.approve(site.host.change("broken"))
    await until(lambda: state_of(site).unsaved)
    error = lost_reply("push") if trouble == "the reply is lost" else None
    leader.checkpoints.traps.append(trap := Trap("after push main", error))
    await site.approve(site.host.change("B"))
    await until(lambda: trap.sprung)
    if not error:
        await leader.kill()
        await site.elect()
    await until(lambda: site.current.leader and not state_of(site).queue)
    assert endings_on_origin(site) == {1: "failed", 2: "merged"} and not state_of(site).unsaved


async def test_after_a_refusal_a_change_that_it_would_have_failed_can_be_withdrawn(site):
    await all_decided(site)
    hook = site.host.hook("pre-receive", REFUSE_MAIN)
    await resume(site)
    await until_paused(site, "main is protected")
    assert site.pins == len(ENDINGS) and not endings_on_origin(site)
    await site.ask(lambda service: service.withdraw(2))
    hook.unlink()
    assert await endings(site) == ENDINGS | {2: "withdrawn"}
    await site.check()


async def test_a_withdrawal_during_the_push_comes_too_late_for_a_failure(site):
    trap = await stopped_at(site, "before push main", alone=True)
    withdrawal = asyncio.create_task(site.current.service.withdraw(5))
    await site.change(5)
    trap.go_on.set()
    with pytest.raises(Conflict, match="failed"):
        await withdrawal
    assert await endings(site) == ENDINGS


async def test_a_restore_gets_each_verdict_back_from_that_push_alone(site):
    await all_decided(site)
    backup = await take_backup(site)
    site.host.hook("pre-receive", "grep -q refs/heads/main")
    await resume(site)
    told = [await site.verdict(id) for id in ENDINGS]
    await site.current.kill()
    site.host.hook("pre-receive", "true")
    await catch_up_from(site, backup)
    for before in told:
        after = await site.change(before.id)
        for fact in ("state", "build", "reason", "merged_as", "because_of"):
            assert getattr(after, fact) == getattr(before, fact)
    assert [state_of(site).changes[id].failed_on for id in (2, 5)] == [told[0].merged_as, told[3].merged_as]
    await site.check()


@pytest.mark.parametrize("then", ["it was pushed", "it was called off"])
async def test_an_intent_in_a_backup_counts_only_if_that_very_push_happened(site, monkeypatch, then):
    answered = asyncio.Event()

    async def slowly(self, steps):
        await answered.wait()

    await all_decided(site)
    monkeypatch.setattr(AddedContent, "first_unconfirmed", slowly)
    site.unanswered.append(asyncio.create_task(site.current.service.resume()))
    await until(lambda: "effect Push" in site.current.checkpoints.order)
    backup, expected = await take_backup(site), ENDINGS
    if then == "it was called off":
        # The same builds land all the same, so main alone can't tell the two apart.
        site.unanswered.append(asyncio.create_task(site.current.service.withdraw(5)))
        await until(lambda: 5 not in state_of(site).queue)
        expected = ENDINGS | {5: "withdrawn"}
    answered.set()
    assert await endings(site) == expected
    ended_at = (await site.change(1)).ended_at
    await catch_up_from(site, backup)
    assert await endings(site) == expected and (await site.change(1)).ended_at <= ended_at
    await site.check()


async def test_enough_passes_that_come_before_the_push_call_the_failure_off(site, monkeypatch):
    await all_decided(site)
    engine, state = site.current.leader.engine, state_of(site)
    site.farm.held, suspect = True, state.candidates[state.changes[2].candidates[-1]]
    late = [
        engine.submit(lambda gate, _: gate.planner.start(suspect, "chain", 0, "one more try"))
        for _ in range(state.passes_lacking(suspect))
    ]

    async def passes_meanwhile(self, steps):
        for build in late:
            await until(lambda build=build: build.seats)
            worker = build.seats[0].worker
            result = ShardResult(shard=0, worker=worker, tree=suspect.tree, outcome="passed", seconds=1)
            engine.submit(Gate.shard_ended, build.id, result)

    monkeypatch.setattr(AddedContent, "first_unconfirmed", passes_meanwhile)
    await resume(site)
    assert (await site.verdict(2)).state == "merged"


async def test_its_failures_need_no_fetch_from_a_replica_that_lags(site, monkeypatch):
    trap = await stopped_at(site, "before push main", alone=True)
    replica = Replica(site.host, monkeypatch)
    trap.go_on.set()
    assert await endings(site) == ENDINGS
    await until(lambda: site.current.leader.origin.lags)
    replica.copy()
    await site.check()
    assert len(await site.events("main_moved")) == 1


async def test_under_a_pace_a_waiting_approval_shares_the_push(site):
    site.configure("repo", pushes_per_minute=1200)
    await all_decided(site)
    leader, asked, answered = site.current.leader, asyncio.Event(), asyncio.Event()

    async def slow_forge(changes):
        assert [each.id for each in changes] in ([1, 4], [6])
        asked.set()
        return await answered.wait()

    leader._lander._may_land, trap = slow_forge, site.current.trap("after push main", alone=True)
    site.unanswered.append(asyncio.create_task(site.current.service.resume()))
    await asked.wait()
    approval = asyncio.create_task(site.approve(site.host.change("C")))
    await until(lambda: leader.origin._refs.pushes._waiting)
    answered.set()
    await until(lambda: trap.sprung)
    assert site.host.pins() == [6] and endings_on_origin(site) == ENDINGS
    trap.go_on.set()
    assert (await site.verdict((await approval).id)).state == "merged"
    await site.check()


async def test_an_ending_that_the_origin_took_after_the_backup_is_not_hidden_again(site, monkeypatch):
    await all_decided(site)
    trap = site.current.trap("before push unpin", alone=True)
    withdrawal = asyncio.create_task(site.ask(lambda service: service.withdraw(5)))
    await until(lambda: trap.sprung)
    backup = await take_backup(site)
    trap.go_on.set()
    await withdrawal
    # As under a pace, whose next turn is far off.
    monkeypatch.setattr(QueuePins, "needs_push", False)
    await catch_up_from(site, backup)
    assert (await site.change(5)).state == "withdrawn"
