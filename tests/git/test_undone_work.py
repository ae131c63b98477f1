"""A child lands only if git finds its squashed parent's work. `UNDONE_SEEDS=1000` tells more stories."""

import os
import random
import subprocess

import pytest

from tests.git.afterlife import Teller
from tests.git.rig import LINES, Host, Leader
from tests.git.test_merges_of_main import Stack
from tollgate.git.merge.merger import MOST_HEADS
from tollgate.git.merge.undone import UndoneWork

SEEDS = int(os.environ.get("UNDONE_SEEDS", "60"))
AT_ONCE = 20
MANY = 201

Files = dict[str, str | None]


def git_finds(host: Host, commit: str) -> bool:
    """Whether its plain merge into main is clean, and changes nothing."""
    command = ["git", "-C", host.path, "merge-tree", "main", commit]
    merged = subprocess.run(command, capture_output=True, text=True)
    return (merged.returncode, merged.stdout.strip()) == (0, host.tree("main"))


@pytest.mark.parametrize("first", range(0, SEEDS, AT_ONCE))
async def test_undone_work_is_always_found_and_work_that_git_finds_is_never_refused(host, leaders, first):
    leader = await leaders.next(merge_method="squash")
    undone = UndoneWork(leader.mirror, leader.merger)
    for seed in range(first, first + AT_ONCE):
        story = await Teller(host, leader, random.Random(seed)).tell()
        objection = await undone.objection(story.child, {story.parent}, story.main, story.onto)
        assert objection or story.fate != "undone", (seed, story.told)
        if not story.onto:
            assert not (objection and git_finds(host, story.parent)), (seed, story.told)
            assert Stack(host, leader).audit_accepts(story.child) == (not objection), (seed, story.told)


class Parent:
    """It is squashed. What follows is pushed to main, or queued ahead of its child."""

    def __init__(self, host: Host, leader: Leader) -> None:
        self.host, self.leader = host, leader

    async def land(self, before: Files, edits: Files) -> None:
        self.push(before)
        self.commit = self.host.commit(self.host.main, edits)
        await self.leader.land(self.commit)

    def push(self, *edits: Files) -> None:
        for files in edits:
            self.host.set_main(self.host.commit(self.host.main, files))

    async def is_undone(self, *queued: str, child: Files | None = None) -> bool:
        leader, commit = self.leader, self.host.commit(self.commit, child or {"child": "child\n"})
        main = await leader.origin.read_main()
        onto = leader.merger.start_from(main.history)
        for each in queued:
            onto = await leader.merged(onto, each, main.history)
        undone, forks = UndoneWork(leader.mirror, leader.merger), {self.commit}
        ahead = {self.commit} if any(self.holds(each) for each in queued) else set()
        return bool(await undone.objection(commit, forks, main, onto, ahead))

    def holds(self, commit: str) -> bool:
        return self.commit in self.host.git("rev-list", commit)


@pytest.fixture
async def parent(host, leaders):
    return Parent(host, await leaders.next(merge_method="squash"))


