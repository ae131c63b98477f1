"""The partner that a change fails with may be found after its verdict has been told."""

import time
from types import SimpleNamespace

from tollgate.base.config import ForgeSettings
from tollgate.forge.interface import Event, Pull, Setup
from tollgate.forge.messages import Messages
from tollgate.forge.reporter import Outcome, Reporter
from tollgate.forge.ticker import Ticker


class World:
    """Both the gate, with one failed change, and the forge, with its pull request."""

    terse, standing = True, Setup("gate", 0, [], frozenset({"main"}))

    def __init__(self):
        ending = {"state": "failed", "reason": "tests", "build": 9, "note": "", "ended_at": time.time()}
        search = {"because_of": (), "passes_alone": False, "searching": True}
        self.failed = SimpleNamespace(id=2, key="k", commit="head", **ending, **search)
        self.comments, self.shown, self.writes = [], None, 0

    async def change(self, id):
        return self.failed

    async def story(self, id):
        causes = [SimpleNamespace(id=each, pull=7) for each in self.failed.because_of]
        return SimpleNamespace(change=self.failed, builds=[], causes=causes, evidence=[])

    async def status(self, pull):
        return self.shown

    async def set_status(self, commit, status):
        self.shown, self.writes = status, self.writes + 1

    async def comment(self, number, text):
        self.comments.append(text)

    async def edit_comment(self, comment, text):
        self.comments[int(comment.id)], self.writes = text, self.writes + 1

    def outcome(self):
        said = (
            Event(id=str(id), kind="comment", at=0, by="gate", text=text)
            for id, text in enumerate(self.comments)
        )
        pull = Pull(number=8, state="open", head="head", events=tuple(said))
        facts = {"mergers": set(), "signals": {}, "watched": [], "obstacle": "", "elsewhere": ""}
        facts |= {"latest": self.failed, "is_proposed_again": False, "carrier": None, "attempts_to_stop": []}
        return Outcome(pull=pull, changes=[self.failed], answers_commands=True, **facts)


async def test_a_cause_that_is_found_later_is_added_to_the_comment_once():
    world, messages = World(), Messages("http://gate", ForgeSettings(url="http://127.0.0.1", repo="a/b"))
    reporter, ticker = Reporter(world, world, messages, silent=False), Ticker(world, world, messages, None)
    await reporter.report(world.outcome())
    ticker.follow(2, 8)
    assert [await ticker.late_news() for _ in range(2)] == [[8], []]

    world.failed.because_of = (1,)
    assert [await ticker.late_news() for _ in range(2)] == [[8], []]
    for _ in range(2):
        await reporter.report(world.outcome())
    [comment] = world.comments
    assert "its tests failed together with [change 1](http://gate/#/changes/1) (#7)" in comment
    assert (world.shown.text, world.writes) == ("Failed: its tests failed together with change 1", 3)

    world.failed.because_of, world.failed.passes_alone, world.failed.searching = (), True, False
    assert [await ticker.late_news() for _ in range(2)] == [[8], []]
    await reporter.report(world.outcome())
    assert "though the commit passes alone" in world.comments[0] and "#7" not in world.comments[0]
