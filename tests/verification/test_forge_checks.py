"""Each check of the forge trial is quiet on an honest record, and fails on a doctored one."""

import pytest

from verification.forge.checks import CHECKS, Record


def breaches(bottom: str, on_main: str, endings: str = "") -> set[str]:
    """The bottom's first head is `a`, and the approved top's is `b`. An amendment makes `c`."""
    acts, head = [], "a"
    for act in ["head", *bottom.split()]:
        head = "c" if act == "amend" else head
        acts.append({"pull": 1, "act": act.replace("amend", "head"), "head": head, "holds": [head]})
    acts += [{"pull": 2, "act": act, "head": "b", "holds": ["b", "a"]} for act in ("head", "request")]
    changes = [{"id": 1, "commit": "a", "state": state} for state in endings.split()]
    return {check.__name__ for check in CHECKS if any(check(Record(acts, list(on_main), changes)))}


@pytest.mark.parametrize("bottom", ["request", "request cancel request", "request merge"])
def test_a_cleared_stack_must_land(bottom):
    assert not breaches(bottom, "ab", "withdrawn merged")
    assert breaches(bottom, "a") == {"all_cleared"}


@pytest.mark.parametrize(
    "bottom", ["", "request cancel", "objection request", "broken request", "request close", "request amend"]
)
def test_a_top_must_not_land_a_bottom_that_is_not_cleared(bottom):
    assert not breaches(bottom, "")
    assert breaches(bottom, "ab") == {"only_cleared"}


def test_an_approval_of_the_amended_bottom_does_not_clear_its_old_head():
    assert not breaches("amend request", "c")
    assert breaches("amend request", "abc") == {"only_cleared"}


def test_an_ending_must_agree_with_main():
    assert breaches("request merge", "ab", "withdrawn") == {"true_endings"}
    assert breaches("request cancel", "", "merged") == {"true_endings"}
