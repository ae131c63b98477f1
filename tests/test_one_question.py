"""A change that has failed may return, and one that was withdrawn may only be out for a check.

So its `state` answers neither "may this still land?" nor "was it taken back?". `State.may_land` and
`Change.is_taken_back` do, and code outside the core must ask those.
"""

import ast
from collections.abc import Iterator
from pathlib import Path

import pytest

import tollgate

ROOT = Path(tollgate.__file__).parent
# These carry out orders and admit approvals, so they compare a change's state with nothing.
ORDERS = ("coordinator/service", "coordinator/approvals", "coordinator/landing/held_orders.py")
# These only put an ending into words or figures.
WORDING = (
    *("coordinator/status", "coordinator/history", "coordinator/leadership/metrics.py"),
    *("forge/messages.py", "forge/report.py"),
)


def states_compared(source: str) -> Iterator[tuple[int, str]]:
    for node in ast.walk(ast.parse(source)):
        parts = [*ast.walk(node)] if isinstance(node, ast.Compare) else []
        if any(isinstance(each, ast.Attribute) and each.attr == "state" for each in parts):
            yield from ((node.lineno, each.value) for each in parts if isinstance(each, ast.Constant))


def forbidden_in(name: str) -> tuple[str, ...]:
    if name.startswith(ORDERS):
        return "queued", "merged", "failed", "withdrawn"
    # There, only checks and builds fail.
    if name.startswith(("forge/ci_", "forge/git", "forge/jenkins", "forge/tries")):
        return ("withdrawn",)
    return () if name.startswith(WORDING) else ("failed", "withdrawn")


@pytest.mark.parametrize("package", ["coordinator", "forge"])
def test_no_code_outside_the_core_takes_an_ending_for_final(package):
    found = [
        f"{name}:{line} compares with {state!r}"
        for path in sorted((ROOT / package).rglob("*.py"))
        for line, state in states_compared(path.read_text())
        if state in forbidden_in(name := path.relative_to(ROOT).as_posix())
    ]
    assert not found, "\n".join(found)


def test_it_finds_a_state_in_any_comparison():
    source = 'a.state == "failed"\n"x" == a.name\n(a.state, b) != ("withdrawn", 1)\na.state in ("queued",)'
    assert {(1, "failed"), (3, "withdrawn"), (4, "queued")} <= {*states_compared(source)}
