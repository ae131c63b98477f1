"""A request brings in only what was asked for, whatever becomes of the changes around it."""

import asyncio

import pytest

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, restore_into, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_revert import land_first
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.base.errors import Conflict, TollgateError
from tollgate.coordinator.landing import lander
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.core.requests import Requests
from tollgate.forge.interface import VettedApproval
from tollgate.git.mirror import lost as lost_history


def purge(host, commit):
    """With its branch, and all else that no ref leads to."""
    for ref in host.git("for-each-ref", "--format=%(refname)", "--points-at", commit).split():
        host.git("update-ref", "-d", ref)
    host.git("reflog", "expire", "--expire=now", "--all")
    host.git("gc", "--quiet", "--prune=now")


async def push(site, *tips):
    """From outside, each once the gate has stored the one before, and told the fence."""
    leader = site.current.leader
    await until(lambda: leader.engine.state.main)
    for tip in tips:
        site.host.set_main(tip)
        await until(lambda tip=tip: leader.engine.state.main == tip and leader._outbox.is_empty)


async def retry(site, *ids, key="once"):
    request = RetryRequest(changes=list(ids), key=key)
    return (await site.ask(lambda service: service.retry(request, THE_GATE))).changes


async def withdraw(site, *changes):
    for change in changes:
        await site.ask(lambda service, id=change.id: service.withdraw(id))


@pytest.fixture
async def held(site):
    """Its first change holds up the queue until the farm is let go."""
    await site.elect()
    site.farm.held = True
    await site.approve(site.host.change("First"))
    return site


async def drain(site) -> list[str]:
    site.farm.held = False
    await site.check()
    return site.titles()[1:]


async def stack(site, names: str):
    changes = []
    for name in names:
        changes.append(await site.approve(site.host.change(name, changes[-1].commit if changes else None)))
    return changes


async def test_a_doomed_sibling_does_not_stand_for_a_withdrawn_parent(held):
    parent, child = await stack(held, "AB")
    await held.approve(held.host.change("C", parent.commit))
    await withdraw(held, child, parent)
    with pytest.raises(Conflict, match=f"change {parent.id}, which was withdrawn"):
        await retry(held, child.id)
    assert await drain(held) == []


async def test_a_retried_child_depends_on_whichever_change_is_to_bring_its_parent(held):
    parent, child = await stack(held, "AB")
    await withdraw(held, child, parent)
    bringer = await held.approve(held.host.change("C", parent.commit))
    await retry(held, child.id)
    await withdraw(held, bringer)
    assert await drain(held) == []


async def test_a_doomed_child_does_not_block_its_parents_retry(held):
    parent, _, grandchild = await stack(held, "ABC")
    await withdraw(held, parent)
    await retry(held, parent.id)
    assert await drain(held) == ["A"]
    assert (await held.change(grandchild.id)).reason == "parent"


async def test_a_retry_does_not_bring_back_what_was_forced_off_main(site):
    await site.elect()
    host = site.host
    secret = await site.verdict((await site.approve(host.change("Secret"))).id)
    failed = await site.verdict((await site.approve(host.change("broken", host.main))).id)
    host.set_main(host.first)
    with pytest.raises(Conflict, match=f"bring back commit ({secret.merged_as[:12]})"):
        await retry(site, failed.id)


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("way", ["a sibling", "a push"])
async def test_a_retry_does_not_bring_back_what_came_and_went_after_the_change_ended(site, method, way):
    site.configure("repo", merge_method=method)
    await site.elect()
    host, site.farm.held = site.host, True
    secret = host.change("Secret")
    sibling = await site.approve(host.change("C", secret)) if way == "a sibling" else None
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    site.farm.held = False
    if sibling:
        await site.verdict(sibling.id)
    else:
        host.set_main(secret)
        await site.verdict((await site.approve(host.change("Later"))).id)
    host.set_main(host.first)

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)

    await withdraw(site, anew := await site.approve(host.change("broken", secret)))
    assert await retry(site, anew.id, key="again")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a commit that comes and goes between two reads of main leaves no trace",
)
async def test_nor_what_came_and_went_while_no_leader_ran(site):
    await site.elect()
    host, site.farm.held = site.host, True
    await withdraw(site, change := await site.approve(host.change("B", secret := host.change("Secret"))))
    await site.current.kill()
    host.set_main(secret)
    host.set_main(host.first)
    await site.elect()
    with pytest.raises(Conflict):
        await retry(site, change.id)


