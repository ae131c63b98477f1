"""A forge that forgets as Gitea does, with git and a queue, all in memory, around the gate's own readers.

Each act takes ten seconds, and a gate that is up lists the pull requests after it.
"""

import asyncio
import contextlib
import itertools
import math
from types import SimpleNamespace

from msgspec.structs import replace

from tollgate.base.config import ForgeSettings
from tollgate.forge.connection import ForgeClock
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.entry import Entry
from tollgate.forge.interface import Event, ForgeError, History, Judged, Listing, Pull, Push, Ruling, Setup
from tollgate.forge.memory import Memory
from tollgate.forge.ownership import Ownership
from tollgate.forge.request_log import RequestLog
from tollgate.forge.stack_reader import StackReader
from tollgate.forge.terms import Terms

# Longer than any story's outage, so that only a stall is late.
SYNC_SECONDS = 300


class Rows(dict):
    async def get(self, keys):
        return [dict.get(self, key) for key in keys]

    async def put(self, rows):
        self.update(rows)


class Proposal:
    """A pull request. Rob reviews it, and eve may not write."""

    def __init__(self, world, head, target, author):
        self._world, self.number = world, next(world.numbers)
        self.pull = Pull(
            number=self.number, state="open", author=author, target=target, head=head, opened_at=world.now
        )
        self.log, self.date, self.asked_at = [Push(world.now, "", head)], world.now, None
        # Its log of pushes is hidden. What the forge fails to show: "history" or "log".
        self.is_hidden, self.fault = False, ""
        # The head from which the forge lists its commits, if that is stale.
        self.listed_head = ""

    @property
    def head(self):
        return self.pull.head

    def note(self, kind, *, erases=False, changes=None, **details):
        events = [each for each in self.pull.events if not (erases and each.kind == "push")]
        event = Event(id=str(self._world.now), kind=kind, at=self._world.now, **details)
        self.pull, self.date = replace(self.pull, events=(*events, event), **changes or {}), event.at
        self._world.tick()

    def move_to(self, head):
        before = self.head * (self.head not in self._world.ancestors(head))
        self.log.append(Push(self._world.now, self.head, head))
        self.asked_at = None
        self.note("push", erases=bool(before), changes={"head": head}, commit=head, before=before)
        return head

    def push(self, *merged):
        return self.move_to(self._world.commit(self.head, *merged))

    def amend(self, *on):
        return self.move_to(self._world.commit(*on))

    def close(self):
        self.note("close", changes={"state": "closed"})

    def retarget(self, target="release"):
        self.note("retarget", erases=True, changes={"target": target}, left=self.pull.target)

    def merge(self, *, squash=False):
        if self.pull.target == "main" and not squash:
            self._world.on_main |= self._world.ancestors(self.head)
        self.note("close", changes={"state": "merged", "merged_as": f"merge-{self.number}"})

    def delete(self):
        self.pull = Pull(number=self.number, state="closed")

    def approve(self, commit=None, by="rob", *, dismissed=False):
        self.note("approval", by=by, commit=commit or self.head, dismissed=dismissed)

    def refuse(self, commit=None, by="rob"):
        self.note("rejection", by=by, commit=commit or self.head)

    def say(self, text, by="rob"):
        self.note("comment", by=by, text=text)

    def say_and_delete(self):
        self.date = self._world.now
        self._world.tick()

    def ask(self):
        """A person does. Returns why it waits, which is empty if it is queued."""
        self.asked_at = self._world.now
        self.say("/merge")
        return self.look()

    def look(self):
        """Again, on the last request."""
        return self._world.admit(self, self.asked_at)

    def ask_by_token(self):
        return self._world.admit(self, math.inf)

    def at_landing(self):
        """What the last look at its change finds."""
        world = self._world
        return world.run(world.stacks.beneath(self.pull, self.asked_at, self.change.id))


