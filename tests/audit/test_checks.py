"""An honest story passes the audit, and each check catches its own doctored one."""

from collections.abc import Callable

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tests.audit.appeal import Appeal
from tests.audit.early import EarlyVerdict
from tests.audit.edit import Edit
from tests.audit.story import Story
from tollgate.audit import evidence
from tollgate.audit.findings import CHECKS
from tollgate.audit.proofs import EARLIER_PROOF
from tollgate.cli.main import main
from tollgate.core.quarantine.model import version_of

DOCTORED: list[tuple[str, Callable[[Story], None]]] = []


def caught_by(check: str):
    def register(doctor):
        DOCTORED.append((check, doctor))
        return doctor

    return register


def in_a_class(story: Story, cap: int = 1) -> int:
    change = story.approve()
    story.last("approved")["approval"]["member"] = {"name": "agents", "owner": "bot", "cap": cap}
    return change


def busy_day(story: Story) -> None:
    a, b, broken, late, urgent = (story.approve() for _ in range(5))
    first = story.build(a)
    flake = story.build(b, like=first, outcome="failed")
    story.land(first, a)
    story.land(story.build(like=flake, base=story.first, landed_since=1), b)
    control = story.build(kind="main", subject=broken)
    story.reject(broken, story.build(broken, outcome="failed"), control=control, note="")
    story.record("elected", epoch=2, leader="two")
    story.push_outside()
    story.record("paused", reason="freeze")
    story.record("promoted", changes=[urgent], urgent=True)
    story.merge(urgent)
    story.record("resumed")
    story.record("withdrawn", change=late, note="")
    story.tell("withdraw", late, {}, 200)
    parent = story.approve({"readme": "second"})
    child = story.approve({"readme": "third"}, on=parent)
    rival = story.approve({"readme": "other"})
    orphan = story.approve({"more": "work"}, on=rival)
    story.merge(parent)
    story.merge(child)
    story.reject(rival, story.conflict(rival))
    story.reject(orphan, story.orphan(orphan))
    story.tell("read", child, {}, 200, state="merged", build=len(story.builds) - 2, merged_as=story.main)
    story.reject(unbuildable := story.approve(), story.abort(unbuildable))
    arriving = story.approve()
    story.files = story.files | story.edits[arriving]
    pushed = story.commit(story.files, story.main, story.commits[arriving])
    story.record("arrived", change=arriving, merged_as=pushed, note="")
    story.move_main(pushed)


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_an_honest_day_passes_every_check(tmp_path, method):
    story = Story(tmp_path, method)
    busy_day(story)
    story.record("withdrawn", change=in_a_class(story), note="")
    story.merge(in_a_class(story))
    Edit(story).tell()
    story.merge(story.approve())
    EarlyVerdict(story).tell()
    Appeal(story).tell()
    passed = story.build(unwanted := story.approve())
    story.try_out(unwanted)
    story.record("refused", candidate=story.builds[passed][0], note="no keys on main")
    story.record("withdrawn", change=unwanted, note="")
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {EARLIER_PROOF: 2})
    assert set(findings.checked) == set(CHECKS)


def test_squashed_siblings_merge_from_the_commit_that_they_share(tmp_path):
    story = Story(tmp_path, "squash")
    shared = story.approve({"readme": "second"})
    story.record("withdrawn", change=shared, note="")
    first, second = story.approve({"readme": "third"}, on=shared), story.approve(on=shared)
    story.merge(first)
    story.land(story.build(second, files=story.files | {f"file{second}": "new"}), second)
    assert story.audit().breaches == []


@pytest.mark.parametrize("kind", ["runs_all_tests", "shows_every_file"])
def test_a_retry_on_a_newer_base_passes_if_the_jobs_run_all_tests(tmp_path, kind):
    story = Story(tmp_path)
    story.configure("everything", **{kind: True})
    lands_a_retry_on_a_newer_base(story)
    assert story.audit().breaches == []


