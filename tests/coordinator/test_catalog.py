"""The index of the history is a cache: whatever happens to it, answers follow the archive."""

import asyncio
import shutil

import pytest

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_history import all_archived, three_endings
from tests.stories.story import Story
from tollgate.api.schemas import RetryRequest
from tollgate.base.errors import Conflict
from tollgate.coordinator.history import indexer, service
from tollgate.coordinator.history.catalog import CatalogError
from tollgate.coordinator.restore import recovery
from tollgate.runtime.tokens import Caller


async def found(site, query=""):
    page = await site.ask(lambda service: service.changes(ended=True, query=query))
    assert (page.total, page.unindexed) == (len(page.changes), 0)
    return [change.id for change in page.changes]


async def retry(site, *ids, key="once", alone=False):
    request = RetryRequest(changes=list(ids), key=key, alone=alone)
    return (await site.ask(lambda service: service.retry(request, Caller("ann", "approver")))).changes


def catalog_file(site):
    return site.folder / site.current.term.name / indexer.FILE


async def elect_with_catalog(site, source):
    """The rig gives each leader a new disk. Its catalog is opened at the first question."""
    await site.elect()
    for file in source.parent.glob(f"{source.name}*"):
        shutil.copy(file, catalog_file(site).parent)


async def test_a_change_is_found_by_its_authors_address_but_not_by_a_word_of_that(site):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    address = site.host.git("log", "-1", "--format=%ae", change.commit)

    async def count(**search):
        return (await site.ask(lambda service: service.changes(ended=None, **search))).total

    for _ in ("queued", "ended"):
        assert await count(query=address.upper()) == await count(author=address) == 1
        assert await count(query=address.partition("@")[2]) == await count(query=f"x{address}") == 0
        await site.ask(lambda service: service.withdraw(change.id))


async def test_archiving_and_a_new_leader_change_no_answer(site, request):
    await site.elect()
    merged, failed, withdrawn = await three_endings(site)

    async def answers():
        report = await site.ask(lambda service: service.report(2, 10))
        return await found(site), await found(site, failed.commit[:8]), report.total, report.projects

    before = await answers()
    assert before[:2] == ([failed.id, merged.id, withdrawn.id], [failed.id])
    request.getfixturevalue("eager_snapshots")
    await all_archived(site)
    assert await answers() == before
    await elect_with_catalog(site, catalog_file(site))
    assert await answers() == before
    await site.elect()
    catalog_file(site).write_bytes(b"not a database" * 1000)
    assert await answers() == before


@pytest.mark.usefixtures("eager_snapshots")
async def test_a_new_leader_indexes_the_newest_first_and_says_how_much_it_lacks(site, monkeypatch):
    await site.elect()
    await three_endings(site)
    await all_archived(site)
    monkeypatch.setattr(indexer, "BATCH", 1)
    monkeypatch.setattr(service, "CATCH_UP_SECONDS", 0)
    await site.elect()
    page = await site.ask(lambda service: service.changes(ended=True))
    assert ([change.id for change in page.changes], page.unindexed) == ([3], 2)


@pytest.mark.usefixtures("eager_snapshots")
async def test_changes_that_one_restore_lacked_are_found_after_the_next(site, monkeypatch):
    monkeypatch.setattr(recovery, "CHANGE_ID_GAP", 100)
    site.disk = site.folder
    site.configure("repo", dry_run=True)
    await lead_until_caught_up(site)
    backups = []
    for name in ("too old", "right"):
        change = await site.approve(site.host.change(name))
        site.host.git("update-ref", "refs/heads/main", change.commit, site.host.main)
        await site.verdict(change.id)
        await all_archived(site)
        backups.append(await take_backup(site, name))
    for backup, ids in zip(backups, ([1], [2, 1]), strict=True):
        await catch_up_from(site, backup)
        assert await found(site) == ids


@pytest.mark.usefixtures("eager_snapshots")
async def test_a_standby_indexes_the_archive_and_another_store_voids_that(site, tmp_path, monkeypatch):
    await site.elect()
    await three_endings(site)
    await all_archived(site)
    monkeypatch.setattr(indexer, "STANDBY_SECONDS", 0.01)
    follower = asyncio.create_task(indexer.follow_as_standby(site.config, tmp_path / "standby", site.store))
    reader = indexer.Catalog(tmp_path / "standby" / indexer.FILE, site.config.queue)
    await until(lambda: (tmp_path / "standby" / indexer.FILE).exists())
    # The standby may replace its new file under this reader.
    while not await _is_indexed(reader):
        await asyncio.sleep(0.01)
    follower.cancel()
    await asyncio.wait([follower])
    reader.close()

    other = indexer.Indexer(site.config, tmp_path / "standby", EmptyStore(), indexer.State())
    assert await service.HistoryQueries(other).search(service.Search.parse("", ""), 0, 10) == ([], 0, 0)
    other.catalog.close()


async def _is_indexed(reader):
    try:
        return await reader.read(_has_three_endings)
    except CatalogError:
        return False


def _has_three_endings(db):
    ready = db.execute("PRAGMA user_version").fetchone()[0]
    return ready and db.execute("SELECT count(*) FROM endings").fetchone()[0] == 3


class EmptyStore:
    async def get(self, keys):
        return [None] * len(keys)


