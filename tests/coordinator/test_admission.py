"""What an acknowledgement rests on, and what may happen while an approval is being taken."""

import asyncio

import pytest

from tests.coordinator.rig import Trap, loop_runs_dry, until
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.coordinator.approvals import admission
from tollgate.coordinator.merging.coverage import Coverage
from tollgate.core.requests import Requests
from tollgate.git.mirror.fetcher import NotOnOrigin


def request(commit, key=None, **more):
    return ApprovalRequest(commit=commit, key=key or commit, **more)


async def at_once(site, *requests):
    """The answers to approvals that reach the leader in one batch."""
    await site.ask(lambda service: service.changes())
    asked = (site.current.service.approve(each) for each in requests)
    return await asyncio.gather(*asked, return_exceptions=True)


@pytest.mark.parametrize("step", ["push pin", "store approved"])
async def test_no_answer_leaves_before_the_pin_and_the_record(site, step):
    leader = await site.elect()
    trap = leader.trap(f"before {step}", alone=True)
    answer = asyncio.create_task(leader.service.approve(request(site.host.change("A"))))
    answer.add_done_callback(lambda _: leader.checkpoints.order.append("answer"))
    await until(lambda: trap.sprung)
    await loop_runs_dry()
    assert not answer.done()
    assert bool(leader.leader.engine.state.queue) == (step == "store approved")
    trap.go_on.set()
    assert (await answer)[0].state == "queued"
    assert leader.checkpoints.in_order(
        "after push pin", "before store approved", "after store approved", "answer"
    )


async def test_nothing_is_dispatched_or_pushed_before_its_record(site):
    leader = await site.elect()
    planned = leader.trap("before store planned", alone=True)
    intended = leader.trap("before store landing_intended", alone=True)
    answer = asyncio.create_task(site.approve(site.host.change("A")))
    checkpoints = leader.checkpoints
    await until(lambda: planned.sprung)
    await loop_runs_dry()
    assert not {"effect Dispatch", "before dispatch"} & set(checkpoints.order)
    planned.go_on.set()
    await until(lambda: intended.sprung)
    await checkpoints.lander_has_had_its_turn()
    assert not {"effect Push", "before push main"} & set(checkpoints.order)
    intended.go_on.set()
    assert (await site.verdict((await answer).id)).state == "merged"
    assert checkpoints.in_order("after store planned", "effect Dispatch", "before dispatch")
    assert checkpoints.in_order("after store landing_intended", "effect Push", "before push main")


async def test_an_approval_outlives_its_branch_and_its_leader(site):
    old = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await old.kill()
    site.host.forget_branches()
    await site.elect()
    site.farm.held = False
    assert (await site.verdict(change.id)).state == "merged"


async def test_one_batch_with_repeats_and_stacks_makes_each_change_once(site):
    await site.elect()
    site.farm.held = True
    a, inner = site.host.change("broken"), site.host.change("D")
    b, outer = site.host.change("B", parent=a), site.host.change("E", parent=inner)
    first, again, other_key, child, _, inside, clash = await at_once(
        site,
        request(a),
        request(a),
        request(a, "new"),
        request(b),
        request(outer),
        request(inner),
        request(b, a),
    )
    assert [(view.id, created) for view, created in (first, again, other_key)] == [
        (1, True),
        (1, False),
        (1, False),
    ]
    assert isinstance(inside, Conflict)
    assert isinstance(clash, Conflict)
    site.farm.held = False
    assert (await site.verdict(child[0].id)).reason == "parent"
    await site.check()
    assert site.titles() == ["DE"]


async def test_one_key_never_comes_to_name_two_changes(site):
    await site.elect()
    site.farm.held = True
    queued = await site.approve(site.host.change("A"))
    answers = await at_once(site, request(site.host.change("B"), "key"), request(queued.commit, "key"))
    assert sorted(isinstance(answer, Conflict) for answer in answers) == [False, True]


async def test_a_key_that_a_pin_brings_back_during_an_approval_names_no_second_change(site, monkeypatch):
    """A leader adopts the keys of its pins whenever it puts its fence back, whatever is being admitted."""
    leader = (await site.elect()).leader
    site.farm.held = True
    queued = await site.approve(site.host.change("A"))
    inspect = Coverage.inspect

    async def inspect_while_the_key_comes_back(*arguments):
        leader.engine.request(Requests.repeat, queued.commit, "key")
        return await inspect(*arguments)

    monkeypatch.setattr(Coverage, "inspect", inspect_while_the_key_comes_back)
    [answer] = await at_once(site, request(site.host.change("B"), "key"))
    assert isinstance(answer, Conflict) and leader.engine.state.keys["key"] == queued.id


async def test_a_parent_that_lands_while_its_child_is_being_pinned_is_not_waited_for(site):
    leader = await site.elect()
    site.farm.held = True
    parent = await site.approve(site.host.change("A"))
    trap = leader.trap("before push pin", alone=True)
    child = asyncio.create_task(site.approve(site.host.change("B", parent=parent.commit), after=parent.id))
    await until(lambda: trap.sprung)
    site.farm.held = False
    await site.verdict(parent.id)
    trap.go_on.set()
    assert (await site.verdict((await child).id)).state == "merged"


