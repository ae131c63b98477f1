"""People ask for work and take it back at random, around outages, slow calls, checks and failovers.

The leaders, the store and git are real. The test keeps its own account of each commit, and checks that
nothing lands after it was taken back or replaced, and that good work whose request stands lands in the end.
`RETURNS_SEEDS=100:200` tries other seeds.
"""

import asyncio
import itertools
import os
import random
from dataclasses import dataclass
from unittest import mock

import pytest

from tests.coordinator.forge_rig import ADMIN, APPROVER, LINT, Proposal, Team
from tests.coordinator.rig import PATIENCE_SECONDS, until
from tollgate.base.errors import Conflict, Unavailable
from tollgate.coordinator.landing.takeover import Takeover

pytestmark = pytest.mark.usefixtures("quick_appeals")
SEEDS = range(*map(int, os.environ.get("RETURNS_SEEDS", "0:20").split(":")))
STEPS = 16
SPELLINGS = ("{}", "refs/heads/{}", "refs/remotes/origin/{}")
# After so long, a verdict that has not come early may have its full proof. Either is right.
EARLY_SECONDS = 3


@dataclass(eq=False)
class Work:
    name: str
    commit: str
    parent: "Work | None" = None
    pull: Proposal | None = None
    branch: str = ""
    # It undoes this change.
    undoes: object = None
    # This says why it must not land.
    banned: str = ""
    # Nothing is promised of it, as when a commit beneath it has been taken back.
    is_free: bool = False
    # It was approved on top of a change that had left the queue, so it takes that work along.
    carries: bool = False

    @property
    def line(self):
        return [self, *(self.parent.line if self.parent else ())]