@pytest.mark.parametrize("declared", [True, False])
def test_the_gate_says_what_the_jobs_declare_once_that_record_is_trimmed(tmp_path, declared):
    story = Story(tmp_path)
    story.configure("everything", runs_all_tests=declared, selects_tests=not declared)
    cut = len(story.events)
    story.push_outside()
    lands_a_retry_on_a_newer_base(story)
    del story.events[:cut]
    assert [
        each.check for each in story.audit(runs_all_tests=declared, selects_tests=not declared).breaches
    ] == ["selection"] * (not declared)


def test_a_carried_landing_passes(tmp_path):
    story = Story(tmp_path)
    a, b = story.approve(), story.approve()
    story.land(story.build(a, b), a, b)
    assert story.audit().breaches == []


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_a_record_that_was_trimmed_anywhere_passes(tmp_path, method):
    story = Story(tmp_path, method)
    busy_day(story)
    while story.events:
        del story.events[:1]
        story.clients = story.clients if story.events else []
        assert story.audit().breaches == [], f"with {len(story.events)} records left"


def test_a_trimmed_record_still_shows_a_later_breach(tmp_path):
    story = Story(tmp_path)
    story.merge(story.approve())
    cut = len(story.events) - 3
    lands_a_failed_build(story)
    del story.events[:cut]
    findings = story.audit()
    assert "passed" in {breach.check for breach in findings.breaches}
    assert findings.unchecked


def test_a_restored_backup_passes_and_says_what_it_could_not_check(tmp_path):
    story = Story(tmp_path)
    a = story.approve()
    backup = list(story.events)
    story.merge(a)
    merged_as = story.main
    story.merge(b := story.approve())
    approval = next(each["approval"] for each in reversed(story.events) if each["type"] == "approved")
    story.events = backup
    story.record("elected", epoch=7, leader="one")
    story.record("restored", next_change=10, next_build=10)
    story.record("arrived", change=a, merged_as=merged_as, note="", build=1)
    assert [breach.check for breach in story.audit().breaches if breach.promise == 2] == ["acknowledged"]
    told = approval | {"state": "merged", "merged_as": story.main, "build": 2}
    story.record("recovered", change=b, ending={"change": told})
    story.move_main(story.main)
    findings = story.audit()
    assert findings.breaches == []
    assert findings.unchecked["the records were lost in a restore"] == 2


def test_a_rewind_by_someone_else_is_no_breach(tmp_path):
    story = Story(tmp_path)
    story.merge(story.approve())
    story.files = {"readme": "first"}
    story.move_main(story.first)
    findings = story.audit()
    assert (findings.breaches, list(findings.unchecked)) == ([], ["someone rewound main"])


def test_lines_lost_in_a_power_cut_are_no_breach(tmp_path):
    story = Story(tmp_path)
    story.merge(story.approve())
    story.ran[-2:] = [evidence.Ran("boot", "right", len(story.events))]
    story.merge(story.approve())
    findings = story.audit()
    assert (findings.breaches, findings.unchecked.total()) == ([], 1)


@caught_by("passed")
def lands_a_failed_build(story):
    a = story.approve()
    story.land(story.build(a, outcome="failed"), a)


@caught_by("selection")
def lands_a_retry_on_a_newer_base(story):
    a, b = story.approve(), story.approve()
    first = story.build(a)
    failure = story.build(b, like=first, outcome="failed")
    story.land(first, a)
    story.land(story.build(like=failure), b)


@caught_by("same-base")
def builds_on_a_base_that_is_older_than_it_says(story):
    story.merge(story.approve())
    story.merge(story.approve())
    story.build(story.approve(), base=story.first, landed_since=1)


@caught_by("conflict")
def fails_a_child_as_if_main_had_lost_its_parent(story):
    parent = story.approve({"readme": "second"})
    story.last("approved")["approval"]["covers"] = [story.commits[parent]]
    story.merge(parent)
    story.merge(story.approve({"readme": "third"}, on=parent))
    child = story.approve(on=parent)
    story.last("approved")["approval"]["covers"] = [story.commits[child], story.commits[parent]]
    story.reject(child, story.conflict(child))
    story.last("rejected")["note"] = "a merge would drop some of the edits"


@caught_by("control")
def fails_a_change_with_no_control(story):
    story.reject(a := story.approve(), story.build(a, outcome="failed"), control=None, note="")