# Each is a file before the parent, with it, and after each later commit. A slash ends a line.
UNDONE = {
    "the same line elsewhere": ["a/}/b/c", "a/}/}/b/c", "a/}/b/c/}"],
    "a deletion of a near copy": [
        "p/q/r/one/p/q/r/two/p/q/r/z",
        "p/q/r/one/p/q/r/z",
        "y/p/q/r/one/p/q/r/two/p/q/r/z",
    ],
    "one of two replaced lines": ["skip/a/old/skip/b", "skip/a/new/mine/b", "skip/a/new/mine/skip/b"],
    "the marks of a comment": ["a/b/c", "a/(*/off/*)/b/c", "a/off/b/c"],
    "added words, which a new neighbour has": ["if a/z", "if a or b/z", "if a  # simpler/show(b)/z"],
    "two lines, for one": ["a/b/c/d", "a/mine/ours/d", "a/theirs/d"],
    "one of two values": ["wait(30, quick)", "wait(60, slow)", "wait(30, lazy)"],
    "an operator, as a name changes": ["if spent < limit", "if spent > limit", "if total < limit"],
    "an operator, beside another name": ["x + y", "x - z", "x + w"],
    "added words, above a new line": [
        "x = load(path)/z",
        "x = load(path) or user/z",
        "y = load(path)/note/z",
    ],
    "removed words, as a neighbour changes": ["p q r/x = a or b", "p q r/x = a", "s t u/y = a or b"],
    "a line that repeats": ["a/stop/b", "a/stop/stop/b", "a/stop/b/c"],
    "a deletion of a line that repeats": ["a/stop/stop/b", "a/stop/b", "a/stop/stop/c"],
    "a line that repeats, of several": ["stop/a/b", "stop/a/mine/stop/b", "stop/a/mine/b"],
    "the order of lines": ["a/b/c", "b/a/c", "a/b/d"],
    "the order of words": ["f(a, b)", "f(b, a)", "g(a, b)"],
    "a value, with a remark": ["limit = 30", "limit = 60", "limit = 30  # as it was"],
    "an argument, in a renamed call": ["f(a)", "f(a, b)", "g(a)"],
    "added words, for a remark": ["if a", "if a or b", "if a  # simpler"],
    "a line, for a remark": ["a/b", "a/enable_export()/b", "a/# see the ticket/b"],
    "a line, after its like came": [
        "a",
        "a/- feature one",
        "a/- feature one/- feature two",
        "a/- feature two",
    ],
    "a deletion, in other words": ["a/check(user)/b", "a/b", "a/check(users)/b"],
    "a deletion, with a long remark": [
        "a/check(user)/b",
        "a/b",
        "a/check(user)  # needed, as the incident showed/b",
    ],
    "a deletion, edited and remarked on": [
        "a/retry(3)/b",
        "a/b",
        "a/retry(3)  # again/b",
        "a/retry(5)  # again, and more often/b",
    ],
    "a file, for a note": [
        None,
        "def pay():/    charge()",
        "# Backed out after the incident/# Ask us before it returns",
    ],
    "a file, for a stub": [None, "a/b/c", "pass"],
    "a file that is no text": ["\0a/b/c", "\0a/mine/c", "\0a/b/d"],
    "an edit that is then written over": ["a", "mine", "a", "theirs"],
    "a deletion that is then written over": ["a/check(user)/b", "a/b", "a/check(user)/b", "a/allow(staff)/b"],
    "a deletion, without its remark": [
        "a/DEBUG = True  # remove before the release/b",
        "a/b",
        "a/DEBUG = True/b",
    ],
}
# Nothing is undone here, but the files can't show that.
IN_DOUBT = {
    "lines on both sides": ["a/b/c", "a/mine/c", "x/mine/y"],
    "a line in the place of a deleted one": ["a/check(user)/b", "a/b", "a/import os/b"],
    "another value": ["limit = 30", "limit = 60", "limit = 90"],
    "a new file's line": [None, "a/b/c", "a/theirs/c"],
}
KEPT = {
    "a line further on": ["a/b/c/d", "a/mine/c/d", "a/mine/c/theirs"],
    "a deleted line that new code has too": ["a/try:/b/c", "a/b/c", "a/b/c/def run():/try:/serve()"],
    "a deleted line that someone adds elsewhere": ["alice/eve/bob", "alice/bob", "alice/bob/eve"],
    "undone and put back": ["a", "mine", "a", "mine"],
}
STORIES = UNDONE | IN_DOUBT | KEPT


@pytest.mark.parametrize("story", STORIES)
async def test_what_became_of_a_files_lines(parent, story):
    before, edit, *later = ({"a file": text and text.replace("/", "\n") + "\n"} for text in STORIES[story])
    await parent.land(before, edit)
    parent.push(*later)
    assert await parent.is_undone() == (story not in KEPT)


@pytest.mark.parametrize("then", [[], [{"f": "theirs\n"}]], ids=["as it is", "written over"])
async def test_a_line_is_not_back_as_an_earlier_squash_of_the_stack_had_it(parent, host, then):
    await parent.land({}, {"f": "draft\n"})
    parent.commit = host.commit(parent.commit, {"f": "final\n"})
    await parent.leader.land(parent.commit)
    assert not await parent.is_undone(host.change("other"))
    parent.push({"f": "draft\n"}, *then)
    assert await parent.is_undone()


@pytest.mark.parametrize("others", [1, MOST_HEADS + 1])
@pytest.mark.parametrize("is_queued", [False, True])
async def test_a_parent_that_went_on_after_the_fork_counts_as_it_was_approved(
    parent, host, others, is_queued
):
    parent.commit = host.commit(host.main, {"f": "draft\n"})
    ahead = [host.commit(parent.commit, {"f": "final\n"})]
    undoing = host.commit(ahead[0], {"f": None})
    if not is_queued:
        await parent.leader.land(ahead.pop())
    later = [host.change(f"other{number}") for number in range(others)]
    assert not await parent.is_undone(*ahead, *later)
    assert await parent.is_undone(*ahead, undoing, *later)


