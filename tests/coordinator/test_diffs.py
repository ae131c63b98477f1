"""What a job's diff shows, on real git: all that its changes touch, and all that one of them failed with."""

import asyncio
import contextlib
import os
import random

import msgspec
import pytest
from msgspec.structs import replace

from tests.coordinator.backups import go_back_to_backup, take_backup
from tests.coordinator.rig import FakePool, until
from tests.coordinator.test_history import all_archived
from tests.git.rig import run_git
from tollgate.base.errors import Conflict
from tollgate.coordinator.merging.job_bases import JobBases
from tollgate.coordinator.storage.owed_rows import OwedRows, hashed_row
from tollgate.core.diffs.versions import MOST_COMMITS
from tollgate.core.model import ALL_FILES, Build, Debt, Probe, Span
from tollgate.core.requests import Requests
from tollgate.core.thresholds import THRESHOLDS
from tollgate.git.merge.selection import MOST_COPIED_BYTES
from tollgate.git.mirror.path_check import MOST_PATHS

FILES = {f"{package}/{name}": f"{package} {name}\n" for package in "abcdef" for name in ("code", "test")}


class Jobs:
    """Notes each build's diff, and ends a build only when told to."""

    def __init__(self, site, monkeypatch):
        self.site, self.diffs, self.files, self.changes, self._outcomes = site, {}, {}, {}, {}
        site.host.set_main(site.host.commit(site.host.first, FILES))
        dispatch, report = FakePool.dispatch, FakePool._report

        def noted(pool, order, ticket):
            git_dir, build = pool._mirror.git_dir, self.state.builds[order.build]
            diff = run_git(git_dir, "diff", "--name-only", "--no-renames", ticket.base, ticket.tree)
            self.diffs[build.id] = set(diff.split())
            self.files[build.id] = set(run_git(git_dir, "ls-tree", "-r", "--name-only", ticket.tree).split())
            self.changes[build.id] = self.state.members(build)
            dispatch(pool, order, ticket)

        def when_told(pool, build, tree, _):
            is_main = build in self.state.builds and self.state.builds[build].kind == "main"
            site.farm.held = build not in self._outcomes and not is_main
            report(pool, build, tree, self._outcomes.get(build, True))

        monkeypatch.setattr(FakePool, "dispatch", noted)
        monkeypatch.setattr(FakePool, "_report", when_told)

    @property
    def state(self):
        return self.site.current.leader.engine.state

    @property
    def running(self):
        return [build for build in self.state.live() if build.state == "running" and build.kind != "main"]

    async def of(self, change, after=0):
        """Its running chain build."""

        def found():
            return [each for each in self.running if each.change == change.id and each.id > after]

        await until(found)
        return found()[-1]

    async def end(self, build, *, passes):
        self._outcomes[build.id] = passes
        await until(lambda: not build.live)

    async def push(self, commit):
        self.site.host.set_main(commit)
        await until(lambda: self.state.main == commit)


@pytest.fixture
def jobs(site, monkeypatch):
    return Jobs(site, monkeypatch)


async def test_a_change_that_undoes_one_ahead_shows_its_file(site, jobs):
    await site.elect()
    edit = site.host.commit(site.host.main, {"a/code": "edited\n", "b/new": "new\n"})
    await site.approve(edit)
    undo = await site.approve(site.host.commit(edit, {"a/code": FILES["a/code"], "b/new": None}))
    assert jobs.diffs[(await jobs.of(undo)).id] == {"a/code", "b/new"}


async def test_so_does_a_diff_of_every_file(site, jobs):
    leader = (await site.elect()).leader
    await site.approve(edit := site.host.commit(site.host.main, {"b/new": "new\n"}))
    build = await jobs.of(await site.approve(site.host.commit(edit, {"b/new": None, "c/code": None})))
    assembler, tree = leader._assembler, jobs.state.candidates[build.candidate].tree
    base = await assembler._base_for_job(replace(build, also=(ALL_FILES,)), tree)
    diff = run_git(assembler._mirror.git_dir, "diff", "--name-only", "--no-renames", base, tree)
    assert set(diff.split()) == jobs.files[build.id] | {"b/new", "c/code"}


