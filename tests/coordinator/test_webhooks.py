"""Receivers hear of each ending and pause, in order, whatever happens to them or to the leader."""

import asyncio
import hmac
import json
from dataclasses import dataclass, field
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from tests.coordinator.backups import (
    catch_up_from,
    lead_until_caught_up,
    restore_in_place,
    restore_into,
    resume,
    take_backup,
)
from tests.coordinator.rig import until
from tests.coordinator.test_identity import take_over, until_refused
from tests.coordinator.test_outbox import REFUSE_FENCE
from tollgate.base.config import Webhook
from tollgate.base.errors import Conflict
from tollgate.coordinator.restore import recovery
from tollgate.coordinator.storage.identity import Identity
from tollgate.coordinator.webhooks import sender
from tollgate.coordinator.webhooks.news import News
from tollgate.core.model import Pause
from tollgate.core.records import PauseChanged
from tollgate.core.requests import Requests


@dataclass
class Receiver:
    settings: Webhook
    status: int = 200
    tries: int = 0
    taken: list[dict] = field(default_factory=list)

    async def hears(self, *expected):
        """Leaves out what came again, as a receiver should."""

        def heard():
            firsts = {each["id"]: each for each in self.taken}.values()
            told = (each for each in firsts if each["change"] or each["pause"]["kind"] == "admin")
            return [
                f"{n['event']} {n['change']['id'] if n['change'] else n['pause']['reason']}" for n in told
            ]

        await until(lambda: expected[-1] in heard())
        assert heard() == list(expected)


@pytest.fixture
async def hook(site, monkeypatch):
    async def take(request):
        (own, gate), body = made[int(request.match_info["number"])], await request.read()
        secret = (gate.folder / "tokens" / "webhook-secret").read_bytes().strip()
        assert request.headers["Tollgate-Signature"] == f"sha256={hmac.digest(secret, body, 'sha256').hex()}"
        own.tries += 1
        own.taken += [json.loads(body)] * (own.status == 200)
        return web.Response(status=own.status)

    def add(status=200, gate=site, **settings):
        own = Receiver(Webhook(url=str(server.make_url(f"/secret/{len(made)}")), **settings), status)
        made.append((own, gate))
        gate.config = replace(gate.config, webhooks=(*gate.config.webhooks, own.settings))
        return own

    made = []
    monkeypatch.setattr(sender, "LONGEST_RETRY_SECONDS", 0.05)
    (app := web.Application()).router.add_post("/secret/{number}", take)
    async with TestServer(app) as server:
        yield add


async def end(site, *names, **fields):
    changes = [await site.approve(site.host.change(name), **fields) for name in names]
    await site.verdict(changes[-1].id)


async def test_a_dead_receiver_shows_holds_nobody_up_and_outlasts_the_record_and_the_leader(site, hook):
    await site.elect()
    await end(site, "earlier")
    live, picky, dead = hook(), hook(events=("failed", "resumed")), hook(302)
    leader = await site.elect()
    await site.ask(lambda service: service.pause("freeze"))
    for name in ("A", "broken", "B", "C"):
        await site.approve(site.host.change(name))
    await site.ask(lambda service: service.withdraw(5))
    await resume(site)
    news = "paused freeze", "withdrawn 5", "resumed freeze", "merged 2", "failed 3", "merged 4"
    await live.hears(*news)
    await picky.hears("resumed freeze", "failed 3")
    # A verdict that came before its proof is followed by one more event, which nobody here asks for.
    changes = leader.leader.engine.state.changes
    await until(lambda: changes[3].confirmation == "confirmed")
    events = len(news) + bool(changes[3].upheld_by)
    await until(lambda: leader.leader._webhooks.views()[2].behind >= events)
    assert len(live.taken) == len(news)
    status = await leader.service.status()
    assert (status.webhooks[2].behind, status.webhooks[0].error) == (events, None)
    assert "status 302" in str(status.notices) and "secret" not in str(status)

    await site.store.trim(
        leader.term, leader.leader._webhooks.trimmable(await leader.leader._snapshots.save())
    )
    await leader.kill()
    await site.elect()
    dead.status = 200
    await dead.hears(*news)