@caught_by("prefix")
def fails_a_change_by_an_old_proof_on_a_prefix_that_did_not_land(story):
    ahead, a = story.approve(), story.approve()
    control, failure = story.build(kind="main", subject=a), story.build(ahead, a, outcome="failed")
    story.record("withdrawn", change=ahead, note="")
    story.reject(a, failure, control=control, second_failure=failure)


@caught_by("refused")
def shows_the_host_a_tree_that_never_passed(story):
    story.record("refused", candidate=story.builds[story.plan(story.approve())][0], note="no keys on main")


@caught_by("overturned")
def overturns_a_verdict_by_too_few_passes(story):
    Appeal(story, passes=10).tell()


@caught_by("returned")
def queues_a_withdrawn_change_again(story):
    Appeal(story, is_called_off=True).tell()


@caught_by("passed")
def lands_on_a_scout(story):
    a = story.approve()
    story.land(story.build(a, kind="scout"), a)


@caught_by("same-base")
def lands_a_build_that_lacks_what_landed_ahead(story):
    a, b = story.approve(), story.approve()
    alone = story.build(b)
    story.merge(a)
    story.land(alone, b)


@caught_by("same-base")
def lands_a_build_that_holds_a_withdrawn_change(story):
    a, b = story.approve(), story.approve()
    both = story.build(a, b)
    story.record("withdrawn", change=a, note="")
    story.land(both, b)


@caught_by("same-base")
def pushes_onto_an_unseen_commit(story):
    a = story.approve()
    build, base = story.build(a), story.main
    story.set_main(story.commit(story.files, base, message="unseen"))
    story.land(build, a)
    story.last("landing_intended")["landing"]["base"] = base


@caught_by("jobs")
def lands_an_edit_on_its_own_jobs_alone(story):
    Edit(story).passes().lands()


@caught_by("tree")
def pushes_another_tree(story):
    a = story.approve()
    story.land(story.build(a), a, pushed={"readme": "untested"})


@caught_by("commit")
def smuggles_a_parent(story):
    a = story.approve()
    story.land(
        story.build(a), a, also=(story.commit({"readme": "first"}, story.first, message="unapproved"),)
    )


@caught_by("content")
def lands_a_merge_that_undoes_earlier_work(story):
    a, b = story.approve(), story.approve()
    story.merge(a)
    story.land(story.build(b, files={"readme": "first"} | story.edits[b]), b)


@caught_by("content")
def squashes_away_a_childs_undoing_of_its_parent(story):
    story.squash = True
    story.configure("job")
    parent = story.approve({"readme": "second"})
    child = story.approve({"readme": "first"}, on=parent)
    story.merge(parent)
    story.land(story.build(child, files={"readme": "second"}), child)


def squashed(story, *edits):
    """Those changes land as squashes, each built on the one before."""
    story.squash, on = True, None
    story.configure("job")
    for each in edits:
        story.merge(on := story.approve(each, on=on))
    return on


def revert_outside(story):
    story.files = {"readme": "first"}
    story.move_main(story.commit(story.files, story.main, message="Revert"))


@caught_by("content")
def drops_work_that_was_reverted_and_approved_again(story):
    feature = squashed(story, {"feature": "new"})
    revert_outside(story)
    story.land(
        story.build(
            again := story.approve({"fix": "mended"}, on=feature), files=story.files | {"fix": "mended"}
        ),
        again,
    )


@caught_by("content")
def drops_work_that_was_put_back_after_merging_its_revert(story):
    feature = squashed(story, {"feature": "new"})
    revert_outside(story)
    again = story.approve({"fix": "mended"}, on=feature, merging=story.main)
    story.land(story.build(again, files=story.files | {"fix": "mended"}), again)


def drops_part_of_a_parent(story, work, *later):
    """Main has `readme` as the parent's `work` left it, and then as each of `later`."""
    story.files = {"readme": "one\ntwo\nthree\n"}
    story.move_main(start := story.commit(story.files, story.main))
    story.first, story.squash = start, True
    story.configure("job")
    story.merge(parent := story.approve({"readme": work, "feature": "new"}))
    for text in later:
        story.files = story.files | {"readme": text}
        story.move_main(story.commit(story.files, story.main))
    child = story.approve({"fix": "mended"}, on=parent)
    story.land(story.build(child, files=story.files | {"fix": "mended"}), child)


