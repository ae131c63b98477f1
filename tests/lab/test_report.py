from tollgate.lab.workloads.report import Ending, make_report, percentile
from tollgate.lab.workloads.workload import Approve, Defect, Header, Workload


def approval(name, **fields):
    return Approve(at=0, id=name, edits=((0, 0, 0),), **fields)


def report(approvals, endings, worker_seconds=0):
    workload = Workload(Header(workload="t"), tuple(approvals))
    return make_report(workload, "p", endings, worker_seconds=worker_seconds, violations=0, workers_leaked=0)


def test_percentiles_are_by_nearest_rank():
    assert [percentile(range(1, 101), share) for share in (0.5, 0.99, 1)] == [50, 99, 100]
    assert percentile([], 0.5) == 0


def test_withdrawals_have_no_wait_and_a_shared_commit_is_a_carry():
    endings = {
        "a": Ending(state="merged", at=1800, merged_as="x"),
        "b": Ending(state="merged", at=1800, merged_as="x"),
        "c": Ending(state="withdrawn", at=9000),
    }
    figures = report(map(approval, "abcd"), endings, worker_seconds=2 * 4 * 4 * 2100)
    assert (figures.wait_max, figures.verdicts_per_hour, figures.runs_per_change) == (30, 4, 2)
    assert (figures.carried_share, figures.largest_carry) == (0.5, 2)
    assert figures.unfinished == 1
    assert not figures.clean


def test_only_a_change_with_no_part_in_the_failure_is_wrongly_failed():
    approvals = [
        approval("broken", defects=(Defect(test="t", at=1),)),
        approval("child", after="broken"),
        approval("clash"),
        approval("innocent"),
    ]
    endings = {
        "broken": Ending(state="failed", at=60, reason="tests", deciding_tree={"broken"}),
        "child": Ending(state="failed", at=60, reason="parent"),
        "clash": Ending(state="failed", at=60, reason="conflict"),
        "innocent": Ending(state="failed", at=60, reason="tests", deciding_tree={"broken", "innocent"}),
    }
    assert report(approvals, endings).wrongly_failed == 0.25
