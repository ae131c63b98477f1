"""Tangled histories under real leaders. Every candidate's merge is compared with plain git's."""

import contextlib
import os
import random
import re
import subprocess
import tempfile
from collections import defaultdict

import pytest
from msgspec.structs import replace

from tests.coordinator.rig import Site, until
from tests.git.rig import LINES, run_git
from tollgate.base.config import Job
from tollgate.base.errors import Conflict
from tollgate.coordinator.merging import assembler
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.core.proof import controls
from tollgate.core.selection import diffs
from tollgate.git.mirror import maintenance
from tollgate.packs.publish.publisher import Publisher

APPROVALS = 24


def by_git(git_dir, onto: str, commits: list[str], *, squashes: bool = True) -> str | None:
    """Each squash is given its approved commit as a second parent."""
    log = run_git(git_dir, "log", "--no-merges", "--format=%H %P %(trailers:key=Tollgate-Change)", onto)
    found = [words for words in map(str.split, log.splitlines()) if squashes and len(words) > 2]
    tree = None
    with tempfile.NamedTemporaryFile("w") as grafts:
        grafts.writelines(f"{words[0]} {words[1]} {words[4]}\n" for words in found)
        grafts.flush()
        for commit in commits:
            command = ["git", "-C", git_dir, "merge-tree", onto, commit]
            done = subprocess.run(
                command, capture_output=True, env=os.environ | {"GIT_GRAFT_FILE": grafts.name}
            )
            assert done.returncode in (0, 1), done.stderr
            if done.returncode:
                return None
            tree = done.stdout.decode().strip()
            onto = run_git(git_dir, "commit-tree", "-mm", "-p", onto, "-p", commit, tree)
    return tree


def has_blind_merge(git_dir, main: str, commit: str) -> bool:
    """Whether it has a merge that would have come out otherwise, had git known of the squashes."""
    for line in run_git(git_dir, "rev-list", "--merges", "--parents", commit, "--not", main).splitlines():
        merge, own, merged = line.split()
        if by_git(git_dir, merged, [own]) != run_git(git_dir, "rev-parse", f"{merge}^{{tree}}"):
            return True
    return False


def lineage(state, candidate) -> list[str]:
    """The commits that it adds to main, last first."""
    return [state.changes[each.change].commit for each in state.lineage(candidate, state.root.depth)]


@pytest.fixture
def compared(monkeypatch):
    """For each merge of a candidate that could land: its tree, and git's."""
    pairs, merge, set_main = [], Assembler._merge, Assembler.set_main
    foreseen, plan, note = {}, Assembler._plan, Assembler._note
    # By change: the commits that main has held while it was queued.
    landed = defaultdict(set)

    def noting(self, main):
        held = run_git(self._mirror.git_dir, "rev-list", main.history).split()
        for id in self._state.queue:
            landed[id].update(held)
        set_main(self, main)

    def expect(self, candidate):
        state, commits = self._state, lineage(self._state, candidate)
        change, git_dir, main = state.changes[candidate.change], self._mirror.git_dir, self.main
        brought = run_git(git_dir, "rev-list", commits[0], "--not", main.history, *commits[1:]).split()
        is_approved = (set(change.covers) - landed[change.id]).issuperset(brought)
        return by_git(git_dir, main.commit, commits[::-1]) if is_approved else None

    async def planning(self, onto, candidate):
        if candidate.void or candidate.broken or not self.main:
            return await plan(self, onto, candidate)
        expected = expect(self, candidate)
        if planned := await plan(self, onto, candidate):
            foreseen[planned.future] = expected
        return planned

    def noting_merge(self, candidate, merged, *more, **options):
        if merged in foreseen:
            pairs.append((merged.tree, foreseen.pop(merged)))
        note(self, candidate, merged, *more, **options)

    async def comparing(self, onto, candidate):
        if candidate.void or candidate.broken or not self.main:
            return await merge(self, onto, candidate)
        commits, git_dir, main = (
            [self._state.changes[candidate.change].commit],
            self._mirror.git_dir,
            self.main,
        )
        expected, in_order = expect(self, candidate), lineage(self._state, candidate)[::-1]
        merged = await merge(self, onto, candidate)
        if lost := re.match(r"commit (\w+) was squashed .* would drop some of the edits", candidate.note):
            # Then main must have lost that commit's squash, and git must merge otherwise right after it.
            in_turn = by_git(git_dir, main.commit, [*in_order[:-1], lost[1], in_order[-1]])
            is_lost = lost[1] not in run_git(git_dir, "rev-list", main.history)
            expected = None if is_lost and in_turn != expected else expected
        is_blind = "may have undone" in candidate.note and has_blind_merge(git_dir, main.commit, commits[0])
        if is_blind or "have been undone" in candidate.note:
            # Then a clone, which knows nothing of squashes, must merge it differently.
            ahead = run_git(git_dir, "commit-tree", "-mm", "-p", main.commit, onto.tree)
            plain = by_git(git_dir, ahead, commits[:1], squashes=False)
            expected = None if plain != expected else expected
        pairs.append((merged and merged.tree, expected))
        return merged

    monkeypatch.setattr(Assembler, "_merge", comparing)
    monkeypatch.setattr(Assembler, "_plan", planning)
    monkeypatch.setattr(Assembler, "_note", noting_merge)
    monkeypatch.setattr(Assembler, "set_main", noting)
    return pairs


