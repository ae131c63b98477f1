"""A restore changes no verdict that is yet to come: a change ends as it would have without it."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, elect_again, lead_until_caught_up, resume, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_diffs import Jobs
from tests.coordinator.test_identity import until_refused
from tests.git.rig import PINS
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.restore.lost_diffs import LostDiffs, with_failure
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Change, Ending, ShardResult, Span
from tollgate.core.state import State


@pytest.fixture
async def backup(site):
    await lead_until_caught_up(site)
    site.farm.held = True
    return await take_backup(site, "empty")


async def go_on_from(site, backup):
    await catch_up_from(site, backup)
    while (await resume(site)).paused == "a freeze":
        pass
    site.farm.held = False


async def take_over(site, jobs, *, after_a_dry_run=False):
    await site.current.kill()
    await site.use_store(site.folder / "new.sqlite")
    site.farm.running.clear()
    if after_a_dry_run:
        site.configure("repo", dry_run=True)
        await lead_until_caught_up(site)
        await until(lambda: jobs.state.main)
        site.configure("repo", dry_run=False)
    await site.elect()
    await until_refused(site)
    site.unanswered.append(asyncio.create_task(site.current.service.take_over()))
    await until(lambda: site.current.task.done() or jobs.state.queue)
    if site.current.task.done():
        await elect_again(site)


async def land_alone(site, change):
    await site.ask(lambda service: service.pause("a freeze"))
    await site.ask(lambda service: service.promote(change.id, urgent=True))
    site.farm.held = False
    assert (await site.verdict(change.id)).state == "merged"


async def test_a_parent_that_was_approved_again_behind_its_doomed_child_comes_back(site, backup):
    await site.ask(lambda service: service.pause("a freeze"))
    parent = await site.approve(site.host.change("A"))
    child = await site.approve(site.host.change("B", parent.commit))
    await site.ask(lambda service: service.withdraw(parent.id))
    again = await site.approve(parent.commit, "again")
    await go_on_from(site, backup)
    assert [(await site.verdict(each.id)).state for each in (child, again)] == ["failed", "merged"]


@pytest.mark.parametrize("pin", ["as it was made", "made again"])
@pytest.mark.parametrize("kin", ["child", "elder sibling", "younger sibling", "sibling in the backup"])
async def test_a_commit_that_landed_and_was_forced_off_main_does_not_come_back(site, backup, kin, pin):
    host = site.host
    secret = host.change("Secret")
    lands, stays = secret if kin == "child" else host.change("A", secret), host.change("B", secret)
    if kin in ("elder sibling", "sibling in the backup"):
        await site.approve(stays)
    if kin == "sibling in the backup":
        backup = await take_backup(site)
    landed, queued = await site.approve(lands), await site.approve(stays)
    await land_alone(site, landed)
    if pin == "made again":
        host.delete_refs(PINS)
        await lead_until_caught_up(site)
    await site.current.kill()
    host.set_main(host.first)
    await go_on_from(site, backup)
    assert f"would bring back commit {secret[:12]}" in (await site.verdict(queued.id)).verdict


@pytest.mark.parametrize("backup_has", ["nothing", "the change"])
@pytest.mark.usefixtures("pin_layout")
async def test_nor_does_one_that_was_pushed_to_main_and_forced_off(site, backup, backup_has):
    host, state = site.host, site.current.leader.engine.state
    await site.ask(lambda service: service.pause("a freeze"))
    secret = host.change("Secret")
    change = await site.approve(host.change("B", secret))
    await site.approve(host.change("C"))
    await site.approve(change.commit, "a second key")
    if backup_has == "the change":
        backup = await take_backup(site)
    for main in (secret, host.first):
        host.set_main(main)
        await until(lambda: state.main == main)  # noqa: B023
    again = await site.approve(secret)
    await site.current.checkpoints.lander_has_had_its_turn()
    await go_on_from(site, backup)
    assert f"would bring back commit {secret[:12]}" in (await site.verdict(change.id)).verdict
    assert (await site.verdict(again.id)).state == "merged"


async def test_one_that_was_approved_anew_after_that_does(site, backup):
    host = site.host
    await land_alone(site, first := await site.approve(host.change("A")))
    host.set_main(host.first)
    anew = await site.approve(host.change("B", first.commit))
    await go_on_from(site, backup)
    assert (await site.verdict(anew.id)).state == "merged"


@pytest.mark.parametrize("approved_again", ["before the restore", "after it"])
async def test_a_commit_that_is_approved_again_runs_the_tests_that_it_failed(
    site, monkeypatch, approved_again
):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    backup = await take_backup(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(test), await site.approve(code)
    await jobs.end(await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    await site.ask(lambda service: service.withdraw(second.id))
    if approved_again == "before the restore":
        await site.approve(code, "again")
    await catch_up_from(site, backup)
    again = await site.approve(code, "again")
    await until(lambda: jobs.running)
    assert jobs.diffs[(await jobs.of(again)).id] == {"a/test", "b/code"}


@pytest.mark.parametrize("backup", ["is empty", "has both"])
@pytest.mark.parametrize(
    "first_is", ["withdrawn", "merged by hand", "merged by hand meanwhile", "overtaken", "in conflict"]
)
async def test_a_queued_change_still_runs_the_tests_that_it_failed(site, monkeypatch, backup, first_is):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    file = await take_backup(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(test), await site.approve(code)
    if backup == "has both":
        file = await take_backup(site, "later")
    await jobs.end(failed := await jobs.of(second), passes=False)
    if first_is == "withdrawn":
        await site.ask(lambda service: service.withdraw(first.id))
    elif first_is == "overtaken":
        await site.ask(lambda service: service.promote(second.id, urgent=False))
    elif first_is == "in conflict":
        host.set_main(host.commit(host.main, {"a/test": "another edit\n"}))
        assert (await site.verdict(first.id)).reason == "conflict"
    elif first_is == "merged by hand":
        host.set_main(test)
        await site.verdict(first.id)
    await site.current.kill()
    if first_is == "merged by hand meanwhile":
        host.set_main(test)
    await catch_up_from(site, file)
    assert jobs.diffs[(await jobs.of(second, after=failed.id + 1000)).id] == {"a/test", "b/code"}


@pytest.mark.parametrize("second_is", ["queued", "approved again"])
async def test_even_if_the_job_ran_all_tests_when_the_backup_was_taken(site, monkeypatch, second_is):
    jobs, host, selective = Jobs(site, monkeypatch), site.host, site.config
    site.config = replace(selective, jobs=tuple(replace(job, runs_all_tests=True) for job in selective.jobs))
    await lead_until_caught_up(site)
    await until(lambda: jobs.state.runs_all_tests)
    file, site.config = await take_backup(site), selective
    await lead_until_caught_up(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(test), await site.approve(code)
    await jobs.end(failed := await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    if second_is == "approved again":
        await site.ask(lambda service: service.withdraw(second.id))
    await catch_up_from(site, file)
    if second_is == "approved again":
        second = await site.approve(code, "again")
    assert jobs.diffs[(await jobs.of(second, after=failed.id + 1000)).id] == {"a/test", "b/code"}


@pytest.mark.parametrize("fails", ["that build", "a later one that shares its base"])
async def test_so_does_one_that_failed_on_a_base_from_before_the_backup(site, monkeypatch, fails):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    # Or the next landing would count as a slow one, which starts the builds behind it anew.
    await jobs.end(await jobs.of(usual := await site.approve(host.change("Usual"))), passes=True)
    await site.verdict(usual.id)
    test, code, more = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code", "c/code"))
    first, change = await site.approve(test), await site.approve(code)
    running = await jobs.of(change)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    file = await take_backup(site)
    assert running.live
    await jobs.end(running, passes=False)
    if fails != "that build":
        ahead, change = change, await site.approve(more)
        await site.ask(lambda service: service.withdraw(ahead.id))
    await catch_up_from(site, file)
    site.current.leader.engine.submit(Gate.build_lost, running.id, "no worker has it", None)
    assert "a/test" in jobs.diffs[(await jobs.of(change, after=running.id + 1000)).id]


@pytest.mark.parametrize("before", ["a promotion", "a dry run", "nothing that could matter"])
async def test_and_one_that_another_gate_takes_over(site, monkeypatch, before):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, may_matter = await site.approve(test), before != "nothing that could matter"
    if may_matter:
        await jobs.end(await jobs.of(await site.approve(code)), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    second = await site.approve(code if may_matter else host.commit(host.main, {"b/code": "edited\n"}))
    if before == "a promotion":
        fresh = await site.approve(host.change("H", host.main))
        await site.ask(lambda service: service.promote(fresh.id, urgent=False))
    await take_over(site, jobs, after_a_dry_run=before == "a dry run")
    diff = jobs.diffs[(await jobs.of(second)).id]
    # Main may not pass with every file.
    assert ("a/test" in diff, "c/test" in diff) == (may_matter, False)


@pytest.mark.parametrize("lender_is", ["merged by hand", "withdrawn"])
async def test_even_if_it_had_that_base_from_a_change_that_has_left(site, monkeypatch, lender_is):
    site.configure("queue", policy="wide")
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    # Or the next landing would count as a slow one.
    await jobs.end(await jobs.of(usual := await site.approve(host.change("Usual"))), passes=True)
    await site.verdict(usual.id)
    test, other, code = (
        host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "f/code", "b/code")
    )
    first, lender = await site.approve(test), await site.approve(other)
    await jobs.end(await jobs.of(lender), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    await jobs.end(failed := await jobs.of(change := await site.approve(code)), passes=False)
    assert "a/test" in jobs.diffs[failed.id]
    if lender_is == "withdrawn":
        await site.ask(lambda service: service.withdraw(lender.id))
    else:
        await jobs.push(host.commit(host.main, {"f/code": "edited\n"}, extra=f"merge {other}\n"))
    await site.verdict(lender.id)
    await until(lambda: site.current.leader._outbox.is_empty)
    await take_over(site, jobs)
    assert "a/test" in jobs.diffs[(await jobs.of(change, after=failed.id + 1000)).id]


async def test_a_change_that_was_overtaken_and_promoted_back_runs_the_tests_that_it_failed(site, monkeypatch):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    file = await take_backup(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    change, later = await site.approve(code), await site.approve(test)
    alone = await jobs.of(change)
    await site.ask(lambda service: service.promote(later.id, urgent=False))
    await jobs.end(failed := await jobs.of(change, after=alone.id), passes=False)
    await site.ask(lambda service: service.promote(change.id, urgent=False))
    await catch_up_from(site, file)
    again = await jobs.of(change, after=failed.id + 1000)
    assert jobs.diffs[again.id] == jobs.diffs[failed.id] == {"a/test", "b/code"}


@pytest.mark.parametrize("then", ["it is withdrawn and approved again", "part of the first is pushed"])
async def test_whatever_else_has_become_of_them(site, monkeypatch, then):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    file = await take_backup(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(host.change("A", test)), await site.approve(code)
    await jobs.end(failed := await jobs.of(second), passes=False)
    if then == "part of the first is pushed":
        await jobs.push(test)
        await lead_until_caught_up(site)
    else:
        await jobs.end(await jobs.of(first), passes=True)
        await site.verdict(first.id)
    await catch_up_from(site, file)
    if then != "part of the first is pushed":
        await site.ask(lambda service: service.withdraw(second.id))
        second = await site.approve(code, "again")
    assert "a/test" in jobs.diffs[(await jobs.of(second, after=failed.id + 1000)).id]


async def test_what_a_fix_owed_is_shown_by_those_behind_it(site, monkeypatch):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    test, code, more = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code", "c/code"))
    first, second = await site.approve(test), await site.approve(code)
    await jobs.end(await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    await site.ask(lambda service: service.withdraw(second.id))
    file = await take_backup(site)
    fix, behind = await site.approve(host.change("Fix", code)), await site.approve(more)
    await jobs.end(failed := await jobs.of(behind), passes=False)
    await jobs.end(await jobs.of(fix), passes=True)
    await site.verdict(fix.id)
    await catch_up_from(site, file)
    assert (
        jobs.diffs[failed.id] | {"a/test"} <= jobs.diffs[(await jobs.of(behind, after=failed.id + 1000)).id]
    )


async def test_a_change_that_is_approved_after_a_restore_shows_nothing_of_the_lost_records(site, monkeypatch):
    """Main may fail those tests, and a rebased commit is the way out of that pause."""
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    file = await take_backup(site)
    await jobs.push(host.commit(host.main, {"c/test": "red\n"}))
    test, code, more = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code", "d/code"))
    await jobs.end(await jobs.of(first := await site.approve(test)), passes=True)
    await site.verdict(first.id)
    queued = await site.approve(code)
    await catch_up_from(site, file)
    new = await site.approve(more)
    assert jobs.diffs[(await jobs.of(new)).id] == {"b/code", "d/code"}
    assert "a/test" in jobs.diffs[(await jobs.of(queued, after=1000)).id]


async def test_what_a_lost_build_only_may_have_shown_fails_no_change(site, monkeypatch):
    """The job fails the change only beside a landing that none of its builds had shown."""
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    file = await take_backup(site)
    earlier = await site.approve(host.commit(host.main, {"a/code": "edited\n"}))
    await jobs.end(await jobs.of(earlier), passes=True)
    await site.verdict(earlier.id)
    change = await site.approve(host.commit(host.main, {"b/code": "edited\n"}))
    await catch_up_from(site, file)
    await resume(site)
    while jobs.state.queue:
        await until(lambda: jobs.running or not jobs.state.queue)
        for build in jobs.running[:1]:
            await jobs.end(build, passes=jobs.diffs[build.id] != {"a/code", "b/code"})
    assert (await site.verdict(change.id)).state == "merged"


@pytest.mark.parametrize("pushes_fail", ["never", "until it starts", "once it has started"])
async def test_a_diff_that_was_widened_and_failed_is_as_wide_after_a_restore(site, monkeypatch, pushes_fail):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    earlier = await site.approve(host.commit(host.main, {"c/test": "edited\n"}))
    await jobs.end(await jobs.of(earlier), passes=True)
    await site.verdict(earlier.id)
    file = await take_backup(site)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(test), await site.approve(code)
    await jobs.end(build := await jobs.of(second), passes=False)
    await site.ask(lambda service: service.withdraw(first.id))
    hook = host.hook("pre-receive", "exit 1") if pushes_fail == "until it starts" else None
    pauses = site.current.leader.engine.view.pauses
    while not (build.kind == "chain" and build.failure and "c/test" in jobs.diffs[build.id]):
        await until(lambda: jobs.running or pauses.find("cant_build"))
        if not jobs.running:
            hook.unlink(missing_ok=True)
            await until(lambda: jobs.running)
        build = jobs.running[0]
        if build.kind == "chain" and "c/test" in jobs.diffs[build.id]:
            assert not (hook and hook.exists())
            hook = host.hook("pre-receive", "exit 1") if pushes_fail == "once it has started" else None
        await jobs.end(build, passes=build.kind != "chain" or jobs.diffs[build.id] == {"b/code"})
    if hook:
        await site.current.kill()
        hook.unlink()
    else:
        await until(lambda: site.current.leader._outbox.is_empty)

    await catch_up_from(site, file)

    assert jobs.diffs[(await jobs.of(second, after=build.id + 1000)).id] == {"a/test", "b/code", "c/test"}


async def test_a_widened_build_starts_though_each_read_of_main_outlasts_its_retry(site, monkeypatch):
    jobs, host, read = Jobs(site, monkeypatch), site.host, Lander._read
    await lead_until_caught_up(site)
    earlier = await site.approve(host.commit(host.main, {"c/test": "edited\n"}))
    await jobs.end(await jobs.of(earlier), passes=True)
    await site.verdict(earlier.id)
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(test), await site.approve(code)
    await jobs.end(build := await jobs.of(second), passes=False)

    async def read_until_due_again(lander, *arguments, **options):
        await read(lander, *arguments, **options)
        lander.read_main()

    monkeypatch.setattr(Lander, "_read", read_until_due_again)
    await site.ask(lambda service: service.withdraw(first.id))
    while not (build.kind == "chain" and "c/test" in jobs.diffs[build.id]):
        await until(lambda: jobs.running)
        build = jobs.running[0]
        await jobs.end(build, passes=build.kind != "chain" or jobs.diffs[build.id] == {"b/code"})
    assert build.change == second.id


def test_an_earlier_releases_ending_says_by_its_build_what_it_failed_with():
    change = Change(id=2, commit="b", key="b", approved_at=0, place=2, state="failed", failed_on="new")
    build = Build(
        id=1, kind="chain", candidate=1, change=2, base="old", base_depth=0, job="", shards=1, planned_at=0
    )
    build.results.append(ShardResult(shard=0, worker="w", tree="t", outcome="failed", seconds=1))
    assert with_failure(Ending(change, build)).failed_with == (Span("old", "new", of_main=True),)


def test_an_earlier_releases_ending_is_not_beside_a_change_that_came_after_the_upgrade():
    def owed(next_change):
        old = Change(id=1, commit="old", key="1", approved_at=0, place=1, state="withdrawn")
        new = Change(
            id=2, commit="new", key="2", approved_at=0, place=2, merged_as="main", next_change=next_change
        )
        state = State(queue=[3], changes={3: Change(id=3, commit="queued", key="3", approved_at=0, place=3)})
        return Span("main", "old") in LostDiffs(state).spans([Ending(old), Ending(new)], [], "main", "main")

    assert (owed(next_change=3), owed(next_change=4)) == (False, True)


async def test_too_old_a_backup_and_then_the_right_one_leave_a_new_approval_whole(site, backup):
    host = site.host
    commit = host.change("B", host.change("A"))
    parent, _ = await site.approve(commit), await site.approve(host.change("C", commit))
    await land_alone(site, parent)
    host.set_main(host.first)
    anew = await site.approve(commit, "anew")
    right = await take_backup(site)
    await catch_up_from(site, backup)
    await go_on_from(site, right)
    assert (await site.verdict(anew.id)).state == "merged"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the push may have been part of a queued change"
)
async def test_a_restore_does_not_add_an_unrelated_push_to_the_diffs_of_the_queue(site, monkeypatch):
    jobs, host = Jobs(site, monkeypatch), site.host
    await lead_until_caught_up(site)
    file = await take_backup(site)
    await jobs.push(host.commit(host.main, {"c/test": "red\n"}))
    queued = await site.approve(host.commit(host.main, {"b/code": "edited\n"}))
    await catch_up_from(site, file)
    assert jobs.diffs[(await jobs.of(queued, after=1000)).id] == {"b/code"}
