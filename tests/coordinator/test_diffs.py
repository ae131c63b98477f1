"""What a job's diff shows, on real git: all that its changes touch, and all that one of them failed with."""

import contextlib
import random

import pytest

from tests.coordinator.backups import go_back_to_backup, take_backup
from tests.coordinator.rig import FakePool, until
from tests.git.rig import run_git
from tollgate.base.errors import Conflict
from tollgate.core.model import Build, Probe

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see the README")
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


# It meets a known issue only when an approval races a landing, so it can't be a strict expected failure.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a known issue: see the README")
@pytest.mark.parametrize(("seed", "policy"), list(enumerate(["classic", "wide", "scouted"] * 2)))
async def test_every_diff_of_a_random_queue_shows_what_it_must(site, jobs, seed, policy):
    site.configure("queue", policy=policy)
    await site.elect()
    traffic = Traffic(site, jobs, seed)
    weights = {"edit": 4, "rename": 1, "undo": 3, "withdraw": 1, "promote": 1, "push": 0.5, "end_a_build": 10}
    for step in traffic.chance.choices(list(weights), list(weights.values()), k=70):
        await getattr(traffic, step)()

    # An undo whose parent had just ended holds that commit too, and so touches nothing.
    approvals = [each["approval"] for each in await site.events("approved")]
    empty = {each["id"] for each in approvals if len(each["covers"]) > 1 and not each.get("needs")}
    # Probes for a partner decide nothing, and have an expected failure of their own.
    probes = {each["build"] for each in await site.events("planned") if each["purpose"] == "partner"}
    for build, diff in (each for each in jobs.diffs.items() if each[0] not in probes):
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
                shown = jobs.diffs[step["build"]]
                # A neighbour stands in for a file only while the tree lacks that.
                stood_in = {path[0] for path in shown - jobs.files[build]}
                assert {
                    path[0] for path in jobs.diffs[build] & jobs.files[step["build"]] - shown
                } <= stood_in, build
    assert failed and landed
