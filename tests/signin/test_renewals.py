"""The provider is asked again about a person who has signed in."""

import asyncio
import time

import pytest

from tests.signin.test_tokens import coordinator, id_token, identify, idp, sign_in  # noqa: F401
from tollgate.coordinator.http.routes import READ
from tollgate.coordinator.signin import sessions
from tollgate.runtime.tokens import Forbidden, Unauthorized

# ruff: noqa: F811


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


async def test_the_store_does_not_show_a_refresh_token(idp, token):
    assert not any(b"a refresh token" in each.read_bytes() for each in idp.folder.glob("store.sqlite*"))
    facts = await coordinator(idp).facts_in(token)
    assert await idp.store.grant(facts["jti"], facts["exp"]) and "a refresh token" not in str(facts)


async def test_without_a_refresh_token_a_sign_in_lasts_only_as_long_as_the_id_token(idp):
    expires_at = int(time.time() + 600)
    assert (await sign_in(idp, coordinator(idp), exp=expires_at)).expires_at == expires_at
