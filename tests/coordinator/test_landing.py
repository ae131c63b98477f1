"""What may happen between a pass and its record as merged."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.coordinator.rig import PATIENCE_SECONDS, Trap, until
from tests.git.rig import PINS
from tollgate.base.errors import Conflict
from tollgate.coordinator.service import commands
from tollgate.git.merge.merger import Merger
from tollgate.packs.publish.added_content import AddedContent

REFUSE_MAIN = "grep -q refs/heads/main && echo main is protected && exit 1; exit 0"


async def until_paused(site, words):
    async with asyncio.timeout(PATIENCE_SECONDS):
        while words not in (await site.paused() or ""):
            await asyncio.sleep(0.02)


async def about_to_push(site, name="A"):
    await site.elect(trap := Trap("before push main", alone=True))
    change = await site.approve(site.host.change(name))
    await until(lambda: trap.sprung)
    return change, trap


async def test_a_withdrawal_during_a_push_is_refused_once_the_push_succeeds(site):
    change, trap = await about_to_push(site)
    withdrawal = asyncio.create_task(site.current.service.withdraw(change.id))
    await asyncio.sleep(0.1)
    trap.go_on.set()
    with pytest.raises(Conflict):
        await withdrawal
    assert (await site.verdict(change.id)).state == "merged"


async def test_a_change_that_is_withdrawn_while_its_content_is_confirmed_is_not_pushed(site, monkeypatch):
    asked, answered = asyncio.Event(), asyncio.Event()

    async def slowly(self, steps):
        asked.set()
        await answered.wait()

    monkeypatch.setattr(AddedContent, "first_unconfirmed", slowly)
    leader = await site.elect()
    change = await site.approve(site.host.change("A"))
    await until(asked.is_set)
    withdrawal = asyncio.create_task(leader.service.withdraw(change.id))
    await until(lambda: leader.leader.engine.state.changes[change.id].state == "withdrawn")
    answered.set()
    await withdrawal
    later = await site.approve(site.host.change("B"))
    assert (await site.verdict(later.id)).state == "merged"
    assert leader.checkpoints.done["push main"] == 1
    await site.check()


async def test_nor_is_one_that_is_withdrawn_just_before_the_forge_clears_it(site, monkeypatch):
    asked, answered = asyncio.Event(), asyncio.Event()

    async def slow_forge(changes):
        asked.set()
        return await answered.wait()

    leader = await site.elect()
    leader.leader._lander._may_land, origin = slow_forge, leader.leader._lander._origin
    monkeypatch.setattr(origin, "land", Mock(wraps=origin.land))
    change = await site.approve(site.host.change("A"))
    await until(asked.is_set)
    withdrawal = asyncio.create_task(leader.service.withdraw(change.id))
    await until(lambda: leader.leader.engine.state.changes[change.id].state == "withdrawn")
    answered.set()
    await withdrawal
    later = await site.approve(site.host.change("B"))
    assert (await site.verdict(later.id)).state == "merged"
    assert origin.land.call_count == 1
    await site.check()


async def passed_in_a_pause(site):
    leader = await site.elect()
    pause = (await site.ask(lambda service: service.pause("a freeze"))).pause_id
    changes, state = [await site.approve(site.host.change(name)) for name in "AB"], leader.leader.engine.state
    await until(lambda: any(state.passed(state.candidates[id]) for id in state.changes[1].candidates))
    return leader, pause, changes


@pytest.mark.parametrize("silent", ["forge", "content"])
async def test_requests_are_confirmed_while_a_landing_waits_for_another_server(site, monkeypatch, silent):
    asked, answered = asyncio.Event(), asyncio.Event()

    async def slowly(*_):
        asked.set()
        await answered.wait()
        return silent == "forge"

    leader, pause, (first, second) = await passed_in_a_pause(site)
    if silent == "forge":
        leader.leader._lander._may_land = slowly
    else:
        monkeypatch.setattr(AddedContent, "first_unconfirmed", slowly)
    for request in (
        lambda: leader.service.resume(pause=pause),
        lambda: leader.service.drain("machine-0", drained=True),
        lambda: leader.service.withdraw(second.id),
    ):
        asked.clear()
        await request()
        await until(asked.is_set)
    answered.set()
    assert (await site.verdict(first.id)).state == "merged"
    await site.check()


async def test_a_resume_is_confirmed_though_the_push_that_it_lets_go_is_slow(site):
    leader, pause, (first, _) = await passed_in_a_pause(site)
    trap = leader.trap("before push main", alone=True)
    await leader.service.resume(pause=pause)
    await until(lambda: trap.sprung)
    trap.go_on.set()
    assert (await site.verdict(first.id)).state == "merged"


async def test_a_withdrawal_is_refused_while_the_outcome_of_a_push_stays_unknown(site, monkeypatch):
    monkeypatch.setattr(commands, "LANDING_SECONDS", 0.1)
    change, _ = await about_to_push(site)
    with pytest.raises(Conflict, match="being pushed"):
        await site.current.service.withdraw(change.id)


async def test_a_withdrawal_that_a_new_leader_acknowledged_beats_the_old_leaders_push(site):
    await site.elect(trap := Trap("before push main"))
    old, change = site.current, asyncio.create_task(site.approve(site.host.change("A")))
    await until(lambda: trap.sprung)
    site.configure("queue", min_workers=1000)
    await site.elect()
    id = (await change).id
    assert (await site.ask(lambda service: service.withdraw(id))).state == "withdrawn"
    trap.go_on.set()
    await until(lambda: old.checkpoints.tried["push main"])
    await old.wake()
    assert site.titles() == []
    await site.check()


async def test_a_push_from_outside_just_before_the_landing_is_not_overwritten(site):
    change, trap = await about_to_push(site)
    site.host.set_main(site.host.change("X"))
    trap.go_on.set()
    landed = await site.verdict(change.id)
    assert site.titles() == ["X", "A"]
    assert (await site.ask(lambda service: service.build(landed.build))).base == site.host.git(
        "rev-parse", "main^"
    )
    await site.check()


@pytest.mark.parametrize("outsider", ["pushes", "rewinds"])
async def test_the_fence_and_not_main_says_whether_an_unrecorded_push_happened(site, outsider):
    old = await site.elect(trap := Trap("after push main"))
    change = asyncio.create_task(site.approve(site.host.change("A")))
    await until(lambda: trap.sprung)
    await old.kill()
    pushed = site.host.main
    site.host.set_main(site.host.change("X", parent=pushed) if outsider == "pushes" else site.host.first)
    await site.elect()
    assert (await site.verdict((await change).id)).merged_as == pushed
    await site.verdict((await site.approve(site.host.change("B"))).id)
    assert site.titles() == (["A", "X", "B"] if outsider == "pushes" else ["B"])


async def test_a_refused_push_pauses_with_the_hosts_words_and_frees_the_change(site):
    await site.elect()
    hook = site.host.hook("pre-receive", REFUSE_MAIN)
    first, second = [await site.approve(site.host.change(name)) for name in "AB"]
    await until_paused(site, "main is protected")
    await site.ask(lambda service: service.withdraw(first.id))
    hook.unlink()
    await site.verdict(second.id)
    await site.check()
    assert site.titles() == ["B"]


async def test_pins_that_the_host_will_not_delete_do_not_block_landing(site):
    await site.elect()
    site.host.hook("pre-receive", f"grep -q ' {'0' * 40} {PINS}' && exit 1; exit 0")
    for name in "AB":
        assert (await site.verdict((await site.approve(site.host.change(name))).id)).state == "merged"
    assert site.pins == 2


async def test_an_origin_that_is_away_across_a_failover_costs_no_approval_and_no_build(site):
    old = await site.elect()
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in "AB"]
    await until(lambda: len(site.farm.running) == 3)
    await old.kill()
    await site.start_standby()
    away = site.host.path.rename(site.folder / "away")
    await site.elect()
    site.farm.held = False
    await until_paused(site, "can't fetch")
    assert (await site.change(changes[0].id)).state == "queued"
    away.rename(site.host.path)
    await site.verdict(changes[1].id)
    await site.check()
    assert (site.titles(), len(site.farm.starts)) == (["A", "B"], 3)


async def test_a_queued_commit_that_an_outsider_pushes_is_merged_once(site):
    await site.elect()
    site.farm.held = True
    first, second = [await site.approve(site.host.change(name)) for name in "AB"]
    site.host.set_main(second.commit)
    assert "outside" in (await site.verdict(second.id)).note
    site.farm.held = False
    await site.verdict(first.id)
    await site.check()
    assert site.titles() == ["B", "A"]


async def test_a_main_that_is_replaced_by_another_history_lands_nothing_old(site):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    site.host.set_main(stranger := site.host.commit(None, {"other": "history"}))
    assert (await site.verdict(change.id)).reason == "conflict"
    assert site.host.main == stranger


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_new_leader_lands_a_stack_on_passes_that_it_never_merged(site, method):
    site.configure("repo", merge_method=method)
    old, host = await site.elect(), site.host
    bottom = host.commit(host.first, {"src/A.txt": "one\n"})
    await site.verdict((await site.approve(bottom)).id)
    await site.ask(lambda service: service.pause("hold"))
    middle = host.commit(bottom, {"src/A.txt": "two\n"})
    changes = [
        await site.approve(commit) for commit in (middle, host.commit(middle, {"src/A.txt": "three\n"}))
    ]
    await until(lambda: not old.leader.engine.state.live_builds)
    starts = len(site.farm.starts)
    await site.paused()
    await old.kill()
    await site.elect()
    await site.ask(lambda service: service.resume())
    await site.verdict(changes[-1].id)
    await site.check()
    assert (host.git("show", "main:src/A.txt"), len(site.farm.starts)) == ("three", starts)


async def test_a_term_that_ends_in_the_middle_of_a_push_leaves_no_lock_on_the_origin(site):
    old, locked, go_on = await site.elect(), site.folder / "locked", site.folder / "go-on"
    # Git runs this hook while it holds the locks of all the refs that the push changes.
    wait = f"touch {locked}; for _ in $(seq 600); do [ -e {go_on} ] || sleep 0.1; done"
    hook = site.host.hook("reference-transaction", f"if grep -q refs/heads/main; then {wait}; fi")
    change = await site.approve(site.host.change("A"))
    await until(locked.exists)
    killed = asyncio.create_task(old.kill())
    await asyncio.wait([killed], timeout=0.5)
    hook.unlink()
    go_on.touch()
    await killed
    await site.elect()
    await site.verdict(change.id)
    await site.check()
    assert site.titles() == ["A"]


async def test_a_pass_does_not_land_if_the_new_leaders_git_merges_differently(site, monkeypatch):
    old = await site.elect()
    await site.ask(lambda service: service.pause("hold"))
    change = await site.approve(site.host.change("A"))
    await until(lambda: site.farm.starts and not old.leader.engine.state.live_builds)
    await site.paused()
    await old.kill()
    plan, other = Merger.plan, site.host.change("B", parent=change.commit)
    monkeypatch.setattr(
        Merger, "plan", lambda self, onto, _, main, shared: plan(self, onto, other, main, shared=shared)
    )
    await site.elect()
    await site.ask(lambda service: service.resume())
    landed = await site.verdict(change.id)
    assert (await site.ask(lambda service: service.build(landed.build))).tree == site.host.tree("main")
    assert site.titles() == ["AB"]
    assert "merging again" in (await site.events("landing_cancelled"))[0]["why"]


async def test_a_leader_whose_election_is_not_stored_leaves_the_fence_alone(site):
    leader = await site.elect(trap := Trap("before store elected", alone=True))
    await until(lambda: trap.sprung)
    checkpoints = leader.checkpoints
    await until(lambda: checkpoints.waiting["Lander.run"] or "before push fence" in checkpoints.order)
    assert "before push fence" not in checkpoints.order
    trap.go_on.set()
    await until(lambda: checkpoints.done["push fence"])
    assert checkpoints.in_order("after store elected", "before push fence")


async def test_an_earlier_landing_on_the_fence_is_not_taken_for_the_one_in_doubt(site):
    old = await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    trap = old.trap("before push main", alone=True)
    change = await site.approve(site.host.change("B"))
    await until(lambda: trap.sprung)
    await old.kill()
    await site.elect()
    assert (await site.verdict(change.id)).merged_as == site.host.main
    assert site.titles() == ["A", "B"]


async def test_a_push_that_is_too_large_to_be_answered_gets_smaller_and_status_says_so(site):
    site.configure("queue", max_carry=1)
    state = (await site.elect()).leader.engine.state
    await site.ask(lambda service: service.pause("a freeze"))
    for name in "ABCD":
        await site.approve(site.host.change(name))
    await until(lambda: state.changes[4].builds and not state.live_builds)
    is_large = "[ $ref = refs/heads/main ] && [ $(git rev-list --count --first-parent $old..$new) -gt 2 ]"
    site.host.hook("pre-receive", f"while read old new ref; do {is_large} && kill -9 $PPID; done; exit 0")
    await site.ask(lambda service: service.resume())
    assert (await site.verdict(4)).state == "merged"
    assert any(
        "a smaller one is tried" in (each["reason"] or "") for each in await site.events("pause_changed")
    )
    await site.check()


async def test_a_stale_lock_on_main_names_no_change(site):
    pauses = (await site.elect()).leader.engine.view.pauses
    (lock := site.host.path / "refs/heads/main.lock").touch()
    change = await site.approve(site.host.change("A"))
    await until(lambda: pauses._refusals >= 4)
    assert "refused a landing" in pauses.find("push_refused").detail
    lock.unlink()
    assert (await site.verdict(change.id)).state == "merged"


async def test_a_refusal_names_its_change_once_the_host_has_passed_a_trial(site):
    await site.elect()
    has_key = "[ $ref = refs/heads/main ] && git cat-file -e $new:src/key.txt"
    site.host.hook("pre-receive", f"while read old new ref; do {has_key} && exit 1; done; exit 0")
    await site.approve(site.host.change("key"))
    await until_paused(site, "refused to take change 1")
    reasons = [
        each["reason"] for each in await site.events("pause_changed") if each["kind"] == "push_refused"
    ]
    assert "change 1" not in reasons[0]