@pytest.mark.parametrize(
    "point", ["after store landing_intended", "after push main", "after store landed", "after store rejected"]
)
async def test_a_leader_that_dies_with_an_ending_leaves_it_to_the_next(site, hook, point):
    receiver, leader = hook(), await site.elect()
    trap, site.farm.held = leader.trap(point), True
    for name in ("A", "broken", "B"):
        await site.approve(site.host.change(name))
    site.farm.held = False
    await until(lambda: trap.sprung)
    assert leader.leader._webhooks.trimmable(2**40) <= leader.leader.engine.stored_index
    await site.elect()
    await receiver.hears("merged 1", "failed 2", "merged 3")


async def test_an_ending_that_the_origin_lacks_is_not_told_and_nothing_passes_it(site, hook):
    receiver, other = hook(), hook(500, events=("paused",))
    engine, site.farm.held = (await site.elect()).leader.engine, True
    await site.approve(site.host.change("A"))
    site.host.hook("pre-receive", REFUSE_FENCE)
    engine.request(Requests.withdraw, engine.state.changes[1])
    engine.request(Requests.pause, "later")
    await until(lambda: other.tries > 3)
    assert receiver.taken == []
    site.host.hook("pre-receive", "exit 0")
    await receiver.hears("withdrawn 1", "paused later")


async def test_endings_that_a_restore_brings_back_are_told_under_the_same_ids(site, hook):
    live, dead = hook(), hook(500)
    await site.elect()
    await end(site, "A")
    await take_backup(site)
    await end(site, "broken", "B")
    await live.hears("merged 1", "failed 2", "merged 3")
    await catch_up_from(site, site.folder / "backup")
    await site.ask(lambda service: service.pause("the end"))
    dead.status = 200
    for each in (live, dead):
        await each.hears("merged 1", "failed 2", "merged 3", "paused the end")


async def test_a_restore_tells_endings_in_the_order_in_which_they_happened(site, hook, monkeypatch):
    monkeypatch.setattr(recovery, "ENDINGS_AT_ONCE", 1)
    dead, site.farm.held = hook(500), True
    await site.elect()
    for name in "ABC":
        await site.approve(site.host.change(name))
    await take_backup(site)
    await site.ask(lambda service: service.withdraw(3))
    await site.ask(lambda service: service.promote(2, urgent=False))
    site.farm.held = False
    await site.verdict(1)
    await catch_up_from(site, site.folder / "backup")
    await site.ask(lambda service: service.pause("the end"))
    dead.status = 200
    await dead.hears("withdrawn 3", "merged 2", "merged 1", "paused the end")


async def test_a_backup_that_is_only_looked_at_tells_nobody(site):
    await site.elect()
    await end(site, "A")
    await take_backup(site)
    await end(site, "B")
    site.configure("repo", dry_run=True)
    await restore_into(site, site.folder / "backup")
    await site.elect()
    with pytest.raises(Conflict, match="this is a backup"):
        await site.ask(lambda service: service.for_webhooks([1]))


