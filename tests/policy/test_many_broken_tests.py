from tests.policy.traffic import PROOF, RUN, Play, changes
from tollgate.lab.workloads.workload import Defect


def test_a_break_of_several_shuffled_tests_is_not_taken_for_an_unsteady_one():
    broken = {number: Defect(test=f"t{number}", at=0.5, tests=8) for number in (20, 21, 28, 39, 51, 57)}
    job = {"order": "shuffled", "sharding": "moving", "keep_going": False, "suite_tests": 5000}
    play = Play(changes(120, 200, broken), workers=3000, seed=1, **job)
    assert play.to_the_end().wait_max * 60 < (2 + PROOF) * RUN
    assert play.failed == list(broken)
