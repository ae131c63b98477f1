"""A change that edits the jobs file must pass both main's jobs and its own, and holds nobody up."""

import pytest
from msgspec.structs import replace

from tollgate.base.config import JobLimits
from tollgate.base.errors import Conflict
from tollgate.core import records as r
from tollgate.core.health.hangs import UNLEARNT
from tollgate.core.rules import RuleViolation


def jobs(**shards):
    return "".join(
        f'[[jobs]]\nname = "{name}"\ncommand = "test"\nshards = {n}\n' for name, n in shards.items()
    )


OLD, NEW = jobs(old=2), jobs(new=3)


@pytest.fixture
def gate(begin):
    return begin("wide", jobs_file=OLD)


def ran(story, build):
    run = story.run(build) if isinstance(build, str) else build
    return sorted({job.name for job, _ in run.jobs.values()})


def queue_edit(story, text=NEW, name="E", **truth):
    story.edits_jobs(name, text, **truth)
    story.approve(name)


def test_those_ahead_run_the_old_jobs_those_behind_the_new_and_the_edit_both(gate):
    gate.approve("A")
    queue_edit(gate)
    gate.approve("B")
    assert {name: ran(gate, name) for name in gate.running} == {
        "A": ["old"],
        "AE": ["new"],
        "&AE": ["old"],
        "AEB": ["new"],
    }
    gate.passes("AEB", "AE", "A")
    gate.expect(merged="A", queued="EB")
    gate.passes("&AE")
    gate.expect(merged="AEB")
    assert gate.runs == 4


def test_no_later_pass_carries_an_edit(gate):
    queue_edit(gate)
    gate.approve("B")
    gate.wait(600)
    gate.loses("E")
    gate.passes("EB", "&E")
    gate.expect(queued="EB")
    with pytest.raises(RuleViolation, match="every job"):
        gate.planner.land(gate.builds("EB")[-1:])
    gate.passes("E")
    assert gate.commits == ["E", "B"]


def test_an_edit_carries_those_ahead_unless_their_jobs_are_waived(begin):
    for is_waived in (False, True):
        gate = begin("wide", jobs_file=OLD)
        gate.approve("A")
        queue_edit(gate)
        if is_waived:
            gate.waive("E")
        gate.wait(600)
        gate.loses("A")
        gate.passes(*(name for name in gate.running if name != "A"))
        gate.expect(**{"queued" if is_waived else "merged": "AE"})
        gate.play()


def test_an_edit_that_changes_no_job_is_an_ordinary_change(gate):
    queue_edit(gate, f"# A comment.\r\n{OLD}hang_after_seconds = 3600\n")
    gate.approve("B")
    gate.wait(600)
    gate.loses("E")
    gate.passes("EB")
    assert gate.commits == ["BE"]
    assert not gate.records(r.JobsDefined)


def test_only_the_jobs_that_the_sets_do_not_share_run_beside_it(begin):
    gate = begin(jobs_file=jobs(kept=1, old=2))
    queue_edit(gate, jobs(new=1, kept=1))
    assert (ran(gate, "E"), ran(gate, "&E")) == (["kept", "new"], ["old"])
    gate.play()
    queue_edit(gate, jobs(new=1, kept=1, more=1), "F")
    assert gate.running == ["EF"]
    gate.play()
    gate.expect(merged="EF")


@pytest.mark.parametrize("workers", [3, 300])
@pytest.mark.parametrize("found_by", ["old", "new"])
def test_it_fails_by_either_set_and_those_behind_land_on_the_old(begin, policy, workers, found_by):
    gate = begin(policy, jobs_file=OLD, workers=workers)
    queue_edit(gate, effect="breaks", found_by=found_by)
    gate.approve("B")
    gate.play()
    gate.expect(failed="E", merged="B")
    for name, job in (("E", found_by), ("B", "old")):
        assert ran(gate, gate.workers.history[gate.change(name).build][-1]) == [job]