class People:
    """They act during a pause, so that no push races them. Proofs and returns may go on meanwhile."""

    def __init__(self, team, seed):
        self.team, self.rng, self.works, self.story = team, random.Random(seed), [], []
        self._numbers = itertools.count()

    def ask(self, request):
        return self.team.site.ask(request)

    def has_landed(self, work):
        return work.commit in self.team.host.git("rev-list", "main")

    async def changes_of(self, work):
        page = await self.ask(lambda service: service.changes(None, 0, 1000, None))
        return sorted((each for each in page.changes if each.commit == work.commit), key=lambda each: each.id)

    async def pick(self, suits=lambda work, last: True):
        """Some work that is neither on main nor built on what is banned, with its last change."""
        for work in self.rng.sample(self.works, len(self.works)):
            changes = await self.changes_of(work)
            is_open = changes and not (self.has_landed(work) or any(each.banned for each in work.line))
            if is_open and suits(work, changes[-1]):
                return work, changes[-1]
        raise LookupError

    def ban(self, work, why):
        work.banned = why
        self.story.append(f"  {work.name}: {why}")

    def free_family_of(self, work):
        for each in self.works:
            each.is_free |= work in each.line

    def commit(self, name, parent=None, version_of=None):
        """Each piece of work has an author of its own, and a file that all its versions add."""
        piece = version_of.name.partition("-")[0] if version_of else name
        files = {f"src/{each}.txt": "text\n" for each in (name, piece)}
        return self.team.host.commit(parent.commit if parent else self.team.host.first, files, author=piece)

    async def approve(self, work):
        ref = work.branch and self.rng.choice(SPELLINGS).format(work.branch)
        return await self.team.approve(work.commit, ref=ref or None)

    async def is_on_ended_work(self, work):
        beneath = [await self.changes_of(each) for each in work.line[1:]]
        return any(changes[-1].state in ("failed", "withdrawn") for changes in beneath)

    def may_strike(self, change, chance=0.6):
        if change.state == "queued" and self.rng.random() < chance:
            self.team.struck.add(change.id)

    # What people do. Each raises LookupError if there is nothing to do it to.

    async def propose(self, parent=None, *, chance=0.6):
        name = f"w{next(self._numbers)}"
        work = Work(name, self.commit(name, parent), parent)
        if parent.pull if parent else self.rng.random() < 0.5:
            work.pull = self.team.forge.open(work.commit)
            work.pull.review()
            await self.team.has_read(work.pull)
        else:
            work.branch = self.rng.choice(["", name])
            work.carries = await self.is_on_ended_work(work)
            await self.approve(work)
        self.works.append(work)
        if changes := await self.changes_of(work):
            self.may_strike(changes[-1], chance)
        else:
            work.pull.close()
            self.ban(work, "its pull request was closed while it waited for a parent")
        return work

    async def propose_a_stack(self):
        bottom = await self.propose(chance=0.8)
        self.team.slow.add((await self.team.approve(self.team.host.change(f"f{next(self._numbers)}"))).id)
        await self.propose(bottom, chance=0.1)

    async def build_on(self):
        await self.propose((await self.pick(lambda work, _: not work.undoes))[0], chance=0.2)

    async def revert(self):
        name = f"r{next(self._numbers)}"
        landed = [each for each in self.works if self.has_landed(each) and not each.undoes]
        merged = [each for work in landed for each in await self.changes_of(work) if each.state == "merged"]
        change = self.rng.choice([each for each in merged if all(w.undoes != each.id for w in self.works)])
        revert = await self.team.revert(change)
        self.works.append(Work(name, revert.commit, undoes=change.id))
        self.may_strike(revert, 0.9)

    async def replace(self):
        old, last = await self.pick(lambda work, last: last.may_return and not work.pull)
        name = f"{old.name.partition('-')[0]}-{next(self._numbers)}"
        if old.undoes:
            again = await self.ask(lambda service: service.revert(old.undoes, ADMIN, last.id))
            new = Work(name, again[0].commit, undoes=old.undoes)
        else:
            new = Work(name, self.commit(name, old.parent, old), old.parent, branch=old.branch)
            new.carries = await self.is_on_ended_work(new)
            await self.approve(new)
        if new.commit != old.commit:
            self.works.append(new)
            self.free_family_of(old)
            # It may have returned first.
            first = (await self.changes_of(new))[0]
            if not any(last.id < each.id < first.id for each in await self.changes_of(old)):
                self.ban(old, f"{name} replaced it")

    async def ask_again(self):
        work, last = await self.pick(lambda _, last: last.state == "failed")
        if work.pull or self.rng.random() < 0.5:
            retried = await self.team.retry(last, alone=self.rng.random() < 0.5)
            self.story.append(f"  {work.name}: {[each.id for each in retried.changes]} {retried.skipped}")
        else:
            work.carries |= await self.is_on_ended_work(work)
            self.may_strike(await self.approve(work), 0.3)

    async def withdraw(self):
        work, _ = await self.pick()
        self.free_family_of(work)
        await self.team.withdraw(change := self.rng.choice(await self.changes_of(work)))
        self.ban(work, f"change {change.id} was withdrawn")

    async def take_back_on_the_forge(self):
        work, last = await self.pick(lambda work, _: work.pull)
        self.free_family_of(work)
        how = self.rng.choice(["/cancel", "close", "dismissal", "draft mark", "failed check"])
        is_out_for_check = "may return" in last.note
        is_asked_by_review = last.key.startswith("gitea/") or not last.approved_by
        if how == "/cancel":
            work.pull.say("/cancel")
        elif how == "close":
            work.pull.close()
        elif how == "dismissal" and is_asked_by_review:
            work.pull.dismiss()
        elif last.state == "queued" or is_out_for_check or (last.may_return and how == "draft mark"):
            work.pull.mark_as_draft() if how == "draft mark" else work.pull.require(refusal="lint failed")
            await self.team.has_read(work.pull)
            work.pull.require()
        else:
            return
        if self.rng.random() < 0.5:
            await self.team.has_read(work.pull)
        self.ban(work, how)

    async def rerun_a_check(self):
        work, _ = await self.pick(lambda work, last: work.pull and last.state == "queued")
        work.pull.require(pending=LINT)

    async def pass_a_check(self):
        (await self.pick(lambda work, _: work.pull and work.pull.rules.pending))[0].pull.require()

    async def withdraw_during_a_slow_approval(self):
        work, last = await self.pick(lambda work, last: work.pull and last.state == "queued")
        self.free_family_of(work)
        with self.team.slow_forge() as asked:
            late = asyncio.create_task(self.team.approve(work.commit, APPROVER))
            await asyncio.wait(
                [late, waiting := asyncio.create_task(asked.wait())], return_when="FIRST_COMPLETED"
            )
            waiting.cancel()
            await self.team.withdraw(last)
            self.ban(work, f"change {last.id} was withdrawn after its last approval was sent")
        await late

    async def withdraw_while_the_origin_is_away(self):
        work, last = await self.pick(lambda _, last: last.state == "queued" or last.may_return)
        self.free_family_of(work)
        site = self.team.site
        await site.current.leader.engine.stored()
        await site.current.kill()
        site.host.path.rename(site.folder / "away")
        leader = (await site.elect()).leader
        await until(lambda: leader.engine.view.pauses.find("origin"))
        impatient = mock.patch.object(Takeover, "until_may_answer", side_effect=TimeoutError)
        with impatient, pytest.raises(Unavailable):
            await site.current.service.withdraw(last.id, by=ADMIN)
        (site.folder / "away").rename(site.host.path)
        await until(lambda: leader.bridge._is_started and leader._holds_branch())
        self.ban(work, f"change {last.id} was withdrawn in an outage")

    async def fail_over(self):
        await self.team.start()

    async def let_proofs_run(self):
        """Until one more has ended. What follows from that races the next steps."""
        state = self.team.state
        proofs = {id for id, appeal in state.appeals.items() if appeal.tree}
        self.team.holds_appeals = False
        await self.resumed_until(lambda: not proofs or not proofs <= state.appeals.keys(), builds=False)
        self.team.holds_appeals = True

    async def let_builds_run(self):
        """Until some changes have ended, which are all but the slow ones at most."""
        team = self.team
        await team.approve(team.host.change(f"behind{next(self._numbers)}"))
        if self.rng.random() < 0.4:
            team.slow.clear()
        ahead = [*itertools.takewhile(lambda id: id not in team.slow, team.state.queue)]
        awaited = {*ahead[: self.rng.randint(1, 6)]}
        await self.resumed_until(lambda: awaited.isdisjoint(team.state.queue), builds=True)

    async def resumed_until(self, is_done, *, builds):
        team = self.team
        await self.ask(lambda service: service.resume(every=True))
        team.site.farm.held = not builds
        patience = asyncio.get_running_loop().call_later(EARLY_SECONDS, self.stop_waiting_for_early_verdicts)
        await until(is_done)
        patience.cancel()
        team.site.farm.held = team.wants_early_verdicts = True
        await self.pause()

    def stop_waiting_for_early_verdicts(self):
        """The gate may also want to test main, or a change behind a slow one."""
        self.team.wants_early_verdicts = self.team.site.farm.held = False

    async def pause(self):
        await self.ask(lambda service: service.pause("people are at work"))
        await until(lambda: not (self.team.state.landing or self.team.state.unsaved))

    async def play(self):
        acts = {
            self.propose: 2,
            self.propose_a_stack: 2,
            self.build_on: 2,
            self.revert: 2,
            self.replace: 4,
            self.ask_again: 4,
            self.withdraw: 1,
            self.take_back_on_the_forge: 3,
            self.rerun_a_check: 2,
            self.pass_a_check: 1,
            self.withdraw_during_a_slow_approval: 0.5,
            self.withdraw_while_the_origin_is_away: 0.5,
            self.fail_over: 0.5,
            self.let_proofs_run: 1,
            self.let_builds_run: 4,
        }
        await self.pause()
        while sum(not each.startswith(" ") for each in self.story) < STEPS:
            (act,) = self.rng.choices([*acts], [*acts.values()])
            self.story.append(act.__name__)
            try:
                await act()
            except Conflict as refusal:
                self.story.append(f"  refused: {refusal}")
            except LookupError:
                self.story.pop()

    async def finish(self):
        for work in self.works:
            if work.pull and work.pull.rules.pending:
                work.pull.require()
        self.team.wants_early_verdicts = False
        self.team.struck &= {*self.team.state.queue}
        await self.ask(lambda service: service.resume(every=True))
        async with asyncio.timeout(2 * PATIENCE_SECONDS):
            await self.team.settle()
            # Before format 8, only a reading showed that a pull request might return after a check.
            for work in filter(lambda each: each.pull, self.works):
                await self.team.has_read(work.pull)
            await self.team.settle()

    async def is_owed(self, work):
        """A verdict with its full proof is no part of the promise. Carried work shares its carrier's fate."""
        carriers = [each for each in self.works if each.carries and each.line[-1] is work.line[-1]]
        for each in {*work.line, *(member for carrier in carriers for member in carrier.line)}:
            verdicts = (change for change in await self.changes_of(each) if change.reason == "tests")
            if each.banned or each.is_free or any(not c.failed_early or c.upheld_by for c in verdicts):
                return False
        return True

    async def breaches(self):
        for work in self.works:
            endings = "; ".join(each.verdict for each in await self.changes_of(work))
            self.story.append(f"{'/'.join(each.name for each in work.line)}: {endings}")
            if work.banned and self.has_landed(work):
                yield f"{work.name} has landed, though {work.banned}: {endings}"
            elif not self.has_landed(work) and await self.is_owed(work):
                yield f"{work.name} is left out: {endings}"


@pytest.mark.parametrize("seed", SEEDS)
async def test_only_what_is_still_wanted_lands_and_all_of_that(site, monkeypatch, seed):
    people = People(await Team(site, monkeypatch).start(), seed)
    try:
        await people.play()
        await people.finish()
        assert not [each async for each in people.breaches()]
    finally:
        print(*people.story, sep="\n")
