"""The audit finds squashed work that a landing lacks, though its file has moved or its line was edited."""

import os
import random

import pytest

from tests.audit.story import Story
from tests.git.afterlife import Teller
from tests.git.rig import Host, open_leaders
from tollgate.audit.shell import Git
from tollgate.audit.squashed_work import SquashedWork
from tollgate.git.merge.undone import UndoneWork

SEEDS = int(os.environ.get("UNDONE_SEEDS", "60"))
AT_ONCE = 20
OLD, MINE = "timeout = seconds(30)", "timeout = seconds(60)"


def text(*lines: str) -> str:
    above, below = ([f"a line {side}, number {n}" for n in range(6)] for side in ("above", "below"))
    return "".join(f"{line}\n" for line in (*above, *lines, *below))


def at(name: str, *lines: str) -> dict[str, str | None]:
    """The file has that name alone."""
    return dict.fromkeys("abc") | {name: text(*lines)}


def breaches(folder, work, *later, child=None, landed=None) -> list[str]:
    """Main has `OLD` in `a`, then a parent's `work`, then each of `later`, and then that parent's child."""
    story = Story(folder, "squash")
    story.files = story.files | at("a", OLD)
    story.move_main(start := story.commit(story.files, story.main))
    story.first = start
    story.merge(parent := story.approve(work))
    for files in later:
        story.files = story.files | files
        story.move_main(story.commit(story.files, story.main))
    id = story.approve(child or {"fix": "mended"}, on=parent)
    story.land(story.build(id, files=story.files | (landed or {"fix": "mended"})), id)
    return [breach.text for breach in story.audit().breaches]


DROPPED = {
    "undone, then moved": [at("a", MINE), at("a", OLD), at("b", OLD)],
    "moved, then undone": [at("a", MINE), at("b", MINE), at("b", OLD)],
    "moved twice": [at("a", OLD, "added"), at("b", OLD, "added"), at("c", OLD, "added"), at("c", OLD)],
    "undone in the move": [at("a", OLD, "added"), at("b", OLD)],
    "moved, then deleted": [at("a", MINE), at("b", MINE), {"b": None}],
    "moved by the parent, whose edit is undone": [at("b", MINE), at("b", OLD)],
    "moved by the parent, whose deleted line is back": [at("b"), at("b", OLD)],
    "deleted, put back and moved": [{"a": None}, at("a", OLD), at("b", OLD)],
    "undone with a comment": [at("a", MINE), at("a", f"{OLD}  # as it was")],
    "undone with a new name": [at("a", MINE), at("a", "patience = seconds(30)")],
    "one of two words undone": [at("a", "patience = seconds(60)"), at("a", "patience = seconds(30)")],
    "an added word undone": [at("a", "timeout = seconds(30, strict)"), at("a", "patience = seconds(30)")],
    "edited, then undone": [at("a", MINE), at("a", f"{MINE}  # slow"), at("a", f"{OLD}  # slow")],
    "an added line edited, then deleted": [
        at("a", OLD, "tries = 1"),
        at("a", OLD, "tries = 2"),
        {"a": text(OLD) + "far below\n"},
    ],
    "edited, then undone between new lines": [
        at("a", MINE),
        at("a", f"{MINE}  # slow"),
        at("a", "over", OLD, "under"),
    ],
    "undone with a comment, beside a new line": [
        at("a", MINE),
        at("a", MINE, "beside"),
        at("a", f"{OLD}  # as it was", "beside"),
    ],
    "a deleted line is back with a comment": [at("a"), at("a", f"{OLD}  # needed")],
    "moved, and undone with a comment": [at("a", MINE), at("b", MINE), at("b", f"{OLD}  # as it was")],
}
KEPT = {
    "moved": [at("a", MINE), at("b", MINE), at("c", MINE, "beside")],
    "moved and back": [at("a", MINE), at("b", MINE), at("a", MINE, "beside")],
    "undone, moved and put back": [at("a", MINE), at("a", OLD), at("b", OLD), at("b", MINE)],
    "moved and written over": [at("a", MINE), at("b", MINE), at("b", "timeout = seconds(90)")],
    "moved by the parent and again": [at("b", MINE), at("c", MINE)],
    "moved by the parent, and another line deleted": [at("b", OLD), at("b")],
    "deleted, and a look-alike added": [{"a": None}, at("b", OLD)],
    "edited elsewhere in the line": [at("a", MINE), at("a", "patience = seconds(60)")],
    "the old value is added": [at("a", MINE), at("a", f"{MINE} + seconds(30)")],
    "the old value is mentioned": [at("a", MINE), at("a", "timeout = seconds(90)  # not 30")],
    "an added word written over": [
        at("a", "timeout = seconds(30, strict)"),
        at("a", "timeout = seconds(30, lax)"),
    ],
    "sorted, and written over": [
        at("a", "limit = seconds(5)", MINE),
        at("a", "timeout = seconds(90)", "limit = seconds(9)"),
    ],
    "edited, and the next line deleted": [at("a", OLD, MINE), at("a", f"{MINE}  # slow")],
    "an added line edited twice": [at("a", OLD, f"tries = {n}") for n in (1, 2, 3)],
    "a like line in a deleted one's place": [at("a"), at("a", "interval = seconds(30)")],
}


