"""A restore leaves waits, projects and trends as they were."""

import itertools

import pytest

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, take_backup
from tests.git.rig import PINS
from tollgate.core.model import Change
from tollgate.core.progress.trend import LONGEST_PERIOD_SECONDS, Trend


@pytest.mark.parametrize("pin", ["as it was made", "made again"])
async def test_changes_that_come_back_keep_their_times_and_projects(site, pin):
    async def projects():
        report = await site.ask(lambda service: service.report(2, 10))
        return {each.name: each.merged for each in report.projects if each.merged}

    await lead_until_caught_up(site)
    backup = await take_backup(site)
    await site.verdict((await site.approve(site.host.change("A"))).id)
    site.farm.held = True
    queued = await site.approve(site.host.change("B"))
    if pin == "made again":
        site.host.delete_refs(PINS)
        await (await lead_until_caught_up(site)).checkpoints.lander_has_had_its_turn()
    assert await projects() == {"src": 1}
    await catch_up_from(site, backup)
    assert await projects() == {"src": 1}
    # A first pin is made just before the approval is recorded.
    assert queued.approved_at - 60 < (await site.change(queued.id)).approved_at <= queued.approved_at + 0.002
    periods = (await site.ask(lambda service: service.trends())).periods
    waiting = itertools.accumulate(each.approved - each.merged for each in periods)
    for period, length in zip(periods, waiting, strict=True):
        assert period.queued == length or (period.queued is None and not (period.approved or period.merged))
    assert [each.queued for each in periods if each.queued is not None][-1] == 1


async def test_a_change_that_comes_back_has_the_very_time_of_its_approval(site):
    await lead_until_caught_up(site)
    backup, site.farm.held = await take_backup(site), True
    site.host.hook("pre-receive", "sleep 0.1")
    queued = await site.approve(site.host.change("A"))
    await catch_up_from(site, backup)
    assert (await site.change(queued.id)).approved_at == pytest.approx(queued.approved_at, abs=0.002)


def test_the_queues_earlier_lengths_are_worked_out_from_the_counts():
    trend, seconds = Trend(period_seconds=LONGEST_PERIOD_SECONDS), LONGEST_PERIOD_SECONDS
    trend.add_approval(0, 1)
    for period in (1, 1, 1, 3):
        trend.add_approval(period * seconds, None)
    for id in range(2):
        change = Change(id=id, commit="", key="", approved_at=0, place=id, state="merged")
        trend.add_ending(change, 2 * seconds, None)
    trend.caught_up(5 * seconds, 3)
    assert [each.queued for each in trend.periods] == [1, 4, 2, 3, 3]


def test_the_backups_own_period_follows_what_came_back_in_it():
    trend = Trend(period_seconds=LONGEST_PERIOD_SECONDS)
    trend.add_approval(0, 1)
    trend.add_approval(1, None)
    trend.caught_up(LONGEST_PERIOD_SECONDS, 2)
    assert [each.queued for each in trend.periods] == [2, 2]


def test_endings_from_the_past_go_into_their_own_periods():
    trend, seconds = Trend(period_seconds=LONGEST_PERIOD_SECONDS), LONGEST_PERIOD_SECONDS
    trend.add_approval(9 * seconds, 1)
    for id in range(150):
        trend.add_approval(0, None)
        change = Change(id=id, commit="", key="", approved_at=0, place=id, state="merged")
        trend.add_ending(change, seconds, None)
    assert [(each.start // seconds, each.approved, each.merged) for each in trend.periods] == [
        (0, 150, 0),
        (1, 0, 150),
        (9, 1, 0),
    ]