@pytest.mark.usefixtures("eager_snapshots")
async def test_an_archived_stack_is_retried_once_however_often_the_request_is_sent(site):
    await site.elect()
    site.farm.held = True
    parent = await site.approve(site.host.change("P"))
    child = await site.approve(site.host.change("C"), after=parent.id)
    grandchild = await site.approve(site.host.change("G"), after=child.id)
    with pytest.raises(Conflict, match="still queued"):
        await retry(site, parent.id)
    await site.ask(lambda service: service.withdraw(parent.id))
    site.farm.held = False
    assert (await site.verdict(grandchild.id)).because_of == (parent.id, child.id)
    await all_archived(site)
    await site.elect()

    with pytest.raises(Conflict, match="change 1, which was withdrawn"):
        await retry(site, grandchild.id)
    site.farm.held = True
    assert [change.id for change in await retry(site, parent.id, key="first", alone=True)] == [4]
    made = await retry(site, parent.id)
    assert [(change.id, change.after, change.approved_by) for change in made] == [
        (4, None, "ann"), (5, 4, "ann"), (6, 5, "ann"),
    ]  # fmt: skip
    site.farm.held = False
    await site.verdict(6)
    assert [(change.id, change.state) for change in await retry(site, parent.id)] == [
        (4, "merged"), (5, "merged"), (6, "merged"),
    ]  # fmt: skip
    assert site.titles() == ["P", "C", "G"]
    await site.check()


@pytest.mark.parametrize("cut_short", [False, True])
async def test_a_retry_of_a_child_that_is_sent_again_still_brings_its_sibling(site, cut_short):
    await site.elect()
    site.farm.held = True
    parent = await site.approve(site.host.commit(site.host.first, {"P": "parent"}))
    left, right = [await site.approve(site.host.change(name), after=parent.id) for name in "LR"]
    site.host.set_main(rival := site.host.commit(site.host.first, {"P": "in the way"}))
    assert (await site.verdict(right.id)).reason == "parent"
    site.host.set_main(cleared := site.host.commit(rival, {"P": None}))
    await until(lambda: site.current.leader.engine.state.main == cleared)

    # Retrying the parent alone under that key leaves what the first wave of the request would.
    await (retry(site, parent.id, alone=True) if cut_short else retry(site, left.id))
    made = await retry(site, left.id)
    assert [(change.id, change.commit) for change in made] == [
        (4, parent.commit), (5, left.commit), (6, right.commit),
    ]  # fmt: skip


async def test_and_its_cousin_once_their_root_has_merged(site):
    await site.elect()
    site.farm.held, host = True, site.host
    root = await site.approve(host.commit(host.first, {"root": "root"}))
    parent, uncle = [await site.approve(host.change(name), after=root.id) for name in "PU"]
    child, cousin = [
        await site.approve(host.change(f"C{each.id}"), after=each.id) for each in (parent, uncle)
    ]
    host.set_main(rival := host.commit(host.first, {"root": "in the way"}))
    assert (await site.verdict(cousin.id)).reason == "parent"
    host.set_main(cleared := host.commit(rival, {"root": None}))
    await until(lambda: site.current.leader.engine.state.main == cleared)

    await site.ask(lambda service: service.pause("so that only the root lands"))
    begun = await retry(site, root.id, parent.id, uncle.id, alone=True)
    await site.ask(lambda service: service.promote(begun[0].id, urgent=True))
    site.farm.held = False
    assert (await site.verdict(begun[0].id)).state == "merged"
    assert cousin.commit in [change.commit for change in await retry(site, child.id)]


@pytest.mark.parametrize("was_queued_again", [False, True])
async def test_a_retry_that_is_sent_again_brings_no_later_child(site, was_queued_again):
    await site.elect()
    site.farm.held = True
    parent = await site.approve(site.host.change("P"))
    await site.ask(lambda service: service.withdraw(parent.id))
    if was_queued_again:
        await site.approve(parent.commit, "by someone else")
    (again,) = await retry(site, parent.id)
    child = await site.approve(site.host.change("C"), after=again.id)
    await site.ask(lambda service: service.withdraw(again.id))
    await site.verdict(child.id)
    answer = await site.ask(
        lambda service: service.retry(
            RetryRequest(changes=[parent.id], key="once"), Caller("ann", "approver")
        )
    )
    assert ([change.id for change in answer.changes], answer.skipped) == ([again.id], [])


@pytest.mark.parametrize("query", ["", "ending"])
@pytest.mark.parametrize("limit", [1, 10])
async def test_a_change_that_ends_during_a_listing_is_counted_once(site, monkeypatch, query, limit):
    await site.elect()
    site.farm.held = True
    ids = [(await site.approve(site.host.change(f"ending-{name}"))).id for name in "AB"]
    search = service.HistoryQueries.search

    async def withdraw_first(*arguments):
        await site.current.service.withdraw(ids[1])
        return await search(*arguments)

    monkeypatch.setattr(service.HistoryQueries, "search", withdraw_first)
    page = await site.ask(lambda service: service.changes(limit=limit, ended=None, query=query))
    assert ([change.id for change in page.changes], page.total) == (ids[:limit], 2)


@pytest.mark.parametrize("query", ["feat/login", "refs/heads/feat/login"])
def test_a_change_is_found_by_its_ref_in_full_or_in_short(query):
    gate = Story()
    gate.approve("A")
    gate.change("A").ref = "refs/heads/feat/login"
    assert service.Search.parse(query, "").matches(gate.change("A"))