@pytest.mark.parametrize("is_queued", [False, True])
async def test_a_child_may_follow_at_once_a_parent_that_git_would_not_merge_twice(parent, host, is_queued):
    parent.push({"a": LINES})
    mover = host.commit(host.main, {"a": None, "b": LINES})
    parent.push({"a": "theirs\n" + LINES})
    parent.commit = host.commit(mover, {"b": LINES + "mine\n" * 100})
    queued = [mover, parent.commit] * is_queued
    if not is_queued:
        await parent.leader.land(mover, parent.commit)
    assert not await parent.is_undone(*queued)
    assert await parent.is_undone(*queued, host.change("other"))


async def test_the_repositorys_attributes_count(parent):
    await parent.land({".gitattributes": "NEWS merge=union\n", "NEWS": "old\n"}, {"NEWS": "old\nmine\n"})
    parent.push({"NEWS": "old\nmine\ntheirs\n"})
    assert not await parent.is_undone()
    parent.push({"NEWS": "old\ntheirs\n"})
    assert await parent.is_undone()


async def test_a_large_file_is_merged_like_any_other(parent):
    filler = ("x" * 99 + "\n") * 2**14
    await parent.land({"f": f"a\n{filler}z\n"}, {"f": f"mine\n{filler}z\n"})
    parent.push({"f": f"mine\n{filler}theirs\n"})
    assert not await parent.is_undone()
    parent.push({"f": f"a\n{filler}theirs\n"})
    assert await parent.is_undone()


async def test_the_move_of_a_submodule_is_work_too(parent, host):
    def at(digit: str) -> str:
        return host.commit(host.main, {}, extra=f"M 160000 {digit * 40} lib\n")

    host.set_main(at("1"))
    parent.commit = at("2")
    await parent.leader.land(parent.commit)
    assert not await parent.is_undone(host.change("other"))
    host.set_main(at("1"))
    assert await parent.is_undone()


@pytest.mark.parametrize("last", [None, "written anew\n"], ids=["deleted", "rewritten"])
async def test_a_deleted_file_that_came_back_and_was_moved_may_go_again(parent, last):
    await parent.land({"a": LINES}, {"a": None})
    parent.push({"a": LINES}, {"a": None, "b": LINES}, {"b": last})
    assert not await parent.is_undone()


async def test_entries_on_both_sides_of_its_own_hide_it_in_a_file_that_is_merged_by_union(parent):
    """Git would add the parent's entry a second time."""
    await parent.land({".gitattributes": "NEWS merge=union\n", "NEWS": "old\n"}, {"NEWS": "old\nmine\n"})
    parent.push({"NEWS": "old\nearlier\nmine\nlater\n"})
    assert await parent.is_undone()


async def test_a_mode_is_work_too(parent, host):
    parent.push({"f": "a\n"})
    parent.commit = host.commit(host.main, {}, extra="M 100755 inline f\ndata 2\na\n\n")
    await parent.leader.land(parent.commit)
    parent.push({"f": "theirs\n"})
    assert await parent.is_undone()


async def test_an_edited_file_may_be_moved_twice(parent):
    await parent.land({"a": LINES}, {"a": LINES + "mine\n"})
    parent.push({"a": None, "b": LINES + "mine\n"}, {"b": None, "c": LINES + "mine\n"})
    assert not await parent.is_undone()


@pytest.mark.parametrize("at_once", [False, True])
async def test_a_look_alike_is_not_the_file_moved(parent, at_once):
    await parent.land({}, {"a": LINES + "mine\n"})
    parent.push(
        *[{"a": None, "b": LINES + "theirs\n"}] if at_once else ({"a": None}, {"b": LINES + "mine\n"})
    )
    assert await parent.is_undone()


@pytest.mark.parametrize("main_moves_it_too", [False, True])
async def test_a_child_that_moves_a_file_has_not_taken_its_work_back(parent, main_moves_it_too):
    await parent.land({}, {"a": LINES + "mine\n"})
    parent.push({"a": LINES}, *[{"a": None, "b": LINES}] * main_moves_it_too)
    assert await parent.is_undone(child={"a": None, "b": LINES + "mine\n"})


