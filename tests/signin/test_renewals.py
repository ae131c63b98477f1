"""The provider is asked again about a person who has signed in."""

import asyncio
import json
import time
from types import SimpleNamespace

import pytest

from tests.signin.test_tokens import coordinator, id_token, identify, idp, sign_in  # noqa: F401
from tollgate.base.errors import Unavailable
from tollgate.coordinator.http.routes import READ
from tollgate.coordinator.signin import people as people_module
from tollgate.coordinator.signin import sessions
from tollgate.runtime.tokens import Forbidden, Unauthorized

# ruff: noqa: F811


@pytest.fixture
def clock(monkeypatch):
    """The gate's time of day, which a test may put `ahead`."""
    clock = SimpleNamespace(ahead=0, time=lambda: time.time() + clock.ahead, monotonic=time.monotonic)
    for module in (sessions, people_module):
        monkeypatch.setattr(module, "time", clock)
    return clock


def error(code, description=""):
    return json.dumps({"error": code, "error_description": description})


@pytest.fixture
async def token(idp):
    """An admin's."""
    idp.refresh_token = "a refresh token"
    return (await sign_in(idp, coordinator(idp), groups=["devs", "ops"])).token


async def test_someone_whom_the_provider_has_removed_can_no_longer_write(idp, token):
    people = coordinator(idp)
    await identify(people, token, "admin", anew=True)
    idp.refresh_token = "another"
    with pytest.raises(Unauthorized, match="provider has ended"):
        await identify(people, token, "admin", anew=True)
    for each in (people, coordinator(idp)):
        with pytest.raises(Unauthorized):
            await identify(each, token, *READ)


async def test_nor_read_after_a_few_minutes(idp, token, monkeypatch):
    people, idp.refresh_token = coordinator(idp), "another"
    await identify(people, token, *READ)
    monkeypatch.setattr(sessions, "FRESH_SECONDS", 0)
    with pytest.raises(Unauthorized):
        await identify(people, token, *READ)


@pytest.mark.parametrize("in_id_token", [True, False])
async def test_a_right_goes_with_its_group_and_does_not_come_back_in_an_outage(idp, token, in_id_token):
    idp.granted, idp.userinfo = id_token(idp) * in_id_token, {"sub": "7", "groups": ["devs"]}
    with pytest.raises(Forbidden, match="needs the admin right"):
        await identify(coordinator(idp), token, "admin", anew=True)
    await idp.server.close()
    assert (await identify(coordinator(idp), token, *READ, anew=True)).right == "approver"


async def test_an_answer_about_another_person_gives_no_right(idp, token):
    idp.granted = id_token(idp, sub="8", groups=["ops"])
    with pytest.raises(Unauthorized):
        await identify(coordinator(idp), token, "admin", anew=True)


async def test_coordinators_take_turns_with_a_refresh_token_that_is_good_only_once(idp, token):
    coordinators = [coordinator(idp) for _ in range(3)]
    await asyncio.gather(*(identify(each, token, "admin", anew=True) for each in coordinators * 5))
    await identify(coordinator(idp), token, "admin", anew=True)
    assert idp.refresh_token.endswith("++")


async def test_a_silent_provider_locks_out_no_admin_and_its_late_answer_is_kept(idp, token, monkeypatch):
    people = coordinator(idp)
    idp.may_answer.clear()
    with monkeypatch.context() as patch:
        patch.setattr(sessions, "WAIT_SECONDS", 0.2)
        await identify(people, token, "admin", anew=True)
    idp.may_answer.set()
    await identify(people, token, "admin", anew=True)
    assert idp.refresh_token.endswith("++")


@pytest.mark.parametrize(
    "answer",
    [
        *((status, error("invalid_grant")) for status in (200, 401, 403, 500)),
        *((status, "<html>") for status in (200, 302, 400, 403, 404)),
        (200, "{}"),
    ],
    ids=str,
)
async def test_any_answer_but_a_yes_or_an_outage_ends_the_sign_in(idp, token, answer):
    idp.faults["/token"] = answer
    with pytest.raises(Unauthorized, match="provider has ended"):
        await identify(coordinator(idp), token, "admin", anew=True)


async def test_an_answer_with_null_fields_is_read(idp, token):
    grant = {"access_token": "a", "id_token": id_token(idp), "refresh_token": None}
    idp.faults["/token"] = 200, json.dumps(grant)
    assert (await identify(coordinator(idp), token, *READ, anew=True)).right == "approver"


THROTTLES = [(429, ""), (400, error("invalid_grant", "AADSTS50196: a loop"))]


