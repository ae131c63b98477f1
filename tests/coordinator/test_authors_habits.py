"""Seeded play with what authors do to their branches, under both methods and across a switch.

The oracle is plain git in the origin, and shares nothing with the gate or the audit. To play more seeds:
`HABITS_SEEDS=100 pytest tests/coordinator/test_authors_habits.py`.
"""

import os
import random
import subprocess
from collections import Counter

import pytest

from tests.coordinator.rig import Site
from tests.git.rig import LINES
from tollgate.base.errors import Conflict
from tollgate.coordinator.service.commands import THE_GATE

SEEDS = int(os.environ.get("HABITS_SEEDS", "4"))
ROUNDS = 16
SHARED = "src/lines.txt"


class Authors:
    def __init__(self, site: Site, chance: random.Random) -> None:
        self.site, self.host, self.chance = site, site.host, chance
        self.branches, self.merged = [self.host.first] * 3, list[int]()
        self.edits, self.seen = 0, Counter[str]()
        self.grafts = site.folder / "grafts"
        self.grafts.touch()

    def git(self, *arguments: str, **variables: str) -> subprocess.CompletedProcess[str]:
        command = ["git", "-C", self.host.path, "-c", "user.name=A", "-c", "user.email=a@x", *arguments]
        return subprocess.run(command, capture_output=True, text=True, env=os.environ | variables)

    def holds(self, tip: str, commit: str) -> bool:
        return not self.git("merge-base", "--is-ancestor", commit, tip).returncode

    def merge(self, ours: str, theirs: str, **variables: str) -> tuple[str, list[str]]:
        tree, *conflicts = self.git(
            "merge-tree", "--name-only", "--no-messages", ours, theirs, **variables
        ).stdout.split()
        return tree, conflicts

    def files(self, commit: str) -> dict[str, str]:
        return {line[53:]: line[12:52] for line in self.host.git("ls-tree", "-r", commit).splitlines()}

    def write(self, tree: str, *parents: str) -> str:
        """One clock in four is wrong, by up to decades."""
        self.edits += 1
        date = 1_700_000_000 + self.chance.choice((0, 0, 0, self.chance.randint(-(10**9), 10**9)))
        links = (f"-p{parent}" for parent in parents)
        made = self.git("commit-tree", f"-m{self.edits}", *links, tree, GIT_COMMITTER_DATE=f"{date} +0000")
        self.host.git("update-ref", f"refs/heads/work-{self.edits}", commit := made.stdout.strip())
        return commit

    def edited(self, commit: str) -> str:
        """A tree with a file added, rewritten or deleted, or a shared line changed or put back."""
        chance, word = self.chance, f"edit {self.edits} "
        own = [path for path in self.files(commit) if path.startswith("f")]
        if (luck := chance.random()) < 0.4:
            lines, line = self.host.git("show", f"{commit}:{SHARED}").splitlines(), chance.randrange(0, 20, 5)
            lines[line] = chance.choice((word, word, LINES.splitlines()[line]))
            files = {SHARED: "\n".join([*lines, ""])}
        elif luck < 0.65 and own:
            files = {chance.choice(own): chance.choice((word * 9, None))}
        else:
            files = {f"f{self.edits}": word * 9}
        return self.host.tree(self.host.commit(commit, files))

    def with_main(self, commit: str) -> str:
        if self.holds(commit, main := self.host.main):
            return commit
        tree, conflicts = self.merge(commit, main)
        if conflicts:
            side = self.files(self.chance.choice((commit, main)))
            chosen = "".join(f"M 100644 {side[p]} {p}\n" if p in side else f"D {p}\n" for p in conflicts)
            tree = self.host.tree(self.host.commit(self.write(tree, commit), {}, extra=chosen))
        return self.write(tree, commit, main)

    def work(self) -> str:
        chance, place = self.chance, self.chance.randrange(len(self.branches))
        tip = self.branches[place]
        habit = chance.choice(("go on", "go on", "merge main", "merge main", "stack", "amend", "begin"))
        if habit == "merge main":
            tip = self.with_main(tip)
        elif habit == "stack":
            tip = chance.choice(self.branches)
        elif habit == "begin":
            tip = self.host.main
        parents = self.host.git("rev-parse", f"{tip}^@").split() if habit == "amend" else []
        self.branches[place] = self.write(self.edited(tip), *(parents or [tip]))
        return self.branches[place]

    async def play(self) -> None:
        site, chance, before, ids = self.site, self.chance, self.host.main, []
        if (luck := chance.random()) < 0.2:
            pushed = self.write(self.edited(before), before)
            self.host.set_main(pushed if luck < 0.1 else self.pulled(before))
            before = self.host.main
        site.farm.held = True
        if self.merged and chance.random() < 0.3:
            id = chance.choice(self.merged[-3:])
            await site.current.leader._lander.confirm_main()
            await self.ask(ids, site.ask(lambda service: service.revert(id, THE_GATE)))
        for _ in range(chance.choice((1, 1, 2, 3))):
            commit = self.work()
            if await self.ask(ids, site.approve(commit)):
                assert not self.holds(commit, before), "a commit that contains main was refused"
                tree, conflicts = self.as_if_merged(before, commit)
                assert conflicts or self.merge(before, commit) != (tree, [])
        site.farm.held = False
        endings = [await site.verdict(id) for id in ids]
        for change in endings:
            before = self.judge(change, before, is_first=change is endings[0])
        assert self.host.main == before

    def pulled(self, main: str) -> str:
        """Someone pushes after a `git pull`, which makes main the second parent."""
        own = self.write(self.host.tree(self.host.first), self.host.first)
        return self.write(self.host.tree(main), own, main)

    async def ask(self, ids: list[int], request) -> bool:
        """Returns whether it was refused for work that main has undone."""
        try:
            answer = await request
        except Conflict as refusal:
            self.seen["refused"] += 1
            return "have been undone" in str(refusal)
        ids.append((answer[0] if isinstance(answer, tuple) else answer).id)
        return False

    def as_if_merged(self, main: str, commit: str) -> tuple[str, list[str]]:
        return self.merge(main, commit, GIT_GRAFT_FILE=str(self.grafts))

    def judge(self, change, main: str, *, is_first: bool) -> str:
        """Returns main after it."""
        commit, (expected, conflicts) = change.commit, self.as_if_merged(main, change.commit)
        self.seen[change.reason or change.state] += 1
        if change.state != "merged":
            if change.reason != "parent":
                assert not self.holds(commit, main), f"it contains main, yet: {change.verdict}"
                assert conflicts or (change.note and self.merge(main, commit) != (expected, []))
            return main
        landing, (plain, clashes) = change.merged_as, self.merge(main, commit)
        assert (self.host.tree(landing), conflicts) == (expected, [])
        old, own, new = map(self.files, (main, commit, landing))
        if self.holds(commit, main):
            assert new == own
        assert all(new[path] in (old.get(path), own.get(path)) for path in new.keys() - {SHARED})
        if is_first:
            shown = self.files(plain).keys() - old.keys() - set(clashes)
            assert shown <= new.keys(), "it landed without a file that its diff with main adds"
        if self.host.git("rev-parse", f"{landing}^@") == main:
            self.grafts.write_text(f"{self.grafts.read_text()}{landing} {main} {commit}\n")
        self.merged.append(change.id)
        return landing


@pytest.mark.parametrize("methods", ["merge", "squash", "squash merge squash"])
@pytest.mark.parametrize("seed", range(SEEDS))
async def test_exactly_the_approved_work_lands(site, methods, seed):
    authors, turns = Authors(site, random.Random(f"{seed} {methods}")), methods.split()
    site.configure("queue", max_carry=1)
    for place, method in enumerate(turns):
        if place:
            await site.current.kill()
        site.configure("repo", merge_method=method)
        await site.elect()
        for _ in range(ROUNDS // len(turns)):
            await authors.play()
    assert authors.seen["merged"] > ROUNDS / 3, authors.seen