async def test_a_bad_approval_changes_nothing_and_spares_its_batch(site):
    await site.elect()
    host = site.host
    *refusals, (change, _) = await at_once(
        site,
        request("f" * 40),
        request(host.first),
        request(host.commit(None, {"other": "history"})),
        request(host.change("B"), after=99),
        request(host.change("A")),
    )
    assert [type(refusal) for refusal in refusals] == [NotOnOrigin, Conflict, TollgateError, TollgateError]
    assert (await site.verdict(change.id)).id == 1
    await site.check()


async def test_a_refused_pin_is_no_approval_even_for_the_next_leader(site):
    old = await site.elect()
    await site.ask(lambda service: service.changes())
    hook, commit = site.host.hook("pre-receive", "echo frozen for maintenance; exit 1"), site.host.change("A")
    with pytest.raises(Unavailable, match="frozen for maintenance"):
        await old.service.approve(request(commit))
    hook.unlink()
    await site.elect()
    assert (await site.ask(lambda service: service.changes())).total == 0
    assert not site.pins


async def test_a_deposed_leader_acknowledges_and_tells_nothing(site):
    old = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    old.checkpoints.awake.clear()
    await site.elect()
    asked = (old.service.change(change.id), old.service.change(99), old.service.withdraw(change.id))
    answers = asyncio.gather(*asked, old.service.approve(request(change.commit)), return_exceptions=True)
    await old.wake()
    assert all(isinstance(answer, Unavailable) for answer in await answers)
    site.farm.held = False
    assert (await site.verdict(change.id)).state == "merged"


async def test_without_a_quorum_nothing_is_acknowledged_or_landed_and_work_resumes_unaided(site):
    leader = await site.elect()
    site.farm.held = True
    change, late = await site.approve(site.host.change("A")), site.host.change("B")
    state = leader.leader.engine.state
    await until(lambda: any(each.change == change.id and each.state == "running" for each in state.live()))
    leader.checkpoints.quorum, site.farm.held = False, False
    await until(lambda: leader.leader.engine.trouble)
    with pytest.raises(Unavailable, match="no quorum"):
        await leader.service.approve(request(late))
    await until(lambda: not state.queue or state.passed(state.child(state.root, change.id)))
    await leader.checkpoints.lander_has_had_its_turn()
    assert "before push main" not in leader.checkpoints.order
    assert site.titles() == []
    leader.checkpoints.quorum = True
    await site.verdict((await site.approve(late)).id)
    await site.check()
    assert site.titles() == ["A", "B"]
    assert leader.checkpoints.in_order("after store landing_intended", "before push main")


async def test_a_pin_that_an_old_leader_pushes_late_is_deleted(site):
    old = await site.elect(trap := Trap("before push pin"))
    answer = asyncio.create_task(site.approve(site.host.change("A")))
    await until(lambda: trap.sprung)
    await site.elect()
    await site.verdict((await answer).id)
    trap.go_on.set()
    await until(lambda: old.checkpoints.done["push pin"])
    await site.check()


async def test_two_new_commits_in_one_batch_cannot_share_a_key(site):
    await site.elect()
    first, second = await at_once(site, *(request(site.host.change(name), "key") for name in "AB"))
    assert (first[0].id, type(second)) == (1, Conflict)


async def test_an_approval_is_compared_with_main_as_it_is_now(site):
    await site.elect()
    await site.ask(lambda service: service.changes())
    for name in "ABC":
        pushed = site.host.change(name, site.host.main)
        child = site.host.change(f"{name}-child", pushed)
        site.host.set_main(pushed)

        refusal, (change, _) = await at_once(site, request(pushed), request(child))

        assert isinstance(refusal, Conflict)
        assert change.covers == (child,)


async def test_only_approvals_that_overlap_wait_for_company(site, monkeypatch):
    await site.elect()
    site.farm.held = True
    await at_once(site, *(request(site.host.change(name)) for name in "AB"))
    monkeypatch.setattr(admission, "BATCH_SECONDS", 3600)
    await at_once(site, *(request(site.host.change(name)) for name in "YZ"))
    # Their fetch was quick, so the gap after it is short.
    await site.approve(site.host.change("X"))
    monkeypatch.setattr(admission, "GAP_PER_FETCH_SECOND", 10**6)
    for name in "CDE":
        await site.approve(site.host.change(name))
    await at_once(site, *(request(site.host.change(name)) for name in "FG"))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(site.current.service.approve(request(site.host.change("H"))), 1)


async def test_a_commit_whose_pin_the_host_refuses_keeps_no_other_out(site):
    leader = await site.elect()
    commits = [site.host.change(name) for name in "ABCDEFG"]
    refuses = f"[ $new != {'0' * 40} ] && git rev-list $new | grep -q {commits[2]} && exit 1"
    site.host.hook("pre-receive", f"while read old new ref; do {refuses}; done; exit 0")
    service, admission = leader.service, leader.leader._admission
    await site.ask(lambda service: service.pause("freeze"))
    asked = [service.approve(ApprovalRequest(commit=each, key=each)) for each in commits]
    # They are held back until all are there, so that they share a push.
    line, join, held = admission._to_admit, admission._to_admit.join, []
    line.join = held.extend
    answers = asyncio.gather(*asked, return_exceptions=True)
    await until(lambda: len(held) == len(commits))
    line.join = join
    join(held)
    refused = [isinstance(each, Unavailable) for each in await answers]
    assert refused == [each == commits[2] for each in commits]
