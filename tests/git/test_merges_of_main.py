"""An author's git knows nothing of squashes, so its merges of main can differ from the gate's."""

import re
import subprocess

import pytest

from tests.git.rig import LINES, Host, Leader, run_git
from tollgate.audit.merge_checks import SquashedWork
from tollgate.audit.origin import Origin
from tollgate.audit.shell import Git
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

    def audit_accepts(self, commit: str) -> bool:
        origin, main = Origin(Git(self.host.path)), self.host.main
        squashes = [(each, each.changes[-1][-1]) for each in origin.line(main, None).values() if each.changes]
        with origin.with_second_parents(squashes) as grafted:
            return SquashedWork(origin, grafted).lands_whole(main, commit)

    def follow(self, advice: str, commit: str) -> str | None:
        """Runs the advised command in its author's clone. None if that stops at a conflict."""
        clone = self.host.path.with_name("clone")
        if not clone.exists():
            run_git(
                clone.parent,
                "clone",
                "--config=user.name=A",
                "--config=user.email=a@x",
                "--shared",
                str(self.host.path),
                clone.name,
            )
        run_git(clone, "fetch", "origin", "main")
        run_git(clone, "switch", "--detach", commit)
        [command] = re.findall("`(.+?)`", advice)
        if subprocess.run(["sh", "-c", command], cwd=clone, capture_output=True).returncode:
            assert run_git(clone, "ls-files", "--unmerged")
            run_git(clone, "rebase" if "rebase" in command else "cherry-pick", "--abort")
            return None
        moved = run_git(clone, "rev-parse", "HEAD")
        run_git(clone, "push", "origin", f"HEAD:refs/heads/moved-{moved}")
        return moved

    async def land_as_advised(self, commit: str) -> None:
        moved = self.follow(await self.objection(commit) or "", commit)
        assert moved
        await self.land(moved)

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
        assert "move its own commits" in (await stack.objection(top, middle) or "")
    await stack.land(middle)
    await stack.land_as_advised(top)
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
    assert "move its own commits" in (await stack.objection(top) or "")


async def test_such_an_undoing_is_found_after_a_switch_to_merges(stack, leaders):
    bottom, middle, top = stack.on_main({"f": LINES}, {"f": None}, {"f": LINES}, {"top": ""})
    await stack.land(bottom)
    top = stack.merge_main(top)
    stack.leader = await leaders.next(merge_method="merge")
    assert "move its own commits" in (await stack.objection(top, middle) or "")
    await stack.land(middle)
    assert "move its own commits" in (await stack.objection(top) or "")


async def test_a_top_lands_once_its_author_has_mended_that_merge(stack, host):
    bottom, middle, top = stack.on_main({"f": LINES}, {"f": None}, {"f": LINES}, {"top": ""})
    await stack.land(bottom)
    top = host.commit(stack.merge_main(top), {"f": LINES})
    await stack.land(middle)
    await stack.land(top)
    assert stack.file("f") == LINES


async def test_the_advice_keeps_a_mended_tops_undoing_of_its_parent(stack, host):
    bottom, middle, top = stack.on_main({"f": LINES}, {"n": "n\n"}, {"n": None, "a": "a\n"}, {"a": None})
    await stack.land(bottom)
    top = host.commit(stack.merge_main(top), {"n": None})
    await stack.land(middle)
    await stack.land_as_advised(top)
    assert host.git("ls-tree", "--name-only", "main").split() == ["README", "f", "src"]


async def test_the_advice_keeps_a_childs_undoing_of_its_parent(stack, host):
    parent, child = stack.on_main({"f": LINES}, {"f": edited(at3="a"), "debug": "on\n"}, {"debug": None})
    await stack.land(parent)
    await stack.land(host.commit(host.main, {"f": edited(at3="b")}))
    await stack.land_as_advised(child)
    assert host.git("ls-tree", "--name-only", "main").split() == ["README", "f", "src"]
    assert stack.file("f") == edited(at3="b")


async def test_a_branch_of_nothing_but_merges_gets_no_command(stack, host):
    one, other = host.change("one"), host.change("other")
    await stack.land(one)
    await stack.land(other)
    host.set_main(host.commit(host.main, {"src/one.txt": None}))
    both = host.commit(one, {"src/other.txt": "other\n"}, extra=f"merge {other}\n")
    advice = await stack.objection(both) or ""
    assert "`" not in advice and "a new branch from main" in advice
    await stack.land(stack.merge_main(both))
    assert stack.file("src/one.txt") == "one\n"


