"""A restored gate says all that the live one said, and goes on to the same endings.

Set TOLLGATE_RESTORE_SEEDS to a range such as 1000-1499 for a longer run.
"""

import os
import shutil
from unittest import mock

import msgspec
import pytest

from tests.coordinator.backups import lead_until_caught_up, refusal, restore_into, take_backup
from tests.coordinator.history import DAY, History
from tests.coordinator.rig import until
from tests.coordinator.test_appeals import forge  # noqa: F401
from tollgate.base.errors import Gone, NotFound
from tollgate.coordinator.restore.last_seen import LastSeen

FIRST, _, LAST = os.environ.get("TOLLGATE_RESTORE_SEEDS", "0-11").partition("-")
# These tell how a change's builds are doing, and a restore loses those that decided nothing.
OF_BUILDS = {
    *("waiting_for", "phase", "current_build", "suspect", "paused", "stalled", "building_since", "overdue"),
    *("expected_from", "expected_at", "expected_by", "searching"),
    # The origin has the time at which a landing's push began.
    "ended_at",
}


def _leave_out_landed_commits(views):
    """So does a restore, from the commits beneath a change's own."""
    landed = {commit for each in views if each.get("state") == "merged" for commit in each["covers"]}
    for view in (each for each in views if "covers" in each):
        view["covers"] = [each for each in view["covers"] if each == view["commit"] or each not in landed]


class Restores(History):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.backups = []

    def steps(self):
        return super().steps() | {self.back_up: 3, self.restore: 2, self.leader_dies_with_news: 1}

    async def back_up(self):
        self.backups.append(await take_backup(self.site, f"backup-{len(self.backups)}"))
        return self.backups[-1]

    async def leader_dies_with_news(self):
        """Whatever the rebuilds now show, only a later leader can tell the origin."""
        pause = await self.site.ask(lambda service: service.pause("nothing lands"))
        await self.told()
        with self.host_refuses_the_fence():
            await self.outage_ends()
            told = await self.told(is_steady=False)
            await self.site.current.kill()
        if self.random.random() < 0.5:
            await self.fail_over()
        else:
            await self._restore()
            # A return's pin may have told the origin more than clients had heard.
            for id, now in (await self.told())["changes"].items():
                for fact in ("upheld_by", "overturned_by", "retried_as", "called_off", "lapsed"):
                    assert told["changes"][id][fact] in (now[fact], None, False, "", ()), (id, fact)
            await self.confirm()
        await self.site.ask(lambda service: service.resume(pause=pause.pause_id))

    async def told(self, *, is_steady=True):
        """All that clients can read, and that a restore must keep."""
        site, before = self.site, None
        while True:
            await self.learn_ids()
            changes = {id: await self._read(id) for id in sorted(self.ids)}
            _leave_out_landed_commits(changes.values())
            status = await site.ask(lambda service: service.status())
            now = {
                "changes": changes,
                "pauses": [each for each in status.pauses if each.kind == "admin"],
                "quarantine": dict(self.state.quarantine.tests),
                "drained": set(self.state.drained),
            }
            if now == before or not is_steady:
                return now
            before = now
            await self.rest()

    async def learn_ids(self):
        """Retries and returns may be in the archive by now."""
        await self.engine.stored()
        self.ids.update(each["approval"]["id"] for each in await self.site.events("approved"))

    async def _read(self, id):
        try:
            view = msgspec.structs.asdict(await self.site.change(id))
        except (NotFound, Gone) as error:
            return {"error": str(error)}
        left_out = OF_BUILDS | ({"evidence"} if view["state"] == "queued" else set())
        return {name: value for name, value in view.items() if name not in left_out}

    async def restore(self):
        told = await self.told()
        await self.site.current.kill()
        await self._restore()
        await self.reads_as(told)
        await self.confirm()

    async def reads_as(self, told):
        now = await self.told()
        for id, change in now.pop("changes").items():
            assert change == told["changes"].get(id), f"change {id}"
        assert now == {name: told[name] for name in now}

    async def _restore(self, days=(0, 0, 2, 6)):
        backup = self.random.choice(self.backups) if self.random.random() < 0.75 else None
        await self.come_back(backup, self.random.choice(days), all_answer=self.random.random() < 0.75)

    async def come_back(self, backup, days_later=0, *, all_answer=True):
        """With no backup, a new gate takes over."""
        print(f"  from {backup and backup.name}, {days_later} days later; all coordinators: {all_answer}")
        await self.site.current.kill()
        self.seconds_ahead += days_later * DAY
        with mock.patch.object(LastSeen, "learn_from_peers", mock.AsyncMock(return_value=all_answer)):
            if backup:
                await restore_into(self.site, backup)
                await lead_until_caught_up(self.site)
            else:
                await self._take_over()
        self.struck.clear()
        self.lose_builds()
        await self.rest()

    async def _take_over(self):
        site = self.site
        await site.use_store(site.folder / f"new-{next(self._numbers)}.sqlite")
        site.farm.running.clear()
        leader = await site.elect()
        await refusal(site)
        while not leader.leader._takeover.may_answer:
            leader.leader._takeover.take_over()
            leader.leader._lander.read_main()
            await until(lambda: leader.task.done() or leader.leader._takeover.may_answer)  # noqa: B023
            if leader.task.done():
                leader = await site.elect(above_epoch=leader.task.exception().epoch)

    async def confirm(self):
        """The admin knows that nothing was withdrawn without a trace."""
        while self.state.pause_of("restored"):
            await self.site.ask(lambda service: service.resume(confirm="1-1000000000"))

    async def endings(self):
        """What becomes of each commit's approvals, in their order. New changes may get other ids."""
        await self.play_out()
        await self.learn_ids()
        found = {}
        for id in sorted(self.ids):
            change = await self.site.change(id)
            ending = change.state, change.reason, change.confirmation, change.called_off, bool(change.lapsed)
            print(change.verdict)
            found.setdefault(change.title + change.commit, []).append(ending)
        return found


