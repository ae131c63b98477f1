from collections import Counter

import pytest

from tests.simulation.appeals import Appeals
from tests.simulation.by_paths import ByPaths, WithAdvice
from tests.simulation.early_verdicts import EarlyVerdicts
from tests.simulation.job_edits import JobEdits
from tests.simulation.large_pool import LargePool, SmallestLargePool
from tests.simulation.mixed import MIXED, ShortPool
from tests.simulation.moved_shards import MovedShards
from tests.simulation.quarantines import Quarantines
from tests.simulation.refusing_host import RefusingHost
from tests.simulation.schedule import POLICY_NAMES, Simulation, simulate
from tests.simulation.with_tries import WithTries
from tests.stories.story import Story

SEEDS = 200
SEEDS_PER_TEST = 50
# A schedule that no longer reaches these has lost its bite.
LANDMARKS = (
    *("landed", "landing_cancelled", "arrived", "archived", "promoted", "withdrawn", "voided", "key_added"),
    *(f"rejected for {reason}" for reason in ("tests", "conflict", "parent", "timeout", "unbuildable")),
    *("landed after a failure that selected its tests", "prioritized"),
)
LARGE_LANDMARKS = ("proved in the storm", "failed early", "upheld", "rejected for timeout")


def play(policy, first, kind=Simulation, option="", seeds=SEEDS_PER_TEST):
    seen = Counter[str]()
    for seed in range(first, first + seeds):
        try:
            seen += simulate(seed, policy, kind)
        except Exception as error:
            error.add_note(
                f"Replay it: python -m tests.simulation --first {seed} --seeds 1 --policy {policy} {option}"
            )
            raise
    return seen


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_some_storm_lands_a_tree_on_the_older_base_that_it_has_kept(policy):
    assert any(simulate(seed, policy)["landed on an older base"] for seed in range(1, SEEDS, 2))


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_some_storm_leaves_a_change_first_for_so_long_that_the_gate_says_so(policy):
    assert any(simulate(seed, policy)["stalled"] for seed in range(SEEDS))


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_the_promises_hold_through_a_storm_and_the_queue_then_drains(policy, first):
    seen = play(policy, first)
    assert not [landmark for landmark in LANDMARKS if not seen[landmark]]


