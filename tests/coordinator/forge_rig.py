"""A forge in memory under the real leaders of `rig.py`, and outages that strike single changes."""

import asyncio
import contextlib
import itertools
import math
import secrets
import time
from unittest import mock

from msgspec.structs import replace

from tests.coordinator import rig
from tests.coordinator.rig import FakePool, until
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.base.config import Gitea
from tollgate.coordinator.service import returns
from tollgate.core.model import Seat, ShardResult
from tollgate.core.proof.early_verdict import may_fail_early
from tollgate.forge import bridge
from tollgate.forge.connection import ForgeClock
from tollgate.forge.interface import CommitStatus, Event, History, Judged, Listing, Pull, Push, Ruling, Setup
from tollgate.runtime.tokens import Caller

ADMIN, APPROVER = Caller("root", "admin"), Caller("bot", "approver")
LINT = "the required check lint is pending"


class Proposal:
    """A pull request of ann's, which rob may merge."""

    def __init__(self, forge, head):
        self._forge, self.number, self.rules, self.log = forge, len(forge.proposals) + 1, Ruling(), []
        self.pull = Pull(
            number=self.number, state="open", author="ann", target="main", head=head, opened_at=forge.now()
        )
        self.pull = replace(self.pull, branch=f"pull-{self.number}")
        forge.proposals[self.number] = self
        self.record("push", commit=head)

    @property
    def head(self):
        return self.pull.head

    @property
    def status(self):
        return self._forge.statuses.get(self.head, CommitStatus("", "", "")).text

    @property
    def comments(self):
        return [each.text for each in self.pull.events if (each.kind, each.by) == ("comment", "gate")]

    def edit(self, **changes):
        self.pull = replace(self.pull, **changes)
        self._forge.changed[self.number] = time.time()

    def record(self, kind, **details):
        event = Event(id=str(next(self._forge.ids)), kind=kind, at=self._forge.now(), **details)
        self.edit(events=(*self.pull.events, event))
        return event

    def amend(self, event, **changes):
        events = (replace(each, **changes) if each.id == event.id else each for each in self.pull.events)
        self.edit(events=tuple(events))

    def review(self):
        return self.record("approval", by="rob", commit=self.head)

    def refuse(self):
        self.record("rejection", by="rob", commit=self.head)

    def say(self, text):
        return self.record("comment", by="rob", text=text)

    def dismiss(self):
        for review in [each for each in self.pull.events if each.kind == "approval"]:
            self.amend(review, dismissed=True)

    def push(self, head):
        self.log.append(Push(self._forge.now(), self.head, head))
        self.edit(head=head)
        self.record("push", commit=head)

    def close(self):
        self.edit(state="closed")
        self.record("close", by="ann")

    def require(self, **rules):
        self.rules = Ruling(**rules)
        self.edit()

    def mark_as_draft(self, *, is_draft=True):
        self.require(**{"refusal": "it is a draft", "is_draft": True} if is_draft else {})


