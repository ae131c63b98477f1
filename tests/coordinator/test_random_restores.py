"""A random day of requests, backups, restores and faults. Nothing that was confirmed or shown is undone."""

import random

import pytest

from tests.coordinator.backups import (
    catch_up_from,
    endings_on_origin,
    lead_until_caught_up,
    restore_into,
    resume,
    take_backup,
)
from tests.coordinator.rig import Trap, until
from tests.git.rig import FENCE
from tollgate.base.errors import Conflict
from tollgate.core.explain.id_lists import listed
from tollgate.core.gate import Gate

STEPS = 30
INTERRUPTIONS = (
    *("after store restored", "before push fence", "after push fence"),
    *("after store recovered", "after store approved", "after store caught_up"),
)


class Day:
    def __init__(self, site, seed):
        self.site, self.random = site, random.Random(seed)
        self.backups, self.fences = [], []
        # By id, what clients were last told of each change, and by index each event.
        self.told, self.events = {}, {}
        self.is_frozen, self.drained = False, set()

    @property
    def state(self):
        return self.site.current.leader.engine.state

    async def approve(self):
        name = self.random.choice(["good", "good", "broken"]) + str(len(self.told))
        change = await self.site.approve(self.site.host.change(name))
        assert change.id not in self.told
        self.told[change.id] = change

    async def _ask_about_one(self, request):
        if self.state.queue:
            id = self.random.choice(self.state.queue)
            try:
                self.told[id] = await self.site.ask(lambda service: request(service, id))
            except Conflict:
                assert self.state.landing or id not in self.state.queue

    async def withdraw(self):
        await self._ask_about_one(lambda service, id: service.withdraw(id))

    async def promote(self):
        await self._ask_about_one(lambda service, id: service.promote(id, urgent=False))

    async def freeze_or_thaw(self):
        self.is_frozen = not self.is_frozen
        await (
            self.site.ask(lambda service: service.pause("a freeze")) if self.is_frozen else resume(self.site)
        )

    async def drain_or_undrain(self):
        self.drained ^= {machine := f"machine-{self.random.randrange(2)}"}
        await self.site.ask(lambda service: service.drain(machine, drained=machine in self.drained))

    async def let_some_end(self):
        if self.state.queue and not self.is_frozen:
            self.site.farm.held = False
            await self.site.verdict(self.state.queue[0])
            self.site.farm.held = True

    async def back_up(self):
        self.backups.append(await take_backup(self.site, f"backup-{len(self.backups)}"))
        self.fences.append(self.site.host.git("rev-parse", FENCE))

    async def fail_over(self):
        await lead_until_caught_up(self.site)

    async def set_the_fence_back(self):
        await self.site.current.kill()
        self.site.host.git("update-ref", FENCE, self.random.choice(self.fences))
        await lead_until_caught_up(self.site)
        ended = {id for id, change in self.told.items() if change.state != "queued"}
        outbox = self.site.current.leader._outbox
        await until(lambda: outbox._is_whole and outbox.is_empty)
        assert ended <= endings_on_origin(self.site).keys()

    async def restore(self):
        site, order = self.site, list(self.state.queue)
        await restore_into(site, self.random.choice(self.backups))
        if self.random.random() < 0.3:
            site.configure("repo", dry_run=True)
            await lead_until_caught_up(site)
            site.configure("repo", dry_run=False)
        if self.random.random() < 0.6:
            await self._interrupt_catch_up()
        await (
            catch_up_from(site, self.backups[-1])
            if self.random.random() < 0.3
            else lead_until_caught_up(site)
        )
        assert self.state.queue == [id for id in order if id in self.state.queue]
        # As a real pool would.
        for build in self.state.live():
            if build.state == "running" and build.id not in site.farm.running:
                site.current.leader.engine.submit(Gate.build_lost, build.id, "no worker has it", None)
        while self.state.pause_of("restored"):
            # A backup of a leader that never moved the fence makes that look old.
            await resume(site, confirm=listed(sorted(self.state.untraced)))
        await until(lambda: site.current.leader._outbox.is_empty)

    async def _interrupt_catch_up(self):
        """The leader dies, just after a backup was taken."""
        trap = Trap(self.random.choice(INTERRUPTIONS))
        leader = await self.site.elect(trap)
        await until(lambda: trap.sprung or leader.task.done() or leader.leader._takeover.may_answer)
        if leader.task.done():
            leader = await self.site.elect(trap, above_epoch=leader.task.exception().epoch)
            await until(lambda: trap.sprung or leader.leader._takeover.may_answer)
        self.backups.append(await take_backup(self.site, f"backup-{len(self.backups)}"))
        await leader.kill()

    async def check(self):
        for id, before in self.told.items():
            now = self.told[id] = await self.site.change(id)
            facts = ("commit", "key") + ("state", "merged_as", "build", "reason") * (before.state != "queued")
            assert [getattr(now, name) for name in facts] == [getattr(before, name) for name in facts]
        after = 0
        while (page := await self.site.ask(lambda service: service.events(after, 5000))).events:  # noqa: B023
            assert all(self.events.setdefault(each["index"], each) == each for each in page.events)
            after = page.next
        assert (bool(self.state.pause_of("admin")), self.state.drained) == (self.is_frozen, self.drained)


@pytest.mark.parametrize("seed", [*range(5), 91])
async def test_nothing_that_was_confirmed_or_shown_is_undone(site, seed, request):
    if seed % 2:
        request.getfixturevalue("eager_snapshots")
    site.configure("repo", merge_method="squash" if seed % 3 == 0 else "merge")
    await lead_until_caught_up(site)
    site.farm.held, day = True, Day(site, seed)
    await day.back_up()
    weights = {day.approve: 6, day.restore: 3, day.let_some_end: 3, day.withdraw: 2, day.back_up: 2}
    rare = [day.promote, day.freeze_or_thaw, day.drain_or_undrain, day.fail_over, day.set_the_fence_back]
    for step in day.random.choices([*weights, *rare], [*weights.values(), *[1] * len(rare)], k=STEPS):
        print(step.__name__)
        await step()
        await day.check()

    if day.is_frozen:
        await day.freeze_or_thaw()
    site.farm.held = False
    endings = [await site.verdict(id) for id in day.told]
    await day.check()
    merged = [
        site.host.git("diff", "--name-only", site.host.first, each.commit)
        for each in endings
        if each.merged_as
    ]
    assert sorted(site.host.git("diff", "--name-only", site.host.first, "main").split()) == sorted(merged)
    assert all((each.state == "failed") <= ("broken" in each.title) for each in endings)
