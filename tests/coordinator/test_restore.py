"""After a restore, each ending is still what clients were told."""

import asyncio

import msgspec
import pytest

from tests.coordinator.backups import (
    catch_up_from,
    go_back_to_backup,
    lead_until_caught_up,
    refusal,
    restore_into,
    resume,
    take_backup,
)
from tests.coordinator.rig import Trap, lost_reply, until
from tests.git.rig import PINS
from tollgate.audit.checks import audit
from tollgate.audit.evidence import Evidence
from tollgate.audit.shell import Git
from tollgate.base.errors import Conflict, Gone, Unavailable
from tollgate.coordinator.landing import outbox
from tollgate.core.appeals.pending import count_pending
from tollgate.core.model import Approval
from tollgate.core.state import State
from tollgate.git.origin.pins import Pin


async def told(site, change):
    """What a client learns of an ended change and its deciding build."""
    await site.verdict(change.id)
    await until(lambda: not site.current.leader.engine.view.seeks_partner(change.id))
    await until(lambda: not count_pending(site.current.leader.engine.state))
    # The first answer waits for the store, and so for the leader to see the search's last record.
    await site.paused()
    view = await site.change(change.id)
    build = view.build and await site.ask(lambda service: service.build(view.build))
    return msgspec.structs.replace(view, ended_at=None), build


async def back_up_idle(site):
    await site.elect()
    await site.ask(lambda service: service.changes())
    await take_backup(site)


@pytest.mark.parametrize("backup", ["before the approvals", "while they build"])
@pytest.mark.parametrize("host", ["deletes pins", "keeps pins"])
@pytest.mark.usefixtures("pin_layout")
async def test_endings_and_their_builds_outlast_a_restore(site, backup, host):
    if host == "keeps pins":
        site.host.hook("pre-receive", f"grep -q ' {'0' * 40} {PINS}' && exit 1; exit 0")
    await site.elect()
    await site.ask(lambda service: service.changes())
    site.farm.held = True
    if backup == "before the approvals":
        await take_backup(site)
    commits = [site.host.change(name) for name in ("A", "broken", "W")]
    commits += [
        site.host.commit(site.host.first, {"src/A.txt": "other\n"}),
        site.host.change("C", commits[2]),
    ]
    changes = [await site.approve(commit) for commit in commits]
    if backup == "while they build":
        await until(lambda: len(site.farm.running) >= 3)
        await site.paused()
        await take_backup(site)
    await site.elect()
    await site.ask(lambda service: service.withdraw(changes[2].id, "not this week"))
    site.farm.held = False
    before = [await told(site, change) for change in changes]
    assert [view.reason for view, _ in before] == [None, "tests", None, "conflict", "parent"]

    await go_back_to_backup(site)
    assert [await told(site, change) for change in changes] == before
    assert [(await site.approve(change.commit)).id for change in changes] == [each.id for each in changes]
    assert "Resume when you are ready" in await site.paused()
    await site.ask(lambda service: service.resume())
    assert (await site.verdict((await site.approve(site.host.change("D"))).id)).state == "merged"
    assert site.titles() == ["A", "D"]
    if host == "deletes pins":
        await site.check()


@pytest.mark.parametrize("admin_pauses", ["before the backup", "after the restore"])
async def test_the_pause_of_a_restore_is_its_own(site, admin_pauses):
    await site.elect()
    await site.ask(lambda service: service.changes())
    if admin_pauses == "before the backup":
        await site.ask(lambda service: service.pause("an incident"))
    await take_backup(site)
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await go_back_to_backup(site)
    if admin_pauses == "after the restore":
        await site.ask(lambda service: service.pause("an incident"))
    await site.ask(lambda service: service.promote(change.id, urgent=True))
    site.farm.held = False
    await site.elect()
    reason = await site.paused()
    assert "was restored" in reason and "an incident" in reason

    state = site.current.leader.engine.state
    await until(lambda: (first := state.child(state.root, change.id)) and state.passed(first))
    if admin_pauses == "after the restore":
        reason = (await resume(site)).paused
        assert "was restored" in reason and "an incident" not in reason
    await site.paused()
    assert not state.landing and site.titles() == []
    assert (await resume(site)).paused == ("an incident" if admin_pauses == "before the backup" else None)
    assert (await site.verdict(change.id)).state == "merged"