class Forge:
    name, at_once, terse, has_spare_quota, ci_source = "gitea", 4, False, True, None

    def __init__(self, host):
        self._host, self.clock, self.ids = host, ForgeClock(), itertools.count(1)
        self.standing = Setup("gate", 0, [], frozenset({"main"}))
        self.proposals, self.changed, self.statuses = {}, {}, {}
        self.ahead = 0
        # It is awaited in each call that judges pull requests, after the answer has been worked out.
        self.delay = self._nothing

    def now(self):
        """The gate keeps milliseconds, and a finer time could put an earlier event after one of its own."""
        return math.floor((time.time() + self.ahead) * 1000) / 1000

    def skip(self, seconds):
        """Dates what follows so much later."""
        self.ahead += seconds

    def open(self, head):
        return Proposal(self, head)

    @property
    def heads(self):
        return {number: each.head for number, each in self.proposals.items() if each.pull.state == "open"}

    async def check(self):
        return self.standing

    async def updated(self, since, most=None):
        news = [number for number, at in self.changed.items() if at >= (since or 0)]
        return Listing(news, self.heads, time.time(), {}, {})

    async def pull(self, number):
        return self.proposals[number].pull

    async def ruling(self, pull, people):
        return replace(self.proposals[pull.number].rules, mergers=frozenset(people & {"ann", "rob"}))

    async def judge(self, numbers):
        pulls = [self.proposals[each].pull for each in numbers]
        judged = [Judged(each, await self.ruling(each, {"ann", "rob"})) for each in pulls]
        await self.delay()
        return judged

    async def histories(self, numbers):
        pulls = [self.proposals[each].pull for each in numbers]
        return [History(each, self._host.git("rev-list", each.head, "^main").split()) for each in pulls]

    async def pushes(self, pulls, since):
        return [self.proposals[each.number].log for each in pulls]

    async def may_write(self, login):
        return login in ("ann", "rob")

    async def status(self, pull):
        return self.statuses.get(pull.head)

    async def set_status(self, commit, status):
        self.statuses[commit] = status

    async def comment(self, number, text, minor=False):
        self.proposals[number].record("comment", by="gate", text=text)

    async def edit_comment(self, comment, text):
        for each in self.proposals.values():
            if any(event.id == comment.id for event in each.pull.events):
                each.amend(comment, text=text)

    async def mark_merged(self, pull, change):
        if (proposal := self.proposals[pull.number]).pull.state == "open":
            proposal.edit(state="merged")
            proposal.record("close", by="gate")

    async def _nothing(self, *_):
        return []

    missed = recount_gates = close_issues = pushes_to_main = _nothing