@pytest.mark.parametrize("leader", ["the same", "a new one", "a new one, and the host has purged the rest"])
async def test_nor_does_it_once_the_older_of_those_commits_are_back(site, leader):
    await site.elect()
    host, older = site.host, [site.host.first]
    for number in range(30):
        older.append(host.change(f"Older {number}", older[-1]))
    site.farm.held = True
    secret = host.change("Secret", older[-1])
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    await withdraw(site, other := await site.approve(host.change("D", host.change("C"))))
    for tip in (later := host.change("Later", secret), host.first, older[-1]):
        host.set_main(tip)
        await until(lambda tip=tip: site.current.leader.engine.state.main == tip)
    if "purged" in leader:
        purge(host, later)
    if leader != "the same":
        await site.current.leader.engine.stored()
        await site.elect()

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)
    if "purged" not in leader:
        assert await retry(site, other.id, key="another")


async def test_nor_does_it_on_a_new_leader_that_lacks_what_a_lost_squash_stood_for(site):
    site.configure("repo", merge_method="squash")
    await site.elect()
    host, site.farm.held = site.host, True
    secret = host.change("Secret", older := host.change("Older"))
    host.set_main(older)
    sibling = await site.approve(host.change("C", secret))
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    site.farm.held = False
    # A branch keeps the squash on the host.
    host.change("On the squash", (await site.verdict(sibling.id)).merged_as)
    await push(site, host.first, older)
    await site.verdict((await site.approve(host.change("Later", older))).id)
    await site.elect()

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


async def test_nor_does_it_if_the_tip_is_purged_and_the_older_commits_came_back_twice(site):
    await site.elect()
    host, site.farm.held = site.host, True
    secret = host.change("Secret", older := host.change("Older"))
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    await push(site, later := host.change("Later", secret), host.first, older)
    await withdraw(site, await site.approve(host.change("C")))
    await push(site, host.first, older)
    purge(host, later)
    await site.elect()

    with pytest.raises(Conflict, match="bring back commit"):
        await retry(site, change.id)


async def test_nor_does_it_if_the_tip_is_purged_and_the_lost_commit_is_the_changes_own(site):
    await site.elect()
    host, site.farm.held = site.host, True
    await withdraw(site, change := await site.approve(secret := host.change("Secret")))
    await push(site, later := host.change("Later", secret))
    await site.current.kill()
    host.set_main(host.first)
    purge(host, later)
    await site.elect()

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


async def test_a_purge_of_history_that_stays_off_main_bars_no_other_retry(site):
    await site.elect()
    host, site.farm.held = site.host, True
    await withdraw(site, other := await site.approve(host.change("D", host.change("C"))))
    await push(site, later := host.change("Later", host.change("Secret")), host.first)
    purge(host, later)
    await site.elect()

    assert await retry(site, other.id)


@pytest.mark.parametrize("why", ["the change is newer", "the oldest is not back"])
async def test_a_retry_does_not_ask_for_lost_commits_that_cannot_matter(site, monkeypatch, why):
    await site.elect()
    host, site.farm.held = site.host, True
    await withdraw(site, change := await site.approve(host.change("B")))
    await push(site, later := host.change("Later", older := host.change("Older")), host.first)
    if why == "the change is newer":
        await push(site, older)
        await withdraw(site, change := await site.approve(host.change("C")))
    purge(host, later)
    fetcher, asked = (await site.elect()).leader._mirror._fetcher, []
    ask_for = fetcher._ask_for
    monkeypatch.setattr(fetcher, "_ask_for", lambda commit: asked.append(commit) or ask_for(commit))

    assert await retry(site, change.id)
    assert later not in asked


