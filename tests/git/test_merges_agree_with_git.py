"""Random changes to a small, crowded tree, merged by the gate and by plain git."""

import random
import subprocess

import pytest

from tests.git.rig import LINES
from tollgate.git.merge.merge_tree import Conflicted

# `a`, `a.b` and `a-b` sort differently as files and as directories.
NAMES = ("a", "a.b", "a-b", "b", "c c", "é")


def some_path(chance: random.Random) -> str:
    return "/".join(chance.choices(NAMES, k=chance.randint(1, 3)))


def add(path: str, text: str, mode: str = "100644") -> str:
    return f'M {mode} inline "{path}"\ndata {len(text.encode())}\n{text}\n'


def some_edit(host, chance: random.Random, parent: str) -> str:
    """For `git fast-import`."""
    files = host.git("ls-tree", "-r", "-z", "--name-only", parent).strip("\0").split("\0")
    file, new, mark = chance.choice(files), some_path(chance), f"{chance.random()}\n"
    folder = file.rpartition("/")[0] or file
    lines = (host.git("show", f"{parent}:{file}") + "\n").splitlines(keepends=True)
    lines[chance.randrange(len(lines))] = mark
    edits = {
        add(file, "".join(lines)): 12,
        add(f"{folder}/{chance.randrange(9)}", mark * 20): 6,
        add(f"{folder}/new{chance.randrange(3)}/{chance.randrange(9)}", mark * 20): 2,
        add(new, mark * 20): 2,
        add(file, "".join(lines), "100755"): 1,
        add(file, "elsewhere", "120000"): 0.5,
        f'D "{file}"\n': 3,
        f'D "{folder}"\n': 0.5,
        f'R "{file}" "{new}"\n': 2,
        f'R "{folder}" "moved{chance.randrange(3)}"\n': 2,
    }
    return chance.choices(list(edits), list(edits.values()))[0]


def by_git(host, ours: str, theirs: str) -> str | None:
    done = subprocess.run(
        ["git", "-C", host.path, "merge-tree", ours, theirs], capture_output=True, text=True
    )
    assert done.returncode in (0, 1), done.stderr
    return None if done.returncode else done.stdout.strip()


@pytest.mark.parametrize("seed", range(6))
async def test_every_tree_and_every_conflict_is_the_one_that_git_finds(host, leader, seed):
    chance = random.Random(seed)
    files = "".join(add(some_path(chance), LINES.replace("line", f"file {n} line")) for n in range(60))
    main = host.commit(host.first, {}, extra=files)
    mains, merges, conflicts = [main], 0, 0
    for _ in range(3):
        changes = []
        for _ in range(12):
            commit = chance.choice(mains)
            for _ in range(chance.choice((1, 1, 2))):
                commit = host.commit(commit, {}, extra=some_edit(host, chance, commit))
            changes.append(commit)
        host.set_main(main)
        await leader.mirror.refresh()
        for _ in range(4):
            onto, plain = leader.merger.start_from(main), main
            for commit in sorted(chance.sample(changes, 9), key=changes.index):
                result = await leader.merger.merge(onto, commit, main, shared=set())
                tree = by_git(host, plain, commit)
                assert (None if isinstance(result, Conflicted) else result.tree) == tree
                merges, conflicts = merges + 1, conflicts + (tree is None)
                if tree:
                    onto, plain = result, host.git("commit-tree", "-mm", "-p", plain, "-p", commit, tree)
            await leader.mirror.git("rev-list", "--objects", onto.tree)
        mains.append(main := plain)
    assert 0 < conflicts < leader.merger.by_git < 0.75 * merges


async def test_a_file_added_to_a_directory_that_has_moved_is_left_to_git(host, leader):
    moved = host.commit(host.first, {}, extra="R src lib\n")
    onto = await leader.merged(host.first, moved, host.first)
    assert await leader.merger.merge(onto, host.change("a"), host.first) == Conflicted(("lib/a.txt",))


async def test_a_directory_that_both_sides_have_emptied_goes(host, leader):
    main = host.change("a")
    ours, theirs = (host.commit(main, {path: None}) for path in ("src/a.txt", "src/lines.txt"))
    merged = await leader.merged(await leader.merged(main, ours, main), theirs, main)
    assert merged.tree == by_git(host, ours, theirs)