@pytest.mark.parametrize("seed", range(int(FIRST), int(LAST or FIRST) + 1))
async def test_it_says_the_same_and_ends_the_same(site, seed, monkeypatch, request):
    if seed % 2:
        request.getfixturevalue("eager_snapshots")
    history = Restores(site, seed, monkeypatch, has_jobs_file=seed % 4 > 1)
    await lead_until_caught_up(site)
    await history.back_up()
    await history.play(14)

    # A last round that runs in its outage rightly ends otherwise. So time may pass only if none could.
    state = history.state
    undecided = {*state.queue, *state.indexes.pending_appeals}
    history.needy &= {commit for id in undecided for commit in state.changes[id].covers}
    appealed = (state.changes[id] for id, appeal in state.appeals.items() if appeal.tree)
    days = (0, 2, 6) if all(history.needy.isdisjoint(each.covers) for each in appealed) else (0,)
    told, origin = await history.told(), site.host.path
    await site.current.kill()
    shutil.copytree(origin, then := origin.with_name("origin-then"))
    ids, seconds_ahead, needy = set(history.ids), history.seconds_ahead, set(history.needy)
    await history.fail_over()
    live, tree = await history.endings(), site.host.tree("main")

    await site.current.kill()
    origin.rename(origin.with_name("origin-live"))
    then.rename(origin)
    history.ids, history.seconds_ahead, history.needy = ids, seconds_ahead, needy
    await history._restore(days)
    await history.reads_as(told)
    await history.confirm()
    assert await history.endings() == live
    assert site.host.tree("main") == tree
    # The ids of pauses go by the indexes that clients see.
    events = [each | {"index": history.state.event_index(each["index"])} for each in await site.events()]
    monkeypatch.setattr(site, "events", mock.AsyncMock(return_value=events))
    await site.check()
