"""The origin keeps a failed commit while its tree may be built again, and no longer."""

import pytest

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, resume, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_appeals import (  # noqa: F401
    approve,
    fails,
    forge,
    overturned,
    returns_and_lands,
    trouble_ends,
    withdraw,
)
from tollgate.coordinator.landing import queue_pins
from tollgate.git.origin import failed_commits

FAILED = "refs/tollgate/branches/main/@failed/"


@pytest.fixture(autouse=True)
def quick_sweeps(monkeypatch):
    monkeypatch.setattr(queue_pins, "FIRST_SWEEP_SECONDS", 0.1)
    monkeypatch.setattr(queue_pins, "LONGEST_SWEEP_SECONDS", 0.1)


def is_kept(site, change):
    return bool(site.host.git("for-each-ref", "--contains", change.commit, FAILED))


@pytest.mark.usefixtures("quick_appeals")
@pytest.mark.parametrize("after", ["a failover", "a restore"])
async def test_a_change_returns_on_an_empty_disk_though_its_branch_was_pruned(site, after):
    await lead_until_caught_up(site)
    backup = await take_backup(site)
    failed = await fails(site)
    await until(lambda: not site.pins)
    site.host.forget_branches()
    if after == "a restore":
        await catch_up_from(site, backup)
        await resume(site)
    else:
        await site.elect()
    trouble_ends(site)
    await returns_and_lands(site, failed)
    await until(lambda: not site.host.refs(FAILED))


async def test_a_change_that_fails_inside_a_landings_push_is_kept_by_that_push(site):
    engine = (await site.elect()).leader.engine
    state, planner = engine.state, engine.view.planner
    await site.ask(lambda service: service.pause("until all is decided"))
    _, failed, last = [await site.approve(site.host.change(name)) for name in ("A", "broken", "C")]
    trees = state.changes[failed.id].candidates
    await until(lambda: trees and planner.is_proven(state.candidates[trees[-1]]) and not state.live_builds)
    await site.ask(lambda service: service.resume(every=True))
    await site.verdict(last.id)
    assert (await site.events("landing_intended"))[0]["landing"]["sequels"]
    await until(lambda: not site.pins)
    assert is_kept(site, failed)


async def test_many_share_a_ref_and_one_that_is_withdrawn_can_be_purged(site, monkeypatch):
    monkeypatch.setattr(failed_commits, "MOST_SMALL_REFS", 2)
    await site.elect()
    commits = [site.host.commit(site.host.first, {"src/broken.txt": text}) for text in "abc"]
    gone, *others = [await fails(site, commit, pull) for pull, commit in enumerate(commits, 1)]
    await until(lambda: not site.pins and len(site.host.refs(FAILED)) == 1)
    await site.elect()
    await withdraw(site, gone.id)
    await until(lambda: not is_kept(site, gone))
    assert all(is_kept(site, each) for each in others)


async def test_a_commit_on_what_was_forced_off_main_is_let_go(site):
    await site.elect()
    await site.verdict((await site.approve(site.host.change("secret"))).id)
    failed = await fails(site, site.host.change("broken", site.host.main))
    await until(lambda: is_kept(site, failed))
    site.host.set_main(site.host.first)
    await until(lambda: not is_kept(site, failed))


async def test_a_ref_that_a_person_deletes_stays_deleted(site):
    await site.elect()
    failed = await fails(site)
    await until(lambda: is_kept(site, failed))
    site.host.delete_refs(FAILED)
    await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    assert not is_kept(site, failed)