async def test_a_change_that_shares_a_commit_with_one_ahead_can_undo_it(host, leader):
    shared = host.commit(host.first, {"README": "draft\n"})
    ahead, undo = host.change("a", shared), host.commit(shared, {"README": "hello\n"})
    merged = await leader.merged(await leader.merged(host.first, ahead, host.first), undo, host.first)
    assert merged.tree == by_git(host, ahead, undo) != host.tree(ahead)


async def test_a_future_that_missed_a_landing_gets_it_with_a_change_written_on_it(host, leader):
    stale = await leader.merged(host.first, other := host.change("other"), host.first)
    main = await leader.land(host.change("landed"))
    child = host.change("child", main.commit)
    await leader.merged(main.history, child, main.history)
    assert (await leader.merged(stale, child)).tree == by_git(host, other, child)


async def test_git_is_asked_once_about_a_file_that_both_sides_edited(host, leader):
    ours, theirs = (
        host.commit(host.first, {"src/lines.txt": LINES.replace(line, "edited")})
        for line in ("line 3", "line 9")
    )
    for name in "ab":
        onto = await leader.merged(host.first, other := host.change(name), host.first)
        merged = await leader.merged(await leader.merged(onto, ours, host.first), theirs, host.first)
        both = host.git("commit-tree", "-mm", "-p", ours, "-p", theirs, by_git(host, ours, theirs))
        assert merged.tree == by_git(host, both, other)
    assert leader.merger.by_git == 1


async def test_a_change_that_forks_from_two_commits_of_main_revives_neither(host, leader):
    left, right = host.change("left"), host.change("right")
    both, change = (
        host.git("commit-tree", f"-m{name}", "-p", left, "-p", right, by_git(host, left, right))
        for name in ("main", "change")
    )
    host.git("update-ref", "refs/heads/change", change)
    host.set_main(main := host.commit(both, {"src/left.txt": None, "src/right.txt": None}))
    assert (await leader.merged(main, change, main)).tree == host.tree(host.first)


async def test_a_directory_that_was_replaced_whole_is_merged_as_it_now_is(host, leader):
    onto, landing = leader.merger.start_from(host.first), [host.change(name) for name in "ab"]
    for commit in landing:
        onto = await leader.merger.merge(onto, commit, host.first)
    main = await leader.land(*landing)
    ours, theirs = (host.change(name, main.commit) for name in "cd")
    for commit in (ours, theirs):
        onto = await leader.merger.merge(onto, commit, main.history)
    assert onto.tree == by_git(host, ours, theirs)


async def test_a_file_with_an_old_mode_is_not_lost(host, leader):
    blob = host.git("rev-parse", "main:README")
    tree = host.git("mktree", stdin=f"{host.git('ls-tree', 'main')}\n100664 blob {blob}\told\n")
    host.set_main(main := host.git("commit-tree", "-mm", "-p", host.first, tree))
    await leader.mirror.refresh()
    change = host.change("a")
    assert (await leader.merged(main, change, main)).tree == by_git(host, main, change)


async def test_a_void_future_may_hold_a_commit_that_no_queued_change_shares(host, leader):
    shared = host.commit(host.first, {"README": "draft\n"})
    withdrawn, undo = host.change("a", shared), host.commit(shared, {"README": "hello\n"})
    onto = await leader.merged(host.first, withdrawn, host.first)
    assert (await leader.merger.merge(onto, undo, shared=set())).tree == by_git(host, withdrawn, undo)


async def test_a_stack_and_a_change_that_merged_main_into_itself_need_no_git(host, leader):
    parent = host.commit(host.first, {"README": "draft\n"})
    undo, old = host.commit(parent, {"README": "hello\n", "child": "x"}), host.change("old")
    main = (await leader.land(host.change("landed"))).commit
    updated = host.git("commit-tree", "-mm", "-p", old, "-p", main, by_git(host, old, main))
    host.git("update-ref", "refs/heads/updated", updated)
    onto, before = leader.merger.start_from(main), leader.merger.by_git
    for commit, shared in ((parent, set()), (updated, set()), (undo, {parent})):
        onto = await leader.merger.merge(onto, commit, main, shared=shared)
    assert (onto.tree, leader.merger.by_git) == (by_git(host, updated, undo), before)
