"""The gate's real bridge, between a forge, a queue and git that are all in memory.

Each act takes ten seconds, and the gate then does all that it has to do, unless it is `busy`.
"""

import asyncio
import contextlib
import itertools
import math
from datetime import UTC, datetime
from types import SimpleNamespace

from msgspec.structs import replace

from tests.forge.stack_world import Rows
from tollgate.api.schemas import ApprovalRequest, ChangePage, ChangeView, Story
from tollgate.base.config_file import parse_config
from tollgate.forge import webhooks
from tollgate.forge.bridge import Bridge
from tollgate.forge.connection import ForgeClock
from tollgate.forge.interface import (
    CommitStatus,
    Event,
    Hint,
    History,
    Judged,
    Listing,
    Pull,
    Push,
    Ruling,
    Setup,
)

CONFIG = 'repo.url = "x"\njobs = [{command = "x"}]\n[gitea]\nurl = "http://127.0.0.1"\nrepo = "a/b"\n'


class Proposal:
    """A pull request of ann's. Rob and owner may merge, and eve may not write."""

    def __init__(self, world, number, head):
        self._world, self.number, self.log = world, number, []
        self.pull = Pull(
            number=number, state="open", author="ann", target="main", head=head, opened_at=world.now
        )

    @property
    def head(self):
        return self.pull.head

    def record(self, kind, **details):
        event = Event(id=str(next(self._world.ids)), kind=kind, at=self._world.now, **details)
        self.pull = replace(self.pull, events=(*self.pull.events, event))
        return event

    def act(self, kind, *, changes=None, **details):
        self.pull = replace(self.pull, **changes or {})
        event = self.record(kind, **details)
        self._world.tick()
        return event

    def review(self, by="rob", commit=None):
        return self.act("approval", by=by, commit=commit or self.head)

    def refuse(self, by="rob"):
        return self.act("rejection", by=by, commit=self.head)

    def say(self, text, by="rob", **details):
        return self.act("comment", by=by, text=text, **details)

    def label(self, name, *, on=True):
        self.act("label" if on else "unlabel", by="rob", text=name)

    def push(self):
        self.log.append(Push(self._world.now, self.head, head := self._world.commit(self.head)))
        self.act("push", changes={"head": head}, commit=head)

    def close(self):
        self.act("close", changes={"state": "closed"}, by="ann")

    def reopen(self):
        self.pull = replace(self.pull, state="open")
        self._world.tick()

    def retarget(self):
        self.act("retarget", changes={"target": "release"}, text="release", left="main")

    def amend(self, event, **changes):
        """Without changes it deletes the event."""
        events = (replace(each, **changes) if each.id == event.id else each for each in self.pull.events)
        self.pull = replace(
            self.pull, events=tuple(each for each in events if changes or each.id != event.id)
        )

    def dismiss(self, review):
        self.amend(review, dismissed=True)
        self._world.tick()

    def reword(self, comment, text):
        self.amend(comment, text=text, edited=True)
        self._send(comment, text, webhooks.Edit(webhooks.Earlier(comment.text)))

    def delete(self, comment):
        self.amend(comment)
        self._send(comment, comment.text, None)

    def _send(self, comment, text, edit):
        written, now = (datetime.fromtimestamp(each, UTC) for each in (comment.at, self._world.now))
        body = webhooks.Comment(int(comment.id), written, text, webhooks.Writer(comment.by), updated_at=now)
        self._world.lost_webhooks.append(Hint(cancels=webhooks.cancels_in(self.number, body, edit)))
        self._world.tick()

    @property
    def changes(self):
        return [each for each in self._world.queue.all if each.pull == self.number]

    @property
    def states(self):
        return [each.state for each in self.changes]

    @property
    def status(self):
        return self._world.statuses.get(self.head, CommitStatus("", "", ""))

    @property
    def comments(self):
        return [each.text for each in self.pull.events if (each.kind, each.by) == ("comment", "gate")]


class Queue:
    restored_at = index = 0
    tries = SimpleNamespace(has_tries=lambda _: False, ended_on_pulls=lambda _: {})

    def __init__(self, world):
        self._world, self.all = world, []

    def add(self, request, pull=None, **details):
        covers = self._world.ancestors(request.commit)
        facts = {
            "commit": request.commit,
            "key": request.key,
            "covers": covers,
            "pull": pull,
            "state": "queued",
        }
        unset = dict.fromkeys(("ref", "after", "ended_at", "build", "reason", "merged_as"))
        id, blank = len(self.all) + 1, {"author": "", "title": "", "note": "", "urgent": False}
        self.all.append(
            ChangeView(id=id, seq=id, approved_at=self._world.now, **facts | unset | blank | details)
        )
        return self.all[-1]

    def amend(self, id, **details):
        self.all[id - 1] = replace(self.all[id - 1], **details)

    async def approve_pull_request(self, vetted, pull):
        return self.add(vetted.request, pull.number, approved_by=vetted.by, asked_at=vetted.asked_at)

    def pulls_due(self):
        return []

    def cap_for(self, approver, pull):
        return math.inf

    def stop_waiting(self, number):
        pass

    async def withdraw(self, id, note, for_check=False):
        self.amend(id, state="withdrawn", note=note, left_for_check=for_check, ended_at=self._world.now)

    def hold(self, changes, outage):
        self.held = {*changes}

    async def change(self, id):
        return self.all[id - 1]

    async def latest(self, commit):
        return next((each for each in reversed(self.all) if each.commit == commit), None)

    async def latest_of(self, commits):
        return [change for each in commits if (change := await self.latest(each))]

    async def bringers(self, commits, ahead_of):
        ahead = [each for each in self.all[: ahead_of and ahead_of - 1] if each.state == "queued"]
        return {commit: each.id for each in reversed(ahead) for commit in commits if commit in each.covers}

    async def by_key(self, key):
        return next((each for each in self.all if each.key == key), None)

    async def changes(self, author, offset, limit, ended):
        found = [each for each in self.all if (each.state != "queued") == ended]
        return ChangePage(changes=found[offset:], total=len(found))

    async def story(self, id):
        causes = [self.all[each - 1] for each in self.all[id - 1].because_of]
        return Story(change=self.all[id - 1], builds=[], causes=causes, evidence=[])


