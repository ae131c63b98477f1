"""Old verdicts and keys move from the store to the origin, and answer as they did."""

import asyncio
import random
import shutil

import pytest

from tests.coordinator.backups import catch_up_from, take_backup
from tests.coordinator.rig import Trap, until
from tests.coordinator.test_history import all_archived, answers, three_endings
from tollgate.base.errors import Conflict, NotFound, Unavailable
from tollgate.coordinator.storage import moved_rows, mover, segments
from tollgate.coordinator.storage.archive import FIRST_CHANGE
from tollgate.runtime.tasks import Background
from tollgate.store.connect import open_store
from tollgate.store.interface import MOVABLE, StoreUnavailable, StoreUnreadable

ARCHIVE = "refs/tollgate/branches/main/@archive"
pytestmark = pytest.mark.usefixtures("eager_snapshots")


@pytest.fixture
async def keep(site, monkeypatch):
    """Starts what the present leader's process does beside leading."""
    monkeypatch.setattr(moved_rows, "LOOK_SECONDS", 0.05)
    monkeypatch.setattr(moved_rows, "RETRY_SECONDS", 0.05)
    tasks = Background()
    yield lambda may_push=True: tasks.start(site.moved.keep(site.store, (), may_push=may_push))
    await tasks.close()


async def one_round(site):
    """As if enough changes had been approved since the last."""
    site.current.leader.mover._kept_changes = 0
    await site.current.leader.mover.move_if_due()


async def in_store(site):
    pages = [page for prefix in MOVABLE async for page in site.store.rows(prefix)]
    return {key: value for page in pages for key, value in page.items() if key != FIRST_CHANGE}


async def moved_endings(site):
    await site.elect()
    changes = await three_endings(site)
    await all_archived(site)
    before = await answers(site, changes)
    await one_round(site)
    await one_round(site)
    assert not await in_store(site)
    return changes, before


def refuse_the_archive(site):
    hook = site.host.path / "hooks/pre-receive"
    hook.write_text("#!/bin/sh\nif grep -q @archive; then echo no room; exit 1; fi\n")
    hook.chmod(0o755)
    return hook


async def test_a_new_machine_answers_for_moved_changes_and_keys_as_before(site, keep):
    changes, before = await moved_endings(site)
    await site.elect()
    keep()
    assert await answers(site, changes) == before
    assert [(await site.approve(change.commit)).id for change in changes] == [1, 2, 3]
    assert (await site.approve(changes[0].commit, "second key")).id == 1
    with pytest.raises(Conflict, match="use a new key"):
        await site.approve(site.host.change("B"), changes[1].key)
    with pytest.raises(NotFound):
        await site.change(4)
    assert (await site.verdict((await site.approve(site.host.change("C"))).id)).state == "merged"


async def test_a_round_begins_by_itself_and_drops_only_what_an_earlier_one_copied(site, monkeypatch):
    monkeypatch.setattr(mover, "LOOK_SECONDS", 0.05)
    site.configure("retention", changes=1)
    await site.elect()
    await site.store.put(site.current.term, old := {"owed/a": b"from format 6"})
    await site.approve(site.host.change("A"))
    await until(lambda: site.current.checkpoints.done["put"] and site.host.refs(ARCHIVE))
    await site.verdict(1)
    assert old.items() <= (await in_store(site)).items()
    await site.approve(site.host.change("B"))
    await until(lambda: site.current.checkpoints.done["drop"])
    assert "owed/a" not in await in_store(site)
    assert await site.store.get(["owed/a", "owed/b"]) == [b"from format 6", None]


async def test_a_round_that_is_repeated_keeps_what_its_first_try_copied(site):
    leader = await site.elect()
    await site.store.put(leader.term, rows := {"key/a": b"1"})
    await site.ask(lambda service: service.changes())
    leader.checkpoints.traps.append(Trap("after put", StoreUnavailable("no answer")))
    with pytest.raises(StoreUnavailable):
        await one_round(site)
    await one_round(site)
    assert await in_store(site) == rows


async def test_nothing_leaves_the_store_while_the_origin_lacks_it(site):
    await site.elect()
    await site.store.put(site.current.term, rows := {"key/a": b"1"})
    await one_round(site)
    site.host.git("update-ref", "-d", ARCHIVE)
    hook = refuse_the_archive(site)
    with pytest.raises(Unavailable, match="no room"):
        await one_round(site)
    assert await in_store(site) == rows
    hook.unlink()
    await one_round(site)
    assert not await in_store(site) and site.host.refs(ARCHIVE)


async def test_a_host_that_takes_the_archive_and_hides_it_confirms_nothing(site):
    await site.elect()
    await site.store.put(site.current.term, rows := {"key/a": b"1"})
    site.host.git("config", "uploadpack.hideRefs", ARCHIVE)
    with pytest.raises(Unavailable, match="lacks segment"):
        await one_round(site)
    assert await in_store(site) == rows


async def test_status_says_why_the_store_grows(site, monkeypatch):
    monkeypatch.setattr(mover, "LOOK_SECONDS", 0.05)
    site.configure("retention", changes=1)
    refuse_the_archive(site)
    leader = await site.elect()
    await site.store.put(leader.term, {"key/a": b"1"})
    assert (await site.verdict((await site.approve(site.host.change("A"))).id)).state == "merged"
    await until(lambda: any("no room" in each for each in leader.leader.condition.notices()))