async def test_a_lost_history_with_more_roots_than_are_remembered_is_read_from_its_tip(site, monkeypatch):
    for module in (lander, lost_history):
        monkeypatch.setattr(module, "MOST_FORCED_OFF", 1)
    await site.elect()
    host, site.farm.held = site.host, True
    await withdraw(site, change := await site.approve(host.change("B", secret := host.change("Secret"))))
    await push(site, host.change("Later", secret), host.first)
    await site.elect()

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


async def test_a_leader_does_not_ask_for_the_commits_that_a_lost_landing_names(site, monkeypatch):
    host, asked = site.host, []
    host.set_main(
        host.commit(host.first, {"a": "a"}, f"A\n\nTollgate-Change: 1 {'a' * 40} key\nTollgate-Build: 1\n")
    )
    leader = (await site.elect()).leader
    await until(lambda: leader.engine.state.main)
    monkeypatch.setattr(leader._mirror._fetcher, "_ask_for", asked.append)
    host.set_main(host.first)
    await until(lambda: asked or leader.engine.state.main == host.first)
    assert not asked


async def test_nor_does_it_after_a_restore_from_before_that(site):
    await site.elect()
    host, site.farm.held = site.host, True
    await withdraw(site, change := await site.approve(host.change("B", secret := host.change("Secret"))))
    backup = await take_backup(site)
    site.farm.held = False
    for tip in (secret, host.first):
        host.set_main(tip)
        await site.verdict((await site.approve(host.change(f"On {tip}", tip))).id)
    await catch_up_from(site, backup)

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


@pytest.mark.parametrize("way", ["a sibling", "a push", "a push that the host purges"])
async def test_nor_does_it_if_main_lost_the_commit_while_no_leader_ran(site, way):
    await site.elect()
    host, site.farm.held = site.host, True
    secret = host.change("Secret")
    sibling = await site.approve(host.change("C", secret)) if way == "a sibling" else None
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    backup = await take_backup(site)
    if sibling:
        site.farm.held = False
        await site.verdict(sibling.id)
    else:
        host.set_main(tip := host.change("Later", secret) if "purges" in way else secret)
        await until(lambda: site.current.leader.engine.state.main == tip)
    await until(lambda: site.current.leader._outbox.is_empty)
    await restore_into(site, backup)
    host.set_main(host.first)
    if "purges" in way:
        purge(host, tip)
    await lead_until_caught_up(site)

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


async def test_a_restore_does_not_bar_the_retry_of_what_was_approved_anew_after_a_forced_push(site):
    await site.elect()
    host, backup = site.host, await take_backup(site)
    await site.verdict((await site.approve(dropped := host.change("A"))).id)
    host.set_main(host.first)
    site.farm.held = True
    await withdraw(site, anew := await site.approve(host.change("B", dropped)))
    await catch_up_from(site, backup)

    assert await retry(site, anew.id)


async def test_a_restore_sees_that_main_has_lost_a_landing_that_followed_a_push(site):
    await site.elect()
    host, site.farm.held = site.host, True
    await push(site, pushed := host.change("Pushed"))
    sibling = await site.approve(host.change("C", secret := host.change("Secret", pushed)))
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    backup, site.farm.held = await take_backup(site), False
    await site.verdict(sibling.id)
    await restore_into(site, backup)
    host.set_main(pushed)
    await lead_until_caught_up(site)

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


async def test_a_restore_sees_that_main_has_lost_a_commit_for_the_second_time(site):
    await site.elect()
    host, site.farm.held, backup = site.host, True, await take_backup(site)
    await push(site, secret := host.change("Secret"), host.first)
    await withdraw(site, change := await site.approve(host.change("B", secret)))
    await push(site, secret)
    await restore_into(site, backup)
    host.set_main(host.first)
    await lead_until_caught_up(site)

    with pytest.raises(Conflict, match=f"bring back commit {secret[:12]}"):
        await retry(site, change.id)


