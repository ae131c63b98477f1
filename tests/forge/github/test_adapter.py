"""The adapter by itself, against the stand-in: replies that are partial or late, and GitHub's limits."""

import asyncio
import contextlib
import time

import msgspec
import pytest

from tests.forge.github import model
from tests.forge.team import seconds_pass
from tollgate.base.config import GitHub, Security
from tollgate.base.config_file import parse_config
from tollgate.forge.batches import SharedReads
from tollgate.forge.github import app, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.forge import GitHubForge
from tollgate.forge.github.limits import BUSY_BURST_SECONDS, Limits
from tollgate.forge.github.settings import connection_label
from tollgate.forge.interface import ForgeError
from tollgate.forge.outage_windows import unseen_change
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens


@pytest.fixture
def team(github_team):
    github_team.repo.labels["tollgate/main"] = github_team.repo.clock.stamp()
    return github_team


@pytest.fixture
async def forge(team, tmp_path):
    (tmp_path / "github.pem").write_bytes(team.server.private_key)
    text = f'repo.url = "x"\njobs = [{{command = "x"}}]\nsecurity.tokens_dir = "{tmp_path}"\n'
    text += f'github = {{url = "{team.server.url}", repo = "{model.REPO}", app_id = {model.APP_ID}}}'
    config = parse_config(text, "test")
    async with client_session() as session:
        api = GitHubApi(config.github, config.security, session)
        forge = GitHubForge(config, config.github, Tokens(str(tmp_path)), api)
        await forge.check()
        yield forge


@pytest.mark.parametrize("is_own", [True, False])
async def test_only_the_gates_own_edit_of_its_comment_explains_a_pull_requests_date(team, forge, is_own):
    number = team.open("a").number
    await forge.comment(number, "It is not yet confirmed.")
    comment, account = (await forge.pull(number)).events[-1], forge.standing.account
    seconds_pass()
    if is_own:
        await forge.edit_comment(comment, "It is confirmed.")
    else:
        team.repo.edit_comment(comment.id, "ann", "It is confirmed.")
    date = (await forge.updated(0)).dates[number]
    changed_at = unseen_change(await forge.pull(number), date, comment.at, date + 60, account)
    assert date > comment.at and changed_at == (0 if is_own else date)


async def test_a_list_that_is_cut_short_is_read_in_smaller_pages_or_not_at_all(team, forge):
    heads = {pull.number: pull.commit for pull in map(team.open, "abcd")}
    team.repo.most_listed = 1
    assert (await forge.updated(None)).heads == heads
    team.repo.most_listed = 0
    with pytest.raises(ForgeError, match="RESOURCE_LIMITS_EXCEEDED"):
        await forge.updated(None)


async def test_a_history_with_a_hidden_commit_is_not_taken_as_whole(team, forge):
    number = team.open("hidden").number
    team.repo.faults[number] = {("commits", "nodes", 0, "commit"): "FORBIDDEN"}
    with pytest.raises(ForgeError, match="every commit"):
        await forge.histories([number])


async def test_a_label_stands_for_a_gate_only_if_it_names_a_branch(team, forge):
    long = f"release-{'1.' * 30}0"
    team.project.git("push", "origin", f"HEAD:refs/heads/{long}")
    for branch in (long, "rel", "urgent"):
        team.repo.labels[connection_label(branch)] = team.repo.clock.stamp()
    assert (await forge.check()).gated == {"main", long}


@pytest.mark.parametrize("code", [502, 0])
async def test_a_failed_delivery_is_found_though_it_is_listed_minutes_late(team, forge, code):
    pull, server = team.open("late"), team.server
    server.hook, server.loses_webhooks, server.failure_code = {"url": "unused"}, True, code
    since = time.time() + 600
    assert await forge.missed(since) == []
    pull.delete(pull.say("/cancel"))
    (hint,) = await forge.missed(since)
    assert [(each.by, each.text) for each in hint.cancels[pull.number]] == [("rob", "/cancel")]
    assert await forge.missed(since) == []
    assert server.calls["GET /app/hook/deliveries/{delivery_id}"] == 1


async def test_a_failed_delivery_is_given_again_until_the_caller_has_moved_on(team, forge):
    pull, server, since = team.open("again"), team.server, time.time() - 10
    server.hook, server.loses_webhooks = {"url": "unused"}, True
    pull.delete(pull.say("/cancel"))
    assert [len(await forge.missed(since)) for _ in range(2)] == [1, 1]


async def test_a_short_quota_leaves_pushes_to_the_listing_and_its_end_to_landings(team, forge):
    pull, limits = team.open("noisy"), team.server.limits
    push = {"action": "synchronize", "repository": {"full_name": model.REPO}, "before": "old"}
    push = msgspec.convert(push | {"pull_request": {"number": pull.number}}, wire.Delivery)
    await forge.pull(pull.number)
    assert forge._news.in_webhook(push).moved == [pull.number]
    limits.spend("graphql", int(limits.quota * 0.9))
    await forge.updated(None)
    hint = forge._news.in_webhook(push)
    assert not (hint.news or hint.moved) and hint.heads == {pull.number: "old"}
    with pytest.raises(ForgeError, match="kept for landings"):
        await forge.pull(pull.number)
    assert [each.pull.head for each in await forge.judge([pull.number])] == [pull.commit]


