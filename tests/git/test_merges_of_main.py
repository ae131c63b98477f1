"""An author's git knows nothing of squashes, so its merges of main can differ from the gate's."""

import subprocess

import pytest

from tests.git.rig import LINES, Host, Leader
from tollgate.git.merge.undone import UndoneWork

Files = dict[str, str | None]


class Stack:
    def __init__(self, host: Host, leader: Leader) -> None:
        self.host, self.leader = host, leader

    def on_main(self, before: Files, *layers: Files) -> list[str]:
        """Pushes `before`, and returns a commit for each layer."""
        self.host.set_main(tip := self.host.commit(self.host.main, before))
        return [tip := self.host.commit(tip, files) for files in layers]

    def merge_main(self, commit: str, resolved: Files | None = None) -> str:
        host, command = self.host, ["merge-tree", "--write-tree", commit, self.host.main]
        made = subprocess.run(["git", "-C", host.path, *command], capture_output=True, text=True)
        assert made.returncode == bool(resolved), made
        whole = f'merge {host.main}\nM 040000 {made.stdout.split()[0]} ""\n'
        return host.commit(commit, resolved or {}, "Merge main", extra=whole)

    async def objection(self, commit: str, *queued: str) -> str | None:
        leader = self.leader
        main = await leader.origin.read_main()
        onto = leader.merger.start_from(main.history)
        for each in queued:
            onto = await leader.merged(onto, each, main.history)
        await leader.mirror.require([commit])
        own = await leader.mirror.ancestry.between([commit], [main.history, *queued])
        forks = {parent for parents in own.values() for parent in parents} - own.keys()
        undone = UndoneWork(leader.mirror, leader.merger)
        return await undone.objection(commit, forks, main, onto, forks.intersection(queued))

    async def land(self, commit: str) -> None:
        assert await self.objection(commit) is None
        await self.leader.land(commit)

    def file(self, path: str) -> str:
        return self.host.git("show", f"main:{path}") + "\n"


@pytest.fixture
async def stack(host, leaders):
    return Stack(host, await leaders.next(merge_method="squash"))


def edited(**lines: str) -> str:
    """`at3="x"` replaces line 3."""
    return "".join(f"{lines.get(f'at{n}', line)}\n" for n, line in enumerate(LINES.splitlines()))


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize("edit", [None, edited(at3="bottom")], ids=["file", "line"])
async def test_a_merge_of_main_does_not_make_a_top_undo_its_parent(stack, edit, is_queued):
    bottom, middle, top = stack.on_main({"f": LINES}, {"f": edit}, {"f": LINES}, {"top": "top\n"})
    await stack.land(bottom)
    top = stack.merge_main(top)
    if is_queued:
        assert "merge main" in (await stack.objection(top, middle) or "")
    await stack.land(middle)
    assert "merge main" in (await stack.objection(top) or "")
    await stack.land(stack.merge_main(top))
    assert (stack.file("f"), stack.file("top")) == (LINES, "top\n")


async def test_such_an_undoing_is_found_beside_a_conflict(stack, host):
    bottom, middle, top = stack.on_main(
        {"f": LINES}, {"f": edited(at3="bottom")}, {"f": LINES}, {"f": edited(at15="top")}
    )
    await stack.land(bottom)
    await stack.land(host.commit(host.main, {"f": edited(at3="bottom", at15="other")}))
    top = stack.merge_main(top, {"f": edited(at3="bottom", at15="both")})
    await stack.land(middle)
    assert "edits to f:" in (await stack.objection(top) or "")
    await stack.land(stack.merge_main(top))
    assert stack.file("f") == edited(at15="both")


@pytest.mark.parametrize(
    "then", [{"f": edited(at3="bottom", at4="top")}, {"f": None, "g": edited(at3="bottom")}]
)
async def test_such_an_undoing_is_found_after_an_edit_or_a_move(stack, host, then):
    bottom, middle, top = stack.on_main({"f": LINES}, {"f": edited(at3="bottom")}, {"f": LINES}, {"top": ""})
    await stack.land(bottom)
    top = host.commit(stack.merge_main(top), then)
    await stack.land(middle)
    assert "merge main" in (await stack.objection(top) or "")


