import asyncio

import pytest

from tests.git.rig import LINES, approval
from tests.pool.pids import descendants_with
from tollgate.git.command import GitFailed
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merged
from tollgate.git.origin.origin import LandingStep


def edited(host, parent, text):
    return host.commit(parent, {"src/lines.txt": text})


async def test_a_merge_is_the_one_that_git_makes(host, leader):
    renamed = host.commit(host.first, {"src/lines.txt": None, "lines.txt": LINES})
    changed = edited(host, host.first, LINES.replace("line 3", "three"))
    merged = await leader.merged(await leader.merged(host.first, renamed), changed)
    assert merged.tree == host.git("merge-tree", renamed, changed)


async def test_a_conflict_names_its_paths_and_the_next_merge_works(host, leader):
    ours, theirs = (host.commit(host.first, {"README": text, "new é": text}) for text in ("a", "b"))
    onto = await leader.merged(host.first, ours)
    assert await leader.merger.merge(onto, theirs) == Conflicted(("README", "new é"))
    assert (await leader.merged(host.first, theirs)).tree == host.tree(theirs)


async def test_two_moves_of_one_submodule_conflict(host, leader):
    base = host.commit(host.first, {}, extra=f"M 160000 {'1' * 40} lib\n")
    ours, theirs = (host.commit(base, {}, extra=f"M 160000 {digit * 40} lib\n") for digit in "23")
    onto = await leader.merged(host.first, ours)
    assert await leader.merger.merge(onto, theirs) == Conflicted(("lib",))


async def test_a_rewritten_main_conflicts_with_everything(host, leader):
    commit = host.change("a")
    host.set_main(host.commit(None, {"fresh": "start"}))
    main = await leader.origin.read_main()
    assert await leader.merger.merge(leader.merger.start_from(main.history), commit) == Conflicted(())


async def test_merging_survives_the_death_of_its_git(host, leader):
    commit = host.change("a")
    before = await leader.merged(host.first, commit)
    [process] = descendants_with(f"--git-dir={leader.mirror.git_dir}", "merge-tree")
    process.kill()
    assert (await leader.merged(host.first, commit)).tree == before.tree


async def test_a_cancelled_merge_does_not_answer_the_next(host, leader):
    first, second = host.change("a"), host.change("b")
    await leader.merged(host.first, first)
    await leader.merged(host.first, second)
    merging = asyncio.create_task(leader.merged(host.first, first))
    await asyncio.sleep(0)
    merging.cancel()
    assert (await leader.merged(host.first, second)).tree == host.tree(second)


async def test_merges_that_overlap_each_get_their_own_answer(host, leader):
    commits = [host.change(name) for name in "abcdefghij"]
    await leader.mirror.require(commits)
    results = await asyncio.gather(*(leader.merged(host.first, commit) for commit in commits))
    assert [each.tree for each in results] == [host.tree(commit) for commit in commits]


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_known_merge_base_gives_the_tree_that_a_search_gives(host, leaders, method):
    leader = await leaders.next(merge_method=method)
    parent = edited(host, host.first, LINES.replace("line 3", "three"))
    children = [edited(host, parent, LINES), host.change("child", parent), host.change("unrelated")]

    async def compare():
        history = (await leader.origin.read_main()).history
        for commit in children:
            known = await leader.merged(history, commit, history)
            assert known.tree == (await leader.mirror.git("merge-tree", history, commit)).decode().strip()

    await leader.land(parent)
    await compare()
    await leader.land(host.change("later"))
    await compare()
    # The parent is no longer in main, so its children must bring its lines along.
    host.set_main(host.first)
    await compare()


async def test_a_lost_merge_is_an_error_and_not_a_conflict(host, leader):
    onto = Merged(host.tree(host.first), ("1" * 40,), host.first, leader.mirror.generation)
    with pytest.raises(GitFailed):
        await leader.merger.merge(onto, host.change("a"))


@pytest.mark.parametrize("path", ["new", "src/lines.txt"])
async def test_a_lost_tree_is_not_merged_as_an_empty_one(host, leader, path):
    onto = await leader.merged(host.change("a"), host.change("b"))
    await leader.merger.close()
    # The mirror's reader now has it in memory, and git has not.
    leader.mirror.objects.read_tree(bytes.fromhex(onto.tree))
    (leader.mirror.git_dir / "objects" / onto.tree[:2] / onto.tree[2:]).unlink()
    with pytest.raises(GitFailed, match="lost the tree"):
        await leader.merger.merge(onto, host.commit(host.first, {path: "text"}))


async def test_a_loose_tree_with_other_content_is_not_read(leader):
    folder = leader.mirror.git_dir / "objects"
    asked, other = (
        leader.mirror.objects.write_tree(b"100644 %s\0" % name + bytes(20)) for name in (b"a", b"b")
    )
    (folder / other[:2] / other[2:]).replace(folder / asked[:2] / asked[2:])
    with pytest.raises(GitFailed):
        leader.mirror.objects.read_tree(bytes.fromhex(asked))


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_change_written_on_a_landing_merges_behind_the_old_chain(host, leaders, method):
    leader = await leaders.next(merge_method=method)
    text = LINES.replace("line 3", "three")
    commits = [edited(host, host.first, text), host.change("b"), host.change("c")]
    chain = [await leader.merged(host.first, commits[0], host.first)]
    for commit in commits[1:]:
        chain.append(await leader.merged(chain[-1], commit, host.first))
    changes = [approval(commit) for commit in commits[: 2 if method == "merge" else 1]]
    step = LandingStep(1, chain[len(changes) - 1].tree, changes)
    _, main = await leader.origin.land(leader.mark, "one", host.first, [step])

    undo = edited(host, main.commit, LINES)
    merged = await leader.merged(chain[-1], undo, main.history)
    assert (await leader.mirror.git("cat-file", "blob", f"{merged.tree}:src/lines.txt")).decode() == LINES


async def test_a_merge_on_which_git_aborts_is_a_conflict_and_holds_nobody_up(host, leader):
    base = host.commit(host.first, {"a/f": "f\n" * 9, "c": "c\n" * 9})
    ours, theirs = (host.commit(base, {}, extra=moves) for moves in ("R c a/c\n", "R a/f c\nR c a\n"))
    assert isinstance(await leader.merger.merge(await leader.merged(base, ours), theirs), Conflicted)
    assert (await leader.merged(base, theirs)).tree == host.tree(theirs)