@pytest.mark.parametrize("is_purged", [False, True])
@pytest.mark.parametrize("lost", ["the backup's main", "the last landing"])
async def test_a_restore_does_not_take_a_known_forced_push_for_a_new_one(site, lost, is_purged):
    await site.elect()
    host, backup = site.host, await take_backup(site)
    if lost == "the last landing":
        dropped = (await site.verdict((await site.approve(host.change("A"))).id)).merged_as
    else:
        await push(site, dropped := host.change("A"))
        backup = await take_backup(site, "later")
    await push(site, tip := host.change("Later", dropped), host.first)
    site.farm.held = True
    below = host.change("C") if is_purged else dropped
    await withdraw(site, anew := await site.approve(host.change("B", below)))
    for commit in (dropped, tip) if is_purged else ():
        purge(host, commit)
    await catch_up_from(site, backup)

    assert await retry(site, anew.id)


async def test_a_retry_does_not_bring_back_a_parent_that_landed_and_was_forced_off_main(held):
    parent, child = await stack(held, "AB")
    await withdraw(held, child)
    await drain(held)
    held.host.set_main(held.host.first)
    with pytest.raises(Conflict, match=f"bring back commit {parent.commit[:12]}"):
        await retry(held, child.id)


@pytest.mark.parametrize("key", [None, "another"])
async def test_a_condition_that_a_queued_commit_lacks_is_refused(held, key):
    other, change = [await held.approve(held.host.change(name)) for name in "AB"]
    with pytest.raises(Conflict, match=f"does not wait for change {other.id}"):
        await held.approve(change.commit, key, after=other.id)


async def test_a_condition_that_holds_anyway_may_be_repeated(held):
    parent, child = await stack(held, "AB")
    later = await held.approve(held.host.change("C"), after=child.id)
    assert (await held.approve(child.commit, "again", after=parent.id)).id == child.id
    assert (await held.approve(later.commit, after=child.id)).id == later.id


async def test_a_parent_that_is_withdrawn_while_its_child_is_pinned_does_not_land_inside_it(held):
    [parent] = await stack(held, "A")
    trap = held.current.trap("before push pin", alone=True)
    child = asyncio.create_task(held.approve(held.host.change("B", parent.commit)))
    await until(lambda: trap.sprung)
    await withdraw(held, parent)
    trap.go_on.set()
    child = await child
    assert await drain(held) == []
    assert (await held.change(child.id)).because_of == (parent.id,)


async def test_nor_one_that_is_withdrawn_while_its_childs_earlier_failures_are_read(held, monkeypatch):
    [parent], passes_owed = await stack(held, "A"), Archive.passes_owed

    async def overtaken(*arguments):
        engine = held.current.leader.engine
        engine.request(Requests.withdraw, engine.state.changes[parent.id])
        return await passes_owed(*arguments)

    monkeypatch.setattr(Archive, "passes_owed", overtaken)
    child = await held.approve(held.host.change("B", parent.commit))
    assert await drain(held) == []
    assert (await held.change(child.id)).because_of == (parent.id,)


@pytest.mark.parametrize("kin", ["parent", "sibling"])
async def test_what_lands_while_an_approval_is_inspected_is_no_longer_covered(site, monkeypatch, kin):
    coverage, host = (await site.elect()).leader._assembler.coverage, site.host
    site.farm.held, inspect, shared = True, coverage.inspect, host.change("A")
    first = await site.approve(shared if kin == "parent" else host.change("B", shared))

    async def overtaken(*arguments):
        found = await inspect(*arguments)
        await land_first(site)
        return found

    monkeypatch.setattr(coverage, "inspect", overtaken)
    change = await site.approve(host.change("C", shared))
    assert ((await site.change(first.id)).state, change.covers) == ("merged", (change.commit,))