def test_the_line_soon_goes_on_without_an_edit_that_fails_only_the_old_jobs(begin):
    gate = begin("scouted", jobs_file=OLD, workers=300)
    gate.approve("A")
    queue_edit(gate, effect="breaks", found_by="old")
    gate.approve("B")
    gate.passes("AEB")
    gate.fails("&AE", test="renamed")
    gate.wait(120)
    assert "AB" in gate.running
    gate.play()
    gate.expect(merged="AB", failed="E")


def test_one_flake_of_its_own_jobs_does_not_keep_such_an_edit_in_the_line(begin):
    gate = begin("scouted", jobs_file=OLD, workers=3)
    queue_edit(gate, effect="breaks", found_by="old")
    gate.approve("B")
    gate.fails("E")
    gate.play(rounds=4)
    assert gate.world.gate.policy.line.entries[gate.ids["E"]].chance > 0.5
    gate.play()
    gate.expect(merged="B", failed="E")


def test_a_new_job_that_main_would_fail_fails_the_edit_and_not_main(gate):
    gate.pushes_to_main("X", effect="breaks", found_by="new")
    queue_edit(gate)
    gate.play()
    gate.expect(failed="E")
    assert not gate.paused


def test_a_pool_with_room_for_one_build_runs_the_two_sets_in_turn(begin, policy):
    gate = begin(policy, jobs_file=OLD, workers=3)
    queue_edit(gate)
    assert gate.running == ["E"]
    gate.passes("E")
    companion = gate.run("&E")
    assert f"build {companion.build} has run" in gate.world.gate.stall(gate.world.now + 86_400)
    gate.passes(companion)
    gate.expect(merged="E")


def test_a_pass_of_one_set_does_not_make_up_for_a_failure_of_the_other(gate):
    queue_edit(gate)
    gate.approve("B", "C")
    gate.fails("&E")
    gate.passes("E", "EB", "EBC")
    assert ran(gate, "E") == ["old"]
    gate.passes("E", "&E")
    gate.expect(queued="EBC")
    gate.play()
    gate.expect(merged="EBC")


def test_a_companion_that_selects_tests_is_repeated_on_the_base_on_which_it_failed(begin):
    selects = "selects_tests = true\n"
    gate = begin(jobs_file=OLD + selects, selective=True)
    gate.approve("A")
    queue_edit(gate, NEW + selects, effect="breaks", found_by="old", tested_with="A")
    gate.passes("A")
    gate.play()
    gate.expect(merged="A", failed="E")


def test_a_companions_job_is_told_that_its_build_decides(gate):
    queue_edit(gate)
    assert gate.builds("&E")[0].job_kind == "chain"
    gate.play()


def test_a_job_that_an_edit_leaves_alone_keeps_its_limit_for_hangs(begin):
    gate = begin(jobs_file=jobs(old=1, kept=1))
    gate.approve("A")
    for job in gate.workers.jobs:
        gate.world.end(job, "passed", silence=3)
    gate.settle()
    kept = gate.world.gate.job_sets.main.jobs[1]
    learnt = gate.world.gate.hang_limit(kept)
    queue_edit(gate, jobs(kept=1, new=1))
    gate.play()
    assert gate.world.gate.hang_limit(kept) == learnt != UNLEARNT


def test_a_second_edit_passes_the_first_ones_jobs_or_mains_once_that_is_withdrawn(gate):
    queue_edit(gate)
    queue_edit(gate, jobs(newer=1), "F")
    assert (ran(gate, "EF"), ran(gate, "&EF")) == (["newer"], ["new"])
    gate.withdraw("E")
    assert {name: ran(gate, name) for name in gate.running} == {"F": ["newer"], "&F": ["old"]}
    gate.play()
    gate.expect(withdrawn="E", merged="F")


def test_an_edit_and_its_revert_are_both_edits(gate):
    queue_edit(gate)
    queue_edit(gate, OLD, "F")
    gate.approve("B")
    gate.passes("EFB", "EF", "&EF")
    gate.expect(queued="EFB")
    gate.play()
    assert gate.commits == ["E", "F", "B"]