def toggle(site: Site, chance: random.Random, parent: str, name: str) -> str:
    """Often undoes its parent's edit, which a merge from too old a base would lose."""
    host, files = site.host, {f"src/{name}": name}
    changed = host.git("diff-tree", "-r", "--name-only", "--no-commit-id", parent).split()
    undoable = [path for path in changed if path.startswith("src/c")]
    if undoable and chance.random() < 0.6:
        files[undoable[0]] = None
    if chance.random() < 0.4:
        lines = host.git("show", f"{parent}:src/lines.txt").splitlines()
        line = chance.randrange(0, len(lines), 3)
        lines[line] = chance.choice((name, LINES.splitlines()[line]))
        files["src/lines.txt"] = "\n".join([*lines, ""])
    if chance.random() < 0.05:
        files[f"broken-{name}"] = name
    return host.commit(parent, files)


@pytest.mark.usefixtures("eager_snapshots")
@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("seed", range(2))
async def test_every_merge_is_gits_with_shared_commits_rewinds_and_sweeps(
    site, compared, monkeypatch, method, seed
):
    monkeypatch.setattr(maintenance, "TIDY_SECONDS", 0.5)
    monkeypatch.setattr(maintenance, "MOST_WORK_BYTES", -1)
    monkeypatch.setattr(maintenance.Maintenance, "_work_bytes", lambda self: 0 if self._sweep_before else 1)
    monkeypatch.setattr(assembler, "FEW_MERGES", 1)
    chance, host = random.Random(f"{seed} {method}"), site.host
    site.configure("queue", policy="scouted")
    site.configure("repo", merge_method=method)
    site.farm.lingers = lambda: chance.random() < 0.95
    await site.elect()
    commits, changes = [host.first], []
    for number in range(APPROVALS):
        commit = chance.choice((host.first, host.main, *commits[-4:]))
        for part in range(chance.choice((1, 2))):
            commits.append(commit := toggle(site, chance, commit, f"c{number}-{part}"))
        if chance.random() < 0.1 and (tree := by_git(host.path, commit, [host.main], squashes=False)):
            commit = host.git("commit-tree", "-mm", "-p", commit, "-p", host.main, tree)
            host.git("update-ref", f"refs/heads/merge-{number}", commit)
        with contextlib.suppress(Conflict):
            changes.append(await site.approve(commit))
            id, luck = chance.choice(changes[-3:]).id, chance.random()
            if luck < 0.1:
                await site.ask(lambda service, id=id: service.withdraw(id))
            elif luck < 0.2:
                await site.ask(lambda service, id=id: service.promote(id, urgent=False))
            elif luck < 0.3:
                await site.current.kill()
                await site.elect()
            elif luck < 0.4:
                # A landing may hold main's lock.
                with contextlib.suppress(AssertionError):
                    host.set_main(chance.choice(host.git("rev-list", "--first-parent", "-3", "main").split()))
    for change in changes:
        await site.verdict(change.id)
    assert len(compared) > APPROVALS / 2
    assert [pair for pair in compared if pair[0] != pair[1]] == []
    assert not await site.events("voided")
    assert "lost" not in {event["state"] for event in await site.events("build_ended")}


