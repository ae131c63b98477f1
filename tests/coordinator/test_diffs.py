"""What the leader gives a job that declares `selects_tests`, on real git."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.rig import FakePool, until
from tests.git.rig import FENCE, run_git
from tollgate.base.config import Job
from tollgate.coordinator.landing import outbox
from tollgate.coordinator.merging import job_bases
from tollgate.coordinator.restore.last_seen import LastSeen
from tollgate.core.gate import Gate
from tollgate.git import every_file

FILES = {f"{package}/{name}": f"{package} {name}\n" for package in "abc" for name in ("code", "test")}


class Jobs:
    """Notes each build's ticket and diff. A build of a change ends only when told to."""

    def __init__(self, site, monkeypatch):
        self.site, self.diffs, self.tickets, self._outcomes = site, {}, {}, {}
        # Every build of this change fails at once.
        self.failing = None
        site.config = replace(site.config, jobs=(Job(command="test", selects_tests=True),))
        site.host.set_main(site.host.commit(site.host.first, FILES))
        dispatch, report = FakePool.dispatch, FakePool._report

        def noted(pool, order, ticket):
            diff = run_git(
                pool._mirror.git_dir, "diff", "--numstat", "--no-renames", ticket.base, ticket.tree
            )
            self.diffs[order.build] = {
                path: (int(a), int(b)) for a, b, path in map(str.split, diff.splitlines())
            }
            self.tickets[order.build] = ticket
            dispatch(pool, order, ticket)

        def when_told(pool, build, tree, _):
            known = self.state.builds.get(build)
            if known and self.failing and known.change == self.failing:
                self._outcomes[build] = False
            is_main = known and known.kind == "main"
            site.farm.held = build not in self._outcomes and not is_main
            report(pool, build, tree, self._outcomes.get(build, True))

        monkeypatch.setattr(FakePool, "dispatch", noted)
        monkeypatch.setattr(FakePool, "_report", when_told)

    @property
    def state(self):
        return self.site.current.leader.engine.state

    async def last(self, is_wanted):
        def found():
            return [each for each in self.state.builds.values() if each.id in self.diffs and is_wanted(each)]

        await until(found)
        return found()[-1]

    async def of(self, change):
        return await self.last(lambda each: each.change == change.id and each.state == "running")

    async def control_of(self, change):
        """Fails its build, so that it gets one."""
        await self.end(await self.of(change), passes=False)
        return await self.last(lambda each: each.subject == change.id)

    async def end(self, build, *, passes):
        self._outcomes[build.id] = passes
        await until(lambda: not build.live)


@pytest.fixture
def jobs(site, monkeypatch):
    return Jobs(site, monkeypatch)


async def test_a_chain_build_has_a_real_base_and_a_control_shows_its_suspects_files(site, jobs):
    await site.elect()
    suspect = await site.approve(site.host.commit(site.host.main, {"a/code": "bad\n", "b/test": "bad\n"}))
    ticket = jobs.tickets[(await jobs.of(suspect)).id]
    assert (ticket.bases, ticket.every_file) == ((site.host.main,), False)
    control = await jobs.control_of(suspect)
    # Their contents differ, for a selector that hashes them, and no line is the suspect's.
    assert jobs.diffs[control.id] == {"a/code": (0, 1), "b/test": (0, 1)}
    assert (jobs.tickets[control.id].true_base, jobs.tickets[control.id].every_file) == (
        site.host.main,
        False,
    )


@pytest.mark.parametrize("files", [{"a/new": ""}, {"a/test": None}, {"a/test": None, "a/test/part": ""}])
async def test_the_control_of_a_change_that_adds_or_deletes_a_file_shows_every_file(site, jobs, files):
    await site.elect()
    suspect = await site.approve(site.host.commit(site.host.main, files | {"b/code": "bad\n"}))
    control = await jobs.control_of(suspect)
    assert jobs.tickets[control.id].every_file and "b/code" in jobs.diffs[control.id]


async def test_so_does_that_of_a_very_large_one(site, jobs, monkeypatch):
    monkeypatch.setattr(job_bases, "MOST_FILES", 2)
    await site.elect()
    suspect = await site.approve(site.host.commit(site.host.main, dict.fromkeys(FILES, "bad\n")))
    assert jobs.tickets[(await jobs.control_of(suspect)).id].every_file


