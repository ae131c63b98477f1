"""Two gates on one origin."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from tests.coordinator.backups import elect_again, restore_into, resume, take_backup
from tests.coordinator.rig import PATIENCE_SECONDS, until
from tests.git.rig import FENCE
from tollgate.api.schemas import ApprovalRequest
from tollgate.audit.checks import audit
from tollgate.audit.evidence import Evidence
from tollgate.audit.shell import Git
from tollgate.base.errors import Unavailable
from tollgate.coordinator.storage.identity import Identity
from tollgate.git.origin.origin import Fenced
from tollgate.local.ports import reserve_url
from tollgate.runtime.tokens import Caller


async def until_refused(site):
    async with asyncio.timeout(PATIENCE_SECONDS):
        while not (status := await site.ask(lambda service: service.status())).other_gate:
            await asyncio.sleep(0.02)
    assert "tollgate take-over" in status.other_gate
    with pytest.raises(Unavailable, match="another gate holds main"):
        await site.current.service.approve(ApprovalRequest(commit=site.host.change("refused"), key="refused"))


async def take_over(site):
    site.unanswered.append(asyncio.create_task(site.current.service.take_over()))
    await elect_again(site)


async def breaches(site):
    tip = site.host.git("rev-parse", f"refs/heads/{(branch := site.config.repo.branch)}")
    return audit(Evidence(await site.events(), Git(site.host.path), tip, tip, branch=branch))[1].breaches


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("branch", ["release/1.0", "main-2", "fence", "pins/1-1", "wydanie/żółte"])
async def test_gates_of_different_branches_work_side_by_side(site, other, branch, method):
    host = site.host
    site.configure("repo", merge_method=method)
    other.configure("repo", branch=branch, merge_method=method)
    first = await site.elect()
    await site.verdict((await site.approve(host.change("A"))).id)
    host.git("branch", branch, "main")
    site.farm.held = True
    waiting = await site.approve(host.change("B"))

    for _ in range(2):
        await other.elect()
        assert (await other.ask(lambda service: service.changes())).total == 0
    assert (await other.verdict((await other.approve(host.change("R"))).id)).state == "merged"
    site.farm.held = False
    assert (await site.verdict(waiting.id)).state == "merged"
    assert not first.task.done()
    assert host.git("ls-tree", "--name-only", f"refs/heads/{branch}:src").split()[:2] == ["A.txt", "R.txt"]
    assert site.titles() == ["A", "B"]
    await site.check()
    assert not await breaches(other)


async def test_a_branch_may_have_a_name_inside_that_of_one_that_was_gated_before(site, other):
    for gate, branch in ((site, "release"), (other, "release/1.0")):
        gate.configure("repo", branch=branch)
        site.host.git("branch", branch, "main")
        await gate.elect()
        assert (await gate.verdict((await gate.approve(site.host.change("A"))).id)).state == "merged"
        gate.farm.held = True
        await gate.approve(site.host.change("B"))
        await gate.current.kill()
        site.host.git("branch", "-D", branch)


async def test_the_audit_knows_the_commits_of_another_branchs_gate(site, other):
    site.host.git("branch", "release", "main")
    other.configure("repo", branch="release")
    await site.elect()
    await other.elect()
    await other.verdict((await other.approve(site.host.change("broken"))).id)
    await site.verdict((await site.approve(site.host.change("A"))).id)
    site.host.git("branch", "--force", "release", "main")
    await other.verdict((await other.approve(site.host.change("R"))).id)
    assert not await breaches(other)


async def test_a_dry_run_beside_a_live_gate_writes_nothing(site, other):
    live = await site.elect()
    site.farm.held = True
    waiting = await site.approve(site.host.change("A"))
    commit = site.host.change("B")
    refs = site.host.git("for-each-ref")
    other.configure("repo", dry_run=True)
    await other.elect()
    tried = await other.approve(commit)
    await until(lambda: other.current.leader.engine.state.changes[tried.id].builds)
    await other.ask(lambda service: service.withdraw(tried.id))
    assert site.host.git("for-each-ref") == refs
    site.farm.held = False
    assert (await site.verdict(waiting.id)).state == "merged" and not live.task.done()


async def test_a_dry_run_that_goes_live_pins_and_lands_its_queue(site):
    site.configure("repo", dry_run=True)
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    site.configure("repo", dry_run=False)
    await site.elect()
    await until(lambda: site.host.pins() == [change.id])
    site.farm.held = False
    assert (await site.verdict(change.id)).state == "merged"
    await site.check()


@pytest.mark.parametrize("fence", ["kept", "deleted"])
async def test_a_second_gate_for_a_branch_is_refused_until_it_takes_over(site, other, fence):
    await site.elect()
    ended = [await site.verdict((await site.approve(site.host.change(name))).id) for name in ("A", "broken")]
    site.farm.held = True
    waiting = await site.approve(site.host.change("B"))
    await site.current.kill()
    if fence == "deleted":
        site.host.git("update-ref", "-d", FENCE)
    refs = site.host.git("for-each-ref", "refs/tollgate")
    await other.elect()
    await until_refused(other)
    assert site.host.git("for-each-ref", "refs/tollgate") == refs

    await take_over(other)
    for change in ended if fence == "kept" else ended[:1]:
        found = await other.change(change.id)
        assert (found.state, found.build, found.commit) == (change.state, change.build, change.commit)
    assert f"queued: {waiting.id}." in await other.paused()
    await other.ask(lambda service: service.resume())
    assert (await other.verdict(waiting.id)).state == "merged"
    await other.check()
    await site.elect()
    await until_refused(site)


async def test_a_take_over_keeps_a_pause_that_is_in_force_in_the_new_gate(site, other):
    old = await site.elect(above_epoch=10)
    await site.verdict((await site.approve(site.host.change("A"))).id)
    await site.ask(lambda service: service.pause("over"))
    await resume(site)
    await old.kill()
    other.configure("repo", dry_run=True)
    await other.elect()
    await other.ask(lambda service: service.pause("a freeze"))
    other.configure("repo", dry_run=False)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await other.change(1)
    assert (await resume(other)).paused == "a freeze"


async def test_a_gate_that_is_taken_over_while_it_runs_stops_and_does_not_take_the_branch_back(site, other):
    old = await site.elect()
    await site.paused()
    await site.approve(site.host.change("A"))
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await until(old.task.done)
    assert isinstance(old.task.exception(), Fenced)
    await site.elect(above_epoch=100)
    await until_refused(site)


async def test_the_repeat_of_a_take_over_does_not_take_the_branch_a_second_time(site, other):
    await site.elect()
    await site.paused()
    await site.approve(site.host.change("A"))
    await other.elect()
    await until_refused(other)
    repeat = Caller("", "admin", first_seen=other.current.leader.engine.mark.index + 0.5)
    await take_over(other)
    assert not (await other.ask(lambda service: service.take_over(repeat))).other_gate

    await site.elect(above_epoch=100)
    await until_refused(site)
    await site.ask(lambda service: service.take_over())
    await other.elect(above_epoch=200)
    await until_refused(other)
    with pytest.raises(Unavailable, match="tollgate take-over"):
        await other.current.service.take_over(repeat)


@pytest.mark.parametrize("moment", ["before push pin", "after push pin"])
async def test_a_gate_that_is_taken_over_acknowledges_nothing_that_the_new_one_lacks(site, other, moment):
    site.configure("repo", poll_seconds=600)
    old = await site.elect()
    site.farm.held = other.farm.held = True
    await site.approve(site.host.change("A"))
    trap = old.trap(moment, alone=True)
    request = ApprovalRequest(commit=site.host.change("B"), key="late")
    answer = asyncio.create_task(old.service.approve(request))
    await until(lambda: trap.sprung)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await other.change(1)
    trap.go_on.set()
    with pytest.raises(Unavailable):
        await answer
    again, created = await other.ask(lambda service: service.approve(request))
    assert (again.state, created) == ("queued", moment == "before push pin")


@pytest.mark.parametrize("marked", [True, False])
async def test_a_restored_copy_and_its_original_do_not_take_turns(site, other, marked):
    await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    await take_backup(site)
    await site.verdict((await site.approve(site.host.change("B"))).id)
    await site.elect()
    await site.change(1)
    await other.elect()
    await restore_into(other, site.folder / "backup", marked=marked)
    await other.elect()
    await elect_again(other)
    assert (await other.change(2)).state == "merged"
    await site.elect()
    await until_refused(site)


@pytest.mark.parametrize("marked", [True, False])
async def test_a_copy_that_is_started_elsewhere_takes_the_branch_only_when_asked(site, other, marked):
    live = await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    backup = await take_backup(site)
    await other.elect()
    await restore_into(other, backup, marked=marked, confirmed=False)
    other.configure("cluster", coordinators={"copy": reserve_url()})
    await other.elect()
    await until_refused(other)
    assert (await site.verdict((await site.approve(site.host.change("B"))).id)).state == "merged"
    await live.kill()
    site.unanswered.append(asyncio.create_task(other.current.service.take_over()))
    await until(lambda: other.current.task.done() or other.current.leader._takeover.may_answer)
    if other.current.task.done():
        await elect_again(other)
    assert (await other.change(2)).state == "merged"


async def test_a_gate_that_was_replaced_gives_no_answers_while_the_origin_is_away(site, other):
    await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await other.change(1)
    await site.elect()
    await until(lambda: site.current.leader.engine.view.pauses.find("origin"))
    site.host.path.rename(site.folder / "away")
    leader = (await site.elect()).leader
    await until(lambda: leader.engine.view.pauses.find("origin"))
    assert not leader._takeover.may_answer


async def test_gates_with_one_identity_name_only_their_older_events_alike():
    names = []
    for repository, branch in (("host/a", "main"), ("host/a", "release"), ("host/copy", "main")):
        identity = Identity(AsyncMock(), None)
        await identity.move_to(repository)
        await identity.become_copy_of("format-1")
        await identity.belong_to(branch)
        names += [identity.name_at(1.0), identity.name_at(time.time())]
    assert names[::2] == ["format-1"] * 3
    assert len(set(names)) == 4
