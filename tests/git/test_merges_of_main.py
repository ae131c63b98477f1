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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the merge counts as the top's own edit")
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
