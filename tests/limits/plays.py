"""The worst shapes that a queue may have, and all that can happen to each."""

from collections.abc import Callable
from typing import Any

from tests.limits.bare_gate import BareGate
from tollgate.core.model import Change

Shape = Callable[..., list[Change]]


def deep(gate: BareGate, size: int, *, fate: str = "good", pulls: bool = False) -> list[Change]:
    """One stack. `fate` is that of its bottom."""
    stack: list[Change] = []
    for layer in range(1, size + 1):
        fields: dict[str, Any] = {"pull": layer if pulls else None, "fate": "good" if stack else fate}
        stack.append(gate.approve(stack[-1] if stack else None, **fields))
    return stack


def wide(gate: BareGate, size: int, *, fate: str = "good", pulls: bool = False) -> list[Change]:
    """Many changes on one."""
    base = gate.approve(fate=fate, pull=1 if pulls else None)
    return [base, *(gate.approve(base, pull=each if pulls else None) for each in range(2, size + 1))]


def broom(gate: BareGate, size: int, *, fate: str = "good", pulls: bool = False) -> list[Change]:
    """A stack, with as many changes again on its top."""
    stack = deep(gate, size, fate=fate, pulls=pulls)
    return [
        *stack,
        *(gate.approve(stack[-1], pull=size + 1 + each if pulls else None) for each in range(size)),
    ]


def flat(gate: BareGate, size: int, *, fate: str = "good", pulls: bool = False) -> list[Change]:
    """Separate changes that all edit one file. `fate` is that of each."""
    return [
        gate.approve(fate=fate, pull=each + 1 if pulls else None, paths=("lock",)) for each in range(size)
    ]


def all_land(gate: BareGate, shape: Shape, size: int) -> None:
    changes = shape(gate, size)
    gate.drain()
    gate.archive()
    assert {each.state for each in changes} == {"merged"}


def the_top_lands_as_urgent(gate: BareGate, shape: Shape, size: int) -> None:
    gate.pause()
    changes = shape(gate, size)
    gate.promote(changes[-1:], urgent=True)
    gate.run_until(lambda: changes[-1].state == "merged")


def several_land_as_urgent(gate: BareGate, shape: Shape, size: int) -> None:
    gate.pause()
    changes = shape(gate, size)
    gate.promote(changes[:: -len(changes) // 3], urgent=True)
    gate.run_until(lambda: changes[-1].state == "merged")


def withdrawn_from_the_bottom(gate: BareGate, shape: Shape, size: int) -> None:
    changes = shape(gate, size)
    gate.settle()
    gate.withdraw(changes)
    gate.archive()


def withdrawn_from_the_top(gate: BareGate, shape: Shape, size: int) -> None:
    changes = shape(gate, size)
    gate.settle()
    gate.withdraw(changes[::-1])
    gate.archive()


def all_arrive_from_outside(gate: BareGate, shape: Shape, size: int) -> None:
    changes = shape(gate, size)
    gate.settle()
    gate.push_from_outside(changes)
    assert not gate.state.queue


def main_and_the_leader_change(gate: BareGate, shape: Shape, size: int) -> None:
    shape(gate, size)
    gate.settle()
    gate.push_from_outside()
    gate.fail_over()


def all_conflict(gate: BareGate, shape: Shape, size: int) -> None:
    changes = shape(gate, size, fate="conflict")
    gate.drain()
    gate.archive()
    assert {each.state for each in changes} == {"failed"}


def _fail_with_verdicts_pending(gate: BareGate, shape: Shape, size: int, *, pulls: bool) -> list[Change]:
    gate.holds_proofs = True
    changes = shape(gate, size, fate="broken", pulls=pulls)
    while gate.state.head and not gate.state.head.needs:
        gate.fail_early()
    gate.drain()
    assert changes[-1].confirmation == "pending"
    gate.holds_proofs = False
    return changes


def a_verdict_is_confirmed(gate: BareGate, shape: Shape, size: int) -> None:
    changes = _fail_with_verdicts_pending(gate, shape, size, pulls=False)
    gate.run_until(lambda: not gate.state.indexes.pending_appeals)
    assert changes[-1].confirmation == "confirmed"


def a_verdict_on_pull_requests_is_confirmed(gate: BareGate, shape: Shape, size: int) -> None:
    changes = _fail_with_verdicts_pending(gate, shape, size, pulls=True)
    gate.fail_over()
    gate.run_until(lambda: not gate.state.indexes.pending_appeals)
    assert changes[-1].confirmation == "confirmed"


def failed_changes_are_called_off(gate: BareGate, shape: Shape, size: int) -> None:
    changes = _fail_with_verdicts_pending(gate, shape, size, pulls=True)
    gate.withdraw(each for each in changes[::-1] if gate.state.may_return(each))


SHAPES: list[Shape] = [deep, wide, broom, flat]
PLAYS = [
    all_land,
    the_top_lands_as_urgent,
    several_land_as_urgent,
    withdrawn_from_the_bottom,
    withdrawn_from_the_top,
    all_arrive_from_outside,
    main_and_the_leader_change,
    all_conflict,
    a_verdict_is_confirmed,
    a_verdict_on_pull_requests_is_confirmed,
    failed_changes_are_called_off,
]
