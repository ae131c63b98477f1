"""Seeded play with what authors do to their branches, under both methods and across a switch.

The oracle is plain git in the origin, and shares nothing with the gate or the audit. To play more seeds:
`HABITS_SEEDS=100-200 pytest tests/coordinator/test_authors_habits.py`.
"""

import os
import random
import subprocess
from collections import Counter
from itertools import takewhile

import pytest

from tests.coordinator.rig import Site
from tests.git.rig import LINES
from tollgate.base.errors import Conflict
from tollgate.coordinator.service.commands import THE_GATE

SEEDS = range(*map(int, os.environ.get("HABITS_SEEDS", "4").split("-")))
ROUNDS = 16
SHARED = "src/lines.txt"
# Some are next to each other, so that git can't merge an undoing of one apart from an edit of the other.
EDITED = (0, 1, 5, 6, 10, 15)


class Authors:
    def __init__(self, site: Site, chance: random.Random) -> None:
        self.site, self.host, self.chance = site, site.host, chance
        self.branches, self.merged = [self.host.first] * 3, list[int]()
        self.edits, self.seen = 0, Counter[str]()
        # Every value that main has had, and each landing with the one before it.
        self.mains, self.landings = [self.host.first], list[tuple[str, str]]()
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

    def parts(self, commit: str) -> dict[str | int, str]:
        """What an author edits at once: each line of the shared file, and each other file."""
        files = {path: blob for path, blob in self.files(commit).items() if path != SHARED}
        return files | dict(enumerate(self.host.git("show", f"{commit}:{SHARED}").splitlines()))

    def undoing(self) -> str:
        """Of some or all of a recent landing, by hand, whatever has been edited since."""
        chance, main = self.chance, self.host.main
        before, landing = chance.choice(self.landings[-3:])
        old, new, now = map(self.parts, (before, landing, main))
        changed = sorted((part for part in old | new if old.get(part) != new.get(part)), key=str)
        undone = chance.choice((changed, chance.sample(changed, min(1, len(changed)))))
        text = "".join(f"{(old if n in undone else now)[n]}\n" for n in range(len(LINES.splitlines())))
        files = (part for part in undone if isinstance(part, str))
        script = "".join(f"M 100644 {old[path]} {path}\n" if path in old else f"D {path}\n" for path in files)
        message = chance.choice(("Back it out", f"This reverts commit {landing[: chance.choice((9, 40))]}."))
        return self.host.commit(main, {SHARED: text}, message, extra=script)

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
            lines, line = self.host.git("show", f"{commit}:{SHARED}").splitlines(), chance.choice(EDITED)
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
        tree = self.edited(tip)
        if chance.random() < 0.4:
            tree = self.edited(self.write(tree, tip))
        self.branches[place] = self.write(tree, *(parents or [tip]))
        return self.branches[place]

    async def play(self) -> None:
        site, chance, before, ids = self.site, self.chance, self.host.main, []
        if (luck := chance.random()) < 0.2:
            pushed = self.write(self.edited(before), before)
            self.host.set_main(pushed if luck < 0.1 else self.pulled(before))
        elif luck < 0.3 and self.landings:
            self.host.set_main(self.undoing())
        self.mains.append(before := self.host.main)
        site.farm.held = True
        if self.landings and chance.random() < 0.15:
            await self.ask(ids, site.approve(self.undoing()))
        elif self.merged and chance.random() < 0.3:
            id = chance.choice(self.merged[-3:])
            await site.current.leader._lander.confirm_main()
            await self.ask(ids, site.ask(lambda service: service.revert(id, THE_GATE)))
        for _ in range(chance.choice((1, 1, 2, 3))):
            commit = self.work()
            if await self.ask(ids, site.approve(commit)):
                assert not self.holds(commit, before), "a commit that contains main was refused"
                assert self.has_lost_squashed_work(before, commit)
        site.farm.held = False
        endings = [await site.verdict(id) for id in ids]
        for change in endings:
            before = self.judge(change, before)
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

    def forks(self, main: str, commit: str, **variables: str) -> list[dict[str | int, str]]:
        return [*map(self.parts, self.git("merge-base", "--all", main, commit, **variables).stdout.split())]

    def has_lost_squashed_work(self, main: str, commit: str) -> bool:
        """Or git can't find it, since the next line has changed. Only then may it be refused."""
        now, real = self.parts(main), self.forks(main, commit)
        parents = self.git(
            "merge-base", "--all", main, commit, GIT_GRAFT_FILE=str(self.grafts)
        ).stdout.split()
        if len(parents) == 1 and self.merge(main, parents[0]) == (self.host.tree(main), []):
            return False
        # Git may take a new file for one that is gone.
        moves = self.git("diff", "--name-status", "--find-renames", "--diff-filter=R", f"{commit}...{main}")
        now |= dict.fromkeys(moves.stdout.split()[1::3], "moved")
        return any(
            fork.get(part) != squashed.get(part) and squashed.get(near) != now.get(near)
            for squashed in self.forks(main, commit, GIT_GRAFT_FILE=str(self.grafts))
            for fork in real
            for part in fork | squashed
            for near in ((part - 1, part, part + 1) if isinstance(part, int) else (part,))
        )

    def require_shown_work(self, main: str, commit: str, landing: str) -> None:
        """Each edit that its diff with main shows is there, or was written over and never taken back."""
        own, new, forks = self.parts(commit), self.parts(landing), self.forks(main, commit)
        for part in own | new:
            was, wanted = [fork.get(part) for fork in forks], own.get(part)
            if wanted not in (*was, new.get(part)):
                self.seen["written over"] += 1
                values = (self.parts(each).get(part) for each in reversed(self.mains))
                since = set(takewhile(lambda value, wanted=wanted: value != wanted, values))
                assert wanted, f"{commit} landed, and {part} is still there"
                assert None not in since, f"{commit} landed without {part}"
                assert set(was) - since, f"{commit} landed without its edit of {part}"
                ancestors = self.host.git("rev-list", commit).split()
                drafts = (self.parts(each).get(part) for each in ancestors if not self.holds(main, each))
                assert len(forks) > 1 or since.isdisjoint(drafts), f"{commit} landed with a draft of {part}"

    def judge(self, change, main: str) -> str:
        """Returns main after it."""
        commit, (expected, conflicts) = change.commit, self.as_if_merged(main, change.commit)
        self.seen[change.reason or change.state] += 1
        if change.state != "merged":
            if change.reason != "parent":
                assert not self.holds(commit, main), f"it contains main, yet: {change.verdict}"
                assert conflicts or (change.note and self.has_lost_squashed_work(main, commit))
            return main
        self.mains.append(landing := change.merged_as)
        self.landings.append((main, landing))
        assert (self.host.tree(landing), conflicts) == (expected, [])
        old, own, new = map(self.files, (main, commit, landing))
        if self.holds(commit, main):
            assert new == own
        assert all(new[path] in (old.get(path), own.get(path)) for path in new.keys() - {SHARED})
        self.require_shown_work(main, commit, landing)
        if self.host.git("rev-parse", f"{landing}^@") == main:
            self.grafts.write_text(f"{self.grafts.read_text()}{landing} {main} {commit}\n")
        self.merged.append(change.id)
        return landing


@pytest.mark.parametrize("methods", ["merge", "squash", "squash merge squash"])
@pytest.mark.parametrize("seed", SEEDS)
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
    await site.check()
