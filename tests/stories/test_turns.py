"""Who gets a class's free places, and which class an approval is in."""

import itertools
import random

import pytest

from tollgate.base.config import ChangeClass
from tollgate.core.classes import turns as limits
from tollgate.core.classes.membership import Asker, classify
from tollgate.core.classes.turns import Turns


class Line:
    """A commit is named by its owner's letter and a number."""

    def __init__(self, cap):
        self.queued, self.now = [], 0.0
        self.turns = Turns(cap, lambda: len(self.queued))

    def ask(self, commit, author="", pull=None):
        if is_in := self.turns.ask(self.now, commit, commit[0], author):
            self.queued.append(commit)
            self.turns.leave(commit)
        else:
            self.turns.refuse(self.now, commit, pull)
        return is_in

    def order(self, waiting, author=lambda commit: ""):
        """One place comes free at a time, and everyone asks for it."""
        waiting, order = list(waiting), []
        for _ in range(2):
            assert not any(self.ask(each, author(each)) for each in waiting)
        while waiting:
            self.queued.pop(0)
            (winner,) = [each for each in waiting if self.ask(each, author(each))]
            waiting.remove(winner)
            order.append(winner)
        return " ".join(order)


@pytest.fixture
def full():
    line = Line(1)
    assert line.ask("x0")
    return line


def test_owners_take_turns_and_each_ones_commits_go_in_order(full):
    assert full.order(["a1", "a2", "a3", "a4", "b1", "b2", "c1"]) == "a1 b1 c1 a2 b2 a3 a4"


def test_an_owner_that_names_many_authors_gets_no_more_turns(full):
    assert full.order(["a1", "a2", "a3", "b1", "b2"], author=str) == "a1 b1 a2 b2 a3"


def test_authors_that_share_a_token_take_turns(full):
    assert full.order(["a1", "a2", "a3", "a9"], author=lambda commit: str(commit == "a9")) == "a1 a9 a2 a3"


def test_a_place_is_kept_from_a_quicker_asker_until_its_owner_gives_up(full):
    assert not full.ask("b1")
    full.queued.clear()
    for full.now in range(10):
        assert not full.ask("a1")
    full.now = 10
    assert full.ask("a1")


def test_a_pull_request_keeps_its_turn_without_asking(full):
    full.ask("b1", pull=7)
    full.now = 10**6
    full.queued.clear()
    assert not full.ask("a1")
    assert [each.pulls for each in full.turns.due(full.now)] == [{7}]


def test_an_authors_abandoned_request_does_not_keep_out_their_next(full):
    full.ask("a1")
    full.queued.clear()
    assert full.ask("a2")


def test_a_child_gives_its_place_to_a_parent_that_waits(full):
    full.ask("c1"), full.ask("p1")
    full.queued.clear()
    assert full.turns.ask(0, "c1", "c") and full.turns.give_way("c1", ["p1"])
    full.turns.refuse(0, "c1")
    assert not full.ask("c1") and full.ask("p1")


def test_a_long_line_asks_seldom_and_is_bounded(full, monkeypatch):
    monkeypatch.setattr(limits, "MOST_OF_AN_AUTHOR", 900)
    for number in range(1000):
        full.ask(f"a{number}")
    assert full.turns.held(0)[0] == 900
    assert [full.turns.refuse(0, f"a{number}") for number in (0, 200, 899, 999)] == [2, 12, 30, 30]
    assert not full.ask("b1") and full.turns.refuse(0, "b1") == 2
    assert full.turns.held(100) == (0, 0)


STEPS = ["end", "end", "wait", *map("".join, itertools.product("abc", "123"))]


@pytest.mark.parametrize("cap", [1, 2, 5])
def test_the_cap_holds_and_no_place_is_lost(cap):
    line = Line(cap)
    for step in random.Random(cap).choices(STEPS, k=5000):
        if step == "end":
            line.queued = line.queued[1:]
        elif step == "wait":
            line.now += 4
        else:
            line.ask(step)
        assert len(line.queued) <= cap
    line.queued, line.now = [], line.now + 100
    assert all(line.ask(f"z{number}") for number in range(cap))


CLASSES = (
    ChangeClass(name="bots", max_queued=1, approvers=("Bot", "robots"), authors=("renovate",)),
    ChangeClass(name="bulk", max_queued=2, labels=("bulk",)),
)


@pytest.mark.parametrize(
    ("asker", "expected"),
    [
        (Asker("bot"), ("bots", "bot")),
        (Asker("ann", frozenset({"robots"})), ("bots", "ann")),
        (Asker("ann", author="Renovate", labels=("bulk",)), ("bots", "renovate")),
        (Asker("ann", author="rob", labels=("x", "Bulk")), ("bulk", "rob")),
        (Asker("renovate", author="bot", labels=("robots",)), None),
    ],
)
def test_the_first_class_that_matches_counts(asker, expected):
    member = classify(CLASSES, asker)
    assert (member and (member.name, member.owner)) == expected
    assert (
        classify([*CLASSES, ChangeClass(name="rest", max_queued=9)], asker).name == (expected or ["rest"])[0]
    )