class World:
    name, at_once, terse, has_spare_quota = "gitea", 1, False, True

    def __init__(self):
        self.now, self.clock, self.ids, self.queue = 100_000, ForgeClock(), itertools.count(1), Queue(self)
        self.standing = Setup("gate", 0, [], frozenset({"main"}))
        self.mergers, self.rules = {"ann", "rob", "owner"}, Ruling()
        self.proposals, self.parents, self.statuses, self.lost_webhooks = {}, {}, {}, []
        self.rows, self.is_busy, self.undone, self.writes = Rows(), False, set(), 0
        self.runner, self.dates = asyncio.Runner(), {}

    def start(self, settings=""):
        """A new leader, which knows only what is stored."""
        self._settings = settings
        self._bridge = Bridge(
            parse_config(CONFIG + settings, "test"), None, None, self.queue, self, self.rows, None
        )
        self.runner.run(self._bridge._start())
        self.tick()

    def tick(self):
        self.now += 5
        if not self.is_busy:
            self.runner.run(self._work())
        self.now += 5

    async def _work(self):
        """Twice, and the second time must find nothing to write."""
        bridge = self._bridge
        for _ in range(2):
            writes = self.writes
            await bridge._webhooks.catch_up()
            await bridge._ownership.catch_up()
            await bridge._ticker.read_queue()
            for number in [*self.proposals] * 2:
                await bridge._reconciler.reconcile(number)
        assert self.writes == writes

    @contextlib.contextmanager
    def busy(self):
        self.is_busy = True
        yield
        self.is_busy = False
        self.tick()

    def miss_a_change_of(self, *proposals):
        self.dates |= {each.number: self.now for each in proposals}
        self.now += 5
        self.start(self._settings)

    def may_land(self, change):
        return self.runner.run(self._bridge.clearance.may_land([change]))

    def recheck_holds(self):
        self.runner.run(self._bridge.clearance.recheck())

    def require(self, **rules):
        self.rules = Ruling(**rules)
        self.tick()

    def commit(self, parent=None):
        self.parents[id := f"{len(self.parents) + 1:x}".ljust(40, "0")] = parent
        return id

    def ancestors(self, commit):
        return (commit, *self.ancestors(self.parents[commit])) if commit else ()

    def open(self, head=None):
        number = len(self.proposals) + 1
        self.proposals[number] = proposal = Proposal(self, number, head or self.commit())
        proposal.act("push", commit=proposal.head)
        return proposal

    def approve_by_token(self, proposal, *, is_admin=False):
        request = ApprovalRequest(commit=proposal.head, key=str(next(self.ids)))
        pull = None if is_admin else self.runner.run(self._bridge._entry.vet(proposal.head))[0].number
        change = self.queue.add(request, pull, asked_at=self.now)
        self.tick()
        return change

    def end(self, change, state, **details):
        usual = {"merged": {"merged_as": "f" * 40, "build": 1}, "failed": {"reason": "tests"}}.get(state, {})
        self.queue.amend(change.id, state=state, ended_at=self.now, **usual | details)
        self.tick()

    # As the forge.

    @property
    def heads(self):
        pulls = (each.pull for each in self.proposals.values())
        return {each.number: each.head for each in pulls if (each.state, each.target) == ("open", "main")}

    async def check(self):
        return self.standing

    async def missed(self, since):
        hints, self.lost_webhooks = self.lost_webhooks, []
        return hints

    async def updated(self, since, most=None):
        return Listing([], self.heads, self.now, {}, self.dates)

    async def pull(self, number):
        return self.proposals[number].pull

    async def ruling(self, pull, people):
        return replace(self.rules, mergers=frozenset(people & self.mergers))

    async def judge(self, numbers):
        return [Judged(await self.pull(each), await self.ruling(None, self.mergers)) for each in numbers]

    async def histories(self, numbers):
        pulls = [self.proposals[each].pull for each in numbers]
        return [History(each, [*self.ancestors(each.head)]) for each in pulls]

    async def pushes(self, pulls, since):
        return [self.proposals[each.number].log for each in pulls]

    async def may_write(self, login):
        return login in self.mergers

    async def status(self, pull):
        return self.statuses.get(pull.head)

    async def set_status(self, commit, status):
        self.statuses[commit] = status
        # Twins share a status, and each gives its own reason there.
        self.writes += [*self.heads.values()].count(commit) < 2

    async def comment(self, number, text, minor=False):
        self.proposals[number].record("comment", by="gate", text=text)
        self.writes += 1

    async def edit_comment(self, comment, text):
        for each in self.proposals.values():
            each.amend(comment, text=text)
        self.writes += 1

    async def mark_merged(self, pull, change):
        if pull.state == "open":
            proposal = self.proposals[pull.number]
            proposal.pull = replace(proposal.pull, state="merged")
            proposal.record("close", by="gate")

    async def _nothing(self, *_):
        return []

    recount_gates = close_issues = pushes_to_main = confirm_main = lost_from = adds_nothing = _nothing

    # As git.

    def main(self):
        return "main"

    async def covers(self, commit):
        return self.ancestors(commit)

    async def first_landed_with(self, commit):
        return [each.id for each in self.queue.all if each.state == "merged" and commit in each.covers][:1]

    async def is_undone(self, commit):
        return commit in self.undone