@pytest.mark.parametrize("newest", ["restored", "admin"])
async def test_a_resume_that_is_sent_again_ends_no_other_pause(site, newest):
    await back_up_idle(site)
    if newest == "restored":
        await site.ask(lambda service: service.pause("a freeze"))
    await catch_up_from(site, site.folder / "backup")
    older, newer = (await site.ask(lambda service: service.pause("a freeze"))).pauses
    assert newer.kind == newest
    for _ in ("sent", "and sent again"):
        with pytest.raises(Conflict, match="2 pauses are in force, so none was ended"):
            await site.ask(lambda service: service.resume())
    for _ in ("sent", "and sent again"):
        assert (await site.ask(lambda service: service.resume(pause=newer.id))).pauses == [older]
    assert (await site.ask(lambda service: service.resume())).paused is None


async def test_a_restore_brings_back_each_pause_under_its_id_and_none_that_had_ended(site):
    async def pause(reason):
        return (await site.ask(lambda service: service.pause(reason))).pause_id

    await site.elect()
    ended, _ = await pause("ended since the backup"), await pause("in the backup")
    await take_backup(site)
    await site.elect()
    await pause("an incident")
    await pause("a freeze")
    before = (await site.ask(lambda service: service.resume(pause=ended))).pauses
    assert [each.reason for each in before] == ["in the backup", "an incident", "a freeze"]
    await catch_up_from(site, site.folder / "backup")
    assert (await resume(site)).pauses == before
    await site.elect()
    assert (await site.ask(lambda service: service.resume(pause=before[1].id))).pauses == before[::2]
    assert (await site.ask(lambda service: service.resume(every=True))).paused is None


async def test_a_late_copy_of_a_resume_does_not_end_a_later_freeze(site):
    await site.elect()
    first = await site.ask(lambda service: service.pause("an incident"))
    await resume(site)
    await site.ask(lambda service: service.pause("a freeze"))
    assert (await site.ask(lambda service: service.resume(pause=first.pause_id))).paused == "a freeze"


@pytest.mark.usefixtures("eager_snapshots")
async def test_recovered_endings_are_the_same_from_the_archive_and_after_a_second_restore(site):
    await site.elect()
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in ("A", "broken")]
    await until(lambda: len(site.farm.running) == 3)
    await take_backup(site)
    await site.elect()
    site.farm.held = False
    before = [await told(site, change) for change in changes]
    for _ in range(2):
        state = (await go_back_to_backup(site)).leader.engine.state
        await site.change(changes[0].id)
        while state.changes:
            site.let_appeals_lapse()
            await site.ask(lambda service: service.resume(every=True))
            await site.ask(lambda service: service.pause("for a moment"))
        assert [await told(site, change) for change in changes] == before


@pytest.mark.parametrize("ask", ["withdraw", "change", "by_key", "story", "approve", "events"])
async def test_nobody_hears_of_an_ending_before_the_origin_has_it(site, ask):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    trap = leader.trap("before push unpin", alone=True)
    withdrawal = asyncio.create_task(leader.service.withdraw(change.id))
    await until(lambda: trap.sprung)
    answer = asyncio.ensure_future(
        {
            "withdraw": lambda: withdrawal,
            "change": lambda: leader.service.change(change.id),
            "by_key": lambda: leader.service.by_key(change.key),
            "story": lambda: leader.service.story(change.id),
            "approve": lambda: site.approve(change.commit),
            "events": lambda: leader.service.events(0, 1000),
        }[ask]()
    )
    assert not (await asyncio.wait([answer], timeout=0.5))[0]
    trap.go_on.set()
    await asyncio.gather(answer, withdrawal)
    assert not site.pins


