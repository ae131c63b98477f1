"""The audit reads the jobs file from git, and holds each landing to the jobs before it and after."""

import pytest

from tests.audit.edit import Edit
from tests.audit.story import Story


@pytest.fixture
def story(tmp_path):
    return Story(tmp_path)


def objection(story):
    return " ".join(each.text for each in story.audit().breaches if each.check == "jobs")


@pytest.mark.parametrize(("first", "second"), [("new", "old"), ("old", "new")])
def test_an_edit_that_has_passed_both_sets_lands(story, first, second):
    Edit(story).passes(first).beside_it(second).lands()
    story.merge(story.approve())
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {})


@pytest.mark.parametrize(("ran", "skipped"), [("new", "old"), ("old", "new")])
def test_one_set_is_not_enough(story, ran, skipped):
    Edit(story).passes(ran).beside_it(skipped, "failed").lands()
    assert f"did not run {skipped}" in objection(story)


def test_a_companion_must_run_the_whole_job(story):
    edit = Edit(story).passes().beside_it()
    story.last("planned")["only"] = [0]
    edit.lands()
    assert "did not run old" in objection(story)


def test_git_shows_an_edit_that_the_gate_has_missed(story):
    story.merge(Edit(story).change)
    assert "did not run new" in objection(story)


def test_nothing_lands_behind_it_on_the_old_jobs(story):
    Edit(story).tell()
    story.job = "old"
    story.merge(story.approve())
    assert "did not run new" in objection(story)


def test_no_later_pass_carries_it(story):
    edit = Edit(story).passes().beside_it()
    story.job = "new"
    story.land(story.build(behind := story.approve(), like=edit.build), edit.change, behind)
    assert "carried an edit" in objection(story)


@pytest.mark.parametrize("is_on_record", [True, False])
def test_a_waiver_must_be_on_record_for_that_commit(story, is_on_record):
    edit = Edit(story)
    story.record("waived", commit=story.commits[edit.change] if is_on_record else story.main)
    edit.passes(is_waived=True).lands()
    assert ("no admin had waived" in objection(story)) != is_on_record
    assert not (is_on_record and story.audit().breaches)


def test_a_landing_must_leave_main_with_jobs(story):
    story.merge(Edit(story, "[[").change)
    assert "no jobs" in objection(story)