@pytest.mark.parametrize("edit", ["large file", "link", "mode"])
async def test_a_control_shows_any_kind_of_edit(site, jobs, monkeypatch, edit):
    host = site.host

    def commit(mode, content):
        return host.commit(host.main, {}, extra=f"M {mode} inline a/code\ndata {len(content)}\n{content}\n")

    if edit == "large file":
        monkeypatch.setattr(every_file, "MOST_COPIED_BYTES", 2)
    if edit == "link":
        host.set_main(commit(120000, "test"))
    edits = {"large file": (100644, "bad"), "link": (120000, "bad"), "mode": (100755, FILES["a/code"])}
    await site.elect()
    control = await jobs.control_of(await site.approve(commit(*edits[edit])))
    assert jobs.diffs[control.id].keys() == {"a/code"}


@pytest.mark.parametrize("main_has", ["the same edit", "its first commit"])
async def test_a_control_shows_all_that_its_build_does_though_main_has_part_of_it(site, jobs, main_has):
    host, edit = site.host, {"a/code": "edited\n"}
    first = host.commit(host.main, edit)
    change = host.commit(first, {"b/code": "bad\n"})
    host.set_main(first if main_has == "its first commit" else host.commit(host.main, edit))
    await site.elect()
    failed = await jobs.of(suspect := await site.approve(change))
    control = await jobs.control_of(suspect)
    shown = {"b/code"} if main_has == "its first commit" else {"a/code", "b/code"}
    assert jobs.diffs[control.id].keys() == jobs.diffs[failed.id].keys() == shown


async def test_a_search_for_a_partner_shows_the_changes_file_on_a_main_that_has_the_same_edit(site, jobs):
    host, edit = site.host, {"a/code": "edited\n"}
    commit = host.commit(host.main, edit)
    host.set_main(with_the_edit := host.commit(host.main, edit | {"c/code": "landed\n"}))
    host.set_main(host.commit(host.main, {"b/code": "its partner\n"}))
    await site.elect()
    change = await site.approve(commit)

    def onto(build):
        probe = jobs.state.candidates[build.candidate].probe
        return probe and not probe.is_bare and probe.onto

    while True:
        build = await jobs.last(lambda each: each.state == "running" and each.kind != "main")
        if onto(build) == with_the_edit:
            break
        await jobs.end(build, passes=build.purpose == "partner" and onto(build) != host.main)
    assert (build.change, build.purpose) == (change.id, "partner")
    assert jobs.diffs[build.id].keys() == {"a/code"}


async def test_a_controls_base_is_there_after_a_sweep(site, jobs, monkeypatch):
    assembler = (await site.elect()).leader._assembler
    control = await jobs.control_of(await site.approve(site.host.commit(site.host.main, {"a/code": "bad\n"})))
    mirror, ticket = assembler._mirror, jobs.tickets[control.id]
    monkeypatch.setattr(mirror.maintenance, "_work_bytes", lambda: 2**50)
    for _ in ("announced", "done"):
        await mirror.maintenance.tidy()
    assert mirror.maintenance.sweeps
    (base, *_), _ = await assembler.diff_of(control, ticket.tree)
    assert run_git(mirror.git_dir, "diff", "--name-only", base, ticket.tree) == "a/code"


async def test_an_lfs_pointer_shows_by_its_mode_alone(site, jobs):
    host, pointer = site.host, f"version https://git-lfs.github.com/spec/v1\noid sha256:{64 * '0'}\nsize 1\n"
    host.set_main(host.commit(host.main, {"a/code": pointer}))
    await site.elect()
    control = await jobs.control_of(await site.approve(host.commit(host.main, {"a/code": "bad\n"})))
    assert jobs.diffs[control.id] == {"a/code": (0, 0)}


