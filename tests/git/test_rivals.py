from unittest import mock

import pytest

from tests.git.rig import LINES, approval
from tollgate.core.model import Approval
from tollgate.git.merge.conflicts import ConflictFinder
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.origin.origin import LandingStep


def edit(host, parent: str, number: int, text: str) -> str:
    lines = host.git("show", f"{parent}:src/lines.txt").splitlines()
    lines[number] = text
    return host.commit(parent, {"src/lines.txt": "\n".join([*lines, ""])})


async def rivals(leader, commit: str, ahead: list[str], how: str = "queued") -> list[str]:
    """The commits that `commit` clashes with, once `ahead` are queued, landed or carried."""
    main = await leader.origin.read_main()
    found = await leader.mirror.inspect([*ahead, commit], main)
    *others, change = (
        Approval(id=approval("").id, commit=each.commit, key="key", paths=each.survey.paths) for each in found
    )
    if how != "queued":
        steps = await leader.steps(main, *others)
        steps = [LandingStep(1, steps[-1].tree, others)] if how == "carried" else steps
        _, main = await leader.origin.land(leader.mark, f"landing-{change.id}", main.commit, steps)
    queued, onto = others if how == "queued" else [], leader.merger.start_from(main.history)
    for other in queued:
        onto = await leader.merged(onto, other.commit, main.history)
    conflict = await leader.merger.merge(onto, commit, main.history)
    assert isinstance(conflict, Conflicted)
    finder = ConflictFinder(leader.mirror, leader.merger, mock.AsyncMock(side_effect=set))
    ids = await finder.find(change, conflict.paths, onto, main, queued)
    return [{other.id: other.commit for other in others}.get(id) for id in ids]


WAYS = [("merge", "queued"), ("merge", "landed"), ("merge", "carried"), ("squash", "landed")]


@pytest.mark.parametrize(("method", "how"), WAYS)
async def test_only_those_whose_edits_clash_are_rivals(host, leaders, method, how):
    leader = await leaders.next(merge_method=method)
    first, elsewhere, second = (edit(host, host.first, line, "theirs") for line in (2, 9, 16))
    child = edit(host, first, 12, "stacked on a rival")
    change = edit(host, edit(host, host.first, 2, "mine"), 16, "mine")
    ahead = [first, elsewhere, host.change("unrelated"), child, second]
    assert await rivals(leader, change, ahead, how) == [first, second]


@pytest.mark.parametrize("how", ["queued", "landed"])
@pytest.mark.parametrize(
    ("theirs", "mine"),
    [
        ("D src/lines.txt\n", "M 100644 inline src/lines.txt\ndata 1\nx\n"),
        ("R src lib\n", "M 100644 inline src/new\ndata 1\nx\n"),
        ("M 100644 inline src/new\ndata 1\nx\n", "R src lib\n"),
        ("R src/lines.txt a\n", "R src/lines.txt b\n"),
        ("M 100644 inline new\ndata 1\nx\n", "M 100644 inline new/file\ndata 1\nx\n"),
        ("M 100644 inline :*é\ndata 1\nx\n", "M 100644 inline :*é\ndata 1\ny\n"),
    ],
)
async def test_a_rival_is_found_across_renames_and_deletions(host, leader, theirs, mine, how):
    rival, change = (host.commit(host.first, {}, extra=each) for each in (theirs, mine))
    assert await rivals(leader, change, [rival, host.commit(host.first, {"README": "x"})], how) == [rival]


async def test_any_edit_of_a_binary_file_is_a_rival(host, leader):
    host.set_main(main := host.commit(host.first, {".gitattributes": "*.txt merge=binary\n"}))
    rival = edit(host, main, 2, "theirs")
    assert await rivals(leader, edit(host, main, 16, "mine"), [rival]) == [rival]


async def test_nobody_is_named_for_a_push_from_outside_or_for_an_edit_that_was_undone(host, leader):
    change = edit(host, host.first, 2, "mine")
    await leader.land(undone := edit(host, host.first, 2, "for a while"))
    await leader.land(host.commit(undone, {"src/lines.txt": LINES}))
    await leader.land(edit(host, host.main, 16, "harmless"))
    host.set_main(edit(host, host.main, 2, "from outside"))
    assert await rivals(leader, change, [edit(host, host.main, 9, "later")], "landed") == []
