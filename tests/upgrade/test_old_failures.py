"""What a commit failed with under an earlier release, which kept no note of that."""

import zlib

import pytest
from msgspec.structs import replace

from tests.coordinator.conftest import eager_snapshots, site  # noqa: F401
from tests.coordinator.test_diffs import Jobs
from tests.coordinator.test_history import all_archived
from tollgate.coordinator.storage import snapshots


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
    await leader.kill()
    old = replace(await snapshots.load_state(site.store), format=3, failed_with={})
    snapshot = zlib.compress(b"\n".join(snapshots.snapshot_lines(old)))
    await site.store.save_snapshot(leader.term, snapshot)
    await site.elect()
    assert jobs.diffs[(await jobs.of(await site.approve(code, "again"))).id] == {"a/test", "b/code"}
