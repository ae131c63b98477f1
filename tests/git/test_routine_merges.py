"""Merges that are planned together, and made in the merger's own process."""

import asyncio

import pytest

from tests.git.rig import LINES
from tests.pool.pids import descendants_with
from tollgate.git.command import GitFailed
from tollgate.git.merge import routine
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import OnlyPlanned
from tollgate.git.merge.routine import RoutineMerges, Step
from tollgate.runtime.sidecar import Sidecar


def edit(host, line: int, text: str = "edited") -> str:
    return host.commit(host.first, {"src/lines.txt": LINES.replace(f"line {line}\n", f"{text}\n")})


async def planned(leader, onto, commits):
    plans = []
    for commit in commits:
        plans.append(await leader.merger.plan(onto, commit, onto.main))
        onto = plans[-1].future
    return plans


async def singly(leader, onto, commits) -> list[str]:
    return [(onto := await leader.merged(onto, commit, onto.main)).tree for commit in commits]


@pytest.fixture
async def root(host, leader):
    """Git has merged files onto it, so its attributes are at hand."""
    await leader.mirror.refresh()
    await singly(leader, root := leader.merger.start_from(host.first), [edit(host, 1), edit(host, 18)])
    return root


async def test_a_chain_made_at_once_is_that_made_singly_and_only_its_end_is_saved(host, leader, root):
    commits = [edit(host, 3), edit(host, 9), host.change("a"), host.change("b"), host.change("c")]
    await leader.merger.make(plans := await planned(leader, root, commits), plans[-1:])
    assert not leader.mirror.has(plans[3].future.tree, "tree")
    await leader.mirror.git("rev-list", "--objects", plans[-1].future.tree)
    assert [each.future.tree for each in plans] == await singly(leader, root, commits)


async def test_a_chain_goes_on_from_a_directory_that_was_replaced_whole(host, leader, root):
    landing = [host.change(name) for name in "ab"]
    await leader.merger.make(await planned(leader, root, landing), [])
    main = await leader.land(*landing)
    later = [host.change(name, main.commit) for name in "cd"]
    await leader.mirror.require(later)
    plans = await planned(leader, root, landing)
    for commit in later:
        plans.append(await leader.merger.plan(plans[-1].future, commit, main.history))
    await leader.merger.make(plans, plans[-1:])
    assert plans[-1].future.tree == host.git("merge-tree", *later)


async def test_a_chain_stops_at_a_conflict_with_the_last_future_saved(host, leader, root):
    commits = [edit(host, 3), host.change("a"), edit(host, 3, "other"), host.change("b")]
    await leader.merger.make(plans := await planned(leader, root, commits), plans[-1:])
    assert [(bool(each.future.tree), each.is_saved) for each in plans[1:]] == [(1, 1), (0, 0), (0, 0)]
    with pytest.raises(OnlyPlanned):
        await leader.merger.from_base(host.first, plans[-1].future, commits[0])


async def test_attributes_that_a_chain_alters_hold_for_the_rest_of_it(host, leader, root):
    locked = host.commit(host.first, {".gitattributes": "*.txt merge=binary\n"})
    plans = await planned(leader, root, [edit(host, 3), locked, last := edit(host, 9)])
    await leader.merger.make(plans, plans[-1:])
    assert not plans[2].future.tree
    assert await leader.merger.merge(plans[1].future, last, host.first) == Conflicted(("src/lines.txt",))


async def test_git_is_asked_once_about_a_conflict(host, leader, root):
    ours, theirs = await leader.merged(root, edit(host, 3), host.first), edit(host, 3, "other")
    conflict = await leader.merger.merge(ours, theirs, host.first)
    await leader.merger.make(plans := await planned(leader, ours, [host.change("a"), theirs]), [])
    assert plans[1].conflict == conflict == Conflicted(("src/lines.txt",))
    await singly(leader, root, [edit(host, 9), theirs])


async def test_merging_survives_the_death_of_its_process(host, leader, root):
    commits = [edit(host, 3), edit(host, 9), host.change("a")]
    before = await singly(leader, root, commits)
    [process] = descendants_with("tollgate.runtime.sidecar")
    process.kill()
    assert await singly(leader, root, commits) == before


@pytest.mark.usefixtures("eager_sweeps")
async def test_a_merge_whose_answer_comes_after_a_whole_sweep_is_whole(host, leader, root, monkeypatch):
    plans, call = await planned(leader, root, [edit(host, 3), edit(host, 9), host.change("a")]), Sidecar.call

    async def late(*arguments):
        monkeypatch.setattr(Sidecar, "call", call)
        answer = await call(*arguments)
        for _ in range(2):
            await leader.mirror.maintenance.tidy()
        return answer

    monkeypatch.setattr(Sidecar, "call", late)
    await leader.merger.make(plans, plans[-1:])
    await leader.mirror.git("rev-list", "--objects", plans[-1].future.tree)


async def test_a_run_that_is_out_of_time_makes_one_step_and_saves_it(host, leader, monkeypatch):
    monkeypatch.setattr(routine, "RUN_SECONDS", 0)
    await leader.mirror.require(commits := [host.change(name) for name in "abc"])
    steps = [
        Step(onto, None, host.first, host.tree(host.first), commit, host.tree(commit), False)
        for onto, commit in zip((host.tree(commits[0]), 0), commits[1:], strict=True)
    ]
    merges = RoutineMerges(leader.mirror.git_dir)
    first, second = await merges.run(steps, 0)
    assert (first.tree, first.is_saved, second.tree) == (host.git("merge-tree", *commits[:2]), True, "")


async def test_a_merge_that_a_landing_has_overtaken_has_no_history_read_again(
    host, leader, root, monkeypatch
):
    main, commit = await leader.land(host.change("landed")), host.change("a")
    await leader.merged(main.history, commit, main.history)
    monkeypatch.setattr(leader.mirror.ancestry, "between", None)
    merges = (leader.merged(each, commit, each) for each in (host.first, main.history))
    assert len({each.tree for each in await asyncio.gather(*merges)}) == 2


async def test_a_folder_with_another_ones_content_is_not_left_to_git(host, leader, root):
    # Without main, git makes these, so the other process has seen neither.
    onto, other = [await leader.merged(host.change(name), host.change("z")) for name in "ab"]
    asked, found = [
        (await leader.mirror.git("rev-parse", f"{each.tree}:src")).decode() for each in (onto, other)
    ]
    folder, commit = leader.mirror.git_dir / "objects", host.change("c")
    (folder / found[:2] / found[2:40]).replace(folder / asked[:2] / asked[2:40])
    before = leader.merger.by_git
    with pytest.raises(GitFailed):
        await leader.merger.merge(onto, commit, host.first)
    assert leader.merger.by_git == before
    assert leader.mirror.objects.suspect