async def test_a_withdrawal_outlasts_a_lost_reply_to_its_push(site):
    await back_up_idle(site)
    await site.elect(Trap("before push unpin", lost_reply("push")))
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await site.ask(lambda service: service.withdraw(change.id))
    await go_back_to_backup(site)
    assert (await site.change(change.id)).state == "withdrawn"


@pytest.mark.parametrize("leader", ["the same", "a new one", "a new one, after the first try"])
async def test_a_withdrawal_is_not_acknowledged_while_the_origin_is_down(site, monkeypatch, leader):
    monkeypatch.setattr(outbox, "ENDING_SECONDS", 1)
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await take_backup(site)
    await site.start_standby()
    away = site.host.path.rename(site.folder / "away")
    for new_leader in (leader == "a new one", leader == "a new one, after the first try"):
        if new_leader:
            await site.elect()
        with pytest.raises(Unavailable, match="the store has the withdrawal of change 1, but the origin"):
            await site.current.service.withdraw(change.id)
        assert "a restore would" in " ".join((await site.current.service.status()).notices)
    away.rename(site.host.path)
    assert (await site.ask(lambda service: service.withdraw(change.id))).state == "withdrawn"
    assert not (await site.current.service.status()).notices
    await site.elect()
    await site.change(change.id)
    await site.check()
    await go_back_to_backup(site)
    assert (await site.change(change.id)).state == "withdrawn"


async def test_an_older_copy_does_not_answer_though_the_origin_goes_down_as_it_catches_up(site):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await take_backup(site)
    await site.ask(lambda service: service.withdraw(change.id))
    await site.elect()
    await site.change(change.id)
    leader = await go_back_to_backup(site, trap := Trap("before push fence", alone=True))
    await until(lambda: trap.sprung)
    away = site.host.path.rename(site.folder / "away")
    trap.go_on.set()
    await until(lambda: leader.leader.engine.view.pauses.find("origin"))
    assert not leader.leader._takeover.may_answer
    away.rename(site.host.path)
    assert (await site.change(change.id)).state == "withdrawn"


async def test_a_withdrawal_whose_pin_and_leader_are_gone_is_saved_before_it_is_acknowledged(site):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await take_backup(site)
    trap = leader.trap("after store withdrawn")
    site.unanswered.append(asyncio.create_task(leader.service.withdraw(change.id)))
    await until(lambda: trap.sprung)
    site.host.delete_refs(PINS)
    await site.elect()
    await site.ask(lambda service: service.withdraw(change.id))
    await go_back_to_backup(site)
    assert (await site.change(change.id)).state == "withdrawn"


async def test_failovers_after_a_restore_do_not_pause_the_gate_again(site):
    await back_up_idle(site)
    await site.elect()
    for number in range(40):
        await site.ask(lambda service: service.pause(f"a record that will be lost: {number}"))  # noqa: B023
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await go_back_to_backup(site)
    await site.ask(lambda service: service.resume(every=True))
    for _ in range(2):
        await site.elect()
        await site.change(change.id)
    site.farm.held = False
    assert len(await site.events("restored")) == 1
    assert (await site.verdict(change.id)).state == "merged"


async def test_a_restore_keeps_the_builds_that_the_backup_had(site):
    await site.elect()
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in ("broken", "B", "C")]
    await until(lambda: len(site.farm.running) == 4)
    site.farm.held = False
    await site.verdict(changes[-1].id)
    await told(site, changes[0])
    await until(lambda: not site.current.leader.engine.state.live_builds)
    await site.current.leader._snapshots.save()
    ids = range(1, site.current.leader.engine.state.next_build)

    async def builds():
        return [await site.ask(lambda service: service.build(id)) for id in ids]  # noqa: B023

    before = await builds()
    await take_backup(site)
    await restore_into(site, site.folder / "backup")
    await site.elect()
    await site.ask(lambda service: service.resume())
    await site.current.leader._snapshots.save()
    assert await builds() == before