async def test_requests_from_before_a_withdrawal_do_not_queue_its_commit_again(held):
    [parent] = await stack(held, "A")
    leader = held.current.leader
    async with leader._lander.main_lock:
        child = asyncio.create_task(held.approve(held.host.change("B", parent.commit)))
        repeat = asyncio.create_task(held.approve(parent.commit, "another"))
        await until(lambda: len(leader._admission._unanswered) == 2)
        await withdraw(held, parent)
        await until(lambda: parent.id not in leader.engine.state.queue)
    with pytest.raises(Conflict, match="was withdrawn"):
        await repeat
    child = await child
    assert await drain(held) == []
    assert (await held.change(child.id)).reason == "parent"


async def test_named_needs_hold_whatever_has_become_of_them(held):
    [gone], submit = await stack(held, "A"), held.current.leader._admission.submit
    await withdraw(held, gone)
    await drain(held)
    requests = [ApprovalRequest(commit=held.host.change(name), key=name) for name in "BC"]
    await submit(VettedApproval(requests[0], "", needs=[gone.id]))
    await submit(VettedApproval(requests[1], "", needs=[1]))
    assert await drain(held) == ["C"]


@pytest.mark.parametrize("how", ["retry", "approve"])
async def test_a_commit_that_was_purged_from_the_origin_is_refused(held, how):
    purged, kept = [await held.approve(held.host.change(name)) for name in "AB"]
    await withdraw(held, purged, kept)
    await drain(held)
    held.host.git("update-ref", "refs/heads/kept", kept.commit)
    held.host.forget_branches()
    if how == "retry":
        assert [change.commit for change in await retry(held, purged.id, kept.id)] == [kept.commit]
    else:
        with pytest.raises(TollgateError, match="is not on the origin"):
            await held.approve(purged.commit, "again")
        await held.approve(kept.commit, "again")
    assert await drain(held) == ["B"]


async def test_a_change_does_not_land_once_main_has_lost_the_one_that_it_must_follow(held):
    change = await held.approve(held.host.change("B"), after=1)
    await land_first(held)
    held.host.set_main(held.host.first)
    held.farm.held = False
    assert "must land after change 1, which has been taken off" in (await held.verdict(change.id)).verdict
    [again] = await retry(held, change.id)
    assert (await held.verdict(again.id)).state == "failed"
    await held.check()


async def test_another_gates_trailer_names_none_of_this_gates_changes(site):
    host = site.host
    trailers = f"Tollgate-Change: 1 {(theirs := host.commit(host.first, {'README': 'theirs'}))} key"
    landing = host.git(
        "commit-tree",
        "-p",
        host.first,
        "-p",
        theirs,
        host.tree(theirs),
        stdin=f"Merge\n\n{trailers}\nTollgate-Build: 1\n",
    )
    host.set_main(landing)
    await site.elect()
    assert (await site.verdict((await site.approve(host.change("A", landing))).id)).id == 1
    failed = await site.verdict((await site.approve(host.commit(host.first, {"README": "mine"}))).id)
    assert (failed.reason, failed.because_of) == ("conflict", ())
    probes = site.current.leader._assembler.probes
    listed = await probes._landed_since_fork(
        Change(id=9, commit=failed.commit, key="", approved_at=0, place=9, failed_on=host.main)
    )
    assert [each.change for each in listed] == [None, 1]


@pytest.mark.parametrize("how", ["itself", "with a child"])
async def test_a_commit_that_was_forced_off_main_and_approved_anew_can_be_retried(held, how):
    first = await held.change(1)
    await drain(held)
    held.host.set_main(held.host.first)
    held.farm.held = True
    anew = await held.approve(
        first.commit if how == "itself" else held.host.change("B", first.commit), "anew"
    )
    await withdraw(held, anew)
    assert [change.covers for change in await retry(held, anew.id)] == [anew.covers]


async def test_a_retry_does_not_bring_back_what_landed_while_the_change_was_queued(held):
    child = await held.approve(held.host.change("B", (await held.change(1)).commit))
    await land_first(held)
    await withdraw(held, child)
    held.host.set_main(held.host.first)
    with pytest.raises(Conflict, match="would bring back commit"):
        await retry(held, child.id)
