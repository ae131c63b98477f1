"""The audit finds each landing of a child whose squashed parent's work git can't find on main."""

import pytest

from tests.audit.story import Story
from tollgate.audit.merge_checks import EARLIER

OLD, MINE = "timeout = seconds(30)", "timeout = seconds(60)"


def text(*lines: str) -> str:
    above, below = ([f"a line {side}, number {n}" for n in range(6)] for side in ("above", "below"))
    return "".join(f"{line}\n" for line in (*above, *lines, *below))


def at(name: str, *lines: str) -> dict[str, str | None]:
    """The file has that name alone."""
    return dict.fromkeys("abc") | {name: text(*lines)}


def told(folder, work, *later) -> tuple[Story, int]:
    """Main has `OLD` in `a`, then a parent's `work`, then each of `later`. Returns that parent."""
    story = Story(folder, "squash")
    story.files = story.files | at("a", OLD)
    story.move_main(start := story.commit(story.files, story.main))
    story.first = start
    story.merge(parent := story.approve(work))
    for files in later:
        story.files = story.files | files
        story.move_main(story.commit(story.files, story.main))
    return story, parent


def breaches(folder, work, *later, child=None, landed=None) -> list[str]:
    story, parent = told(folder, work, *later)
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
    "a deleted line is back with another word": [at("a"), at("a", "timeout = seconds(31)")],
    "written over": [at("a", MINE), at("a", "timeout = seconds(90)")],
}
KEPT = {
    "moved": [at("a", MINE), at("b", MINE), at("c", MINE)],
    "undone, moved and put back": [at("a", MINE), at("a", OLD), at("b", OLD), at("b", MINE)],
    "edited further on": [at("a", MINE), {"a": text(MINE) + "far below\n"}],
    "moved by the parent, and another line deleted": [at("b", OLD), at("b")],
}


@pytest.mark.parametrize("name", DROPPED)
def test_dropped_work_is_a_breach(tmp_path, name):
    [what] = breaches(tmp_path, *DROPPED[name])
    assert "lacks squashed work" in what


@pytest.mark.parametrize("name", KEPT)
def test_work_that_is_kept_is_none(tmp_path, name):
    assert breaches(tmp_path, *KEPT[name]) == []


def test_a_child_that_moves_the_file_still_offers_the_work(tmp_path):
    [what] = breaches(tmp_path, at("a", MINE), at("a", OLD), child=at("b", MINE), landed=at("b", OLD))
    assert "lacks squashed work" in what


def test_a_child_that_moves_a_new_file_still_offers_its_lines(tmp_path):
    whole, cut = "one\ntwo\nthree\nfour\n", "one\ntwo\nthree\n"
    child, landed = ({"new": None, "newer": each} for each in (whole, cut))
    [what] = breaches(tmp_path, at("a", OLD) | {"new": whole}, {"new": cut}, child=child, landed=landed)
    assert "lacks squashed work" in what


def test_a_child_that_moves_the_file_may_take_the_work_back(tmp_path):
    assert breaches(tmp_path, at("a", MINE), child=at("b", OLD), landed=at("b", OLD)) == []


def test_a_child_may_come_to_the_same_text_as_main(tmp_path):
    assert (
        breaches(
            tmp_path, at("a", MINE), at("a", "theirs"), child=at("a", "theirs"), landed=at("a", "theirs")
        )
        == []
    )


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_parent_that_went_on_after_the_fork_counts_as_it_was_approved(tmp_path, is_undone):
    story = Story(tmp_path, "squash")
    child = story.approve({"fix": "mended"}, on=(draft := story.approve({"feature": "draft"})))
    story.record("withdrawn", change=draft)
    story.last("approved")["approval"]["needs"] = []
    parent = story.approve({"feature": "final"}, on=draft)
    story.last("approved")["approval"]["needs"] = []
    story.record("promoted", changes=[parent], urgent=False)
    story.merge(parent)
    story.files = story.files | {"feature": None} if is_undone else story.files
    story.push_outside()
    story.land(story.build(child, files=story.files | {"fix": "mended"}), child)
    assert [breach.check for breach in story.audit().breaches] == ["content"] * is_undone


@pytest.mark.parametrize("name", ["written over", "edited further on"])
def test_only_work_that_git_cannot_find_is_cause_for_a_refusal(tmp_path, name):
    story, parent = told(tmp_path, *(DROPPED | KEPT)[name])
    child = story.approve(on=parent)
    story.last("approved")["approval"]["covers"] = [story.commits[child]]
    story.reject(child, story.conflict(child), note="its parent has been undone")
    assert [breach.check for breach in story.audit().breaches] == ["conflict"] * (name in KEPT)


@pytest.mark.parametrize("way", ["pushed", "in one landing"])
def test_a_deleted_file_that_came_back_and_was_moved_is_cause_for_a_refusal(tmp_path, way):
    story, parent = told(tmp_path, {"a": None}, *[at(name, OLD) for name in "ab" if way == "pushed"])
    child = story.approve(on=parent)
    story.last("approved")["approval"]["covers"] = [story.commits[child]]
    if way == "in one landing":
        story.first = story.main
        back = story.approve(at("a", OLD))
        moved = story.approve(at("b", OLD), on=back)
        story.record("promoted", changes=[back, moved], urgent=False)
        story.land(story.build(back, moved), back, moved)
    story.reject(child, story.conflict(child), note="its parent has been undone")
    assert story.audit().breaches == []


@pytest.mark.parametrize("upgrade", ["never", "before", "after"])
def test_an_earlier_releases_landing_is_not_judged_by_this_rule(tmp_path, upgrade):
    story, parent = told(tmp_path, *DROPPED["written over"])
    story.last("elected")["format"] = 4
    if upgrade == "before":
        story.record("elected", epoch=2, leader="two", format=5)
    child = story.approve({"fix": "mended"}, on=parent)
    story.land(story.build(child, files=story.files | {"fix": "mended"}), child)
    if upgrade != "never":
        story.record("elected", epoch=3, leader="three", format=5)
    found = story.audit()
    assert (len(found.breaches), found.unchecked[EARLIER]) == ((1, 0) if upgrade == "before" else (0, 1))