@pytest.mark.parametrize("name", DROPPED)
def test_dropped_work_is_a_breach(tmp_path, name):
    [what] = breaches(tmp_path, *DROPPED[name])
    assert "lacks squashed work" in what


@pytest.mark.parametrize("name", KEPT)
def test_work_that_is_kept_or_written_over_is_none(tmp_path, name):
    assert breaches(tmp_path, *KEPT[name]) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like someone's own line")
def test_a_deleted_line_that_is_back_with_another_word_is_a_breach(tmp_path):
    assert breaches(tmp_path, at("a"), at("a", "timeout = seconds(31)"))


def test_a_line_may_be_put_back_and_edited_in_one_commit(tmp_path):
    assert breaches(tmp_path, *(at("a", OLD, *more) for more in (["n = 1"], ["n = 2"], [], ["n = 3"]))) == []


def test_a_child_that_moves_the_file_still_offers_the_work(tmp_path):
    [what] = breaches(tmp_path, at("a", MINE), at("a", OLD), child=at("b", MINE), landed=at("b", OLD))
    assert "lacks squashed work in 'b'" in what


def test_a_child_that_moves_a_new_file_still_offers_its_lines(tmp_path):
    whole, cut = "one\ntwo\nthree\nfour\n", "one\ntwo\nthree\n"
    child, landed = ({"new": None, "newer": each} for each in (whole, cut))
    [what] = breaches(tmp_path, at("a", OLD) | {"new": whole}, {"new": cut}, child=child, landed=landed)
    assert "lacks squashed work in 'newer'" in what


def test_a_child_that_moves_the_file_may_take_the_work_back(tmp_path):
    assert breaches(tmp_path, at("a", MINE), child=at("b", OLD), landed=at("b", OLD)) == []


@pytest.mark.parametrize("way", ["pushed", "in one landing", "never back"])
def test_a_deleted_file_that_came_back_and_was_moved_is_cause_for_a_refusal(tmp_path, way):
    story = Story(tmp_path, "squash")
    story.files = story.files | at("a", OLD)
    story.move_main(start := story.commit(story.files, story.main))
    story.first = start
    story.merge(parent := story.approve({"a": None}))
    child = story.approve(on=parent)
    story.last("approved")["approval"]["covers"] = [story.commits[child]]
    if way == "in one landing":
        story.first = story.main
        back = story.approve(at("a", OLD))
        moved = story.approve(at("b", OLD), on=back)
        story.record("promoted", changes=[back, moved], urgent=False)
        story.land(story.build(back, moved), back, moved)
    else:
        for name in "ab" if way == "pushed" else "b":
            story.files = story.files | at(name, OLD)
            story.move_main(story.commit(story.files, story.main))
    story.reject(child, story.conflict(child), note="its parent has been undone")
    assert [breach.check for breach in story.audit().breaches] == ["conflict"] * (way == "never back")


@pytest.mark.parametrize("first", range(0, SEEDS, AT_ONCE))
async def test_no_seeded_story_raises_a_false_alarm(tmp_path, first):
    host = Host(tmp_path / "origin.git")
    work = SquashedWork(Git(host.path))
    async with open_leaders(tmp_path, host) as leaders:
        leader = await leaders.next(merge_method="squash")
        undone = UndoneWork(leader.mirror, leader.merger)
        for seed in range(first, first + AT_ONCE):
            story = await Teller(host, leader, random.Random(seed)).tell()
            base = host.git("merge-base", story.main.commit, story.parent)
            if not story.onto and work.dropped(base, story.parent, story.main.commit):
                assert story.fate not in ("kept", "moved"), (seed, story.told)
                assert await undone.objection(story.child, {story.parent}, story.main), (seed, story.told)


def test_a_file_that_the_parent_moved_may_be_moved_back_and_on(tmp_path):
    assert breaches(tmp_path, at("b", OLD), at("a", OLD), at("c", OLD)) == []