async def test_so_does_one_that_undoes_a_landing_since_its_base(site, jobs):
    await site.elect()
    edit, other = (site.host.commit(site.host.main, {path: "edited\n"}) for path in ("a/code", "b/code"))
    first, second = await site.approve(edit), await site.approve(other)
    await jobs.end(failed := await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    undo = await site.approve(site.host.commit(site.host.main, {"a/code": FILES["a/code"]}))
    build = await jobs.of(undo)
    await site.ask(lambda service: service.promote(undo.id, urgent=False))
    retry = await jobs.of(second, after=build.id)
    assert retry.base == failed.base and jobs.diffs[retry.id] == {"a/code", "b/code"}


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_landing_that_changed_nothing_still_shows_its_changes_file(site, jobs, method):
    site.configure("repo", merge_method=method)
    old, edit = site.host.main, {"a/code": "edited\n"}
    site.host.set_main(site.host.commit(old, edit))
    await site.elect()
    first, second = [await site.approve(site.host.commit(old, each)) for each in (edit, {"b/code": ""})]
    await jobs.end(failed := await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    await site.elect()
    await jobs.end(retry := await jobs.of(second), passes=False)
    await until(lambda: any(build > retry.id for build in jobs.diffs))
    assert jobs.diffs[failed.id] == jobs.diffs[max(jobs.diffs)] == {"a/code", "b/code"}


async def test_a_landing_while_a_base_is_made_hides_no_file_from_later_builds(site, jobs, monkeypatch):
    await site.elect()
    edit, undoing = site.host.commit(site.host.main, {"a/code": "edited\n"}), {"a/code": FILES["a/code"]}
    parent = await site.approve(edit)
    rival = await site.approve(site.host.commit(edit, undoing))
    builds = [await jobs.of(parent), await jobs.of(rival)]
    remembered, is_held, go_on = JobBases._remembered, asyncio.Event(), asyncio.Event()

    async def held(*arguments):
        is_held.set()
        await go_on.wait()
        return await remembered(*arguments)

    monkeypatch.setattr(JobBases, "_remembered", held)
    undo = await site.approve(site.host.commit(edit, undoing))
    await is_held.wait()
    for build in builds:
        await jobs.end(build, passes=True)
    await site.verdict(rival.id)
    go_on.set()
    first = await jobs.of(undo)
    await jobs.push(site.host.commit(site.host.main, {"README": "pushed\n"}))
    assert jobs.diffs[(await jobs.of(undo, after=first.id)).id] == {"a/code"}


async def test_a_withdrawn_undo_of_a_squashed_parent_stays_in_the_diff(site, jobs):
    site.configure("repo", merge_method="squash")
    await site.elect()
    parent = await site.approve(edit := site.host.commit(site.host.main, {"a/code": "edited\n"}))
    await jobs.end(await jobs.of(parent), passes=True)
    await site.verdict(parent.id)
    undo = await site.approve(site.host.commit(edit, {"a/code": FILES["a/code"]}))
    change = await site.approve(site.host.commit(site.host.main, {"b/code": "edited\n"}))
    await jobs.end(await jobs.of(change), passes=False)
    await site.ask(lambda service: service.withdraw(undo.id))
    assert jobs.diffs[(await jobs.of(change)).id] == {"a/code", "b/code"}


async def test_a_scout_that_starts_late_shows_a_change_that_has_landed_meanwhile(site, jobs):
    old, edit = site.host.main, {"a/code": "edited\n"}
    site.host.set_main(site.host.commit(old, edit))
    leader = (await site.elect()).leader
    first, second = [await site.approve(site.host.commit(old, each)) for each in (edit, {"b/code": ""})]
    scout = replace(await jobs.of(second), kind="scout")
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    assembler, tree = leader._assembler, jobs.state.candidates[scout.candidate].tree
    base = await assembler._base_for_job(scout, tree)
    assert run_git(assembler._mirror.git_dir, "diff", "--name-only", base, tree).split() == [
        "a/code",
        "b/code",
    ]


async def test_a_neighbour_that_stood_in_for_a_new_file_stays_in_the_diff_once_that_is_back(site, jobs):
    await site.elect()
    commits = [site.host.commit(site.host.main, {path: "new\n"}) for path in ("a/new", "b/code")]
    first, second = [await site.approve(commit) for commit in commits]
    with_first = await jobs.of(second)
    await jobs.end(with_first, passes=False)
    await jobs.end(await jobs.of(first), passes=False)
    await until(lambda: any(each.also for each in jobs.running))
    await jobs.end(failed := next(each for each in jobs.running if each.also), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    while jobs.state.queue:
        await until(lambda: jobs.running or not jobs.state.queue)
        for build in jobs.running:
            await jobs.end(build, passes=True)
    assert {"a/code", "b/code"} == jobs.diffs[failed.id] <= jobs.diffs[(await site.verdict(second.id)).build]


@pytest.mark.parametrize("files", [1, 8])
async def test_a_base_does_not_hold_the_bulk_of_a_withdrawn_neighbour(site, jobs, files):
    leader = (await site.elect()).leader
    bulk = {f"data/{number}": str(number) * (4 * MOST_COPIED_BYTES // files) for number in range(files)}
    neighbour = await site.approve(site.host.commit(site.host.main, bulk))
    change = await site.approve(edit(site, "b/code"))
    await jobs.end(await jobs.of(change), passes=False)
    await site.ask(lambda service: service.withdraw(neighbour.id))
    build, assembler = await jobs.of(change), leader._assembler
    assert jobs.diffs[build.id] == {"b/code", *bulk}
    base = await assembler._base_for_job(build, jobs.state.candidates[build.candidate].tree)
    listing = run_git(assembler._mirror.git_dir, "ls-tree", "-r", "-l", base, "data").splitlines()
    assert sum(int(line.split()[3]) for line in listing) <= MOST_COPIED_BYTES


async def first_probe_after_failing(jobs, change):
    while jobs.state.changes[change.id].state == "queued":
        await until(lambda: jobs.running or not jobs.state.queue)
        for build in (each for each in jobs.running if each.kind == "chain"):
            await jobs.end(build, passes="a/code" not in jobs.diffs[build.id])
        await asyncio.sleep(0.01)
    await until(lambda: any(build.purpose == "partner" for build in jobs.running))
    return jobs.diffs[jobs.running[0].id]


async def test_a_probe_shows_its_changes_file_on_a_main_that_has_the_same_edit(site, jobs):
    old, edit = site.host.main, {"a/code": "edited\n"}
    site.host.set_main(onto := site.host.commit(old, edit))
    leader = await site.elect()
    change = await site.approve(site.host.commit(old, edit))
    probes = leader.leader._assembler.probes
    build = Build(
        id=0,
        kind="scout",
        candidate=0,
        change=change.id,
        base=onto,
        base_depth=0,
        job="",
        shards=1,
        planned_at=0,
    )
    tree = await probes.tree_of(build, Probe(0, onto))
    assert run_git(probes._mirror.git_dir, "diff", "--name-only", probes.base_of(build), tree) == "a/code"


async def test_a_probe_shows_the_withdrawn_neighbour_that_the_failed_build_did(site, jobs):
    await site.elect()
    commits = [site.host.commit(site.host.main, {path: "edited\n"}) for path in ("a/code", "b/code")]
    await jobs.push(site.host.commit(site.host.main, {"README": "pushed\n"}))
    neighbour, change = [await site.approve(commit) for commit in commits]
    await jobs.end(await jobs.of(change), passes=False)
    await site.ask(lambda service: service.withdraw(neighbour.id))
    assert await first_probe_after_failing(jobs, change) >= {"a/code", "b/code"}


async def pull_and_push(site, jobs, old):
    host = site.host
    own = host.commit(old, {"c/code": "pushed\n"})
    tree = host.git("merge-tree", "--write-tree", own, host.main)
    await jobs.push(host.git("commit-tree", "-p", own, "-p", host.main, "-m", "Merge origin/main", tree))


async def rewrite(site, jobs, old):
    await jobs.push(site.host.git("commit-tree", "-p", old, "-m", "Rewritten", site.host.tree("main")))


async def restore(site, jobs, old):
    await go_back_to_backup(site)
    await until(lambda: jobs.state.main == site.host.main)


@pytest.mark.parametrize("upset", [pull_and_push, rewrite, restore])
async def test_what_had_landed_since_a_failure_stays_in_the_diff(site, jobs, upset):
    await site.elect()
    old = site.host.main
    commits = [site.host.commit(old, {path: "edited\n"}) for path in ("a/test", "b/code")]
    first, second = [await site.approve(commit) for commit in commits]
    await take_backup(site)
    await site.elect()
    await jobs.end(await jobs.of(second), passes=False)
    await jobs.end(await jobs.of(first), passes=True)
    await site.verdict(first.id)
    await upset(site, jobs, old)
    await until(lambda: any(build.base == site.host.main for build in jobs.running))
    assert jobs.diffs[(await jobs.of(second)).id] == {"a/test", "b/code"}


@pytest.fixture
def parts(site, jobs):
    """Two commits, one on the other."""
    first = site.host.commit(site.host.main, {"a/test": "edited\n"})
    return first, site.host.commit(first, {"b/code": "edited\n"})


@pytest.mark.parametrize("whose", ["its own", "a neighbour's"])
async def test_a_commit_of_a_failed_build_stays_in_the_diff_once_it_is_pushed(site, jobs, parts, whose):
    await site.elect()
    change = await site.approve(parts[1])
    if whose != "its own":
        change = await site.approve(site.host.commit(site.host.main, {"c/code": "edited\n"}))
    await jobs.end(failed := await jobs.of(change), passes=False)
    await jobs.push(parts[0])
    await site.elect()
    await until(lambda: any(each.base == parts[0] and each.change == change.id for each in jobs.running))
    await jobs.push(site.host.commit(parts[0], {"README": "pushed\n"}))
    await until(
        lambda: any(each.base == site.host.main and each.change == change.id for each in jobs.running)
    )
    assert jobs.diffs[(await jobs.of(change)).id] == jobs.diffs[failed.id]


async def test_and_once_that_push_is_forced_off(site, jobs, parts):
    await site.elect()
    old, neighbour = site.host.main, await site.approve(parts[1])
    change = await site.approve(site.host.commit(old, {"c/code": "edited\n"}))
    await jobs.end(failed := await jobs.of(change), passes=False)
    await jobs.push(parts[0])
    await site.ask(lambda service: service.withdraw(neighbour.id))
    await jobs.push(old)
    await until(lambda: any(each.base == old and each.change == change.id for each in jobs.running))
    assert jobs.diffs[(await jobs.of(change, after=failed.id)).id] == {"a/test", "b/code", "c/code"}


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_so_does_one_that_lands_before_a_retry(site, jobs, parts, method):
    site.configure("repo", merge_method=method)
    await site.elect()
    await jobs.end(await jobs.of(change := await site.approve(parts[1])), passes=False)
    await site.ask(lambda service: service.withdraw(change.id))
    await jobs.end(await jobs.of(part := await site.approve(parts[0])), passes=True)
    await site.verdict(part.id)
    retry = await site.approve(parts[1], key="again")
    assert jobs.diffs[(await jobs.of(retry)).id] == {"a/test", "b/code"}


async def test_once_part_of_a_change_is_on_main_its_control_shows_all_that_its_build_does(site, jobs, parts):
    await site.elect()
    before = await jobs.of(change := await site.approve(parts[1]))
    await jobs.push(parts[0])
    await jobs.end(failed := await jobs.of(change, after=before.id), passes=False)

    def controls():
        return [id for id, each in jobs.state.builds.items() if each.subject and id in jobs.diffs]

    await until(controls)
    assert jobs.diffs[controls()[0]] == jobs.diffs[failed.id]


class Traffic:
    def __init__(self, site, jobs, seed):
        self.site, self.host, self.jobs, self.chance = site, site.host, jobs, random.Random(seed)
        # By change id: its commit, and the paths that this edits.
        self.written = {}
        self.deleted = set()

    def _files(self, commit):
        return [
            path for path in self.host.git("ls-tree", "-r", "--name-only", commit).split() if path[1] == "/"
        ]

    def _content(self, commit, path):
        return self.host.git("show", f"{commit}:{path}") + "\n" if path in self._files(commit) else None

    async def _approve(self, parent, edits):
        with contextlib.suppress(Conflict):
            change = await self.site.approve(commit := self.host.commit(parent, edits))
            self.written[change.id] = commit, set(edits)
            self.deleted |= {path for path, text in edits.items() if text is None}

    async def edit(self):
        path = self.chance.choice([*self._files(main := self.host.main), f"a/new{len(self.written)}"])
        await self._approve(main, {path: f"{self.chance.random()}\n"})

    async def rename(self):
        path = self.chance.choice(self._files(main := self.host.main))
        await self._approve(main, {path: None, f"b/moved{len(self.written)}": self._content(main, path)})

    async def undo(self):
        """One of the last changes, on top of it if it is queued and on main if not."""
        if recent := list(self.written.items())[-4:]:
            id, (commit, paths) = self.chance.choice(recent)
            parent = commit if id in self.jobs.state.queue else self.host.main
            old = {path: self._content(f"{commit}^", path) for path in paths}
            if edits := {path: text for path, text in old.items() if text != self._content(parent, path)}:
                await self._approve(parent, edits)

    async def _ask(self, verb, **options):
        if queue := self.jobs.state.queue:
            id = self.chance.choice(queue)
            with contextlib.suppress(Conflict):
                await self.site.ask(lambda service: getattr(service, verb)(id, **options))

    async def withdraw(self):
        await self._ask("withdraw")

    async def promote(self):
        await self._ask("promote", urgent=False)

    async def push(self):
        await until(lambda: not self.jobs.state.landing)
        await self.jobs.push(self.host.commit(self.host.main, {"README": f"{self.chance.random()}\n"}))

    async def end_a_build(self):
        await until(lambda: not any(build.state == "waiting" for build in self.jobs.state.live()))
        if running := self.jobs.running:
            await self.jobs.end(self.chance.choice(running[:4]), passes=self.chance.random() < 0.7)
            await until(lambda: not self.jobs.state.landing)


# Set it to try other days, as in `FIRST_SEED=600 SEEDS=300`.
FIRST_SEED, SEEDS = int(os.environ.get("FIRST_SEED", 0)), int(os.environ.get("SEEDS", 9))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
async def test_every_diff_of_a_random_queue_shows_what_it_must(site, jobs, seed):
    site.configure("queue", policy=["classic", "wide", "scouted"][seed % 3])
    site.configure("repo", merge_method="squash" if seed % 9 > 5 else "merge")
    await site.elect()
    traffic = Traffic(site, jobs, seed)
    weights = {"edit": 4, "rename": 1, "undo": 3, "withdraw": 1, "promote": 1, "push": 0.5, "end_a_build": 10}
    for step in traffic.chance.choices(list(weights), list(weights.values()), k=70):
        await getattr(traffic, step)()

    # An undo whose parent had just failed holds that commit too, and so touches nothing.
    approvals = [each["approval"] for each in await site.events("approved")]
    dropped = {traffic.written[each["change"]][0] for each in await site.events("rejected")}
    empty = {
        each["id"] for each in approvals if dropped.intersection(each["covers"][1:]) and "needs" not in each
    }
    for build, diff in jobs.diffs.items():
        touched = {path for id in set(jobs.changes[build]) - empty for path in traffic.written[id][1]}
        # An edit follows its file to a new name.
        assert touched - (traffic.deleted - jobs.files[build]) <= diff, build
    chain = {each["build"] for each in await site.events("planned") if each["kind"] == "chain"}
    failed, landed = [], 0
    for event in await site.events():
        if event["type"] == "shard_ended" and event["result"]["outcome"] == "failed":
            failed += chain & {event["build"]}
        for step in event["landing"]["steps"] if event["type"] == "landing_intended" else ():
            landed += 1
            for build in (each for each in failed if jobs.changes[each][-1] in step["changes"]):
                lost = jobs.diffs[build] & jobs.files[step["build"]] - jobs.diffs[step["build"]]
                assert not lost, (build, step)
    assert failed and landed


@pytest.mark.parametrize("has_failed_so", [False, True])
async def test_a_control_of_every_file_shows_what_its_suspect_moves_only_once_that_has_failed_so(
    site, jobs, has_failed_so
):
    """Before that, main must pass without them. After it, their tests must run, since they may be down."""
    leader = (await site.elect()).leader
    change = await site.approve(site.host.commit(site.host.main, {"a/test": None, "g/test": FILES["a/test"]}))
    build, state = await jobs.of(change), jobs.state
    control = replace(build, id=0, kind="main", subject=change.id, purpose="control", also=(ALL_FILES,))
    tree, assembler = state.root.tree, leader._assembler
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(state.debts, change.id, Debt(spans=(ALL_FILES,) * has_failed_so))
        base = await assembler._base_for_job(control, tree)
    diff = run_git(assembler._mirror.git_dir, "diff", "--name-only", "--no-renames", base, tree).split()
    assert ("a/test" in diff, "b/test" in diff) == (has_failed_so, True)


@pytest.mark.parametrize("again", ["rebased", "rebased once it is archived", "retried once it is forgotten"])
async def test_a_later_version_shows_what_failed_until_one_lands(site, jobs, monkeypatch, request, again):
    monkeypatch.setattr("tollgate.core.gate.THRESHOLDS", replace(THRESHOLDS, remembered_failures=0))
    await site.elect()
    host = site.host
    commits = [host.commit(host.main, {path: "new"}) for path in ("a/test", "b/code")]
    ahead, change = [await site.approve(commit, title=commit) for commit in commits]
    await jobs.end(await jobs.of(change), passes=False)
    await site.ask(lambda service: service.withdraw(change.id))
    await jobs.end(await jobs.of(ahead), passes=True)
    await site.verdict(ahead.id)
    if "once" in again:
        request.getfixturevalue("eager_snapshots")
        await all_archived(site)
        assert not jobs.state.failed_with
    commit = host.commit(host.main, {"b/code": "new"}) if "rebased" in again else commits[1]
    later = await site.approve(commit, key="again", title=commits[1] if "rebased" in again else "another")
    build = await jobs.of(later)
    assert jobs.diffs[build.id] == {"a/test", "b/code"}
    await jobs.end(build, passes=True)
    await site.verdict(later.id)
    namesake = await site.approve(host.commit(host.main, {"b/code": "newer"}), title=later.title)
    assert jobs.diffs[(await jobs.of(namesake)).id] == {"b/code"}


def edit(site, path, text="new", on=None):
    return site.host.commit(on or site.host.main, {path: text}, message=f"Edit {path}")


async def land(site, jobs, change):
    await jobs.end(await jobs.of(change), passes=True)
    await site.verdict(change.id)


async def diff_of(jobs, change):
    return jobs.diffs[(await jobs.of(change)).id]


@pytest.fixture(params=["in the state", "archived"])
async def abandoned(site, jobs, request):
    """A change of b/code that has failed behind one of a/test, which has landed since."""
    await site.elect()
    ahead = await site.approve(edit(site, "a/test"))
    change = await site.approve(edit(site, "b/code"), ref="HEAD")
    await jobs.end(await jobs.of(change), passes=False)
    await site.ask(lambda service: service.withdraw(change.id))
    await land(site, jobs, ahead)
    if request.param == "archived":
        request.getfixturevalue("eager_snapshots")
        await all_archived(site)
    return change


async def test_a_namesake_that_shares_no_file_owes_nothing(site, jobs, abandoned):
    namesake = await site.approve(edit(site, "c/code"), title=abandoned.title, ref=abandoned.ref)
    assert await diff_of(jobs, namesake) == {"c/code"}


@pytest.mark.parametrize(("author", "owes"), [("", True), ("someone else", False)])
async def test_a_ref_names_only_its_own_authors_change(site, jobs, abandoned, author, owes):
    later = await site.approve(edit(site, "b/code"), title="Other", ref=abandoned.ref, author=author)
    assert ("a/test" in await diff_of(jobs, later)) == owes


async def test_a_version_that_is_rebased_under_a_child_shows_what_failed(site, jobs, abandoned):
    child = await site.approve(edit(site, "c/code", on=edit(site, "b/code")))
    assert await diff_of(jobs, child) == {"a/test", "b/code", "c/code"}


@pytest.mark.parametrize("path", ["b/test", "b/code"])
async def test_a_cut_down_version_does_not_repay_for_what_it_left_out(site, jobs, abandoned, path):
    names = {"title": abandoned.title, "ref": abandoned.ref}
    await land(site, jobs, await site.approve(edit(site, path, "harmless"), **names))
    assert "a/test" in await diff_of(jobs, await site.approve(edit(site, "b/code"), **names))


@pytest.mark.parametrize(
    ("landed", "later", "owes"),
    [
        pytest.param("harmless\n", "harmless\nnew\n", True, id="the same line is added"),
        pytest.param("b code\nharmless\n", "other\nharmless\n", True, id="the same line is removed"),
        pytest.param("harmless\n", "harmless\nother\n", False, id="other work"),
    ],
)
async def test_an_edit_that_has_not_landed_stays_owed(site, jobs, abandoned, landed, later, owes):
    await land(site, jobs, await site.approve(edit(site, "b/code", landed)))
    assert ("a/test" in await diff_of(jobs, await site.approve(edit(site, "b/code", later)))) == owes


@pytest.mark.parametrize("under_a_child", [False, True])
@pytest.mark.parametrize("fails", ["before the approval", "after it"])
async def test_a_later_version_shows_what_failed_though_the_old_one_was_queued(
    site, jobs, fails, under_a_child
):
    await site.elect()
    ahead, old = await site.approve(edit(site, "a/test")), await site.approve(edit(site, "b/code"))
    build = await jobs.of(old)
    if fails == "before the approval":
        await jobs.end(build, passes=False)
    amended = edit(site, "b/code", "amended")
    if under_a_child:
        later = await site.approve(edit(site, "c/code", on=amended), author="someone else")
    else:
        later = await site.approve(amended)
    await jobs.end(build, passes=False)
    # One push may fail the old one and land this one.
    assert jobs.state.debts[later.id].spans
    await site.ask(lambda service: service.withdraw(old.id))
    await site.ask(lambda service: service.withdraw(ahead.id))
    assert await diff_of(jobs, later) == {"a/test", "b/code", *["c/code"] * under_a_child}


async def test_a_parent_that_is_withdrawn_while_its_childs_debts_are_read_does_not_land(site, monkeypatch):
    await site.elect()
    site.farm.held = True
    parent, owed_by = await site.approve(edit(site, "b/code")), OwedRows.owed_by

    async def overtaken(*arguments):
        engine = site.current.leader.engine
        engine.request(Requests.withdraw, engine.state.changes[parent.id])
        return await owed_by(*arguments)

    monkeypatch.setattr(OwedRows, "owed_by", overtaken)
    child = await site.approve(edit(site, "c/code", on=parent.commit))
    site.farm.held = False
    assert (await site.verdict(child.id)).reason == "parent"


@pytest.mark.parametrize(
    ("top", "old_one"),
    [("reworded", each) for each in ("queued", "fails later", "withdrawn", "archived")]
    + [("dropped", each) for each in ("withdrawn", "archived")],
)
async def test_a_version_that_shares_only_a_lower_commit_shows_what_failed(site, jobs, request, top, old_one):
    await site.elect()
    ahead, low = await site.approve(edit(site, "a/test")), edit(site, "b/code")
    old = await site.approve(edit(site, "c/code", on=low))
    build = await jobs.of(old)
    if old_one != "fails later":
        await jobs.end(build, passes=False)
    if old_one in ("withdrawn", "archived"):
        await site.ask(lambda service: service.withdraw(old.id))
        await land(site, jobs, ahead)
    if old_one == "archived":
        request.getfixturevalue("eager_snapshots")
        await all_archived(site)
    later = await site.approve(low if top == "dropped" else edit(site, "d/code", on=low))
    if old.id in jobs.state.queue:
        await jobs.end(build, passes=False)
        await site.ask(lambda service: service.withdraw(old.id))
        await site.ask(lambda service: service.withdraw(ahead.id))
    assert "a/test" in await diff_of(jobs, later)


async def fail_and_withdraw(site, jobs, commit):
    await jobs.end(await jobs.of(change := await site.approve(commit)), passes=False)
    await site.ask(lambda service: service.withdraw(change.id))
    return change


async def archive(site, request):
    request.getfixturevalue("eager_snapshots")
    await all_archived(site)


@pytest.mark.parametrize("old_one", ["queued", "fails later", "withdrawn", "archived"])
@pytest.mark.parametrize("keeps_it", [False, True])
async def test_a_version_that_leaves_a_file_out_still_shows_it(site, jobs, request, old_one, keeps_it):
    await site.elect()
    old = await site.approve(site.host.commit(site.host.main, {"a/code": "new", "b/code": "new"}))
    build = await jobs.of(old)
    if old_one != "fails later":
        await jobs.end(build, passes=False)
    if old_one in ("withdrawn", "archived"):
        await site.ask(lambda service: service.withdraw(old.id))
    if old_one == "archived":
        await archive(site, request)
    edits = {"b/code": "new"} | ({"a/code": "new", "c/code": "new"} if keeps_it else {})
    later = await site.approve(site.host.commit(site.host.main, edits), title=old.title)
    if old.id in jobs.state.queue:
        await jobs.end(build, passes=False)
        # A version with all the files borrows none, so its verdict is as quick as any.
        assert bool(jobs.state.debts.get(later.id, Debt()).spans) != keeps_it
        await site.ask(lambda service: service.withdraw(old.id))
    else:
        assert bool((await jobs.of(later)).also) != keeps_it
    assert "a/code" in await diff_of(jobs, later)
    await land(site, jobs, later)
    namesake = await site.approve(edit(site, "b/code", "newer"), title=old.title)
    assert await diff_of(jobs, namesake) == {"b/code"}


async def test_so_does_a_commit_on_top_that_undoes_the_edit_of_that_file(site, jobs):
    await site.elect()
    both = site.host.commit(site.host.main, {"a/code": "new", "b/code": "new"})
    await fail_and_withdraw(site, jobs, both)
    undo = await site.approve(edit(site, "a/code", FILES["a/code"], on=both))
    assert await diff_of(jobs, undo) == {"a/code", "b/code"}


async def test_so_does_the_squash_of_such_a_commit_that_has_failed_too(site, jobs):
    await site.elect()
    both = site.host.commit(site.host.main, {"a/code": "new", "b/code": "new"})
    await fail_and_withdraw(site, jobs, both)
    await fail_and_withdraw(site, jobs, edit(site, "a/code", FILES["a/code"], on=both))
    squash = site.host.commit(site.host.main, {"b/code": "new"}, message="Other")
    assert "a/code" in await diff_of(jobs, await site.approve(squash, title="Other"))


async def test_a_restore_keeps_the_patch_of_a_change_that_failed_since_the_backup(site, jobs):
    await site.elect()
    await take_backup(site)
    await site.elect()
    ahead = await site.approve(edit(site, "a/test"))
    await fail_and_withdraw(site, jobs, edit(site, "b/code"))
    await land(site, jobs, ahead)
    await go_back_to_backup(site)
    same_edit = site.host.commit(site.host.main, {"b/code": "new"}, message="Other")
    assert "a/test" in await diff_of(jobs, await site.approve(same_edit, title="Other"))


async def test_so_does_a_version_that_has_all_the_sampled_paths_of_a_large_change(site, jobs):
    await site.elect()
    edits = {f"b/{number:03}": "new" for number in range(MOST_PATHS + 1)}
    old = await fail_and_withdraw(site, jobs, site.host.commit(site.host.main, edits))
    later = site.host.commit(site.host.main, dict.fromkeys(jobs.state.changes[old.id].paths, "new"))
    assert (await jobs.of(await site.approve(later, title=old.title))).also


@pytest.mark.parametrize("archived", ["neither", "the first", "each in turn", "both at once"])
async def test_a_lower_commit_owes_what_each_change_on_top_of_it_failed(site, jobs, request, archived):
    """The second has failed with more than the first, and ends before it."""
    await site.elect()
    low = edit(site, "b/code")
    first = await site.approve(edit(site, "c/code", on=low))
    neighbour = await site.approve(edit(site, "a/test"))
    second = await site.approve(edit(site, "d/code", on=low))
    for change in (second, first):
        await jobs.end(await jobs.of(change), passes=False)
    await site.ask(lambda service: service.withdraw(second.id))
    if archived in ("the first", "each in turn"):
        request.getfixturevalue("eager_snapshots")
        await until(lambda: second.id not in jobs.state.changes)
    for change in (first, neighbour):
        await site.ask(lambda service, id=change.id: service.withdraw(id))
    if archived in ("each in turn", "both at once"):
        await archive(site, request)
    assert "a/test" in await diff_of(jobs, await site.approve(low))


async def test_the_oldest_commit_of_a_long_branch_owes_what_the_branch_failed(site, jobs):
    await site.elect()
    top = low = edit(site, "b/code")
    for number in range(MOST_COMMITS + 1):
        top = edit(site, "c/code", str(number), on=top)
    ahead = await site.approve(edit(site, "a/test"))
    await fail_and_withdraw(site, jobs, top)
    await land(site, jobs, ahead)
    assert "a/test" in await diff_of(jobs, await site.approve(low))


@pytest.mark.parametrize("shares", ["a lower commit", "the title", "the patch"])
async def test_a_later_version_that_a_restore_brings_back_shows_what_failed(site, jobs, request, shares):
    await site.elect()
    ahead, low = await site.approve(edit(site, "a/test")), edit(site, "b/code")
    old = await fail_and_withdraw(site, jobs, edit(site, "c/code", on=low))
    await land(site, jobs, ahead)
    await archive(site, request)
    await take_backup(site)
    await site.elect()
    edits = {"b/code": "new", "c/code": "new" if shares == "the patch" else "amended"}
    commit = low if shares == "a lower commit" else site.host.commit(site.host.main, edits)
    later = await site.approve(commit, title=old.title if shares == "the title" else "Other")
    before = await jobs.of(later)
    await go_back_to_backup(site)
    assert "a/test" in jobs.diffs[(await jobs.of(later, after=before.id)).id]


async def test_a_failed_change_still_owes_under_a_new_commit_title_and_ref(site, jobs, abandoned):
    same_edit = site.host.commit(site.host.main, {"b/code": "new"}, message="Other")
    copy = await site.approve(same_edit, title="Other", ref="other")
    assert await diff_of(jobs, copy) == {"a/test", "b/code"}


async def test_a_row_that_holds_only_spans_is_still_owed(site, jobs):
    leader = (await site.elect()).leader
    spans, commit = [Span(site.host.main, edit(site, "a/test"))], edit(site, "b/code")
    await leader._notes._store.put(
        leader._notes._term, {hashed_row("owed", f"commit {commit}"): msgspec.json.encode(spans)}
    )
    assert await diff_of(jobs, await site.approve(commit)) == {"a/test", "b/code"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a landing repays for all but the known edits")
async def test_the_rest_of_a_cut_down_version_stays_owed_if_it_is_written_anew(site, jobs, abandoned):
    await land(site, jobs, await site.approve(edit(site, "b/code", "b code\nharmless\n")))
    rest = await site.approve(edit(site, "b/code", "b code\nharmless\nnew, in other words\n"))
    assert "a/test" in await diff_of(jobs, rest)


UNKNOWN_AGAIN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a sample is kept")


@pytest.mark.parametrize("above", [1, pytest.param(MOST_COMMITS, marks=UNKNOWN_AGAIN)])
async def test_a_middle_commit_still_owes_once_the_oldest_has_landed(site, jobs, request, above):
    await site.elect()
    top = middle = edit(site, "b/code", on=(oldest := edit(site, "d/code")))
    for number in range(above):
        top = edit(site, "c/code", str(number), on=top)
    ahead = await site.approve(edit(site, "a/test"))
    await fail_and_withdraw(site, jobs, top)
    await land(site, jobs, ahead)
    await land(site, jobs, await site.approve(oldest, author="someone else"))
    await archive(site, request)
    assert "a/test" in await diff_of(jobs, await site.approve(middle, title="Other"))


@pytest.mark.parametrize("kept", [0, pytest.param(10, marks=UNKNOWN_AGAIN)])
async def test_a_failure_that_a_restore_brings_back_is_known_by_any_of_its_files(site, jobs, kept):
    await site.elect()
    await take_backup(site)
    await site.elect()
    paths = [f"b/{number:02}" for number in range(20)]
    ahead = await site.approve(edit(site, "a/test"))
    old = await fail_and_withdraw(site, jobs, site.host.commit(site.host.main, dict.fromkeys(paths, "new")))
    await land(site, jobs, ahead)
    await go_back_to_backup(site)
    later = await site.approve(edit(site, paths[kept], "amended"), title=old.title)
    assert "a/test" in await diff_of(jobs, later)