@pytest.mark.parametrize(("count", "oldest"), [(5, 305), (10, 300), (11, 199), (60, 150), (61, 49), (500, 1)])
def test_retention_does_not_count_the_ids_that_restores_skipped(count, oldest):
    state = State(next_build=310, skipped_builds=[(50, 150), (200, 300)])
    assert state.oldest_of_last_builds(count) == oldest


@pytest.mark.parametrize("backup", ["before the first key", "before the second key"])
@pytest.mark.parametrize("pins", ["kept", "deleted and put back"])
@pytest.mark.usefixtures("pin_layout")
async def test_a_second_key_outlasts_a_restore(site, backup, pins):
    await (back_up_idle(site) if backup == "before the first key" else site.elect())
    site.farm.held = True
    change = await site.approve(site.host.change("A"), "first")
    if backup == "before the second key":
        await take_backup(site)
    assert (await site.approve(change.commit, "second")).id == change.id
    if pins != "kept":
        site.host.delete_refs(PINS)
    await site.elect()
    await site.change(change.id)
    await go_back_to_backup(site)
    await site.ask(lambda service: service.withdraw(change.id))
    again = await site.approve(change.commit, "second")
    assert (again.id, again.state) == (change.id, "withdrawn")
    await site.check()


async def test_a_key_that_is_added_while_its_change_lands_outlasts_a_restore(site):
    await back_up_idle(site)
    await site.elect(trap := Trap("before push main", alone=True))
    change = await site.approve(site.host.change("A"), "first")
    await until(lambda: trap.sprung)
    await site.approve(change.commit, "second")
    trap.go_on.set()
    await site.check()
    await go_back_to_backup(site)
    assert (await site.approve(change.commit, "second")).id == change.id


async def test_an_approval_keeps_its_acknowledged_id_though_an_earlier_try_left_a_pin(site):
    await back_up_idle(site)
    leader = await site.elect(Trap("after push pin", lost_reply("push")))
    leader.trap("before push unpin", alone=True)
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    assert site.host.pins() == [change.id - 1, change.id]
    await go_back_to_backup(site)
    assert (await site.change(change.id)).state == "queued"


async def test_with_the_refs_gone_too_it_drops_nothing_and_says_what_it_does_not_know(site):
    await site.elect()
    site.farm.held = True
    landed, waiting = [await site.approve(site.host.change(name)) for name in "AB"]
    await until(lambda: len(site.farm.running) == 3)
    await site.paused()
    await take_backup(site)
    await site.ask(lambda service: service.withdraw(waiting.id))
    site.farm.held = False
    landed = await site.verdict(landed.id)
    failed = await site.verdict((await site.approve(site.host.change("broken"))).id)
    await restore_into(site, site.folder / "backup")
    site.host.delete_refs("refs/tollgate")

    await site.elect()
    assert (await site.change(landed.id)).merged_as == landed.merged_as
    assert (await site.ask(lambda service: service.build(landed.build))).state == "passed"
    assert f"may have been withdrawn: {waiting.id}." in await site.paused()
    with pytest.raises(Gone, match="lost in a restore"):
        await site.change(failed.id)
    assert (await site.approve(site.host.change("C"))).id > failed.id


@pytest.mark.parametrize("trace", ["deleted", "never written"])
async def test_a_change_that_the_origin_has_no_trace_of_lands_only_once_it_is_confirmed(site, trace):
    site.configure("repo", dry_run=trace == "never written")
    await site.elect()
    site.farm.held = True
    regretted, wanted = [await site.approve(site.host.change(name)) for name in "AB"]
    backup = await take_backup(site)
    await site.ask(lambda service: service.withdraw(regretted.id))
    await site.current.kill()
    site.host.delete_refs("refs/tollgate")
    site.configure("repo", dry_run=False)
    site.farm.held = False
    # The second time, it must not take what the first did for a trace.
    for _ in range(2):
        await catch_up_from(site, backup)
        await site.ask(lambda service: service.resume())
        assert "may have been withdrawn: 1-2." in (await resume(site)).paused
        assert not site.host.pins()
    with pytest.raises(Conflict, match=r"confirm them too: 1$"):
        await resume(site, confirm="2, 5-9")
    await site.ask(lambda service: service.withdraw(regretted.id))
    assert "may have been withdrawn: 2." in await site.paused()
    assert not (await resume(site, confirm="2")).paused
    await site.verdict(wanted.id)
    assert site.titles() == ["B"]


