"""A base that is derived from its neighbours' is the one that would be made from scratch."""

import os
import random
from types import SimpleNamespace

import pytest

from tests.git.rig import Host, open_leaders, run_git
from tollgate.coordinator.merging import job_bases
from tollgate.coordinator.merging.job_bases import JobBases
from tollgate.core.model import Build, Candidate
from tollgate.core.state import State
from tollgate.git.merge import hidden, selection
from tollgate.git.merge.folders import Folders
from tollgate.git.merge.merger import Merged
from tollgate.git.merge.moves import Moves
from tollgate.git.mirror import maintenance
from tollgate.git.mirror.mirror import Main
from tollgate.git.trees import ABSENT, Entry

# So few that edits repeat and undo each other all the time, and files take the names of folders.
PATHS = [b"top", b"a", b"a/one", b"a/two", b"b/one", b"b/deep", b"b/deep/one", b"c/one"]
TEXTS = [b"".join(b"%d %d\n" % (kind // 2, line) for line in range(9)) + b"%d\n" % kind for kind in range(4)]
FIRST_SEED, SEEDS = int(os.environ.get("FIRST_SEED", 0)), int(os.environ.get("SEEDS", 6))


class Queue:
    """Real commits and merges, in a state that is written by hand."""

    def __init__(self, leader, main):
        self.mirror, self.merger, self.objects = leader.mirror, leader.merger, leader.mirror.objects
        self.main, self.state = main, State(main=main.commit, root_id=1)
        self.state.candidates[1] = Candidate(id=1, parent=None, change=None, depth=0)
        self.merged, self.saved = {1: self.merger.start_from(main.commit)}, {}
        # By depth.
        self.mains = {0: main.commit}
        self.bases = JobBases(self.state, self.mirror, self.merger, self.saved.get)

    def folders(self, commit):
        return Folders(self.objects, bytes.fromhex(self.objects.tree_of(commit)))

    def file(self, text):
        return Entry(0o100000, self.objects.write_blob(text))

    async def approve(self, parent, edits):
        id, tree = len(self.state.changes) + 1, self.folders(parent)
        for path, entry in edits.items():
            tree = Folders(self.objects, bytes.fromhex(await tree.write_edited({path: entry})))
        commit = self.objects.write_commit(tree.id.hex(), [parent], f"Change {id}", at=id)
        self.state.changes[id] = SimpleNamespace(id=id, commit=commit, state="queued", times_reached=0)
        self.state.queue.append(id)
        return id

    async def extend(self, parent, change):
        if child := self.state.child(parent, change):
            return child
        commit = self.state.changes[change].commit
        if not isinstance(merged := await self.merger.merge(self.merged[parent.id], commit), Merged):
            return parent
        id = parent.children[change] = len(self.merged) + 1
        self.merged[id] = merged
        self.state.candidates[id] = Candidate(id=id, parent=parent.id, change=change, depth=parent.depth + 1)
        return self.state.candidates[id]

    async def land(self, tip):
        state, tree, before = self.state, self.merged[tip.id].tree, self.main.commit
        landed = [state.changes[each.change] for each in state.lineage(tip, state.root.depth)]
        commit = self.objects.write_commit(tree, [before, *(each.commit for each in landed)], "A landing")
        kept = {each.id for each in state.subtree(tip)}
        for each in state.candidates.values():
            each.void = "" if each.id in kept else "gone"
        for change in landed:
            change.state = "merged"
            state.queue.remove(change.id)
        for change in map(state.changes.get, state.queue):
            forks = {await self.merger.fork_of(change.commit, main) for main in (before, commit)}
            change.times_reached += len(forks) - 1
        self.main, self.mains[tip.depth] = Main(commit, tree, commit), commit
        state.main, state.root_id = commit, tip.id

    async def derived(self, tip, kind, base_depth):
        id, base = len(self.state.builds) + 1, self.mains[base_depth]
        known = {"candidate": tip.id, "change": tip.change, "base": base, "base_depth": base_depth}
        build = self.state.builds[id] = Build(id=id, kind=kind, job="", shards=1, planned_at=1, **known)
        # It remembers where a file went in another tree, which may not be git's guess for this one.
        self.bases._moves = Moves(self.mirror)
        return build, await self.bases.base_of(build, self.merged[tip.id].tree, self.main)

    async def all_work(self, build):
        state, objects, work = self.state, self.objects, []
        is_on_main = build.kind == "chain" and not state.candidates[build.candidate].void
        for depth, commit in reversed(self.mains.items()):
            if is_on_main and depth > build.base_depth:
                touched = await selection.touched_between(objects, objects.parents_of(commit)[0], commit)
                work.append(touched._replace(landed_as=commit))
        for change in map(state.changes.get, state.members(build)):
            if change.state == "queued" or not is_on_main:
                main = state.main if change.state == "queued" else build.base
                fork = await self.merger.fork_of(change.commit, main)
                work.append(await selection.touched_between(objects, fork, change.commit))
        return work


@pytest.fixture
async def queue(tmp_path):
    async with open_leaders(tmp_path, Host(tmp_path / "origin.git")) as leaders:
        leader = await leaders.next()
        yield Queue(leader, await leader.origin.read_main())


async def approve_anything(queue, dice):
    stacked = [queue.state.changes[id].commit for id in queue.state.queue[-2:]]
    tree = queue.folders(parent := dice.choice([*stacked, *[*queue.mains.values()][-2:]]))
    first, second = dice.sample(PATHS, 2)
    edits = {path: dice.choice([ABSENT, *map(queue.file, TEXTS)]) for path in (first, second)}
    if (luck := dice.random()) < 0.2:
        edits = {first: ABSENT, second: tree.entry(first)}
    elif luck < 0.45 and (before := queue.objects.parents_of(parent)):
        undone = await selection.touched_between(queue.objects, before[0], parent)
        edits = {path: each.old for path, each in undone.files.items()}
    elif luck < 0.8:
        del edits[second]
    await queue.approve(parent, edits)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEEDS))
async def test_in_a_random_queue(queue, seed, monkeypatch):
    if seed % 2:
        for limit in ("TIDIED_EVERY_BUILDS", "REMEMBERED_FOR_VIEWS", "KEPT_VIEWS", "REMEMBERED_EDITS"):
            monkeypatch.setattr(job_bases, limit, 3)
        monkeypatch.setattr(hidden, "REMEMBERED_MAINS", 2)
    dice, state, objects, made = random.Random(seed), queue.state, queue.objects, 0
    for _ in range(100):
        if len(state.queue) < 14:
            await approve_anything(queue, dice)
        tip = state.root
        for id in state.queue[: dice.randint(0, 20)]:
            tip = await queue.extend(tip, id) if dice.random() < 0.97 else tip
        if dice.random() < 0.15:
            tip = dice.choice([*state.candidates.values()][-20:])
        below = {0, *(each.depth for each in state.lineage(tip, 0) if each in state.lineage(state.root, 0))}
        base_depth = dice.choice(sorted(below & queue.mains.keys())[-3:])

        build, derived = await queue.derived(tip, dice.choice(["chain", "chain", "scout"]), base_depth)

        tree, work = queue.merged[tip.id].tree, await queue.all_work(build)
        scratch = await selection.write_showing(objects, Moves(queue.mirror), build.base, tree, work, [], 1)
        assert objects.tree_of(derived) == objects.tree_of(scratch)
        shown = run_git(queue.mirror.git_dir, "diff", "--name-only", "--no-renames", derived, tree).split()
        files = {path for path, _ in Folders(objects, b"").files_in(b"", bytes.fromhex(tree))}
        assert {path.decode() for each in work for path in each.files if path in files} <= set(shown)
        made += derived != build.base
        if dice.random() < 0.6:
            queue.saved[tip.id] = tree
        if not tip.void and 0 < tip.depth - state.root.depth < 4 and len(state.queue) > 8:
            await queue.land(tip)
        elif dice.random() < 0.2 and len(state.queue) > 8:
            withdrawn = state.changes[state.queue.pop(0)]
            withdrawn.state = "withdrawn"
            for holder in [each for each in state.candidates.values() if each.change == withdrawn.id]:
                for each in [*state.subtree(holder)]:
                    each.void = "gone"
    assert made and len(queue.mains) > 1


async def test_a_deep_build_reads_no_more_than_a_shallow_one_even_after_a_landing(queue, monkeypatch):
    first, chain, reads, read_tree = queue.main.commit, [queue.state.root], [], queue.objects.read_tree
    monkeypatch.setattr(queue.objects, "read_tree", lambda id: reads.append(id) or read_tree(id))

    async def reads_for_one_more():
        change = await queue.approve(first, {b"%d/file" % len(chain): queue.file(b"")})
        chain.append(tip := await queue.extend(chain[-1], change))
        queue.saved[tip.id] = queue.merged[tip.id].tree
        reads.clear()
        await queue.derived(tip, "chain", queue.state.root.depth)
        return len(reads)

    counts = [await reads_for_one_more() for _ in range(40)]
    assert counts[-1] == counts[1]
    await queue.land(chain[1])
    assert await reads_for_one_more() <= 2 * counts[1]


async def test_a_base_that_has_been_swept_is_written_again(queue, monkeypatch):
    edit = await queue.approve(queue.main.commit, {b"a/new": queue.file(b"")})
    undo = await queue.approve(queue.state.changes[edit].commit, {b"a/new": ABSENT})
    tip = await queue.extend(await queue.extend(queue.state.root, edit), undo)
    _, first = await queue.derived(tip, "chain", 0)
    queue.bases._made.clear()
    monkeypatch.setattr(maintenance.Maintenance, "_work_bytes", lambda _: 2 * maintenance.MOST_WORK_BYTES)
    for _ in ("announced", "done"):
        await queue.mirror.maintenance.tidy()
    assert not queue.mirror.has(first)
    assert queue.mirror.has((await queue.derived(tip, "chain", 0))[1])