@caught_by("content")
def drops_an_edit_that_was_undone_beside_another(story):
    drops_part_of_a_parent(story, "one\nmine\nthree\n", "one\nmine\ntheirs\n", "one\ntwo\ntheirs\n")


@caught_by("content")
def drops_a_line_whose_place_another_has_taken(story):
    whole, both, other = (f"one\ntwo\nthree\n{more}\n" for more in ("mine", "mine\ntheirs", "theirs"))
    drops_part_of_a_parent(story, whole, both, other)


@caught_by("content")
def drops_an_edit_that_was_undone_and_then_written_over(story):
    drops_part_of_a_parent(story, *(f"one\n{line}\nthree\n" for line in ("mine", "two", "theirs")))


@caught_by("content")
def keeps_a_line_that_a_squashed_parent_deleted(story):
    drops_part_of_a_parent(story, "one\nthree\n", "one\ntwo\ntheirs\n")


@caught_by("content")
def drops_one_of_a_squashed_parents_files(story):
    feature = squashed(story, {"feature": "new", "test": "of it"})
    story.files = {"readme": "first", "feature": "new"}
    story.move_main(story.commit(story.files, story.main))
    child = story.approve({"fix": "mended"}, on=feature)
    story.land(story.build(child, files=story.files | {"fix": "mended"}), child)


@caught_by("content")
def drops_the_second_of_two_squashed_edits_of_a_line(story):
    second = squashed(story, {"feature": "draft\n"}, {"feature": "final\n"})
    story.files = story.files | {"feature": "draft\n"}
    story.move_main(story.commit(story.files, story.main))
    child = story.approve({"fix": "mended"}, on=second)
    story.land(story.build(child, files=story.files | {"fix": "mended"}), child)


@caught_by("content")
def squashes_a_file_that_nobody_approved(story):
    child = story.approve(on=squashed(story, {"feature": "new"}))
    story.land(story.build(child, files=story.files | story.edits[child] | {"stray": "file"}), child)


@caught_by("conflict")
def fails_a_child_for_its_squashed_parent_that_nobody_has_touched(story):
    parent = story.approve({"feature": "new"})
    story.last("approved")["approval"]["covers"] = [story.commits[parent]]
    child = story.approve(on=parent)
    story.last("approved")["approval"]["covers"] = [story.commits[child], story.commits[parent]]
    story.squash = True
    story.configure("job")
    story.merge(parent)
    story.reject(child, story.conflict(child), note="its parent has been undone")


@caught_by("content")
def loses_a_childs_edit_after_the_method_was_switched(story):
    parent = squashed(story, {"readme": "second"})
    story.squash = False
    story.configure("job")
    story.land(story.build(child := story.approve({"readme": "first"}, on=parent), files=story.files), child)


@caught_by("once")
def lands_one_commit_as_two_changes(story):
    story.merge(a := story.approve())
    story.merge(story.approve_again(a))


@caught_by("once")
def squashes_one_commit_as_two_changes(story):
    story.merge(story.approve_again(squashed(story, {"feature": "new"})))


@caught_by("once")
def gives_a_recovered_builds_id_again(story):
    told = {"id": (a := story.approve()), "commit": story.commits[a], "state": "failed", "build": 1}
    story.record("restored", next_change=2, next_build=1)
    story.record("recovered", change=a, ending={"change": told})
    story.record("caught_up")
    story.merge(story.approve())


@caught_by("once")
def recovers_a_build_over_one_of_its_own(story):
    told = {
        "id": (a := story.approve()),
        "commit": story.commits[a],
        "state": "failed",
        "build": story.build(a),
    }
    story.record("restored", next_change=2, next_build=2)
    story.record("recovered", change=a, ending={"change": told, "build": {"id": 1, "planned_at": 0.5}})


