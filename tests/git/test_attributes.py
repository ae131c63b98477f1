"""The gate's merges against `git merge` in a real clone, where `.gitattributes` has its say."""

import random
import subprocess

import pytest

from tests.git.rig import LINES, run_git
from tollgate.audit.origin import Origin as AuditedOrigin
from tollgate.audit.shell import Git
from tollgate.git.merge.merge_tree import Conflicted

FOLDERS = ("", "a/", "a/b/", "c c/")
FILES = ("deps.lock", "NEWS", "code.py")
PATTERNS = ("*", "*.lock", "NEWS", "/NEWS", "b/*", "a/**", '"c c/NEWS"', "*.py")
SETTINGS = (
    *("merge=binary", "binary", "-merge", "merge", "!merge", "merge=text"),
    *("merge=union", "merge=union", "merge=ours", "merge=unknown", "generated", "text=auto eol=crlf"),
)
MACROS = ("", "[attr]generated -merge\n", "[attr]generated merge=union\n")


class Clone:
    def __init__(self, host, folder) -> None:
        self._host, self._folder = host, folder
        run_git(folder.parent, "clone", "--quiet", "--shared", str(host.path), str(folder))

    def merge(self, ours: str, theirs: str) -> str | None:
        """The merge commit, which the origin then has too. None for a conflict."""
        # From an empty tree, so that every file is written under the attributes of `ours`.
        run_git(self._folder, "read-tree", "--reset", "-u", "4b825dc642cb6eb9a060e54bf8d69288fbee4904")
        run_git(self._folder, "checkout", "--quiet", "--force", "--detach", ours)
        identity = ["-c", "user.name=Ada", "-c", "user.email=ada@example.com"]
        command = ["git", *identity, "-C", self._folder, "merge", "--no-ff", "--no-edit", theirs]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            assert "CONFLICT" in done.stdout, done
            return None
        commit = run_git(self._folder, "rev-parse", "HEAD")
        run_git(self._folder, "push", "--quiet", "origin", f"HEAD:refs/heads/merge-{commit}")
        return commit


@pytest.fixture
def clone(host, tmp_path):
    return Clone(host, tmp_path / "clone")


def some_rules(chance: random.Random) -> str:
    lines = "".join(f"{chance.choice(PATTERNS)} {chance.choice(SETTINGS)}\n" for _ in range(3))
    text = chance.choice(("", "", "\ufeff")) + chance.choice(MACROS) + lines
    return text.replace("\n", chance.choice(("\n", "\n", "\r\n")))


def some_commit(host, chance: random.Random, parent: str) -> str:
    paths = host.git("ls-tree", "-r", "-z", "--name-only", parent).split("\0")
    path, luck = chance.choice([each for each in paths if each.endswith(FILES)]), chance.random()
    if luck < 0.25:
        rules = chance.choice((some_rules(chance), some_rules(chance), None))
        return host.commit(parent, {f"{chance.choice(FOLDERS)}.gitattributes": rules})
    if luck < 0.32:
        moved = f"{chance.choice(FOLDERS)}{chance.randrange(99)}{chance.choice(FILES)}"
        return host.commit(parent, {}, extra=f'R "{path}" "{moved}"\n')
    lines = host.git("show", f"{parent}:{path}").splitlines()
    lines[chance.randrange(0, 20, 4)] = str(chance.random())
    return host.commit(parent, {path: "\n".join([*lines, ""])})


@pytest.mark.parametrize("seed", range(4))
async def test_random_stacks_and_attributes_merge_as_in_a_clone(host, leader, clone, seed):
    chance = random.Random(seed)
    paths = chance.sample([folder + name for folder in FOLDERS for name in FILES], 5)
    files = {path: LINES.replace("line", path) for path in paths}
    main = host.commit(
        host.first, files | {f"{each}.gitattributes": some_rules(chance) for each in FOLDERS[::2]}
    )
    mains, audited = [main], []
    for _ in range(2):
        changes = []
        for _ in range(12):
            commit = some_commit(host, chance, chance.choice([*mains, *mains, *changes[-2:]]))
            if chance.random() < 0.2 and (updated := clone.merge(commit, main)):
                commit = some_commit(host, chance, updated)
            changes.append(commit)
        host.set_main(main)
        await leader.mirror.refresh()
        for _ in range(3):
            onto, plain = leader.merger.start_from(main), main
            for commit in sorted(chance.sample(changes, 9), key=changes.index):
                shared = set(host.git("rev-list", plain, f"^{main}").split())
                result = await leader.merger.merge(onto, commit, main, shared=shared)
                merge = clone.merge(plain, commit)
                tree = merge and host.tree(merge)
                assert (None if isinstance(result, Conflicted) else result.tree) == tree
                audited.append(((plain, commit), tree))
                if merge:
                    onto, plain = result, merge
        mains.append(main := plain)
    pairs, trees = zip(*audited, strict=True)
    assert AuditedOrigin(Git(host.path)).merge_each(pairs) == list(trees)
    assert leader.merger.by_git < len(trees)


