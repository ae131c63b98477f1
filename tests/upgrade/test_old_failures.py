"""What a commit failed with under an earlier release, which kept no note of that."""

import zlib

import msgspec
import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.conftest import eager_snapshots, site  # noqa: F401
from tests.coordinator.rig import until
from tests.coordinator.test_diffs import Jobs
from tests.coordinator.test_history import all_archived
from tests.coordinator.test_what_is_approved import withdraw
from tollgate.coordinator.landing import outbox
from tollgate.coordinator.storage import snapshots
from tollgate.coordinator.storage.upgrade import upgrade_snapshot
from tollgate.core import records
from tollgate.core.apply import apply
from tollgate.core.model import Span, Symptom


async def as_of_format_3(site, leader):  # noqa: F811
    await leader.kill()
    old = replace(await snapshots.load_state(site.store), format=3, failed_with={}, newest_endings="")
    snapshot = zlib.compress(b"\n".join(snapshots.snapshot_lines(old)))
    await site.store.save_snapshot(leader.term, snapshot)


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("first_is", ["merged", "withdrawn"])
async def test_a_commit_that_failed_before_the_upgrade_runs_those_tests_again(
    site,  # noqa: F811
    monkeypatch,
    request,
    is_archived,
    first_is,
):
    jobs, host = Jobs(site, monkeypatch), site.host
    leader = await site.elect()
    test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
    first, second = await site.approve(test), await site.approve(code)
    await jobs.end(await jobs.of(second), passes=False)
    if first_is == "merged":
        await jobs.end(await jobs.of(first), passes=True)
    else:
        await site.ask(lambda service: service.withdraw(first.id))
    await site.verdict(first.id)
    await site.ask(lambda service: service.withdraw(second.id))
    if is_archived:
        request.getfixturevalue("eager_snapshots")
        await all_archived(site)
    await as_of_format_3(site, leader)
    await site.elect()
    assert jobs.diffs[(await jobs.of(await site.approve(code, "again"))).id] == {"a/test", "b/code"}


async def test_so_does_it_if_the_store_is_lost_after_the_upgrade(site, monkeypatch):  # noqa: F811
    jobs, host, ending_of = Jobs(site, monkeypatch), site.host, outbox.ending_of
    leader, backup = await site.elect(), await take_backup(site)
    with monkeypatch.context() as patch:
        patch.setattr(outbox, "ending_of", lambda *facts: replace(ending_of(*facts), failed_with=()))
        test, code = (host.commit(host.main, {path: "edited\n"}) for path in ("a/test", "b/code"))
        first, second = await site.approve(test), await site.approve(code)
        await jobs.end(await jobs.of(second), passes=False)
        await withdraw(site, first, second)
        await as_of_format_3(site, leader)
    upgraded = (await site.elect()).leader
    await until(lambda: upgraded.engine.state.newest_endings)

    await catch_up_from(site, backup)
    await resume(site)

    assert jobs.diffs[(await jobs.of(await site.approve(code, "again"))).id] == {"a/test", "b/code"}


@pytest.mark.parametrize("kept_in", ["base_before_push", "landed_before_push", "also_since"])
async def test_what_a_build_showed_from_before_a_push_is_owed_after_the_upgrade(
    site,  # noqa: F811
    monkeypatch,
    kept_in,
):
    jobs, host = Jobs(site, monkeypatch), site.host
    leader = await site.elect()
    build = await jobs.of(change := await site.approve(host.change("B")))
    await leader.kill()
    state, landed = await snapshots.load_state(site.store), Span(host.first, host.main, of_main=True)
    if kept_in == "also_since":
        planned = records.Planned(
            0, build.id + 100, "chain", build.candidate, build.base, build.job, 1, True, 0, ""
        )
        old = msgspec.json.encode(msgspec.to_builtins(planned) | {kept_in: host.first})
        apply(state, records.record_decoder.decode(old))
        apply(state, records.SymptomSeen(0, planned.build, Symptom(0, 1, "a/test")))
    else:
        old = {kept_in: host.first if kept_in == "base_before_push" else [landed]}
        upgrade_snapshot(state, msgspec.json.encode(old))
    assert state.candidates[build.candidate].owes == state.debts[change.id].spans == (landed,)