async def test_a_pin_from_before_an_earlier_releases_restore_is_no_new_restore(site):
    """Such a restore skipped no indexes, so its pins may count more records than the store has."""
    first = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    leader = (await lead_until_caught_up(site)).leader
    await leader.origin.pin(first.term.epoch, 10**6, [leader.engine.state.changes[change.id]])
    assert not (await lead_until_caught_up(site)).leader.engine.state.lost_ids


async def test_a_backup_that_was_catching_up_gets_new_ids_like_any_other(site):
    await back_up_idle(site)
    await site.elect()
    await site.ask(lambda service: service.changes())
    await go_back_to_backup(site, trap := Trap("before push fence", alone=True))
    await until(lambda: trap.sprung)
    second = await take_backup(site, "second")
    trap.go_on.set()
    await resume(site)
    failed = await told(site, change := await site.approve(site.host.change("broken")))
    original = site.config.cluster.sqlite_file

    await catch_up_from(site, second)
    await resume(site)
    later = await site.verdict((await site.approve(site.host.change("A"))).id)
    assert later.build > failed[0].build + 1000 and await told(site, change) == failed
    await site.use_store(original)
    await site.elect()
    assert "another gate holds main" in await refusal(site)


async def test_a_second_restore_without_the_refs_keeps_what_merged_after_the_first(site):
    await back_up_idle(site)
    merged = []
    for name in "ABC":
        await site.current.kill()
        site.host.delete_refs("refs/tollgate")
        await catch_up_from(site, site.folder / "backup")
        await resume(site)
        merged.append(await site.verdict((await site.approve(site.host.change(name))).id))
    assert [(await site.change(each.id)).commit for each in merged] == [each.commit for each in merged]
    assert len({each.build for each in merged}) == 3


async def shown_events(site, after=0):
    events = []
    while (page := await site.ask(lambda service: service.events(after, 7))).events:  # noqa: B023
        events, after = events + page.events, page.next
    return events


@pytest.mark.parametrize("marked", [True, False])
async def test_no_index_ever_names_two_events(site, marked):
    await back_up_idle(site)
    await site.elect()
    seen = {}
    for name in "ABC":
        place = max(seen, default=0)
        if seen:
            # Once a copy has replaced it, an old file that is copied into place is refused.
            await go_back_to_backup(site, marked=marked or name == "C")
            await resume(site)
        await site.verdict((await site.approve(site.host.change(name))).id)
        news = [each["type"] for each in await shown_events(site, place)]
        assert (news.count("landed"), news.count("restored")) == (1, bool(seen))
        events = await shown_events(site)
        assert all(seen.setdefault(each["index"], each) == each for each in events)
    assert not audit(Evidence(events, Git(site.host.path), site.host.main, site.host.main))[1].breaches


async def test_a_stale_pin_does_not_take_the_id_of_an_acknowledged_approval(site):
    await site.elect()
    await site.ask(lambda service: service.changes())
    site.farm.held = True
    one, two = (Approval(id=1, commit=site.host.change(name), key=name) for name in "AB")
    # The request for B was first pinned under another id, and that for A never got an answer.
    pins = [Pin(1, 0, msgspec.structs.replace(two, id=0)), Pin(1, 0, one), Pin(2, 0, two)]
    await site.current.leader._takeover._recovery.approve(pins)
    assert [each.key for each in site.current.leader.engine.state.changes.values()] == ["B"]