@caught_by("unexplained")
def pushes_with_nothing_on_record_long_after_a_restore(story):
    story.record("restored", next_change=1, next_build=1)
    story.record("caught_up")
    story.merge(story.approve())
    pushes_with_nothing_on_record(story)
    story.push_outside()


@caught_by("unexplained")
def pushes_a_landing_a_second_time(story):
    story.merge(story.approve())
    message = story.git.line("log", "-1", "--format=%B", "main")
    story.set_main(story.commit(story.files, story.main, message=message))


@caught_by("unexplained")
def pushes_with_nothing_on_record(story):
    story.merge(story.approve())
    story.forget("landing_intended", "landed")


@caught_by("overwritten")
def overwrites_an_outside_push(story):
    a = story.approve()
    story.tell("push", 0, {"commit": story.commit({"outside": "push"}, story.main)}, 200)
    story.merge(a)


@caught_by("record")
def loses_a_record(story):
    story.approve()
    story.approve()
    del story.events[-2]


@caught_by("record")
def lands_a_build_that_was_never_planned(story):
    story.merge(story.approve())
    story.forget("planned")


@caught_by("once")
def merges_twice(story):
    a = story.approve()
    story.merge(a)
    story.merge(a)


@caught_by("once")
def merges_after_a_withdrawal(story):
    a = story.approve()
    story.merge(a)
    story.forget("landed")
    story.record("withdrawn", change=a, note="")


@caught_by("once")
def acknowledges_one_key_under_two_ids(story):
    a = story.approve()
    story.tell("approve", a, {"commit": story.commits[a]}, 200, id=9, seq=9)


@caught_by("order")
def lands_past_a_queued_change(story):
    story.approve()
    story.merge(story.approve())


@caught_by("order")
def fails_a_change_that_is_not_first(story):
    _, b = story.approve(), story.approve()
    story.reject(b, story.build(b, outcome="failed"))


@caught_by("order")
def numbers_a_later_approval_lower(story):
    story.approve()
    story.approve()
    story.clients[0].reply["seq"] = 5


@caught_by("on-main")
def records_a_push_that_never_happened(story):
    story.merge(story.approve())
    story.set_main(story.first)


@caught_by("on-main")
def says_that_a_change_arrived(story):
    story.record("arrived", change=story.approve(), merged_as=story.main, note="")


@caught_by("acknowledged")
def loses_an_approval(story):
    story.approve()
    story.forget("approved")


@caught_by("answers")
def lands_what_it_said_was_withdrawn(story):
    a = story.approve()
    story.tell("withdraw", a, {}, 200)
    story.merge(a)


@caught_by("answers")
def tells_a_client_another_verdict(story):
    a = story.approve()
    story.merge(a)
    story.tell("read", a, {}, 200, state="failed", build=1, merged_as=None)


@caught_by("failed")
def fails_a_change_on_a_lost_build(story):
    a = story.approve()
    story.reject(a, story.build(a, outcome="lost"))


@caught_by("failed")
def fails_a_change_on_a_stranger_s_result(story):
    a = story.approve()
    story.reject(a, story.build(a, outcome="failed"))
    story.last("shard_ended")["result"]["worker"] = "stranger"


@caught_by("prefix")
def blames_a_change_for_the_one_ahead(story):
    a, b = story.approve(), story.approve()
    alone, both = story.build(a, outcome="failed"), story.build(a, b, outcome="failed")
    story.reject(a, alone)
    story.reject(b, both)


@caught_by("prefix")
def gives_a_verdict_on_another_main(story):
    a = story.approve()
    story.reject(a, story.build(a, outcome="failed"))
    story.last("rejected")["main"] = story.commits[a]


@caught_by("conflict")
def invents_a_conflict(story):
    a = story.approve()
    story.reject(a, story.conflict(a))


@caught_by("parent")
def blames_a_parent_that_landed(story):
    a = story.approve()
    b = story.approve(on=a)
    story.merge(a)
    story.reject(b, story.orphan(b))


@caught_by("void")
def takes_a_late_pass(story):
    a = story.approve()
    build = story.build(a)
    story.last("build_ended")["state"] = "cancelled"
    story.record("build_ended", build=build, state="passed")