async def test_a_child_may_delete_the_file_that_main_has_deleted(parent):
    await parent.land({}, {"a": LINES})
    parent.push({"a": None})
    assert not await parent.is_undone(child={"a": None})


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize("count", [1, 300])
async def test_deleted_files_that_are_put_back_and_moved_are_found(parent, host, count, is_queued):
    files = {f"vendor/{number}": f"{number}\n" for number in range(count)}
    await parent.land(files, dict.fromkeys(files))
    back = host.commit(host.main, files)
    moved = host.commit(back, dict.fromkeys(files) | {f"new/{path}": files[path] for path in files})
    if not is_queued:
        host.set_main(moved)
    assert await parent.is_undone(*[back, moved] * is_queued)


async def test_a_new_file_at_a_deleted_files_path_may_be_moved(parent):
    await parent.land({"a": LINES}, {"a": None})
    parent.push({"a": "unrelated\n"}, {"a": None, "b": "unrelated\n"})
    assert not await parent.is_undone()


async def test_a_deleted_file_may_come_back_in_a_merge(parent, host):
    parent.push({"a": LINES})
    edit = host.commit(host.main, {"a": LINES + "more\n"})
    await parent.land({}, {"a": None})
    host.set_main(host.git("commit-tree", host.tree(edit), "-p", edit, "-p", host.main, "-m", "Keep it"))
    parent.push({"a": None, "b": LINES + "more\n"})
    assert await parent.is_undone()


@pytest.mark.parametrize("has_picked_them", [False, True])
async def test_a_queued_branch_that_merged_main_has_not_added_mains_files_again(
    parent, host, has_picked_them
):
    vendored = {f"vendor/{number}": f"{number}\n" for number in range(MANY)}
    branch = host.commit(host.main, {"other": "other\n"} | (vendored if has_picked_them else {}))
    parent.push(vendored)
    tree = host.tree(host.commit(branch, vendored))
    neighbour = host.git("commit-tree", tree, "-p", branch, "-p", host.main, "-m", "Merge main")
    await parent.land({}, dict.fromkeys(vendored))
    assert not await parent.is_undone(neighbour)


async def test_many_deleted_files_that_a_queued_branch_keeps_and_moves_have_come_back(parent, host):
    vendored = {f"vendor/{number}": f"{number}\n" for number in range(MANY)}
    await parent.land({"other": "other\n"}, vendored)
    adder = parent.commit
    await parent.land({}, dict.fromkeys(vendored))
    tree = host.tree(host.commit(host.main, vendored))
    kept = host.git("commit-tree", tree, "-p", adder, "-p", host.main, "-m", "Merge main")
    moved = host.commit(kept, dict.fromkeys(vendored) | {f"new/{path}": vendored[path] for path in vendored})
    assert await parent.is_undone(moved)


async def test_so_have_many_that_a_queued_change_moves_in_two_commits(parent, host):
    vendored = {f"vendor/{number}": f"{number}\n" for number in range(MANY)}
    await parent.land(vendored, dict.fromkeys(vendored))
    parent.push(vendored)
    copied = host.commit(host.main, {f"new/{path}": vendored[path] for path in vendored})
    assert await parent.is_undone(host.commit(copied, dict.fromkeys(vendored)))


async def test_a_parent_may_move_and_delete_many_files_beside_a_merge_of_main(parent, host):
    vendored = {f"vendor/{number}": f"{number}\n" for number in range(MANY)}
    branch = host.commit(host.main, {"other": "other\n"})
    parent.push(vendored)
    tree = host.tree(host.commit(branch, vendored))
    neighbour = host.git("commit-tree", tree, "-p", branch, "-p", host.main, "-m", "Merge main")
    attic = host.commit(
        host.main, dict.fromkeys(vendored) | {f"old/{path}": vendored[path] for path in vendored}
    )
    parent.commit = host.commit(attic, {f"old/{path}": None for path in vendored})
    assert not await parent.is_undone(neighbour, parent.commit)


async def test_a_stack_may_move_and_rewrite_a_file_beside_a_merge_of_main(parent, host):
    branch = host.commit(host.main, {"other": "other\n"})
    parent.push({"a": LINES})
    tree = host.tree(host.commit(branch, {"a": LINES}))
    neighbour = host.git("commit-tree", tree, "-p", branch, "-p", host.main, "-m", "Merge main")
    mover = host.commit(host.main, {"a": None, "b": LINES})
    await parent.leader.land(mover)
    parent.commit = host.commit(mover, {"b": "written anew\n"})
    await parent.leader.land(parent.commit)
    assert not await parent.is_undone(neighbour)


