"""A random history of one gate, on real leaders: what people ask, and what befalls the gate meanwhile.

Jobs end only in the step `builds_end`, so that each other step meets a gate that is at rest.
"""

import asyncio
import contextlib
import itertools
import random

from msgspec.structs import replace

from tests.coordinator.backups import lead_until_caught_up
from tests.coordinator.rig import PATIENCE_SECONDS, FakePool, until
from tests.coordinator.test_jobs_file import FILE, jobs
from tests.coordinator.test_outbox import REFUSE_FENCE
from tollgate.api.quarantine import QuarantineRequest
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.base.errors import Conflict
from tollgate.coordinator.landing import outbox
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.coordinator.storage.engine import Clock
from tollgate.core.appeals import proofs
from tollgate.core.gate import Gate

HOUR, DAY = 3600, 86_400


class History:
    def __init__(self, site, seed, monkeypatch, *, has_jobs_file=False):
        self.site, self.random, self._monkeypatch = site, random.Random(seed), monkeypatch
        self._numbers = itertools.count(1)
        # A bad commit fails every build that holds it, and a needy one does until its outage ends.
        self.bad, self.needy = set(), set()
        # These builds fail in any case.
        self.struck = set()
        self.seconds_ahead = 0
        # Each commit that was approved maps to the ref and the pull request that it came with.
        self.works = {}
        self.ids = set()
        site.farm.held, site.farm.struck = True, self
        steady = Clock.__call__
        monkeypatch.setattr(Clock, "__call__", lambda clock: round(steady(clock) + self.seconds_ahead, 3))
        monkeypatch.setattr(FakePool, "live", 60)
        monkeypatch.setattr(proofs, "REST_PER_ROUND", 0)
        monkeypatch.setattr(proofs, "SHARE_OF_AGE", 0)
        site.configure("repo", merge_method=self.random.choice(["merge", "squash"]), poll_seconds=0.05)
        if has_jobs_file:
            site.config = replace(site.config, repo=replace(site.config.repo, jobs_file=FILE), jobs=())
            site.host.first = site.host.commit(site.host.first, {FILE: jobs()})
            site.host.set_main(site.host.first)

    @property
    def engine(self):
        return self.site.current.leader.engine

    @property
    def state(self):
        return self.engine.state

    def __contains__(self, build_id):
        """Whether that build fails. The farm asks."""
        state = self.state
        if not (build := state.builds.get(build_id)):
            return False
        probe = state.candidates[build.candidate].probe
        ids = state.members(build) if not probe else [] if probe.is_bare else [build.change]
        unlanded = (state.changes[id] for id in ids if id in state.changes)
        commits = {commit for each in unlanded if each.state != "merged" for commit in each.covers}
        return build_id in self.struck or not commits.isdisjoint(self.bad | self.needy)

    def steps(self):
        """Each has its weight."""
        return {
            self.approve: 3,
            self.a_stack_fails: 5,
            self.approve_again: 2,
            self.approve_on_top: 2,
            self.builds_end: 4,
            self.outage_ends: 3,
            self.time_passes: 2,
            self.withdraw: 3,
            self.retry: 1,
            self.promote: 1,
            self.freeze_or_thaw: 1,
            self.edit_quarantine: 3,
            self.drain_or_undrain: 0.5,
            self.fail_over: 1,
            self.edit_jobs: 2 * bool(self.site.config.repo.jobs_file),
        }

    async def play(self, count):
        steps = self.steps()
        for step in self.random.choices([*steps], [*steps.values()], k=count):
            print(step.__name__, flush=True)
            await step()
            await self.rest()

    async def rest(self):
        """Waits until the gate has done all that it can with no more results."""
        state, index, unchanged = self.state, 0, 0
        async with asyncio.timeout(PATIENCE_SECONDS):
            while unchanged < 3:
                await self.site.ask(lambda service: service.status())
                await asyncio.sleep(0.03)
                is_busy = state.landing or state.indexes.won_appeals - state.untraced
                is_busy = is_busy or any(each.state == "waiting" for each in state.live())
                index, unchanged = state.index, 0 if is_busy or state.index != index else unchanged + 1

    async def _ask(self, request):
        """The gate may refuse it, since the steps don't know what is allowed."""
        with contextlib.suppress(Conflict):
            return await self.site.ask(request)

    def _some_id(self):
        """A change that may still land is the likeliest."""
        open_ids = sorted({*self.state.queue, *self.state.appeals})
        ids = open_ids if open_ids and self.random.random() < 0.9 else sorted(self.ids)
        return self.random.choice(ids) if ids else None

    def commit(self, kind, parent=None):
        commit = self.site.host.change(f"{kind}{next(self._numbers)}", parent)
        {"bad": self.bad, "needy": self.needy}.get(kind, set()).add(commit)
        return commit

    async def queue(self, commit, work=None):
        number = next(self._numbers)
        ref, pull = self.works.setdefault(
            commit, work or (f"work-{number}", self.random.choice([number, None]))
        )
        request = ApprovalRequest(commit=commit, key=f"key-{number}", ref=ref, author=f"author-{number}")
        if answer := await self._ask(lambda service: service.approve(request, THE_GATE, pull)):
            self.ids.add(answer[0].id)
        return answer and answer[0]

    async def approve(self):
        await self.queue(self.commit(self.random.choice(["good", "needy", "bad"])))

    async def a_stack_fails(self):
        """A good change waits behind it, so its verdict may come before the full proof."""
        await self.queue(commit := self.commit(self.random.choice(["needy", "needy", "bad"])))
        for _ in range(self.random.randrange(3)):
            await self.queue(commit := self.commit("good", commit))
        await self.queue(self.commit("good"))
        await self.builds_end(enough=lambda: not self.state.queue)

    async def approve_on_top(self):
        if id := self._some_id():
            await self.queue(self.commit("good", (await self.site.change(id)).commit))

    async def approve_again(self):
        """It is the same commit, or a new version of that work."""
        if id := self._some_id():
            commit = (await self.site.change(id)).commit
            await self.queue(self.random.choice([commit, self.commit("good")]), self.works.get(commit))

    async def edit_jobs(self):
        host, number = self.site.host, next(self._numbers)
        edit = host.commit(host.main, {FILE: jobs(command=f"test {number}")})
        self.random.choice([self.needy, set(), set()]).add(edit)
        await self.queue(edit)

    async def withdraw(self):
        if id := self._some_id():
            await self._ask(lambda service: service.withdraw(id))

    async def retry(self):
        if id := self._some_id():
            request = RetryRequest(changes=[id], key=f"retry-{next(self._numbers)}")
            await self._ask(lambda service: service.retry(request, THE_GATE))

    async def promote(self):
        if id := self._some_id():
            await self._ask(lambda service: service.promote(id, urgent=False))

    async def freeze_or_thaw(self):
        if pause := self.state.pause_of("admin"):
            await self._ask(lambda service: service.resume(pause=pause.id))
        else:
            await self._ask(lambda service: service.pause("a freeze"))

    async def drain_or_undrain(self):
        is_drained = "machine-0" in self.state.drained
        await self._ask(lambda service: service.drain("machine-0", drained=not is_drained))

    async def edit_quarantine(self):
        if (test := self.random.choice(["TestOne", "TestTwo"])) in self.state.quarantine.tests:
            await self._ask(lambda service: service.remove(test, THE_GATE))
        else:
            request = QuarantineRequest(test=test, reason="flaky", files=("README",))
            await self._ask(lambda service: service.add(request, THE_GATE))

    async def builds_end(self, enough=bool):
        """They do until that is `enough`, or none is left."""
        state, farm = self.state, self.site.farm
        farm.held = False
        async with asyncio.timeout(PATIENCE_SECONDS):
            while not enough():
                await until(lambda: enough() or not state.live_builds)
                index = state.index
                if not enough():
                    await self.rest()
                if state.index == index:
                    break
        farm.held = True

    async def outage_ends(self):
        """It ends for the changes that have failed, and has struck the controls that are running for them."""
        state = self.state
        self.needy = {commit for commit in self.needy if commit in state.holders}
        for build in (each for each in state.live() if each.job_kind == "main"):
            failed = state.changes.get(build.subject or build.change)
            if failed and failed.state == "failed" and (self.bad | self.needy).isdisjoint(failed.covers):
                self.struck.add(build.id)
        await self.time_passes(HOUR)
        await self.settle(lambda: not state.indexes.pending_appeals)

    async def settle(self, is_settled):
        """Builds end, and the gate's rests between them pass."""
        async with asyncio.timeout(3 * PATIENCE_SECONDS):
            await self.builds_end()
            while not is_settled():
                await self.time_passes(60)
                await self.builds_end()

    async def time_passes(self, seconds=None):
        """Rounds of rebuilds fall due. After a day, that is the last."""
        may_lapse = self.state.indexes.pending_appeals
        self.seconds_ahead += seconds or self.random.choice([HOUR] if may_lapse else [HOUR, HOUR, DAY])
        self.engine.submit(lambda gate, now: None)
        await self.rest()

    async def fail_over(self):
        await lead_until_caught_up(self.site)

    @contextlib.contextmanager
    def host_refuses_the_fence(self):
        hook = self.site.host.hook("pre-receive", REFUSE_FENCE)
        with self._monkeypatch.context() as patch:
            patch.setattr(outbox, "ENDING_SECONDS", 0.1)
            yield
        hook.unlink()

    def lose_builds(self):
        """As a real pool does with those that no worker has."""
        for build in self.state.live():
            if build.state == "running" and build.id not in self.site.farm.running:
                self.engine.submit(Gate.build_lost, build.id, "no worker has it", None)

    async def play_out(self):
        """Every pause ends. Once each verdict is confirmed, so does the outage, and then days pass."""
        state = self.state
        await self.site.ask(lambda service: service.resume(every=True))
        async with asyncio.timeout(3 * PATIENCE_SECONDS):
            while state.queue or state.appeals:
                await self.settle(lambda: not (state.queue or state.indexes.pending_appeals))
                self.needy = set()
                await self.time_passes(DAY)