def edits(host, parent: str, path: str = "src/lines.txt") -> list[str]:
    return [host.commit(parent, {path: LINES.replace(line, "edited")}) for line in ("line 3", "line 17")]


@pytest.mark.parametrize(
    "files",
    [
        {".gitattributes": "*.txt merge=binary\n"},
        {".gitattributes": "src/* binary\n"},
        {".gitattributes": "\ufeff*.txt -merge\r\n"},
        {".gitattributes": "[attr]lock -merge\n", "src/.gitattributes": "lines.txt lock\n"},
    ],
)
async def test_a_merged_file_is_not_reused_behind_a_change_that_forbids_the_merge(host, leader, files):
    first, second = edits(host, host.first)
    free = await leader.merged(host.first, first, host.first)
    await leader.merged(free, second, host.first)
    locked = await leader.merged(free, host.commit(host.first, files), host.first)
    assert await leader.merger.merge(locked, second, host.first) == Conflicted(("src/lines.txt",))


async def test_nor_is_the_git_that_followed_a_move_under_other_attributes(host, leader):
    first, second = edits(host, host.first)
    moved = host.commit(second, {}, extra='R "src/lines.txt" "src/moved.txt"\n')
    free = await leader.merged(host.first, first, host.first)
    locked = await leader.merged(free, host.commit(host.first, {".gitattributes": "* -merge\n"}), host.first)
    await leader.merged(free, moved, host.first)
    assert await leader.merger.merge(locked, moved, host.first) == Conflicted(("src/moved.txt",))


async def test_a_merged_file_is_not_reused_at_another_path(host, leader):
    main = host.commit(host.first, {"src/deps.lock": LINES, ".gitattributes": "*.lock merge=binary\n"})
    first, second = edits(host, main)
    await leader.merged(await leader.merged(main, first, main), second, main)
    first, second = edits(host, main, "src/deps.lock")
    onto = await leader.merged(main, first, main)
    assert await leader.merger.merge(onto, second, main) == Conflicted(("src/deps.lock",))


async def test_a_changes_own_attributes_count_only_for_those_behind_it(host, leader, clone):
    first, second = edits(host, host.first)
    second = host.commit(second, {".gitattributes": "* -merge\n"})
    merged = await leader.merged(await leader.merged(host.first, first, host.first), second, host.first)
    assert merged.tree == host.tree(clone.merge(first, second))
    third = host.commit(host.first, {"src/lines.txt": LINES.replace("line 9", "edited")})
    assert await leader.merger.merge(merged, third, host.first) == Conflicted(("src/lines.txt",))


async def test_attributes_that_arrive_inside_a_new_directory_count(host, leader):
    first, second = edits(host, host.first)
    onto = await leader.merged(await leader.merged(host.first, first, host.first), second, host.first)
    parent = host.commit(host.first, {"new/deep/.gitattributes": "* binary\n", "new/deep/file": LINES})
    for commit in (parent, (children := edits(host, parent, "new/deep/file"))[0]):
        onto = await leader.merger.merge(onto, commit, host.first, shared={parent} - {commit})
    result = await leader.merger.merge(onto, children[1], host.first, shared={parent})
    assert result == Conflicted(("new/deep/file",))


async def test_a_link_named_gitattributes_is_not_read(host, leader, clone):
    link = "M 120000 inline .gitattributes\ndata 8\n* binary\n"
    host.set_main(main := host.commit(host.first, {}, extra=link))
    await leader.mirror.refresh()
    first, second = edits(host, main)
    await leader.mirror.require([first, second])
    merged = await leader.merged(await leader.merged(main, first, main), second, main)
    assert merged.tree == host.tree(clone.merge(first, second))
