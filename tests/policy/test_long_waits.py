"""Each of these once held a queue up for a run or more. See journal/remaining-misses.md."""

from tests.policy.test_blame import Lab, prefixes
from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.lab.workloads.workload import Withdraw
from tollgate.policy.scouted import policy
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.cancel import MOST_CANCELLED

ALL_TESTS, THIN = {"runs_all_tests": True}, Queue(thin_chain=True)


def test_a_defect_is_hunted_though_it_looks_like_an_outage_from_far_behind():
    lab = Lab(800)
    lab.fail(*prefixes(700, 700))
    lab.likely()
    lab.fail(*prefixes(166, 186))
    lab.likely(now=10 * RUN)
    assert max(hunt.finding.general for hunt in lab.blame.hunts.values()) > 0.5
    lab.fail(*prefixes(20, 26))
    lab.passes(*prefixes(15, 19))
    assert lab.likely(now=20 * RUN).get(20, 0) > 0.9


def test_trials_whose_builds_have_failed_make_room_for_those_behind():
    broken = {number: defect(0.02, test=f"t{number}") for number in range(10, 310, 10)}
    traffic = [*changes(300, 3000, broken), Withdraw(at=0.99 * RUN, id="c1")]
    play = Play(traffic, THIN, job=ALL_TESTS, workers=800).until(1.5)
    tried = {each.subject for each in play.builds if each.subject and each.planned_at >= 0.99 * RUN}
    assert tried >= broken.keys()


def test_a_change_that_a_pass_will_carry_stays_on_the_line_whatever_blame_says(monkeypatch):
    # The first change's verdict takes three runs, and the passes behind it must wait.
    play = Play(changes(40, 400, {1: defect(0.95)}), Queue(thin_chain=True, confirm_first=True)).until(2.5)
    built = {build.change for build in play.chain_builds() if build.state == "passed"}
    carried = min(set(range(2, max(built))) - built)
    monkeypatch.setattr(Blame, "chance", lambda _, entry: float(entry.change.id in (1, carried)))
    assert not play.until(2.7).policy.line.entries[carried].out
    assert play.state.changes[carried].state == "queued"


def test_a_doomed_build_that_is_always_replaced_is_left_alone_in_the_end(monkeypatch):
    play, doomed = Play(changes(2, 200, {1: defect(0.9)}), Queue(confirm_first=True)).until(1.9), []

    def start_again(round):
        planner, state = round.planner, round.planner.state
        tree = planner.extend(planner.extend(state.root, state.changes[1]), state.changes[2])
        assert len(doomed) < 100
        if not (doomed and doomed[-1].live):
            doomed.append(planner.start(tree, "chain", 0, "another stage wants it"))

    monkeypatch.setattr(policy, "make_way", start_again)
    play.until(2.7)
    assert [build.state for build in doomed] == ["cancelled"] * MOST_CANCELLED + ["running"]