async def test_the_older_history_of_a_gate_that_was_taken_over_is_no_news(site, other, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.feed.RETOLD_SECONDS", 0)
    leader = await site.elect()
    await end(site, "A")
    await leader.kill()
    receiver = hook(gate=other)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await other.ask(lambda service: service.pause("the end"))
    await receiver.hears("paused the end")


async def test_slack_gets_a_backlog_in_one_message_and_no_markup_of_users(site, hook):
    slack, plain = hook(429, format="slack"), hook()
    await site.elect()
    await end(site, *"ABC", title="<!channel> *a* &\n<https://x|y>", author="<@U1>")
    await plain.hears("merged 1", "merged 2", "merged 3")
    slack.status = 200
    await until(lambda: "Change 3 merged" in str(slack.taken))
    assert len(slack.taken) <= 2 and not any(each["mrkdwn"] for each in slack.taken)
    told = "&lt;!channel&gt; *a* &amp; &lt;https://x|y&gt; · &lt;@U1&gt; · main"
    assert slack.taken[0]["text"].splitlines()[0] == f"Change 1 merged: {told}"
    link, words = slack.taken[0]["blocks"][:2]
    assert link["text"]["text"] == "</#/changes/1|Change 1 merged>"
    assert words["elements"] == [{"type": "plain_text", "text": told, "emoji": False}]


@pytest.mark.parametrize(
    ("kinds", "expected"),
    [
        ({0: "origin", 9: None}, []),
        ({0: "main_unread", 60: "pull_request", 120: None}, []),
        (
            {0: "red_main", 20: "main_unread", 40: "red_main", 60: None},
            ["paused red_main", "resumed red_main"],
        ),
        (
            {0: "red_main", 20: "origin", 40: "admin", 60: "red_main"},
            ["paused red_main", "paused origin", "resumed origin, still paused"],
        ),
    ],
)
def test_a_pause_of_the_gates_own_is_told_once_and_only_if_it_lasts(kinds, expected):
    news = News([], [])
    items = [item for at, kind in kinds.items() for item in news.read(at, PauseChanged(at, kind, kind))]
    assert [
        f"{each.event} {each.pause.kind}{', still paused' * each.still_paused}" for each in items
    ] == expected


def pauses_heard(receiver, event):
    return {each["pause"]["kind"]: each for each in receiver.taken if each["event"] == event}


async def test_pauses_of_the_gates_own_are_told_behind_an_admins(site, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    receiver, engine = hook(), (await site.elect()).leader.engine
    await end(site, "A")
    await site.ask(lambda service: service.pause("freeze"))
    kinds = "forge", "too_few_workers"
    engine.submit(lambda gate, _: (gate.pauses.begin(Pause("forge", "why")), gate.pool_changed(0, 0)))
    await resume(site)
    await receiver.hears("merged 1", "paused freeze", "resumed freeze")
    assert pauses_heard(receiver, "resumed")["admin"]["still_paused"]
    assert len({pauses_heard(receiver, "paused")[kind]["pause"]["id"] for kind in kinds}) == 2
    engine.submit(lambda gate, _: gate.pool_changed(4, 2))
    await until(lambda: "too_few_workers" in pauses_heard(receiver, "resumed"))
    assert "forge" not in pauses_heard(receiver, "resumed")


async def test_a_restores_pause_is_told_under_the_id_that_ends_it(site, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    receiver, site.farm.held = hook(), True
    await site.elect()
    await site.approve(site.host.change("A"))
    await catch_up_from(site, await take_backup(site))
    await until(lambda: "restored" in pauses_heard(receiver, "paused"))
    status = await site.ask(lambda service: service.status())
    assert pauses_heard(receiver, "paused")["restored"]["pause"]["id"] == status.pause_id


async def test_a_pause_that_is_taken_over_ends_under_the_id_that_was_told(site, other, hook):
    before, leader = hook(), await site.elect()
    await end(site, "A")
    await site.ask(lambda service: service.pause("freeze"))
    await until(lambda: pauses_heard(before, "paused"))
    await leader.kill()
    after = hook(gate=other)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await other.ask(lambda service: service.resume(every=True))
    await until(lambda: "admin" in pauses_heard(after, "resumed"))
    began, ended = pauses_heard(before, "paused")["admin"], pauses_heard(after, "resumed")["admin"]
    assert began["pause"]["id"] == ended["pause"]["id"]


async def test_an_ending_that_was_not_delivered_is_sent_after_a_take_over(site, other, hook):
    down, leader = hook(503), await site.elect()
    await end(site, "A")
    await until(lambda: down.tries)
    await leader.kill()
    receiver = hook(gate=other)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await other.ask(lambda service: service.pause("freeze"))
    await receiver.hears("merged 1", "paused freeze")


async def test_a_gate_tells_that_it_is_refused_before_any_take_over(site, other, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    await site.elect()
    await end(site, "A")
    receiver = hook(gate=other)
    await other.elect()
    await asyncio.wait_for(until(lambda: "another gate holds" in str(pauses_heard(receiver, "paused"))), 10)


async def test_a_refusal_ends_under_an_id_that_the_old_gate_has_not_used(site, other, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    before, leader = hook(), await site.elect()
    await end(site, "A")
    await before.hears("merged 1")
    await leader.kill()
    after = hook(gate=other)
    await other.elect()
    await until_refused(other)
    await take_over(other)
    await until(lambda: "origin" in pauses_heard(after, "resumed"))
    began, ended = (pauses_heard(after, event)["origin"]["id"] for event in ("paused", "resumed"))
    assert began.replace("paused", "resumed") == ended
    assert ended.split("-")[0] not in {each["id"].split("-")[0] for each in before.taken}


async def restore_with_the_origin_down(site, backup, restore=restore_into):
    """Returns what brings the origin back."""
    await site.current.kill()
    away = site.host.path.rename(site.folder / "away")
    await restore(site, backup)
    leader = await site.elect()
    await until(lambda: leader.leader.engine.state.announced_pause == "origin")
    return lambda: away.rename(site.host.path)


async def test_a_pause_after_a_restore_with_the_origin_down_has_a_new_id(site, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    receiver = hook()
    await site.elect()
    await end(site, "A")
    backup = await take_backup(site)
    await end(site, "B")
    used = (await site.events())[-1]["index"]
    bring_back = await restore_with_the_origin_down(site, backup)
    for _ in range(10):
        await site.current.service.status()
    await site.current.kill()
    bring_back()
    await lead_until_caught_up(site)
    await until(lambda: "origin" in pauses_heard(receiver, "resumed"))
    assert pauses_heard(receiver, "resumed")["origin"]["pause"]["id"] > used


async def test_a_restored_gate_tells_that_the_origin_is_down(site, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    receiver = hook()
    await site.elect()
    await end(site, "A")
    bring_back = await restore_with_the_origin_down(site, await take_backup(site), restore_in_place)
    await until(lambda: "origin" in pauses_heard(receiver, "paused"))
    told = pauses_heard(receiver, "paused")["origin"]["id"]
    await site.current.kill()
    bring_back()
    await lead_until_caught_up(site)
    await until(lambda: "origin" in pauses_heard(receiver, "resumed"))
    ids = {each["id"] for each in receiver.taken if each["pause"] and each["pause"]["kind"] == "origin"}
    assert ids == {told, told.replace("paused", "resumed")}
    assert len({each["pause"]["id"] for each in receiver.taken if each["id"] in ids}) == 1


async def test_but_not_before_an_admin_has_confirmed_it(site, hook, monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.webhooks.news.LASTING_SECONDS", 0)
    hook()
    await site.elect()
    await end(site, "A")
    await restore_with_the_origin_down(site, await take_backup(site))
    await site.current.leader.engine.stored()
    await (feed := site.current.leader._webhooks._feed)._collect()
    assert not feed.outage.done()


async def test_an_ending_keeps_its_id_when_a_backup_from_before_the_upgrade_is_restored(site, hook):
    receiver = hook()
    with mock.patch.object(Identity, "move_to"):
        await site.elect()
        await end(site, "A")
        backup = await take_backup(site)
        await site.current.kill()
    await site.elect()
    await end(site, "B")

    def ids():
        return {each["id"] for each in receiver.taken if each["id"].endswith("-merged-2")}

    await until(ids)
    [first] = ids()
    await site.current.kill()
    receiver.taken.clear()
    await catch_up_from(site, backup)
    await until(ids)
    assert ids() == {first}