@pytest.mark.parametrize("answer", [(502, "<html>"), (400, error("server_error")), *THROTTLES], ids=str)
async def test_in_an_outage_the_last_answer_stands_for_a_while_and_the_session_is_kept(
    idp, token, clock, answer
):
    people, idp.faults["/token"] = coordinator(idp), answer
    for clock.ahead in (0, sessions.STANDS_SECONDS / 2):
        await identify(people, token, "admin", anew=True)
    clock.ahead = sessions.STANDS_SECONDS
    for each in (people, coordinator(idp)):
        for anew in (False, True):
            with pytest.raises(Unavailable, match="one of the gate's tokens"):
                await identify(each, token, *READ, anew=anew)
    idp.faults.clear()
    clock.ahead += sessions.REST_SECONDS
    await identify(people, token, "admin")


@pytest.mark.parametrize("answer", THROTTLES, ids=str)
async def test_a_provider_that_has_had_too_many_requests_gets_a_rest(idp, token, answer):
    people, idp.faults["/token"], idp.asked = coordinator(idp), answer, []
    for _ in range(5):
        await identify(people, token, "admin", anew=True)
    assert idp.asked.count("/token") == 1


async def test_a_write_waits_out_the_turn_of_a_dead_coordinator_and_then_asks(idp, token, monkeypatch):
    dead = coordinator(idp)
    await dead._renewals._take_turn(await dead.facts_in(token))
    monkeypatch.setattr(sessions, "WAIT_SECONDS", 1)
    monkeypatch.setattr(sessions, "TURN_SECONDS", 2)
    idp.refresh_token = "another"
    with pytest.raises((Unauthorized, Unavailable)):
        await identify(coordinator(idp), token, "admin", anew=True)


@pytest.mark.parametrize("userinfo", [(401, ""), (503, ""), (200, '{"sub": "7"}')], ids=str)
async def test_an_id_token_that_no_longer_names_groups_means_none(idp, userinfo):
    idp.refresh_token, idp.userinfo = "a refresh token", {"sub": "7"}
    token = (await sign_in(idp, coordinator(idp))).token
    idp.granted, idp.faults["/userinfo"] = id_token(idp, groups=None), userinfo
    with pytest.raises((Forbidden, Unauthorized)):
        await identify(coordinator(idp), token, *READ, anew=True)


@pytest.mark.parametrize("has_id_token", [False, True])
async def test_so_does_a_userinfo_that_no_longer_does(idp, has_id_token):
    idp.refresh_token, idp.userinfo = "a refresh token", {"sub": "7", "groups": ["ops"]}
    token = (await sign_in(idp, coordinator(idp), groups=None)).token
    idp.granted, idp.userinfo = idp.granted * has_id_token, {"sub": "7"}
    with pytest.raises(Forbidden):
        await identify(coordinator(idp), token, *READ, anew=True)


async def test_groups_that_no_refresh_names_last_as_long_as_their_id_token(idp, token, clock):
    idp.granted = ""
    await identify(coordinator(idp), token, "admin", anew=True)
    clock.ahead = 3600
    with pytest.raises(Unauthorized):
        await identify(coordinator(idp), token, "admin", anew=True)


@pytest.mark.parametrize("answer", [(200, "<html>Sign-in is prohibited"), (403, ""), (200, "{}")], ids=str)
async def test_a_userinfo_that_stops_serving_a_person_ends_the_sign_in(idp, answer):
    idp.refresh_token, idp.userinfo = "a refresh token", {"sub": "7"}
    token = (await sign_in(idp, coordinator(idp))).token
    idp.faults["/userinfo"] = answer
    with pytest.raises(Unauthorized):
        await identify(coordinator(idp), token, *READ, anew=True)


@pytest.mark.xfail(strict=True, raises=Unauthorized, reason="Dex keeps one refresh token for each person")
async def test_a_second_sign_in_leaves_the_first_though_it_replaces_the_refresh_token(idp, token):
    idp.refresh_token, idp.code_for_a_dead_token = "the only one now", "invalid_request"
    await sign_in(idp, coordinator(idp))
    await identify(coordinator(idp), token, *READ, anew=True)


async def test_the_store_does_not_show_a_refresh_token(idp, token):
    assert not any(b"a refresh token" in each.read_bytes() for each in idp.folder.glob("store.sqlite*"))
    facts = await coordinator(idp).facts_in(token)
    assert await idp.store.grant(facts["jti"], facts["exp"]) and "a refresh token" not in str(facts)


async def test_without_a_refresh_token_a_sign_in_lasts_only_as_long_as_the_id_token(idp):
    expires_at = int(time.time() + 600)
    assert (await sign_in(idp, coordinator(idp), exp=expires_at)).expires_at == expires_at