async def test_such_an_undoing_is_found_after_a_switch_to_merges(stack, leaders):
    bottom, middle, top = stack.on_main({"f": LINES}, {"f": None}, {"f": LINES}, {"top": ""})
    await stack.land(bottom)
    top = stack.merge_main(top)
    stack.leader = await leaders.next(merge_method="merge")
    assert "merge main" in (await stack.objection(top, middle) or "")
    await stack.land(middle)
    assert "merge main" in (await stack.objection(top) or "")


async def test_a_top_lands_once_its_author_has_mended_that_merge(stack, host):
    bottom, middle, top = stack.on_main({"f": LINES}, {"f": None}, {"f": LINES}, {"top": ""})
    await stack.land(bottom)
    top = host.commit(stack.merge_main(top), {"f": LINES})
    await stack.land(middle)
    await stack.land(top)
    assert stack.file("f") == LINES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its deletion is put down to the merge")
async def test_a_mended_top_may_undo_its_parent_on_purpose(stack, host):
    bottom, middle, top = stack.on_main({"f": LINES}, {"n": "n\n"}, {"n": None, "a": "a\n"}, {"a": None})
    await stack.land(bottom)
    top = host.commit(stack.merge_main(top), {"n": None})
    await stack.land(middle)
    assert await stack.objection(top) is None


# The file in the bottom, the middle and the top, and whether the top's merge of main has a conflict.
ORDINARY = {
    "far lines": (edited(at3="a"), edited(at3="a", at9="b"), edited(at3="a", at9="b", at15="c"), False),
    "next lines": (edited(at3="a"), edited(at3="a", at4="b"), edited(at3="a", at4="b", at5="c"), True),
    "one line": (edited(at3="a"), edited(at3="b"), edited(at3="c"), True),
    "the top undoes the middle": (edited(at3="a"), edited(at3="a", at9="b"), edited(at3="a"), False),
    "the top restores the bottom": (edited(at3="a"), LINES, edited(at3="a"), False),
}


@pytest.mark.parametrize("story", ORDINARY)
async def test_an_ordinary_top_lands_after_a_merge_of_main(stack, story):
    *texts, conflicts = ORDINARY[story]
    bottom, middle, top = stack.on_main({"f": LINES}, *({"f": text} for text in texts))
    await stack.land(bottom)
    top = stack.merge_main(top, {"f": texts[-1]} if conflicts else None)
    assert await stack.objection(top, middle) is None
    await stack.land(middle)
    await stack.land(top)
    assert stack.file("f") == texts[-1]


async def test_an_ordinary_top_may_resolve_a_conflict_with_other_work(stack, host):
    texts = edited(at3="a"), edited(at3="b"), edited(at3="c", at15="top")
    bottom, middle, top = stack.on_main({"f": LINES}, *({"f": text} for text in texts))
    await stack.land(bottom)
    await stack.land(host.commit(host.main, {"f": edited(at3="a", at15="other")}))
    top = stack.merge_main(top, {"f": edited(at3="c", at15="both")})
    await stack.land(middle)
    await stack.land(top)
    assert stack.file("f") == edited(at3="c", at15="both")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="conflict markers count as squashed work")
async def test_a_child_may_resolve_a_conflict_with_main_as_its_parent_did(stack, host):
    parent, child = stack.on_main({"f": LINES}, {"f": edited(at3="a")}, {"f": edited(at3="a", at15="child")})
    await stack.land(host.commit(host.main, {"f": edited(at3="b")}))
    parent = stack.merge_main(parent, {"f": edited(at3="a\nb")})
    child = stack.merge_main(child, {"f": edited(at3="a\nb", at15="child")})
    await stack.leader.land(parent)
    assert await stack.objection(child) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the covered commits are read")
async def test_work_that_lands_again_keeps_its_author_and_message(stack, host):
    work = host.commit(host.main, {"f": LINES}, "Add the feature", author="Bo")
    await stack.land(work)
    host.set_main(host.commit(host.main, {"f": None}))
    await stack.land(stack.merge_main(work))
    shown = host.git("log", "-1", "--format=%an %B", "main")
    assert "Bo" in shown
    assert "Add the feature" in shown