@caught_by("void")
def lands_a_build_from_before_an_outside_push(story):
    a = story.approve()
    build = story.build(a)
    story.push_outside()
    story.land(build, a)


@caught_by("void")
def lands_a_build_of_an_old_job(story):
    a = story.approve()
    build = story.build(a)
    story.configure("stricter")
    story.land(build, a)


@caught_by("shards")
def passes_with_a_silent_shard(story):
    story.merge(story.approve())
    story.forget("shard_ended")


@caught_by("shards")
def passes_on_a_result_for_another_tree(story):
    story.merge(story.approve())
    story.last("shard_ended")["result"]["tree"] = story.tree({"readme": "first"})


@caught_by("ran")
def records_a_pass_that_the_worker_saw_fail(story):
    story.merge(story.approve())
    story.ran[-1] = replace(story.ran[-1], outcome="failed")


@caught_by("ran")
def records_a_pass_that_the_worker_never_ran(story):
    story.merge(story.approve())
    del story.ran[-2:]
    story.merge(story.approve())


@caught_by("one-build")
def gives_a_worker_a_build_while_it_runs_another_gates(story):
    story.build(story.approve(), kind="scout")
    story.ran.insert(-1, replace(story.ran[-2], gate="release"))


@caught_by("ran")
def records_a_pass_that_the_worker_ran_for_another_gate(story):
    story.merge(story.approve())
    story.merge(story.approve())
    story.ran[-2:] = [replace(line, gate="release") for line in story.ran[-2:]]
    story.merge(story.approve())


@caught_by("one-build")
def gives_a_worker_two_builds(story):
    story.build(story.approve(), kind="scout")
    del story.ran[-1]
    story.build(story.approve(), kind="scout")


@caught_by("intent")
def pushes_before_the_intent_is_stored(story):
    story.merge(story.approve())
    story.forget("landing_intended")


@caught_by("epoch")
def lets_an_old_leader_write(story):
    story.record("elected", epoch=1, leader="one")


@caught_by("paused")
def lands_while_paused(story):
    story.record("paused", reason="freeze")
    story.merge(story.approve())


@caught_by("paused")
def takes_the_end_of_one_admins_pause_for_the_end_of_anothers(story):
    story.record("paused", reason="incident", replaces=False)
    freeze = story.record("paused", reason="freeze", replaces=False)
    story.record("resumed", ended=["admin"], ids=[freeze["index"]])
    story.merge(story.approve())


@caught_by("paused")
def takes_the_end_of_a_deadly_change_for_the_end_of_an_admins_pause(story):
    story.record("paused", reason="freeze")
    story.record("paused", reason="deadly", change=(deadly := story.approve()))
    story.record("withdrawn", change=deadly, note="")
    story.merge(story.approve())


@caught_by("unbuildable")
def fails_a_change_for_two_lost_builds(story):
    story.reject(change := story.approve(), story.abort(change, tries=2))


@caught_by("unbuildable")
def fails_a_change_on_a_machine_that_passes_nothing(story):
    story.reject(change := story.approve(), story.abort(change, control=False))


@caught_by("workers")
def lands_with_too_few_workers(story):
    story.record("pause_changed", reason="in any words", kind="too_few_workers")
    story.merge(story.approve())


@caught_by("workers")
def lands_with_too_few_workers_just_before_an_election(story):
    story.record("pause_changed", reason="in any words", kind="too_few_workers")
    story.merge(story.approve())
    story.record("elected", epoch=2, leader="two", at=story.last("landed")["at"])


@caught_by("workers")
def lands_with_too_few_workers_and_a_new_leader_confirms_the_push(story):
    story.record("pause_changed", reason="in any words", kind="too_few_workers")
    story.merge(story.approve())
    landed = story.events.pop()
    story.record("elected", epoch=2, leader="two", at=story.last("landing_intended")["at"])
    story.record("landed", landing=landed["landing"], commits=landed["commits"])


@caught_by("workers")
def lands_with_too_few_workers_under_format_1(story):
    story.record("pause_changed", reason="too few workers: 1 live, 2 needed")
    story.merge(story.approve())