@pytest.mark.parametrize("passed", ["E", "&E"])
def test_a_new_leader_keeps_the_half_that_has_passed(gate, passed):
    queue_edit(gate)
    gate.passes(passed)
    gate.fail_over()
    gate.passes(*gate.running)
    gate.expect(merged="E")
    assert gate.runs == 2


def test_each_try_has_a_companion_of_its_own(gate):
    queue_edit(gate)
    gate.passes("&E")
    gate.loses("E")
    gate.passes("E")
    gate.expect(queued="E")
    gate.passes("&E")
    gate.expect(merged="E")


def test_a_lost_companion_runs_again_alone(gate):
    queue_edit(gate)
    gate.passes("E")
    gate.loses("&E")
    assert gate.running == ["&E"]
    gate.passes("&E")
    gate.expect(merged="E")


@pytest.mark.parametrize("deadly", ["E", "&E"])
def test_an_edit_that_one_set_cannot_run_is_named_though_the_other_passes(gate, deadly):
    queue_edit(gate)
    kills = ran(gate, deadly)
    for _ in range(60):
        for run in list(gate.workers.runs):
            if run in gate.workers.runs and ran(gate, run) == kills and gate.name(run.build) in ("E", "&E"):
                gate.loses(gate.name(run.build))
            elif run in gate.workers.runs:
                gate.passes(run)
        gate.wait(31)
    assert "the builds of change 1 keep taking workers down" in gate.paused
    gate.withdraw("E")


def test_an_invalid_file_fails_its_change_with_the_key_and_costs_no_run(begin, policy):
    gate = begin(policy, jobs_file=OLD)
    gate.approve("A")
    queue_edit(gate, "[[jobs]]\nshards = 2\n")
    gate.approve("B")
    gate.play()
    gate.expect(merged="AB", failed="E")
    assert gate.change("E").reason == "jobs_file"
    assert gate.change("E").note == ".tollgate.toml: jobs[0]: Object missing required field `command`"


def test_a_waiver_lets_an_edit_mend_a_job_that_cannot_pass(begin, policy):
    gate = begin(policy, jobs_file=OLD)
    gate.pushes_to_main("X", effect="breaks", found_by="old")
    gate.approve("A")
    queue_edit(gate)
    gate.play(rounds=8)
    assert "main itself fails" in gate.paused and "tollgate waive" in gate.paused
    gate.waive("E")
    gate.promote("E")
    gate.play()
    gate.expect(merged="AE")
    assert (gate.change("E").waiver.by, gate.change("A").waiver) == ("Ann", None)


def test_a_waiver_waives_only_the_jobs_that_main_had(gate):
    gate.approve("A")
    queue_edit(gate)
    queue_edit(gate, jobs(newer=1), "F")
    gate.waive("F")
    gate.withdraw("A")
    assert "&EF" in gate.running
    gate.passes("E", "&E")
    assert gate.change("F").waiver is None
    gate.play()


def test_a_waiver_holds_for_the_retry_of_a_failed_edit_and_ends_with_a_withdrawal(gate):
    queue_edit(gate, effect="breaks", found_by="old")
    gate.play()
    gate.waive("E")
    gate.approve("E")
    assert "&E" not in gate.running
    gate.withdraw("E")
    with pytest.raises(Conflict, match="already ended"):
        gate.waive("E")
    gate.approve("E")
    assert "&E" in gate.running
    gate.waive("E")
    gate.play()
    gate.expect(merged="E")


def test_a_gate_with_no_jobs_file_refuses_a_waiver(begin):
    gate = begin()
    gate.approve("A")
    with pytest.raises(Conflict, match="jobs_file"):
        gate.waive("A")
    gate.play()


def test_a_direct_push_of_other_jobs_is_followed(gate):
    gate.approve("A")
    gate.edits_jobs("X", NEW)
    gate.pushes_to_main("X")
    assert ran(gate, "A") == ["new"]
    gate.play()


def break_main(story):
    story.edits_jobs("X", "")
    story.pushes_to_main("X")