async def test_a_row_that_is_written_during_its_drop_stays(site):
    leader = await site.elect()
    await site.store.put(leader.term, {"withdrawn/a": b"1"})
    await one_round(site)
    trap, dropping = leader.trap("before drop", alone=True), asyncio.create_task(one_round(site))
    await until(lambda: trap.sprung)
    await site.store.put(leader.term, {"withdrawn/a": b"2"})
    trap.go_on.set()
    await dropping
    assert await site.store.get(["withdrawn/a"]) == [b"2"]


async def test_every_row_has_its_last_value_through_many_rounds(site, monkeypatch):
    monkeypatch.setattr(segments, "BLOCK_BYTES", 200)
    monkeypatch.setattr(segments, "MOST_ENTRIES_A_RUN", 64)
    leader, dice, written = await site.elect(), random.Random(1), {}
    keys = [f"{prefix}{n:012}" for prefix in ("passes/", "webhooks/item/") for n in range(300)]
    for _ in range(8):
        written |= (rows := {key: b"%d" % dice.randrange(3) for key in dice.sample(keys, 100)})
        await site.store.put(leader.term, rows)
        await one_round(site)
        assert await site.store.get(keys) == [written.get(key) for key in keys]
        assert (await in_store(site)).keys() <= rows.keys()


async def test_an_archive_that_is_lost_gives_no_answer_until_a_coordinator_puts_it_back(
    site, keep, monkeypatch
):
    monkeypatch.setattr(moved_rows, "WAIT_SECONDS", 0.1)
    changes, before = await moved_endings(site)
    survivor = site.moved
    site.host.git("update-ref", "-d", ARCHIVE)
    leader = await site.elect()
    keep()
    await until(lambda: site.moved.trouble and leader.leader._takeover.may_answer)
    for key in (changes[1].key, "a new key"):
        with pytest.raises(StoreUnreadable, match="can't read the archive"):
            await leader.service.by_key(key)
    with pytest.raises(StoreUnreadable, match="can't read the archive"):
        await leader.service.change(changes[1].id)
    assert any("not safe" in each for each in leader.leader.condition.notices())
    site.moved = survivor
    keep()
    assert await answers(site, changes) == before


async def test_a_dry_run_puts_nothing_back(site, keep):
    await moved_endings(site)
    site.host.git("update-ref", "-d", ARCHIVE)
    keep(may_push=False)
    await until(lambda: site.moved.trouble)
    assert not site.host.refs(ARCHIVE)
    # Nor does it give up its own copy for the origin's.
    await site.moved.close()
    assert await site.store.get(["change/000000000002"]) != [None]


async def test_a_damaged_copy_is_fetched_again_each_time(site, keep):
    changes, before = await moved_endings(site)
    for times in range(2):
        for pack in site.folder.glob("*/archive.git/objects/**/*"):
            if pack.is_file() and pack.suffix != ".idx":
                pack.chmod(0o644)
                pack.write_bytes(pack.read_bytes()[:12].ljust(pack.stat().st_size, b"x"))
        await site.moved.close()
        with pytest.raises(StoreUnreadable):
            await site.store.get(["change/000000000002"])
        if not times:
            keep()
        await until(lambda: not site.moved.is_damaged)
        assert await answers(site, changes) == before


@pytest.mark.parametrize("rounds_before", [0, 1, 2])
async def test_a_backup_from_any_stage_restores_every_verdict(site, keep, rounds_before):
    await site.elect()
    changes = await three_endings(site)
    await all_archived(site)
    for _ in range(rounds_before):
        await one_round(site)
    backup = await take_backup(site)
    changes.append(await site.verdict((await site.approve(site.host.change("B"))).id))
    await all_archived(site)
    await one_round(site)
    await one_round(site)
    for folder in site.folder.glob("*/archive.git"):
        shutil.rmtree(folder)
    elect = site.elect

    async def elect_and_keep(*traps, **options):
        leader = await elect(*traps, **options)
        keep()
        return leader

    site.elect = elect_and_keep
    await catch_up_from(site, backup)
    await one_round(site)
    await one_round(site)
    for change in changes:
        found = await site.approve(change.commit)
        assert (found.id, found.state, found.build) == (change.id, change.state, change.build)


async def test_the_origin_shows_nobody_what_the_rows_hold(site):
    await site.elect()
    await site.store.put(site.current.term, {"forge/a": b"a job printed hunter2"})
    await one_round(site)
    blob = await site.moved._ref.read(await site.moved._ref.blobs_of(site.host.tree(ARCHIVE)))
    with pytest.raises(StoreUnreadable, match="secret"):
        segments.read_block(bytes(32), blob[1])


async def test_a_command_that_reads_no_origin_never_takes_a_moved_row_for_missing(site):
    await moved_endings(site)
    store = await open_store(site.config)
    with pytest.raises(StoreUnreadable):
        await store.get(["change/000000000002"])
    assert await store.get([FIRST_CHANGE]) != [None]
    await store.close()