@pytest.mark.parametrize("count", [1, MANY])
async def test_deleted_files_that_an_older_branch_picks_have_come_back(parent, host, count):
    vendored = {f"vendor/{number}": f"{number}\n" for number in range(count)}
    picked = host.commit(host.main, vendored, "Pick them")
    await parent.land(vendored, dict.fromkeys(vendored))
    moved = host.commit(
        picked, dict.fromkeys(vendored) | {f"new/{path}": vendored[path] for path in vendored}
    )
    assert await parent.is_undone(picked, moved)


async def test_many_files_may_have_gone_and_come_back_before_the_parent_deletes_them(parent, host):
    vendored = {f"vendor/{number}": f"{number}\n" for number in range(MANY)}
    parent.push(vendored)
    neighbour = host.commit(host.commit(host.main, dict.fromkeys(vendored)), vendored | {"other": "other\n"})
    parent.commit = host.commit(host.main, dict.fromkeys(vendored))
    assert not await parent.is_undone(neighbour, parent.commit)


async def test_a_deleted_file_that_a_merge_itself_adds_has_come_back(parent, host):
    branch = host.commit(host.main, {"other": "other\n"})
    await parent.land({"a": LINES}, {"a": None})
    tree = host.tree(host.commit(host.main, {"other": "other\n", "a": LINES}))
    host.set_main(host.git("commit-tree", tree, "-p", host.main, "-p", branch, "-m", "Merge"))
    parent.push({"a": None, "b": LINES})
    assert await parent.is_undone()


async def test_the_parents_own_move_does_not_bring_a_file_back(parent, host):
    await parent.land({"old/init": ""}, {"old/init": None, "new/init": ""})
    parent.commit = host.commit(parent.commit, {"new/init": LINES})
    await parent.leader.land(parent.commit)
    parent.push({"logs/keep": ""})
    assert not await parent.is_undone()


@pytest.mark.parametrize(
    ("later", "is_undone"), [(None, False), ("limit = 61\n", True), ("limit = 30\n", True)]
)
async def test_a_file_may_be_moved_before_the_parent_lands(parent, host, later, is_undone):
    parent.push({"a": LINES + "limit = 30\n"})
    parent.commit = host.commit(host.main, {"a": LINES + "limit = 60\n"})
    parent.push({"a": None, "b": LINES + "limit = 30\n"})
    await parent.leader.land(parent.commit)
    parent.push(*[{"b": LINES + later}] if later else [])
    assert await parent.is_undone() == is_undone


async def test_a_file_is_followed_through_a_move_of_as_many_as_a_merge_follows(parent):
    def text(number: int) -> str:
        return "".join(f"line {line} of file {number}\n" for line in range(8))

    await parent.land({f"old/{n}/index": text(n) for n in range(1200)}, {"old/0/index": text(0) + "mine\n"})
    moved = {f"new/{n}/index": "moved\n" + text(n) + "mine\n" * (n == 0) for n in range(1200)}
    parent.push({"old": None, **moved})
    assert not await parent.is_undone()


async def test_the_lines_of_a_file_that_the_parent_moved_are_not_its_work(parent):
    await parent.land({"a": LINES}, {"a": None, "b": LINES})
    parent.push({"b": LINES.replace("line 3\n", "")})
    assert not await parent.is_undone()
    parent.push({"b": None})
    assert await parent.is_undone()


async def test_a_branch_with_two_squashed_parents_needs_the_work_of_both(parent, host):
    await parent.land({}, {"f": "mine\n"})
    sibling = host.change("Sibling")
    await parent.leader.land(sibling)
    child = host.commit(parent.commit, {"src/Sibling.txt": "Sibling\n"}, extra=f"merge {sibling}\n")
    undone = UndoneWork(parent.leader.mirror, parent.leader.merger)
    for edits, lost in (
        ({}, None),
        ({"src/Sibling.txt": None}, "src/Sibling.txt"),
        ({"f": None}, "f and src"),
    ):
        parent.push(edits)
        why = await undone.objection(child, {parent.commit, sibling}, await parent.leader.origin.read_main())
        assert f"edits to {lost}" in why if lost else not why