def test_a_direct_push_that_breaks_the_file_pauses_until_another_mends_it(gate):
    gate.approve("A")
    break_main(gate)
    gate.promote("A", urgent=True)
    gate.fail_over()
    assert ".tollgate.toml: it has no voting job" in gate.paused
    assert not gate.running
    gate.edits_jobs("Y", NEW)
    gate.pushes_to_main("Y")
    gate.play()
    gate.expect(merged="A")


def test_a_waived_urgent_edit_mends_a_broken_file(begin, policy):
    gate = begin(policy, jobs_file=OLD)
    break_main(gate)
    gate.approve("A")
    queue_edit(gate)
    gate.promote("E", urgent=True)
    assert not gate.running
    gate.waive("E")
    gate.passes("E")
    assert not gate.paused
    gate.play()
    gate.expect(merged="AE")


def test_a_change_that_does_not_mend_the_file_is_not_blamed_for_it(gate):
    break_main(gate)
    gate.approve("A")
    gate.waive("A")
    gate.promote("A", urgent=True)
    assert "Change 1 does not mend that" in gate.paused
    gate.edits_jobs("Y", NEW)
    gate.pushes_to_main("Y")
    gate.play()
    gate.expect(merged="A")


def test_the_pause_tells_of_a_repair_that_keeps_failing(gate):
    break_main(gate)
    queue_edit(gate, effect="breaks")
    gate.waive("E")
    gate.promote("E", urgent=True)
    gate.play(rounds=5)
    assert "does not pass its own jobs either" in gate.paused
    gate.withdraw("E")
    assert "either" not in gate.paused


def test_tighter_limits_void_every_build_and_apply_to_mains_file(gate):
    gate.approve("A")
    gate.fail_over(job_limits=JobLimits(max_shards=1))
    assert "job_limits.max_shards" in gate.paused
    assert not gate.running
    gate.fail_over(job_limits=JobLimits())
    gate.play()


def test_tighter_limits_apply_to_an_edit_that_is_being_built(gate):
    queue_edit(gate)
    gate.fail_over(job_limits=JobLimits(max_shards=2))
    gate.play()
    assert gate.change("E").reason == "jobs_file"


def test_a_gate_can_move_its_jobs_to_a_file_and_back(begin):
    gate = begin()
    gate.approve("A")
    config = gate.world.config
    gate.origin.first_jobs_file, gate.workers.notes_jobs = NEW, True
    gate.fail_over(repo=replace(config.repo, jobs_file="jobs.toml"), jobs=())
    assert ran(gate, "A") == ["new"]
    gate.fail_over(repo=config.repo, jobs=config.jobs)
    assert ran(gate, "A") == ["test"]
    gate.play()
    gate.expect(merged="A")


def test_rebuilds_keep_the_verdicts_jobs_after_an_edit_and_can_still_overturn_it(gate):
    gate.approve("A", pull=True)
    gate.fails_again("A")
    gate.expect(failed="A")
    queue_edit(gate)
    gate.passes("E", "&E")
    gate.fail_over()
    gate.next_round()
    assert ran(gate, "~A") == ["old"]
    gate.hears_appeals()
    assert gate.world.change(gate.change("A").retried_as).state == "merged"


def test_a_pending_proof_outlives_an_edit_and_an_edits_own_controls_run_mains_jobs(begin):
    gate = begin("scouted", jobs_file=OLD, workers=300, confirm_first=False)
    queue_edit(gate, effect="breaks", found_by="new")
    queue_edit(gate, jobs(newer=1), "F")
    gate.play()
    gate.expect(failed="E", merged="F")
    assert gate.change("E").failed_early
    assert gate.change("E").confirmation == "confirmed"


def test_jobs_that_nothing_runs_any_more_are_forgotten(gate):
    queue_edit(gate)
    gate.play()
    gate.approve("B")
    gate.play()
    gate.world.archive_ended(100)
    gate.settle()
    gate.wait(600)
    assert [each.jobs[0].name for each in gate.world.state.job_sets.values()] == ["new"]