class World:
    has_spare_quota = True

    def __init__(self):
        self.now, self.clock, self.heads = 10_000, ForgeClock(), {}
        self.standing = Setup("gate", 0, [], frozenset({"main"}))
        self.proposals, self.parents, self.dates, self.on_main, self.queue = {}, {}, {}, set(), []
        self.rows, self.is_up, self.is_answering, self.pending = Rows(), False, True, set()
        self.main_line = set()
        self.numbers, self.runner = itertools.count(1), asyncio.Runner()
        self.run = self.runner.run

    def start(self):
        """A new leader, which knows only what is stored."""
        memory, no_rewinds = Memory(self.rows, "forge"), SimpleNamespace(obstacle=_nothing)
        self.ownership = ownership = Ownership(self, self, memory, SYNC_SECONDS, list)
        self.outages = ownership.outages
        settings = ForgeSettings(url="http://127.0.0.1", repo="a/b", label="go")
        self.terms = Terms("forge", settings, "main", self.clock)
        self.requests = RequestLog(self, self.terms, memory)
        self.stacks = StackReader(self, self, self, ownership, self, "main")
        self._entry = Entry(self, self, None, self, ownership, self.stacks, no_rewinds, _nothing)
        self.is_up = True
        self.tick()

    @contextlib.contextmanager
    def down(self):
        self.is_up = False
        yield
        self.start()

    @contextlib.contextmanager
    def out_of_reach(self):
        self.is_answering = False
        self.tick()
        yield
        self.is_answering = True
        self.tick()

    @contextlib.contextmanager
    def stalled(self):
        """No call fails, and none is answered until the end."""
        self.is_up = False
        self.now += 2 * SYNC_SECONDS
        yield
        self.is_up = True
        self.tick()

    def tick(self):
        self.now += 5
        if self.is_up:
            with contextlib.suppress(ForgeError):
                self.run(self.ownership.catch_up())
        self.now += 5

    def commit(self, *parents):
        id = f"commit-{len(self.parents):03}"
        self.parents[id], self.dates[id] = parents, self.now
        return id

    def fresh_commit(self):
        """On a commit that has only just landed."""
        self.main_line.add(landed := self.commit())
        self.on_main.add(landed)
        return self.commit(landed)

    def ancestors(self, commit):
        return {commit}.union(*map(self.ancestors, self.parents[commit]))

    def open(self, *on, **details):
        return self.open_at(self.commit(*on), **details)

    def open_at(self, commit, target="main", author="ann", *, is_hidden=False):
        proposal = Proposal(self, commit, target, author)
        self.proposals[proposal.number], proposal.is_hidden = proposal, is_hidden
        proposal.note("push", commit=commit)
        return proposal

    def admit(self, proposal, asked_at):
        found = self.run(self._entry.check(Judged(proposal.pull, Ruling()), asked_at))
        self.stacks.held.pop(proposal.number, None)
        if found.number and asked_at < math.inf:
            self.stacks.held[proposal.number] = found.number
        if not found.obstacle:
            proposal.change = SimpleNamespace(id=len(self.queue) + 1, covers=found.covers, needs=found.needs)
            self.queue.append(proposal.change)
        return found.obstacle

    # As the forge.

    async def updated(self, since, most=None):
        if not self.is_answering:
            raise ForgeError("no answer")
        listed = {
            number: each
            for number, each in self.proposals.items()
            if (each.pull.state == "open" if since is None else each.date >= since)
        }
        if most:
            listed = dict(sorted(listed.items(), key=lambda item: item[1].date)[-most:])
        heads = {number: each.head * (each.pull.state == "open") for number, each in listed.items()}
        dates = {number: each.date for number, each in listed.items()}
        return Listing([], heads, self.now - 3, dict(dates), dates)

    async def histories(self, numbers):
        return [self._history(self.proposals[number]) for number in numbers]

    def _history(self, proposal):
        if proposal.fault == "history":
            raise ForgeError("500")
        pull, head = proposal.pull, proposal.listed_head or proposal.head
        layers = [each.head for each in self.proposals.values() if f"branch-{each.number}" == pull.target]
        commits = self.ancestors(head).difference(*map(self.ancestors, layers)) if head else ()
        closed_at = (
            max(each.at for each in pull.events if each.kind == "close") if proposal.listed_head else 0
        )
        return History(pull, [*commits], closed_at)

    async def pushes(self, pulls, since):
        proposals = [self.proposals[each.number] for each in pulls]
        if any(each.fault == "log" for each in proposals):
            raise ForgeError("500")
        return [[push for push in each.log if push.at >= since and not each.is_hidden] for each in proposals]

    async def may_write(self, login):
        return login != "eve"

    async def pull(self, number):
        return self.proposals[number].pull

    async def ruling(self, pull, people):
        """Sue may write, and may not merge."""
        return Ruling(mergers=frozenset(people - {"eve", "sue"}))

    async def ruling_if_asked_for(self, number, latest):
        is_asked_for = self.proposals[number].asked_at
        return Ruling(pending="a check runs" * (number in self.pending)) if is_asked_for else None

    async def last_stop(self, merged):
        return await Eligibility(self, self.terms, self.requests, self, self.ownership).last_stop(merged)

    # As git.

    async def covers(self, commit):
        return tuple(sorted(self.ancestors(commit) - self.on_main, reverse=True))

    async def has_work_of(self, commit, merged_as):
        return True

    async def forked_at(self, commit):
        return max((self.dates[each] for each in self.ancestors(commit) & self.main_line), default=0)

    # As the queue, in which nothing ends.

    async def bringers(self, commits, ahead_of):
        ahead = self.queue[: ahead_of - 1] if ahead_of else self.queue
        return {commit: each.id for each in reversed(ahead) for commit in commits if commit in each.covers}

    async def latest(self, commit):
        return None

    async def latest_of(self, commits):
        return []


async def _nothing(*_):
    return ""
