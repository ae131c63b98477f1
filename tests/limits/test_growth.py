"""No record and no request may cost more than what it touches, whatever the queue's shape.

Each play runs at two sizes, and counts the lines that Python runs for each kind of turn and of record. An id
counts too when it is hashed or compared, which shows searches that run inside the interpreter.
`benchmarks/limits.py` times the same plays at the limits.
"""

import sys
from collections import Counter
from contextlib import contextmanager

import pytest

from tests.limits import plays
from tests.limits.bare_gate import BareGate
from tollgate.core import ledger
from tollgate.policy.scouted import line
from tollgate.policy.scouted.policy import Scouted

SIZES = {plays.deep: (25, 100), plays.broom: (15, 60), plays.wide: (75, 300), plays.flat: (40, 160)}
# A cost may grow by this factor more than the changes and their links do. One more power of the size gives 4.
SLACK = 1.6
# Below so many steps for each change and link, chance decides the growth.
NEGLIGIBLE = 3


class CountedId(int):
    def __hash__(self):
        return int.__hash__(self)

    def __eq__(self, other):
        return int.__eq__(self, other)


class Steps:
    def __init__(self):
        self.by_kind, self._kinds = Counter[str](), []

    @contextmanager
    def meter(self, kind):
        """What runs inside two of these counts for the inner one."""
        self._kinds.append(kind)
        usual = sys.gettrace()
        sys.settrace(self._count)
        try:
            yield
        finally:
            sys.settrace(usual)
            self._kinds.pop()

    def _count(self, frame, event, _):
        self.by_kind[self._kinds[-1]] += 1
        return self._count


def count(play, shape, size, monkeypatch):
    """Returns the steps of each kind, for each change and each link between two."""
    steps, apply, job = Steps(), ledger.apply, Counter[str]()

    def counted_apply(state, record):
        if approval := getattr(record, "approval", None):
            job["links"] += len(approval.covers)
        with steps.meter(type(record).__name__):
            apply(state, record)

    with monkeypatch.context() as patches:
        patches.setattr(ledger, "apply", counted_apply)
        # It can't hold a `CountedId`.
        patches.setattr(Scouted, "memory", {})
        # Each conflict costs this many merges, so both sizes must be well above it.
        patches.setattr(line, "MOST_UNMERGED", 4)
        play(BareGate(steps.meter, workers=10, name=CountedId), shape, size)
    return {kind: total / job["links"] for kind, total in steps.by_kind.items()}


@pytest.mark.parametrize("shape", SIZES, ids=lambda each: each.__name__)
@pytest.mark.parametrize("play", plays.PLAYS, ids=lambda each: each.__name__)
def test_the_steps_grow_no_faster_than_the_job(play, shape, monkeypatch, request):
    if play is plays.all_arrive_from_outside and shape is plays.deep:
        why = "each arrival has a record of its own, which rewrites the list of every layer above"
        request.applymarker(pytest.mark.xfail(reason=why, strict=True, raises=AssertionError))
    assert not too_fast(play, shape, SIZES[shape], monkeypatch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each replacement walks the stack beneath it")
def test_nor_do_they_when_the_changes_on_a_stack_replace_each_other(monkeypatch):
    def amended_top(gate, size):
        stack = plays.deep(gate, size)
        return [*stack, *(gate.approve(stack[-1], author="one", own_paths=("top",)) for _ in range(size))]

    assert not too_fast(plays.all_land, amended_top, (25, 100), monkeypatch)


def too_fast(play, shape, sizes, monkeypatch):
    small, large = (count(play, shape, size, monkeypatch) for size in sizes)
    return {
        kind: (round(small.get(kind, 0), 1), round(steps, 1))
        for kind, steps in large.items()
        if steps > max(NEGLIGIBLE, SLACK * small.get(kind, 0))
    }
