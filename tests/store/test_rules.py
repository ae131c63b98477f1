"""The guard's rules, over every combination of disks."""

import itertools

import pytest
from msgspec.structs import replace

from tollgate.store.guard.rules import (
    Invitation,
    Log,
    Rejoin,
    Report,
    Start,
    Wait,
    decide,
    may_learn,
    may_pause,
    should_step_back,
)

NAMES = "abc"
DISKS = [None, "damaged", Log(7, 0, 0), Log(7, 1, 3), Log(7, 2, 10), Log(7, 2, 20), Log(7, 3, 15)]


def waiting(name, disk=None, **fields):
    log = disk if isinstance(disk, Log) else None
    return Report(name=name, nonce=name * 2, state="waiting", log=log, damaged=disk == "damaged", **fields)


def serving(name, **fields):
    return Report(
        name=name,
        nonce=name * 2,
        state="running",
        **{"quorum": True, "cluster": 7, "knows": ("aa",)} | fields,
    )


def survey(*reports):
    return {report.name: report for report in reports}


def starters(reports):
    """Who starts when all three wait, with what invitation."""
    found = []
    for me in reports:
        seen = survey(*(other for other in reports if other is not me))
        if not isinstance(outcome := decide(me, seen, seen), Wait):
            found.append((me, outcome.invitation))
    return found


def test_only_the_two_best_logs_restart_and_no_data_is_founded_over():
    for disks in itertools.product(DISKS, repeat=3):
        reports = [waiting(name, disk, init=True) for name, disk in zip(NAMES, disks, strict=True)]
        ends = sorted(((log.term, log.index) for log in disks if isinstance(log, Log)), reverse=True)
        has_writes = bool(ends) and ends[0][0] > 1
        if not has_writes and "damaged" not in disks:
            assert starters(reports) == [(reports[0], Invitation(("bb", "cc"), founding="aa"))]
        elif has_writes and len(ends) >= 2:
            [(host, invitation)] = starters(reports)
            [guest] = [report for report in reports if report.nonce in invitation.nonces]
            assert [(report.log.term, report.log.index) for report in (host, guest)] == ends[:2]
            assert guest is not host
            assert invitation.founding is None
        else:
            assert starters(reports) == []


def test_founding_needs_init_on_all_three():
    assert starters([waiting("a", init=True), waiting("b", init=True), waiting("c")]) == []


def test_logs_of_different_clusters_are_not_compared():
    assert (
        starters([waiting("a", Log(8, 9, 99)), waiting("b", Log(7, 2, 9)), waiting("c", Log(7, 2, 9))]) == []
    )


def test_a_guard_that_restarted_between_two_reads_is_read_again():
    me, b, c = waiting("a", Log(7, 3, 9)), waiting("b", Log(7, 2, 9)), waiting("c", Log(7, 2, 9))
    for before in ({}, survey(b, replace(c, nonce="old")), survey(b, replace(c, state="loading"))):
        assert decide(me, survey(b, c), before) == Wait("comparing logs")


@pytest.mark.parametrize("state", ["loading", "running"])
def test_a_log_that_may_still_grow_is_not_compared(state):
    seen = survey(waiting("b", Log(7, 2, 9)), replace(waiting("c", Log(7, 2, 5)), state=state))
    assert isinstance(decide(waiting("a", Log(7, 3, 9)), seen, seen), Wait)


def test_an_invitation_is_for_one_start_only():
    seen = survey(serving("a", quorum=False, invitation=Invitation(("bb",))), waiting("c"))
    assert decide(waiting("b", Log(7, 2, 9)), seen, seen) == Start(Invitation())
    assert isinstance(decide(replace(waiting("b", Log(7, 2, 9)), nonce="new"), seen, seen), Wait)


@pytest.mark.parametrize(
    "third",
    [
        "no answer",
        waiting("c"),
        serving("c", quorum=False),
        serving("c", cluster=8),
        serving("c", knows=("old",)),
    ],
)
def test_rejoining_needs_both_others_in_a_quorum_of_the_same_cluster(third):
    me = waiting("a", Log(7, 2, 9))
    assert isinstance(decide(me, {"b": serving("b"), "c": third}, {}), Wait)
    assert decide(me, survey(serving("b"), serving("c")), {}) == Rejoin()


def test_a_member_steps_back_only_when_that_can_help():
    me, stuck = serving("a", quorum=False), serving("b", quorum=False)
    assert should_step_back(me, survey(waiting("b"), waiting("c")), out_of_patience=False)
    assert should_step_back(me, survey(stuck, waiting("c")), out_of_patience=True)
    assert not should_step_back(me, survey(stuck, waiting("c")), out_of_patience=False)
    assert not should_step_back(me, {"b": "no answer", "c": waiting("c")}, out_of_patience=True)
    assert not should_step_back(serving("a"), survey(serving("b"), waiting("c")), out_of_patience=True)
    host = replace(me, invitation=Invitation(("bb",)))
    assert not should_step_back(host, survey(waiting("b"), waiting("c")), out_of_patience=False)


def test_members_defragment_one_at_a_time():
    reports = [serving(name, size_bytes=size) for name, size in zip(NAMES, (10, 100, 100), strict=True)]
    a, b, c = reports
    assert may_pause(b, survey(a, c), 90)
    assert not may_pause(c, survey(a, b), 90)
    assert not may_pause(b, {"a": "no answer", "c": c}, 90)


def test_a_running_member_learns_no_start_that_already_runs():
    assert not may_learn(serving("a"), serving("b"))
    assert may_learn(serving("a"), waiting("b"))
    assert may_learn(waiting("a"), serving("b"))


def test_a_founder_starts_only_once_it_has_seen_both_others():
    host = serving("a", invitation=Invitation(("bb", "cc"), founding="aa"))
    assert isinstance(decide(waiting("b"), {"a": host, "c": "no answer"}, {}), Wait)
    assert isinstance(decide(waiting("b"), survey(host, waiting("c")), {}), Start)
