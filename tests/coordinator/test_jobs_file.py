"""A real leader finds the jobs in each merge, whatever git has made of the file."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.rig import Trap, until
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Conflict

FILE = "ci/jobs.toml"
PADDING = "".join(f"# Line {number}.\n" for number in range(9))


def jobs(name="old", command="test"):
    return f'[[jobs]]\nname = "{name}"\n{PADDING}command = "{command}"\n'


@pytest.fixture
def site(site):
    site.config = replace(site.config, repo=replace(site.config.repo, jobs_file=FILE), jobs=())
    host = site.host
    host.first = host.commit(host.first, {FILE: jobs(), "ci/README": PADDING})
    host.set_main(host.first)
    return site


async def jobs_that_decided(site, id):
    """The name and command of each job that passed for it."""
    change, events = await site.verdict(id), await site.events()
    sets = {
        each["jobs"]["digest"]: each["jobs"]["jobs"] for each in events if isinstance(each.get("jobs"), dict)
    }
    passed = {each["build"] for each in events if each.get("state") == "passed"}
    planned = (each for each in events if each["type"] == "planned" and each["build"] in passed)
    own = (each for each in planned if change.build in (each["build"], each.get("beside")))
    return sorted(f"{job['name']}:{job['command']}" for each in own for job in sets[each["job"]])


async def queue(site, *commits):
    site.farm.held = True
    ids = [(await site.approve(each)).id for each in commits]
    site.farm.held = False
    return ids


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_two_edits_that_git_merges_into_a_third_version_each_pass_both(site, method):
    site.configure("repo", merge_method=method)
    await site.elect()
    host = site.host
    rename, mend = (host.commit(host.first, {FILE: text}) for text in (jobs("new"), jobs(command="more")))
    ids = await queue(site, host.change("a"), rename, host.change("b"), mend, host.change("c"))
    assert [await jobs_that_decided(site, id) for id in ids] == [
        ["old:test"],
        ["new:test", "old:test"],
        ["new:test"],
        ["new:more", "new:test"],
        ["new:more"],
    ]
    await site.check()


async def test_a_change_on_top_of_an_edit_is_no_edit_unless_it_brings_that_along(site):
    await site.elect()
    host = site.host
    edit = host.commit(host.first, {FILE: jobs("new")})
    _, child = await queue(site, edit, host.change("child", edit))
    assert await jobs_that_decided(site, child) == ["new:test"]
    unapproved = host.commit(edit, {FILE: jobs("newer")})
    (carrier,) = await queue(site, host.change("carrier", unapproved))
    assert await jobs_that_decided(site, carrier) == ["new:test", "newer:test"]
    await site.check()


async def test_an_edit_amid_merges_that_are_not_saved_is_found(site):
    site.configure("queue", policy="scouted", thin_chain=True)
    leader, host = await site.elect(), site.host
    commits = [host.change(str(number)) for number in range(9)]
    commits[4] = host.commit(host.first, {FILE: jobs("new")})
    listener = leader.leader.pool._listener
    await until(lambda: leader.leader.engine.view.pauses.workers)
    listener.pool_changed(0, 4)
    ids = await queue(site, *commits)
    listener.pool_changed(20, 4)
    assert await jobs_that_decided(site, ids[4]) == ["new:test", "old:test"]
    assert await jobs_that_decided(site, ids[-1]) == ["new:test"]
    await site.check()


@pytest.mark.parametrize(
    ("script", "words"),
    [
        (f"D {FILE}\n", "the file is missing"),
        ("R ci build\n", "the file is missing"),
        (f"R {FILE} ci/Jobs.toml\n", "the file is missing"),
        ("R ci real\nM 120000 inline ci\ndata 4\nreal\n", "the file is missing"),
        (f"R {FILE} ci/real\nM 120000 inline {FILE}\ndata 4\nreal\n", "a symbolic link"),
        (f"D {FILE}\nM 100644 inline {FILE}/inside\ndata 0\n", "a folder"),
        (f"M 160000 {'1' * 40} {FILE}\n", "a submodule"),
        (f"M 100644 inline {FILE}\ndata 70000\n{'#' * 70000}\n", "larger than 64 KiB"),
    ],
    ids=lambda value: value[:24],
)
async def test_anything_but_a_file_at_the_path_fails_that_change_alone(site, script, words):
    await site.elect()
    bad, good = await queue(site, site.host.commit(site.host.first, {}, extra=script), site.host.change("a"))
    failed = await site.verdict(bad)
    assert (failed.state, failed.reason, words in failed.note) == ("failed", "jobs_file", True)
    assert (await site.verdict(good)).state == "merged"
    await site.check()


@pytest.mark.parametrize(
    "point", [f"after {step}" for step in ("store jobs_defined", "store landing_intended", "push main")]
)
async def test_a_new_leader_lands_an_edit_and_the_change_behind_it(site, point):
    await site.elect(trap := Trap(point))
    host = site.host
    site.farm.held = True
    first = await site.approve(host.change("a"))
    commits = host.commit(host.first, {FILE: jobs("new")}), host.change("b")
    approving = asyncio.ensure_future(queue(site, *commits))
    await until(lambda: trap.sprung)
    await site.current.kill()
    await site.elect()
    edit, behind = await approving
    assert await jobs_that_decided(site, first.id) == ["old:test"]
    assert await jobs_that_decided(site, edit) == ["new:test", "old:test"]
    assert await jobs_that_decided(site, behind) == ["new:test"]
    await site.check()


async def test_a_restore_from_before_an_edit_runs_the_jobs_that_main_has_now(site):
    await site.elect()
    host = site.host
    site.farm.held = True
    edit = await site.approve(host.commit(host.first, {FILE: jobs("new")}))
    backup = await take_backup(site)
    site.farm.held = False
    await site.verdict(edit.id)
    await catch_up_from(site, backup)
    await resume(site)
    assert await jobs_that_decided(site, (await site.approve(host.change("a"))).id) == ["new:test"]
    await site.check()


@pytest.mark.parametrize("is_withdrawn", [True, False])
async def test_a_restore_ends_every_waiver(site, is_withdrawn):
    await site.elect()
    site.farm.held = True
    commit = site.host.commit(site.host.first, {FILE: jobs("new")})
    edit = await site.approve(commit)
    await site.ask(lambda service: service.waive(edit.id, "the old job is broken"))
    backup = await take_backup(site)
    if is_withdrawn:
        await site.ask(lambda service: service.withdraw(edit.id))
    else:
        await site.approve(site.host.change("later"))
    await catch_up_from(site, backup)
    await resume(site)
    if is_withdrawn:
        edit = await site.approve(commit, key="again")
    site.farm.held = False
    assert await jobs_that_decided(site, edit.id) == ["new:test", "old:test"]
    await site.check()


async def test_a_waiver_ends_with_the_parent_that_it_would_otherwise_bring_along(site):
    await site.elect()
    site.farm.held = True
    bottom = site.host.change("bottom")
    commit = site.host.commit(bottom, {FILE: jobs("new")})
    parent, edit = await site.approve(bottom), await site.approve(commit)
    await site.ask(lambda service: service.waive(edit.id, "the old job is broken"))
    await site.ask(lambda service: service.withdraw(parent.id))
    site.farm.held = False
    assert (await site.verdict(edit.id)).reason == "parent"
    alone = await site.approve(commit, key="alone")
    assert await jobs_that_decided(site, alone.id) == ["new:test", "old:test"]
    await site.check()


@pytest.mark.parametrize("may_return", [False, True])
async def test_the_withdrawal_of_a_failed_change_ends_its_waiver(site, may_return):
    await site.elect()
    site.farm.holds_rebuilds = True
    commit = site.host.commit(site.host.first, {FILE: jobs("new"), "broken": ""})
    request = ApprovalRequest(commit=commit, key="first")
    edit, _ = await site.ask(lambda service: service.approve(request, pull=7 if may_return else None))
    assert (await site.verdict(edit.id)).may_return == may_return
    await site.ask(lambda service: service.waive(edit.id, "the old job is broken"))
    await site.ask(lambda service: service.withdraw(edit.id))
    site.farm.is_mended = True
    again = await site.approve(commit, key="again")
    assert await jobs_that_decided(site, again.id) == ["new:test", "old:test"]


async def test_a_gate_whose_main_has_no_file_yet_can_land_the_first(site):
    host = site.host
    host.set_main(start := host.commit(host.first, {FILE: None}))
    await site.elect()
    fix = await site.approve(host.commit(start, {FILE: jobs("new")}))
    assert f"{FILE}: the file is missing" in await site.paused()
    other = await site.approve(host.change("a", start))
    with pytest.raises(Conflict, match="does not edit"):
        await site.ask(lambda service: service.waive(other.id, "a slip of the finger"))
    await site.ask(lambda service: service.waive(fix.id, "it is the first"))
    await site.ask(lambda service: service.promote(fix.id, urgent=True))
    assert await jobs_that_decided(site, fix.id) == ["new:test"]
    assert not await site.paused()
    await site.check()


async def test_the_file_is_found_in_a_folder_that_only_git_can_merge(site):
    """Old versions of git wrote the mode 100664."""
    host = site.host
    folder = host.git("mktree", stdin=host.git("ls-tree", "main:ci").replace("100644", "100664", 1) + "\n")
    top = host.git("ls-tree", "main").replace(host.git("rev-parse", "main:ci"), folder)
    host.first = host.git("commit-tree", "-p", "main", "-m", "Old", host.git("mktree", stdin=top + "\n"))
    host.set_main(host.first)
    await site.elect()
    for id in await queue(site, host.change("a"), host.change("b")):
        assert await jobs_that_decided(site, id) == ["old:test"]
    await site.check()