async def test_a_change_that_undoes_part_of_a_lost_squash_is_refused_only_since_git_would_keep_that(
    site, compared
):
    site.configure("repo", merge_method="squash")
    host, state = site.host, (await site.elect()).leader.engine.state
    await site.verdict((await site.approve(parent := host.change("draft"))).id)
    host.set_main(host.first)
    await until(lambda: state.main == host.first)
    await site.ask(lambda service: service.pause("until it is queued"))
    site.farm.held = True
    child = await site.approve(host.commit(parent, {"src/draft.txt": None, "src/B.txt": "B"}))
    host.set_main(host.commit(host.first, {"src/draft.txt": "draft\n"}))
    await until(lambda: state.main == host.main)
    site.farm.held = False
    await site.ask(lambda service: service.resume())
    assert "would drop some of the edits" in (await site.verdict(child.id)).verdict
    assert compared[-1] == (None, None) and all(own == gits for own, gits in compared)


async def test_a_change_undoes_a_commit_that_it_shares_with_one_ahead(site, compared):
    await site.elect()
    site.farm.held, shared = True, site.host.change("draft")
    await site.approve(site.host.change("A", shared))
    await site.approve(site.host.commit(shared, {"src/draft.txt": None}))
    await until(lambda: len(compared) == 2)
    site.farm.held = False
    await site.check()
    assert site.host.git("ls-tree", "--name-only", "main:src").split() == ["A.txt", "lines.txt"]


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_or_one_that_was_forced_off_main_and_that_one_ahead_brings_back(site, method):
    site.configure("repo", merge_method=method)
    host = site.host
    host.set_main(draft := host.change("draft"))
    state = (await site.elect()).leader.engine.state
    await site.ask(lambda service: service.pause("until both are queued"))
    undoing = await site.approve(host.commit(draft, {"src/draft.txt": None, "src/B.txt": "B"}))
    host.set_main(host.first)
    await until(lambda: state.main == host.first)
    bringing = await site.approve(host.change("A", draft))
    await site.ask(lambda service: service.promote(bringing.id, urgent=False))
    await site.ask(lambda service: service.resume())
    assert (await site.verdict(undoing.id)).state == "merged"
    assert host.git("ls-tree", "--name-only", "main:src").split() == ["A.txt", "B.txt", "lines.txt"]


async def test_scouts_on_one_base_share_its_merges_and_a_batch_of_controls_shares_a_pack(site, monkeypatch):
    site.config = replace(site.config, jobs=(Job(command="test", selects_tests=True),))
    site.configure("queue", window_floor=1, window_start=1, window_ceiling=1)
    host, paths = site.host, [f"c{number}" for number in range(14)]
    host.set_main(host.commit(host.first, dict.fromkeys(paths, "old")))
    leader, site.farm.held = (await site.elect()).leader, True
    ids = [(await site.approve(host.commit(host.main, {path: "new"}))).id for path in paths]
    engine, state = leader.engine, leader.engine.state

    def scout(gate, _, id):
        tip = state.root
        for each in (*ids[:8], id):
            tip = gate.planner.extend(tip, state.changes[each])
        return gate.planner.start(tip, "scout", 1, "")

    builds = []
    for id in ids[8:]:
        builds.append(engine.submit(scout, id))
        await until(lambda: builds[-1].state == "running")
    # The base is merged for the first scout, and again once a second one branches from it.
    assert leader._assembler.merges <= len(ids) + 8

    packs, frame = [], Publisher._frame
    monkeypatch.setattr(Publisher, "_frame", lambda *arguments: packs.append(None) or frame(*arguments))

    def control(gate, _, id):
        planned = gate._ledger.planned(state.root, "main", 1, "", diffs.main_as_base(state))
        return gate._ledger.begin(replace(planned, purpose="control", subject=id))

    monkeypatch.setattr(controls, "is_needed", lambda *_: True)
    builds = [engine.submit(control, id) for id in ids[8:]]
    await until(lambda: all(build.state == "running" for build in builds))
    assert 0 < len(packs) <= 2
