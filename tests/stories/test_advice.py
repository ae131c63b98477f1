"""Jobs with `voting = false`. A side build is merged only when the story says so."""

from msgspec.structs import replace

from tests.stories.story import Story
from tollgate.base.config import Job
from tollgate.core.side_builds import lifecycle
from tollgate.core.side_builds.advice import advice_on

TEST, LINT = Job(command="test", shards=2), Job(name="lint", command="lint", voting=False)


def advice(gate: Story, name: str) -> list[tuple[str, str]]:
    return [(each.job, each.state) for each in advice_on(gate.world.state, gate.change(name))]


def lint_ends(gate: Story, name: str, outcome: str, test: str | None = None) -> None:
    side = gate.world.state.side_builds.live[gate.change(name).advice[0].side]
    gate.world.merge_side_build(side.id)
    gate.settle()
    gate.shard_ends(gate.workers.history[side.run.id][0], 0, outcome, test)


def test_a_change_lands_without_waiting_for_it_and_keeps_its_later_result(begin, policy):
    gate = begin(policy, jobs=(LINT, TEST), workers=2)
    main = gate.origin.main
    gate.approve("A")
    assert gate.run("A").shards == (0, 1)
    gate.passes("A")
    gate.expect(merged="A")
    gate.world.archive_ended(100)
    gate.fail_over()
    assert advice(gate, "A") == [("lint", "waiting")]
    assert [side.onto for side in gate.world.state.side_builds.live.values()] == [main]
    lint_ends(gate, "A", "failed", "too_long")
    gate.world.archive_ended(100)
    gate.settle()
    assert gate.ids["A"] not in gate.world.state.changes
    assert [(each.state, each.tests) for each in gate.change("A").advice] == [("failed", ("too_long",))]
    gate.world.check_audit()


def test_its_failure_fails_nothing_and_its_pass_lands_nothing(begin):
    gate = begin(jobs=(LINT, TEST))
    gate.approve("A")
    gate.approve("B", effect="breaks")
    lint_ends(gate, "A", "failed")
    lint_ends(gate, "B", "passed")
    gate.expect(queued="AB")
    gate.play()
    gate.expect(merged="A", failed="B")
    assert advice(gate, "A") + advice(gate, "B") == [("lint", "failed"), ("lint", "passed")]


def test_a_label_that_only_it_needs_pauses_nothing(begin):
    gate = begin(jobs=(replace(LINT, labels=("gpu",)), TEST))
    assert gate.world.leader.scheduler.roster.label_limit() is None


def test_a_withdrawal_cancels_it(begin):
    gate = begin(jobs=(LINT, TEST))
    gate.approve("A")
    gate.withdraw("A")
    assert advice(gate, "A") == [("lint", "cancelled")]


def test_one_that_the_diff_does_not_call_for_is_not_shown(begin):
    gate = begin(jobs=(LINT, TEST))
    gate.approve("A")
    gate.world.gate.side_builds.assembled(gate.world.now, gate.change("A").advice[0].side, "main", "tree", [])
    assert advice(gate, "A") == []
    gate.play()


def test_a_job_that_is_added_runs_for_the_changes_that_are_queued(begin):
    gate = begin(jobs=(LINT, TEST))
    gate.approve("A")
    gate.fail_over(jobs=(LINT, TEST, replace(LINT, name="spelling")))
    assert advice(gate, "A") == [("lint", "waiting"), ("spelling", "waiting")]
    gate.play()


def test_a_pool_with_no_spare_workers_keeps_only_so_many_waiting(begin, monkeypatch):
    monkeypatch.setattr(lifecycle, "MOST_WAITING", 2)
    gate = begin(jobs=(LINT, TEST))
    gate.approve("A", "B", "C")
    gate.play(rounds=1)
    assert [advice(gate, each)[0][1] for each in "ABC"] == ["cancelled", "waiting", "waiting"]