async def test_without_the_refs_a_cherry_pick_of_another_gates_landing_is_not_taken_for_a_merge(site):
    await back_up_idle(site)
    host, foreign = site.host, site.host.change("R")
    message = f"Squashed elsewhere\n\nTollgate-Change: 1 {foreign} other\nTollgate-Build: 1\n"
    host.git(
        "update-ref",
        "refs/heads/main",
        host.git("commit-tree", f"{foreign}^{{tree}}", "-p", "main", "-m", message),
    )
    merged = await site.verdict((await site.approve(host.change("A"))).id)
    await site.current.kill()
    host.delete_refs("refs/tollgate")
    await catch_up_from(site, site.folder / "backup")
    assert (merged.id, (await site.change(1)).commit) == (1, merged.commit)


def gate_refs(site):
    listed = site.host.git("for-each-ref", "--format=%(refname) %(objectname)", "refs/tollgate")
    return dict(line.split() for line in listed.splitlines())


def set_refs_back(site, older):
    site.host.delete_refs("refs/tollgate")
    for ref, value in older.items():
        site.host.git("update-ref", ref, value)


@pytest.mark.parametrize(
    "sign",
    ["a later term", "a later ending", "a later approval", "a later order", "a later landing", "a dry run"],
)
async def test_pins_that_are_older_than_the_lost_records_are_no_trace(site, sign):
    await site.elect()
    site.farm.held = True
    regretted = await site.approve(site.host.change("W"))
    older = gate_refs(site)
    site.configure("repo", dry_run=sign == "a dry run")
    if sign in ("a later term", "a dry run"):
        await lead_until_caught_up(site)
    elif sign == "a later ending":
        other = await site.approve(site.host.change("X"))
        await site.ask(lambda service: service.withdraw(other.id))
    elif sign == "a later approval":
        await site.approve(site.host.change("X"))
    elif sign == "a later order":
        await site.ask(lambda service: service.pause("a freeze"))
    backup = await take_backup(site)
    if sign == "a dry run":
        with pytest.raises(Unavailable, match="is in force"):
            await site.current.service.withdraw(regretted.id)
    else:
        await site.ask(lambda service: service.withdraw(regretted.id))
    site.farm.held = sign != "a later landing"
    later = await site.approve(site.host.change("A"))
    if sign == "a later landing":
        await site.verdict(later.id)
    await site.current.kill()
    set_refs_back(site, older)
    site.configure("repo", dry_run=False)

    doubted = "1-2" if sign == "a later approval" else "1"
    # The second time, the fence is the first restore's.
    for _ in range(2):
        leader = await catch_up_from(site, backup)
        assert f"may have been withdrawn: {doubted}." in (await resume(site)).paused
        await until(lambda: leader.leader._outbox.is_empty)  # noqa: B023
    assert (await site.approve(site.host.change("B"))).id > later.id
    if sign == "a later landing":
        assert (await site.change(later.id)).state == "merged"


async def test_another_gates_landing_on_main_is_no_sign_of_an_older_fence(site, other):
    await site.elect()
    site.farm.held = True
    await site.approve(site.host.change("A"))
    backup = await take_backup(site)
    await site.current.kill()
    site.host.git("branch", "release", "main")
    other.configure("repo", branch="release")
    await other.elect()
    for name in "RS":
        await other.verdict((await other.approve(site.host.change(name))).id)
    site.host.git("update-ref", "refs/heads/main", "release")
    await catch_up_from(site, backup)
    assert (await site.approve(site.host.change("B"))).id == 2 and "no trace" not in await site.paused()


