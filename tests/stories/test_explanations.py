"""A failure names the other changes that it is due to, and keeps its evidence."""

import pytest

from tollgate.core import records as r


def test_a_stack_names_the_change_at_which_it_broke_and_the_nearest_parent(begin, policy):
    gate = begin(policy)
    gate.approve("A", effect="breaks")
    for child, parent in ("BA", "CB", "DC"):
        gate.approve(child, after=parent)
    gate.play()
    a, b, c, d = map(gate.change, "ABCD")
    assert [each.because_of for each in (a, b, c, d)] == [(), (a.id,), (a.id, b.id), (a.id, c.id)]
    assert d.evidence[0] == f"It depends on change {a.id}, which failed in build {a.build}."
    assert a.evidence[0].startswith(f"Build {a.build} failed A in shard 0")


def test_a_failure_that_many_builds_showed_is_told_once(begin, policy):
    gate = begin(policy)
    gate.approve(*"AB")
    gate.approve("C", effect="breaks")
    gate.approve(*"DEF")
    gate.play()
    assert "".join(gate.change("C").evidence).count("failed C") == 1


def test_a_failed_parent_is_not_archived_before_its_children_have_ended(gate):
    gate.approve("A", effect="breaks")
    gate.approve("B", after="A")
    gate.approve("X")
    gate.approve("C", after="B")
    gate.fails("A")
    gate.fails_again("A")
    gate.expect(failed="AB", queued="XC")
    gate.world.archive_ended(10)
    gate.play()
    assert gate.change("C").because_of == (gate.ids["A"], gate.ids["B"])


@pytest.mark.confirm_first
def test_what_a_policy_says_before_a_verdict_stays_only_if_it_came_true(gate):
    gate.approve(*"ABCD")
    a, b, c, d = map(gate.change, "ABCD")
    for change, partner in ((b, a), (c, a), (d, b)):
        gate.planner.explain(change, [partner.id], ["It passes alone."])
    gate.passes("A")
    gate.fails("AB")
    gate.fails_again("AB")
    gate.passes("AC")
    gate.fails("ACD")
    gate.fails_again("ACD")
    gate.play()
    gate.expect(merged="AC", failed="BD")
    assert (b.because_of, b.evidence[3:]) == ((a.id,), ("It passes alone.",))
    assert (c.because_of, c.evidence) == ((), ())
    assert (d.because_of, d.evidence[3:]) == ((), ())


def test_a_partner_found_while_the_row_is_written_keeps_the_change_for_the_next_batch(gate):
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A")
    gate.play()
    a, b = map(gate.change, "AB")
    gate.world.archive_ended(10)
    for _ in range(2):
        gate.planner.explain(b, [a.id], ["It passes without change 1."])
    gate.settle()
    assert list(gate.world.state.changes) == [b.id] and b.build in gate.world.state.builds
    assert [record.because_of for record in gate.records(r.Explained)] == [(), (a.id,)]
    gate.world.archive_ended(10)
    gate.settle()
    gate.planner.explain(b, [], ["Too late."])
    assert b.build not in gate.world.state.builds and b.because_of == (a.id,)
    gate.hears_appeals()
    gate.world.archive_ended(10)
    gate.settle()
    assert not gate.world.state.changes