class Team:
    """People at a gate. The queue's builds end only in `decide` and `settle`, so nothing lands meanwhile."""

    def __init__(self, site, monkeypatch, *, has_forge=True):
        self.site, self.host, self.forge = site, site.host, Forge(site.host)
        # An outage fails each build that has one of these changes, until that change has failed.
        self.struck: set[int] = set()
        # The builds of these changes don't end.
        self.slow: set[int] = set()
        self.holds_appeals = self.wants_early_verdicts = site.farm.held = True
        self._struck_controls: set[int] = set()
        if has_forge:
            settings = Gitea(url="http://127.0.0.1", repo="a/b", sync_seconds=0.05, hold_seconds=0.05)
            site.config = replace(site.config, gitea=settings)
        monkeypatch.setattr(bridge, "open_forge", lambda *_: self.forge)
        monkeypatch.setattr(bridge, "TICK_SECONDS", 0.05)
        monkeypatch.setattr(returns, "LOOK_SECONDS", 0.02)
        monkeypatch.setattr(returns, "FIRST_RETRY_SECONDS", 0.02)
        monkeypatch.setattr(returns, "LONGEST_RETRY_SECONDS", 0.2)
        monkeypatch.setattr(rig, "FakePool", self._pool())

    def _pool(self):
        team = self

        class Pool(FakePool):
            live = 200

            def _report(self, id, tree, _):
                state, seat = self._listener._engine.state, Seat(f"worker-{id}", f"machine-{id % 4}")
                if self._listener.build_started(id, [seat]) and not team.holds(
                    state, build := state.builds[id]
                ):
                    test = team.failed_test(state, build)
                    outcome = {"outcome": "failed", "test": test} if test else {"outcome": "passed"}
                    result = ShardResult(shard=0, worker=seat.worker, tree=tree, seconds=1, **outcome)
                    self._listener.shard_ended(id, result)

        return Pool

    def holds(self, state, build):
        if build.is_of_appeal or build.is_kept:
            # The outage meets the controls that were under way at its end, so they confirm nothing.
            if self.holds_appeals and build.job_kind == "main":
                self._struck_controls.add(build.id)
            return self.holds_appeals
        return self.site.farm.held or build.change in self.slow or self._is_spare(state, build)

    def _is_spare(self, state, control):
        """Three controls meet only the short rule, so a verdict that may come early does."""
        if not (control.subject and self.wants_early_verdicts):
            return False
        passed = sum(
            (each.subject, each.state) == (control.subject, "passed") for each in state.builds.values()
        )
        candidates = filter(None, map(state.candidates.get, state.changes[control.subject].candidates))
        return passed >= 3 and any(may_fail_early(state, each) for each in candidates)

    def failed_test(self, state, build):
        """Each outage strikes a test of its own."""
        if build.is_of_appeal or build.is_kept:
            return f"test_{build.subject or build.change}" if build.id in self._struck_controls else None
        return next((f"test_{id}" for id in sorted(self.struck.intersection(state.members(build)))), None)

    @property
    def state(self):
        return self.site.current.leader.engine.state

    async def start(self):
        """A new leader takes over. The first lands one change, so that the gate knows that main passes."""
        is_first = not hasattr(self.site, "current")
        if not is_first:
            await self.site.current.kill()
        leader = (await self.site.elect()).leader
        await until(lambda: not leader.bridge or leader.bridge._is_started)
        if is_first:
            await self.decide(await self.approve(self.host.change("first")))
        return self

    def request(self, commit, **fields):
        return ApprovalRequest(commit=commit, key=secrets.token_hex(), **fields)

    async def approve(self, commit, by=ADMIN, **fields):
        request = self.request(commit, **fields)
        return (await self.site.ask(lambda service: service.approve(request, by)))[0]

    async def revert(self, change, replaces=None):
        return (await self.site.ask(lambda service: service.revert(change.id, ADMIN, replaces)))[0]

    @contextlib.contextmanager
    def slow_forge(self):
        """The next request to the API waits for the forge until the end. Yields an event for that wait."""
        gate, asked, answered = self.site.current.leader.bridge, asyncio.Event(), asyncio.Event()

        def slowly(call):
            async def slow(*arguments):
                answer = await call(*arguments)
                if not asked.is_set():
                    asked.set()
                    await answered.wait()
                return answer

            return slow

        with mock.patch.multiple(gate, vet=slowly(gate.vet), require_unheld=slowly(gate.require_unheld)):
            yield asked
        answered.set()

    async def propose(self, commit):
        """Opens a pull request, and returns it once a review has queued it."""
        (proposal := self.forge.open(commit)).review()
        await until(lambda: self.changes_of(commit))
        return proposal

    def changes_of(self, commit):
        return [each for _, each in sorted(self.state.changes.items()) if each.commit == commit]

    async def withdraw(self, change):
        return await self.site.ask(lambda service: service.withdraw(change.id, by=ADMIN))

    async def retry(self, change, **options):
        request = RetryRequest(changes=[change.id], key=secrets.token_hex(), **options)
        return await self.site.ask(lambda service: service.retry(request, ADMIN))

    async def decide(self, *changes):
        """Lets builds end until those changes have ended, and returns the first."""
        self.site.farm.held = False
        ended = [await self.site.verdict(each.id) for each in changes]
        self.site.farm.held = True
        return ended[0]

    async def fail_early(self, change):
        """An outage gives a queued change a pending verdict. Another change passes behind it."""
        self.struck.add(change.id)
        await self.approve(self.host.change(f"behind-{secrets.token_hex(4)}"))
        failed = await self.decide(change)
        assert (failed.reason, failed.confirmation) == ("tests", "pending")
        return failed

    def release_builds(self):
        # The pool may not have looked at a control since the verdict kept it.
        for build in self.state.live():
            self.holds(self.state, build)
        self.site.farm.held = self.holds_appeals = False

    async def until_it_returns(self, failed):
        """The outage is over. The change in its place stays queued."""
        self.slow.add(self.state.next_change)
        self.release_builds()
        await until(lambda: self.state.changes[failed.id].retried_as)
        self.site.farm.held = self.holds_appeals = True

    async def has_read(self, proposal):
        """Returns once the gate has acted on the pull request as it is now."""
        await self.site.current.leader.bridge._ownership.catch_up()
        await self.site.current.leader.bridge._reconciler.reconcile(proposal.number)

    async def settle(self):
        """Lets everything run until nothing is queued or might return. Returns the names on main."""
        self.release_builds()
        self.slow.clear()
        await until(lambda: not (self.state.queue or self.state.appeals or self.state.unsaved))
        await self.site.check()
        self.site.farm.held = self.holds_appeals = True
        files = self.host.git("ls-tree", "--name-only", "main:src").split()
        return {
            each.removesuffix(".txt") for each in files if not each.startswith(("behind", "first", "lines"))
        }