@pytest.mark.parametrize("move", ["a cherry-pick", "a rewind"])
async def test_an_outside_move_of_main_is_no_sign_of_an_older_fence(site, move):
    await back_up_idle(site)
    host = site.host
    first, _ = [await site.verdict((await site.approve(host.change(name))).id) for name in "AB"]
    site.farm.held = True
    await site.approve(host.change("C"))
    await site.current.kill()
    main = first.merged_as
    if move == "a cherry-pick":
        message = f"Squashed elsewhere\n\nTollgate-Change: 1 {host.change('R')} other\nTollgate-Build: 1\n"
        main = host.git("commit-tree", "main^{tree}", "-p", "main", "-m", message)
    host.git("update-ref", "refs/heads/main", main)
    await catch_up_from(site, site.folder / "backup")
    assert "no trace" not in await site.paused()
    assert (await site.approve(host.change("D"))).id == 4


@pytest.mark.parametrize("move", ["a cherry-pick", "a rewrite"])
async def test_nor_does_it_hide_a_landing_that_the_refs_lack(site, move):
    await site.elect()
    host, site.farm.held = site.host, True
    first, regretted = [await site.approve(site.host.change(name)) for name in "AW"]
    backup, older = await take_backup(site), gate_refs(site)
    await site.ask(lambda service: service.withdraw(regretted.id))
    site.farm.held = False
    await site.verdict(first.id)
    await site.current.kill()
    set_refs_back(site, older)
    message = f"Squashed elsewhere\n\nTollgate-Change: 1 {host.change('R')} other\nTollgate-Build: 1\n"
    if move == "a rewrite":
        message = host.git("log", "-1", "--format=%B", "main")
    parent = "main" if move == "a cherry-pick" else host.first
    host.set_main(host.git("commit-tree", "main^{tree}", "-p", parent, "-m", message))
    assert regretted.id in (await catch_up_from(site, backup)).leader.engine.state.untraced


async def test_a_restore_that_is_done_again_at_once_still_doubts_the_old_pins(site):
    await site.elect()
    site.farm.held = True
    regretted, older = await site.approve(site.host.change("W")), gate_refs(site)
    await lead_until_caught_up(site)
    backup = await take_backup(site)
    await site.ask(lambda service: service.withdraw(regretted.id))
    await restore_into(site, backup)
    set_refs_back(site, older)
    await site.elect(trap := Trap("after push fence"))
    await until(lambda: trap.sprung)
    assert (await catch_up_from(site, backup)).leader.engine.state.untraced == {regretted.id}
    await resume(site, confirm="1")
    await until(lambda: site.current.leader._outbox.is_empty and site.pins)
    assert not (await catch_up_from(site, await take_backup(site, "later"))).leader.engine.state.untraced


@pytest.mark.parametrize("address", ["the same", "another"])
async def test_with_the_refs_gone_main_shows_that_a_store_is_an_old_copy(site, address):
    site.configure("repo", merge_method="squash")
    await site.elect()
    site.farm.held = True
    landed, regretted = [await site.approve(site.host.change(name)) for name in "AW"]
    backup = await take_backup(site)
    await site.ask(lambda service: service.withdraw(regretted.id))
    site.farm.held = False
    landed = await site.verdict(landed.id)
    # A changed address hides that sign, but must not hide the landing from a restore.
    await restore_into(site, backup, marked=address == "another")
    site.host.delete_refs("refs/tollgate")
    if address == "another":
        site.configure("repo", committer_email="another@example.invalid")
    state = (await lead_until_caught_up(site)).leader.engine.state
    assert state.untraced == {regretted.id}
    assert (await site.change(landed.id)).merged_as == landed.merged_as


async def test_an_ending_shows_that_the_refs_are_old_while_the_leader_still_looks_for_missing_ones(
    site, monkeypatch
):
    monkeypatch.setattr(outbox.Outbox, "_write_missing", lambda _: asyncio.Event().wait())
    await site.elect()
    site.farm.held = True
    other, regretted = [await site.approve(site.host.change(name)) for name in "XW"]
    older = gate_refs(site)
    await site.ask(lambda service: service.withdraw(other.id))
    backup = await take_backup(site)
    await site.ask(lambda service: service.withdraw(regretted.id))
    await site.current.kill()
    set_refs_back(site, older)
    assert (await catch_up_from(site, backup)).leader.engine.state.untraced == {regretted.id}