async def test_calls_that_were_waiting_for_their_turn_obey_retry_after(team, forge):
    team.server.hook = {"url": "unused"}
    team.server.calls.clear()
    team.server.limits.slow_down(300)
    replies = await asyncio.gather(*(forge.may_write("ann") for _ in range(40)), return_exceptions=True)
    assert all(isinstance(each, ForgeError) for each in replies)
    with pytest.raises(ForgeError, match="slow down"):
        await forge.missed(0)
    assert team.server.calls.total() <= 4
    # Under load, the four that were on their way may arrive over a second apart.
    team.server.limits.breaches.clear()


async def test_looks_keep_to_githubs_minute_of_query_time(monkeypatch):
    now, limits, began = [1000.0], Limits(), []

    async def sleep(seconds):
        now[0] += seconds + 1e-6

    quota = {"x-ratelimit-limit": "5000", "x-ratelimit-remaining": "5000", "x-ratelimit-reset": "0"}
    limits.note("graphql", 200, quota, b"")
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: now[0])
        patch.setattr(asyncio, "sleep", sleep)
        for _ in range(400):
            async with limits.turn_for_a_look():
                began.append(now[0])
                limits.note_query_time(0.5)
    most = max(sum(start <= each < start + 60 for each in began) for start in began)
    assert 40 < most * 0.5 < 60
    assert began[BUSY_BURST_SECONDS] == began[0]


async def test_looks_share_a_query_and_each_page_of_their_long_lists(team, forge):
    pulls, server = [team.open(name) for name in "abc"], team.server
    for pull, remarks in zip(pulls, (0, 1, 2), strict=True):
        for number in range(remarks * server._page_size + 1):
            team.repo.comment(pull.model, "ann", f"Remark {number}")
    alone = [await forge.pull(each.number) for each in pulls]
    server.calls.clear()
    together = await asyncio.gather(*(forge.pull(each.number) for each in pulls))
    for each in (*together, *alone):
        each.reading.read_at = 0
    assert together == alone
    assert server.calls["GraphQL"] == 3


async def test_a_look_that_fails_or_is_cancelled_spoils_no_other(team, forge):
    unreadable, abandoned, sound = pulls = [team.open(name) for name in "abc"]
    team.repo.faults[unreadable.number] = {("title",): "INTERNAL"}
    looks = {each: asyncio.create_task(forge.pull(each.number)) for each in pulls}
    await asyncio.sleep(0)
    looks[abandoned].cancel()
    assert (await looks[sound]).head == sound.commit
    with pytest.raises(ForgeError, match="INTERNAL"):
        await looks[unreadable]


async def test_a_look_never_joins_a_query_that_has_begun():
    batches, answer = [], asyncio.Event()

    async def read(numbers):
        batches.append(numbers)
        mark = len(batches)
        await answer.wait()
        return [mark] * len(numbers)

    reads = SharedReads(read, contextlib.nullcontext, most=2)
    early = asyncio.gather(*map(reads.read, (1, 2, 3)))
    while len(batches) < 2:
        await asyncio.sleep(0)
    late = asyncio.create_task(reads.read(3))
    await asyncio.sleep(0)
    answer.set()
    assert (await early, await late, batches) == ([1, 1, 2], 3, [[1, 2], [3], [3]])


async def test_the_gates_are_counted_again_only_once_a_look_shows_another_label(team, forge):
    number, costs = team.open("a").number, []
    for branch in ("main", "main", "release"):
        team.repo.labels.setdefault(connection_label(branch), team.repo.clock.stamp())
        await forge.pull(number)
        team.server.calls.clear()
        await forge.recount_gates()
        costs.append(team.server.calls["GraphQL"])
    assert costs == [1, 0, 1] and forge.standing.gated == {"main", "release"}


async def test_a_check_that_passes_during_the_first_look_calls_for_another(team, forge):
    team.require(checks=("lint",))
    pull = await forge.pull(team.open("a").number)
    passed = {
        "repository": {"full_name": model.REPO},
        "sha": pull.head,
        "context": "lint",
        "state": "success",
    }
    forge._news.in_webhook(msgspec.convert(passed, wire.Delivery))
    assert (await forge.ruling(pull, set())).pending
    assert [(await forge.updated(time.time() + 60)).news for _ in range(2)] == [[pull.number], []]


def test_the_apps_key_is_parsed_once_a_minute_and_again_when_it_is_rotated(tmp_path, monkeypatch):
    parsed = []
    monkeypatch.setattr(app, "get_jwt", lambda private_key, **_: parsed.append(private_key))
    settings = GitHub(url="http://127.0.0.1", repo=model.REPO, app_id=model.APP_ID)
    own = app.App(settings, Security(tokens_dir=str(tmp_path)))
    for now, key in ((0, "old"), (59, "old"), (60, "old"), (61, "new")):
        monkeypatch.setattr(time, "time", lambda now=now: now)
        (tmp_path / "github.pem").write_text(key)
        own.proof()
    assert parsed == ["old", "old", "new"]


async def test_connect_deletes_only_the_labels_of_its_own_removed_gates(team, forge):
    made_at = team.repo.labels["tollgate/main"]
    await forge.connect(reserve_url(), "secret", {"main"})
    anothers = team.repo.label_texts["tollgate/main"]
    await forge.connect(url := reserve_url(), "secret", {"main"})
    own = team.repo.label_texts["tollgate/main"]
    for branch, text in {"removed": own, "kept": own, "anothers": anothers, "unmarked": None}.items():
        team.repo.labels[f"tollgate/{branch}"], team.repo.label_texts[f"tollgate/{branch}"] = made_at, text
    await forge.connect(f"{url}/", "secret", {"main", "kept"})
    assert team.repo.labels == {
        f"tollgate/{each}": made_at for each in ("main", "kept", "anothers", "unmarked")
    }