@caught_by("acknowledged")
def drops_an_approval_in_a_restore_with_no_client_to_say_so(story):
    a = story.approve()
    story.clients.clear()
    story.record("restored", next_change=10, next_build=10)
    story.record("withdrawn", change=a, note="")
    story.record("caught_up")


@caught_by("acknowledged")
def lacks_a_change_whose_ending_the_origin_has(story):
    a = story.approve()
    story.forget("approved")
    story.approve()
    story.clients.clear()
    story.end_on_origin(a, "failed")


@caught_by("answers")
def gives_another_ending_than_the_origin_has(story):
    story.record("withdrawn", change=(a := story.approve()), note="")
    story.end_on_origin(a, "failed")


@caught_by("record")
def recovers_an_ending_without_a_restore(story):
    told = {"id": (a := story.approve()), "commit": story.commits[a], "state": "failed"}
    story.record("recovered", change=a, ending={"change": told})


@caught_by("cap")
def queues_more_than_a_class_may_have(story):
    in_a_class(story), in_a_class(story)


@caught_by("cap")
def frees_an_ordinary_change_from_its_cap(story):
    in_a_class(story, cap=0)


def quarantines(story, test, **order):
    """Returns the version of the list."""
    story.record("quarantined", order={"test": test, **order})
    return version_of({test: order.get("files", [])})


@caught_by("quarantine")
def gives_a_build_a_list_that_has_ended(story):
    version = quarantines(story, "a.py::test")
    story.record("unquarantined", order={"test": "a.py::test"})
    story.build(story.approve(), quarantine=version)


@caught_by("quarantine")
def excuses_a_test_whose_file_it_edits(story):
    version, a = quarantines(story, "a.py::test"), story.approve({"a.py": "new"})
    story.land(story.build(a, quarantine=version), a)


@caught_by("quarantine")
def excuses_a_test_that_an_edited_file_spells(story):
    version, a = quarantines(story, "TestSum"), story.approve({"a_test.go": "func TestSum("})
    story.land(story.build(a, quarantine=version), a)


@caught_by("one-list")
def fails_a_change_by_a_control_that_excused_the_test(story):
    first = story.build(a := story.approve(), outcome="failed")
    control = story.build(kind="main", subject=a, quarantine=quarantines(story, "TestSum"))
    story.reject(a, first, control=control)


@caught_by("tries")
def lands_on_the_pass_of_a_try(story):
    story.land(story.try_out(a := story.approve()), a)


@caught_by("tries")
def runs_a_try_as_a_reviewed_change(story):
    story.try_out(story.approve(), is_confined=False)


@caught_by("short-rule")
def fails_a_change_early_on_two_failures(story):
    EarlyVerdict(story, failures=2).tell()


@caught_by("pending")
def leaves_a_verdict_pending(story):
    EarlyVerdict(story, ending=("a day passes",)).tell()


@pytest.mark.parametrize(("check", "doctor"), DOCTORED, ids=[doctor.__name__ for _, doctor in DOCTORED])
def test_a_doctored_story_is_caught(tmp_path, check, doctor):
    story = Story(tmp_path)
    doctor(story)
    assert check in {breach.check for breach in story.audit().breaches}


def test_every_check_has_a_doctored_story():
    assert {check for check, _ in DOCTORED} == set(CHECKS)


@pytest.mark.parametrize(("doctor", "status"), [(busy_day, 0), (merges_twice, 1)])
def test_the_command_audits_a_saved_run(tmp_path, doctor, status):
    story = Story(tmp_path / "origin.git")
    doctor(story)
    evidence.write_lines(tmp_path / evidence.EVENTS, story.events)
    evidence.write_lines(tmp_path / evidence.CLIENTS, story.clients)
    story.git.run("bundle", "create", str(tmp_path / evidence.ORIGIN), "--all")
    result = CliRunner().invoke(main, ["audit", "--run", str(tmp_path)])
    assert (result.exit_code, "BROKEN" in result.output) == (status, bool(status)), result.output


def test_a_folder_that_is_no_saved_run_is_refused(tmp_path):
    result = CliRunner().invoke(main, ["audit", "--run", str(tmp_path)])
    assert result.exit_code == 2
    assert "has no events.jsonl" in result.output