async def test_the_advice_picks_commits_in_order_though_they_share_a_date(stack, host, monkeypatch):
    def made(files: Files, *parents: str) -> str:
        tree = host.tree(host.commit(parents[0], files))
        return host.git("commit-tree", "-mEdit", *(f"-p{each}" for each in parents), tree)

    [parent] = stack.on_main({}, {"debug": "on\n"})
    await stack.land(other := host.change("other", host.main))
    await stack.land(parent)
    host.set_main(host.commit(host.main, {"debug": None}))
    monkeypatch.setenv("GIT_COMMITTER_DATE", "1700000000 +0000")
    tip = first = made({"n": "0\n"}, parent)
    for number in range(1, 4):
        tip = made({"n": f"{number}\n"}, tip)
    tip = made({"side": "x\n"}, tip, made({"side": "x\n"}, first))
    await stack.land_as_advised(host.commit(tip, {"src/other.txt": "other\n"}, extra=f"merge {other}\n"))
    assert (stack.file("n"), stack.file("side")) == ("3\n", "x\n")


@pytest.mark.parametrize("others", [0, 1])
@pytest.mark.parametrize("is_undone", [False, True])
async def test_a_parents_merge_of_main_does_not_hide_the_work_beneath_it(stack, host, is_undone, others):
    bottom, middle, top = stack.on_main({}, {"bottom": "on\n"}, {"middle": "draft\n"}, {"top": ""})
    await stack.land(bottom)
    middle = host.commit(stack.merge_main(middle), {"middle": "final\n"})
    host.set_main(host.commit(host.main, {"bottom": None} if is_undone else {}))
    await stack.land(middle)
    for _ in range(others):
        await stack.land(host.change("other"))
    assert bool(await stack.objection(top)) == is_undone
    assert stack.audit_accepts(top) != is_undone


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


async def test_a_child_may_resolve_a_conflict_with_main_as_its_parent_did(stack, host):
    parent, child = stack.on_main({"f": LINES}, {"f": edited(at3="a")}, {"f": edited(at3="a", at15="child")})
    await stack.land(host.commit(host.main, {"f": edited(at3="b")}))
    parent = stack.merge_main(parent, {"f": edited(at3="a\nb")})
    child = stack.merge_main(child, {"f": edited(at3="a\nb", at15="child")})
    await stack.leader.land(parent)
    await stack.land(host.change("other"))
    await stack.land(child)
    assert stack.file("f") == edited(at3="a\nb", at15="child")


@pytest.mark.parametrize(("fix", "author"), [(None, "Bo"), (edited(at3="fixed"), "Cy")])
async def test_work_that_lands_again_keeps_its_author_and_message(stack, host, fix, author):
    work = host.commit(host.main, {"f": LINES}, "Add the feature\n\nFixes: #7\n", author="Bo")
    await stack.land(work)
    host.set_main(host.commit(host.main, {"f": None}))
    await stack.land(stack.merge_main(host.commit(work, {"f": fix}, "Mend it", "Cy") if fix else work))
    assert host.git("log", "-1", "--format=%an", "main") == author
    assert "Add the feature" in host.git("log", "-1", "--format=%B", "main")
    trailers = host.git("log", "-1", "--format=%(trailers)", "main").splitlines()
    assert "Fixes: #7" in trailers
    assert ("Co-authored-by: Bo <bo@example.com>" in trailers) == bool(fix)
    assert host.git("log", "-1", "--format=%B", "main").count("Tollgate-Change") == 1


async def test_so_does_a_draft_whose_branch_went_on_before_it_was_squashed(stack, host):
    draft = host.commit(host.main, {"f": LINES}, "Add the feature", author="Bo")
    await stack.land(host.commit(draft, {"test": "of it\n"}, "Test it", author="Bo"))
    await stack.land(host.commit(host.first, {"other": "other\n"}, "Other work", author="Di"))
    host.set_main(host.commit(host.main, {"f": None, "test": None}))
    await stack.land(stack.merge_main(host.commit(draft, {"child": "x"}, "Use it", "Cy")))
    message = host.git("log", "-1", "--format=%B", "main")
    assert "Add the feature" in message and "Co-authored-by: Bo" in message and "Other work" not in message


@pytest.mark.parametrize("since", ["kept", "edited", "undone"])
async def test_a_parent_that_does_not_land_again_lends_its_child_nothing(stack, host, since):
    stack.on_main({"f": LINES})
    await stack.land(parent := host.commit(host.main, {"f": edited(at3="a")}, "The parent", "Bo"))
    text = {"kept": edited(at3="a"), "edited": edited(at3="b"), "undone": LINES}[since]
    host.set_main(host.commit(host.main, {"f": text}))
    child = stack.merge_main(host.commit(parent, {"f": text, "child": "x"}, "The child"))
    await stack.land(child)
    assert host.git("log", "-1", "--format=%an: %B", "main").startswith(
        "Ada: A change\n\nThe child\n\nTollgate-"
    )