async def test_a_control_also_shows_what_has_landed_since_the_base_that_its_suspect_keeps(site, jobs):
    await site.elect()
    base = site.host.main
    first, second = [
        await site.approve(site.host.commit(base, {path: "new\n"})) for path in ("a/test", "b/code")
    ]
    await jobs.end(await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    assert (await jobs.of(second)).base == base
    assert jobs.diffs[(await jobs.control_of(second)).id] == {"a/test": (1, 1), "b/code": (0, 1)}


async def queue_an_undo(site, files):
    """A fix, and a change on top of it that brings main's tree back."""
    await site.elect()
    fix = site.host.commit(site.host.main, files)
    undo = site.host.commit(fix, {path: FILES.get(path) for path in files})
    return await site.approve(fix), await site.approve(undo)


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("content", ["mended\n", None])
async def test_a_change_that_undoes_one_ahead_shows_its_file(site, jobs, method, content):
    site.configure("repo", merge_method=method)
    fix, undo = await queue_an_undo(site, {"a/code": content})
    assert jobs.tickets[(await jobs.of(fix)).id].bases == (site.host.main,)
    build = await jobs.of(undo)
    assert jobs.diffs[build.id] == {"a/code": (0, 1)}
    assert (jobs.tickets[build.id].true_base, jobs.tickets[build.id].every_file) == (site.host.main, False)


@pytest.mark.parametrize("places", [["c/moved"], ["b/copy", "c/moved"]])
async def test_a_file_that_main_has_moved_shows_at_its_new_path(site, jobs, places):
    host = site.host
    host.set_main(host.commit(host.main, {"a/code": (lines := "".join(f"{n}\n" for n in range(20)))}))
    edit = host.commit(host.main, {"a/code": f"{lines}mended\n"})
    undo = host.commit(edit, {"a/code": lines})
    host.set_main(host.commit(host.main, {"a/code": None} | dict.fromkeys(places, lines)))
    await site.elect()
    edit, undo = await site.approve(edit), await site.approve(undo)
    for build in (await jobs.of(undo), await jobs.of(edit), await jobs.control_of(edit)):
        assert ([*jobs.diffs[build.id]], jobs.tickets[build.id].every_file) == (places, False)


async def test_it_shows_every_file_if_neither_side_has_that_one(site, jobs):
    fix, undo = await queue_an_undo(site, {"a/new": ""})
    assert [jobs.tickets[(await jobs.of(each)).id].every_file for each in (fix, undo)] == [False, True]


async def test_so_do_the_builds_that_could_carry_it_and_their_controls_and_no_later_one(site, jobs):
    site.configure("queue", max_carry=2)
    await queue_an_undo(site, {"a/code": "mended\n"})
    near, far = [
        await site.approve(site.host.commit(site.host.main, {path: "new\n"})) for path in ("b/code", "c/code")
    ]
    assert jobs.diffs[(await jobs.of(near)).id].keys() == {"a/code", "b/code"}
    assert jobs.diffs[(await jobs.of(far)).id].keys() == {"b/code", "c/code"}
    assert jobs.diffs[(await jobs.control_of(near)).id].keys() == {"a/code", "b/code"}


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_it_still_shows_on_the_base_that_it_keeps_and_in_the_rebuild_of_its_verdict(
    site, jobs, method, quick_appeals
):
    site.configure("repo", merge_method=method)
    base = site.host.main
    fix, undo = await queue_an_undo(site, {"a/code": "mended\n"})
    await jobs.end(await jobs.of(undo), passes=False)
    await jobs.end(await jobs.of(fix), passes=True)
    jobs.failing = undo.id
    assert (await site.verdict(undo.id)).state == "failed"
    await jobs.last(lambda each: each.purpose == "rebuild")
    own = [each for each in jobs.state.builds.values() if each.change == undo.id and each.id in jobs.diffs]
    assert {(each.base, *jobs.diffs[each.id]) for each in own if each.purpose != "partner"} == {
        (base, "a/code")
    }


async def test_a_restore_adds_nothing_to_the_diffs_of_the_queue(site, jobs):
    await site.elect()
    backup, host = await take_backup(site), site.host
    change = await site.approve(host.commit(host.main, {"a/code": "new\n"}))
    host.set_main(host.commit(host.main, {"c/code": "pushed\n"}))
    await catch_up_from(site, backup)
    await resume(site)
    build = await jobs.of(change)
    assert (jobs.diffs[build.id].keys(), jobs.tickets[build.id].every_file) == ({"a/code"}, False)


async def queue_two(site):
    await site.elect()
    commits = [site.host.commit(site.host.main, {path: "new\n"}) for path in ("a/test", "b/code")]
    return [await site.approve(each) for each in commits]


async def build_after_restore(site, jobs, backup, change):
    before = {*jobs.diffs}
    await catch_up_from(site, backup)
    for build in jobs.state.live():
        if build.id in before:
            site.current.leader.engine.submit(Gate.build_lost, build.id, "no worker has it", None)
    return await jobs.last(lambda each: each.change == change.id and each.id not in before)


async def lose_a_landing(site, jobs, *, trusts_refs=False):
    """Returns the build of the change that is left. If the refs may be old, it may have failed."""
    first, second = await queue_two(site)
    backup = await take_backup(site)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    with mock.patch.object(LastSeen, "learn_from_peers", mock.AsyncMock(return_value=trusts_refs)):
        return await build_after_restore(site, jobs, backup, second)


@pytest.mark.parametrize("taken", ["after the landing", "in its push", "after the failure", "before both"])
async def test_a_restore_gives_a_failed_tree_no_narrower_diff(site, jobs, taken):
    first, second = await queue_two(site)
    failed = await jobs.of(second)
    if taken == "before both":
        backup = await take_backup(site)
    await jobs.end(failed, passes=False)
    if taken == "after the failure":
        backup = await take_backup(site)
    push = site.current.trap("before push main", alone=True)
    await jobs.end(await jobs.of(first), passes=True)
    await until(lambda: push.sprung)
    if taken == "in its push":
        backup = await take_backup(site)
    push.go_on.set()
    await site.verdict(first.id)
    if taken == "after the landing":
        backup = await take_backup(site)
    again = await build_after_restore(site, jobs, backup, second)
    if taken == "after the landing":
        assert (jobs.diffs[again.id].keys(), jobs.tickets[again.id].every_file) == (
            {"a/test", "b/code"},
            False,
        )
    else:
        assert jobs.tickets[again.id].every_file


@pytest.mark.parametrize("by", ["a new merge method", "a merge that differs"])
async def test_nor_does_anything_else_that_voids_it(site, jobs, by):
    first, second = await queue_two(site)
    await jobs.end(await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    before = jobs.state.next_build
    if by == "a new merge method":
        site.configure("repo", merge_method="squash")
        before = (await site.elect()).leader.engine.state.next_build
    else:
        site.current.leader.engine.submit(Gate.assembled, jobs.state.front.id, "another tree")
    again = await jobs.last(lambda each: each.change == second.id and each.id >= before)
    assert jobs.tickets[again.id].every_file or "a/test" in jobs.diffs[again.id]


async def test_a_restore_widens_nothing_for_a_change_that_has_not_failed(site, jobs):
    build = await lose_a_landing(site, jobs, trusts_refs=True)
    assert (jobs.diffs[build.id].keys(), jobs.tickets[build.id].every_file) == ({"b/code"}, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that fence does not say which have failed")
async def test_nor_if_release_0_7_0_wrote_the_fence(site, jobs, monkeypatch):
    monkeypatch.setattr(outbox, "replace", lambda orders, debts: orders)
    build = await lose_a_landing(site, jobs, trusts_refs=True)
    assert not jobs.tickets[build.id].every_file


async def test_a_change_whose_base_is_lost_runs_every_job(site, jobs):
    by_path = (Job(name=name, command="test", paths=(f"{name}/**",)) for name in "ab")
    site.config = replace(site.config, jobs=tuple(by_path))
    assert [*(await lose_a_landing(site, jobs)).shard_numbers] == [0, 1]


async def test_its_controls_and_rebuilds_show_every_file_too(site, jobs, quick_appeals):
    build = await lose_a_landing(site, jobs)
    jobs.failing = build.change
    await resume(site, confirm=str(build.change))
    assert (await site.verdict(build.change)).state == "failed"
    await jobs.last(lambda each: each.purpose == "rebuild")
    later = [each for each in jobs.state.builds.values() if each.id >= build.id and each.id in jobs.tickets]
    own = [each for each in later if build.change in (each.change, each.subject)]
    assert {"queue", "control", "rebuild"} <= {each.purpose for each in own}
    assert all(jobs.tickets[each.id].every_file for each in own)


async def test_a_later_change_selects_its_tests_and_so_does_not_carry_it(site, jobs):
    build = await lose_a_landing(site, jobs)
    await resume(site, confirm=str(build.change))
    later = await site.approve(site.host.commit(site.host.main, {"c/code": "new\n"}))
    await jobs.end(carrier := await jobs.of(later), passes=True)
    assert not jobs.tickets[carrier.id].every_file
    assert not jobs.state.can_land(carrier, jobs.state.candidates[build.candidate])
    await jobs.end(build, passes=True)
    assert [(await site.verdict(id)).build for id in (build.change, later.id)] == [build.id, carrier.id]


@pytest.mark.parametrize("backup_is", ["older than the failures", "newer"])
async def test_a_restore_is_no_new_lottery_for_a_tree_that_has_failed(site, jobs, backup_is):
    await site.elect()
    await site.ask(lambda service: service.pause("it stays queued"))
    change = await site.approve(site.host.change("unsteady"))
    backup, first = await take_backup(site, "early"), await jobs.of(change)
    await jobs.end(first, passes=False)
    owed = jobs.state.passes_lacking(jobs.state.front)
    await until(lambda: '"debts":{"1"' in site.host.git("log", "-1", FENCE))
    await catch_up_from(site, await take_backup(site) if backup_is == "newer" else backup)
    await until(lambda: jobs.state.front)
    assert jobs.state.passes_lacking(jobs.state.front) == owed == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change ahead might explain those failures")
async def test_nor_for_one_that_failed_behind_a_change_that_had_yet_to_pass(site, jobs):
    _, second = await queue_two(site)
    backup = await take_backup(site)
    await jobs.end(await jobs.of(second), passes=False)
    again = await build_after_restore(site, jobs, backup, second)
    assert jobs.state.passes_lacking(jobs.state.candidates[again.candidate]) == 2