@pytest.mark.parametrize("policy", POLICY_NAMES)
@pytest.mark.parametrize("first", range(0, 2 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_they_hold_in_a_large_pool(policy, first):
    seen = play(policy, first, LargePool, "--large")
    assert not [landmark for landmark in LARGE_LANDMARKS if not seen[landmark]]
    assert seen["runs with a verdict on tests"] > SEEDS_PER_TEST / 3


@pytest.mark.parametrize("policy", ["scouted", "hostile"])
@pytest.mark.parametrize("seed", [0, 1, 2, 35, 62])
def test_they_hold_in_the_smallest_large_pool(policy, seed):
    assert simulate(seed, policy, SmallestLargePool)["landed"]


@pytest.mark.parametrize("policy", ["scouted", "hostile"])
def test_they_hold_while_the_quarantine_list_keeps_changing(policy):
    seen = play(policy, 0, Quarantines, "--quarantine", seeds=12)
    assert all(seen[each] for each in ("tests_withheld", "unquarantined", "upheld", "overturned"))


@pytest.mark.parametrize("policy", ["scouted", "hostile"])
def test_they_hold_when_lost_shards_run_again_alone(policy):
    assert play(policy, 0, MovedShards, "--moves")["shard_moved"] > SEEDS_PER_TEST / 5


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_they_hold_when_jobs_have_paths(policy):
    assert play(policy, 0, ByPaths, "--paths")["skipped some jobs"] > SEEDS_PER_TEST


@pytest.mark.parametrize("kind", MIXED)
@pytest.mark.parametrize("policy", ["scouted", "hostile"])
def test_they_hold_when_the_features_are_mixed(policy, kind):
    assert play(policy, 0, kind, f"--mixed {kind.__name__}", seeds=10)["landed"]


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_a_short_pool_stops_only_for_what_the_first_change_needs(policy):
    seen = play(policy, 10, ShortPool, "--mixed ShortPool", seeds=20)
    assert seen["rounds in a short pool"] > seen["paused for the first change"] > 0


def test_they_hold_when_a_job_does_not_vote():
    assert play("scouted", 0, WithAdvice, "--advice")["advice failed"] > SEEDS_PER_TEST


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_they_hold_when_changes_edit_the_jobs(policy):
    seen = play(policy, 0, JobEdits, "--edits", SEEDS_PER_TEST // 2)
    assert all(seen[each] for each in ("landed an edit of the jobs", "rejected for jobs_file", "waived"))


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_they_hold_and_the_queue_drains_on_a_host_that_refuses_some_changes(policy):
    assert play(policy, 0, RefusingHost, "--refusals")["rejected for refused"] > SEEDS_PER_TEST / 2


@pytest.mark.parametrize("policy", ["scouted", "classic", "hostile"])
@pytest.mark.parametrize("first", [0, SEEDS_PER_TEST // 2])
def test_they_hold_when_verdicts_are_overturned_and_changes_return(policy, first):
    seen = play(policy, first, Appeals, "--appeals", SEEDS_PER_TEST // 2)
    assert min(seen[each] for each in ("overturned", "returned", "called_off")) > SEEDS_PER_TEST / 20


@pytest.mark.parametrize("policy", ["scouted", "classic", "hostile"])
@pytest.mark.parametrize("first", [0, SEEDS_PER_TEST // 2])
def test_every_pending_verdict_ends_though_leaders_die_before_its_confirmation(policy, first):
    seen = play(policy, first, EarlyVerdicts, "--early", SEEDS_PER_TEST // 2)
    landmarks = ("failed early", "upheld", "returned", "new leader while pending")
    assert min(seen[each] for each in landmarks) > SEEDS_PER_TEST / 20


@pytest.mark.parametrize(
    ("kind", "seed", "policy"),
    [(ByPaths, 212, "hostile"), (JobEdits, 109, "scouted"), (Quarantines, 200, "wide")],
)
def test_a_proof_or_a_round_of_rebuilds_goes_on_after_a_long_rest(kind, seed, policy):
    assert simulate(seed, policy, kind)


@pytest.mark.parametrize("seed", [1030, 1436])
def test_newer_builds_cannot_starve_the_head(seed):
    assert simulate(seed, "scouted")["landed"]


@pytest.mark.parametrize("seed", [1508, 3976])
def test_a_new_leader_may_find_shards_of_two_offers(seed):
    assert simulate(seed, "scouted")["landed"]


def test_a_new_leader_may_find_failing_shards_of_two_offers():
    assert simulate(7001372, "hostile")["landed"]


def test_nothing_is_built_on_a_change_that_arrived_though_main_was_then_rewound():
    story = Story()
    story.approve("A", "B")
    story.pushes_to_main("A", noticed=False)
    story.world.read_main()
    # The leader dies with the arrival stored, and the move of main not.
    story.world.step(keep=lambda _: 1)
    story.origin.line.pop()
    story.fail_over()
    story.expect(merged="A", queued="B")
    assert story.running == ["B"]
    on_a = [each for each in story.world.state.candidates.values() if each.change == story.ids["A"]]
    assert all(each.void for each in on_a)


@pytest.mark.parametrize("policy", ["classic", "wide"])
def test_nothing_is_built_on_a_parent_that_main_has_lost(policy):
    assert simulate(6001305, policy)["rejected for conflict"]


def test_a_stored_pass_stands_though_a_deposed_leader_has_its_shard_run_again():
    assert simulate(900778, "scouted")["landed"]


def test_a_stored_result_stands_though_its_worker_ends_that_shard_again():
    assert simulate(771277, "scouted", LargePool)["landed"]


def test_no_landing_rests_on_shards_of_two_offers():
    assert simulate(890476, "hostile")["landed"]


def test_a_new_leader_may_inherit_runs_that_took_no_time():
    assert simulate(6226, "scouted")["landed"]


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_a_seed_always_plays_out_the_same_way(policy):
    assert simulate(7, policy) == simulate(7, policy)


def test_the_first_change_is_not_starved_by_builds_that_were_planned_later():
    assert simulate(50002, "hostile")["rejected"]


def test_a_narrower_pass_of_a_deadly_tree_as_another_candidate_does_not_prevent_the_pause():
    assert simulate(194, "scouted")["landed"]


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_they_hold_amid_tries_whose_results_are_worthless(policy):
    seen = play(policy, 0, WithTries, "--tries", seeds=25)
    assert all(seen[each] for each in ("try passed", "try failed", "try lost", "try gave way", "landed"))
