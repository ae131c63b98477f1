"""Which tokens pass for a person. The provider here is a few handlers, so that tests hold its key."""

import asyncio
import time
from types import SimpleNamespace

import jwt
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace
from yarl import URL

from tollgate.api.schemas import SessionRequest, SignInRequest
from tollgate.base.config import ChangeClass, Config, Job, Oidc, Repo, Security
from tollgate.base.errors import Unavailable
from tollgate.coordinator.http.routes import READ
from tollgate.coordinator.signin import provider
from tollgate.coordinator.signin.people import People
from tollgate.runtime.tokens import Forbidden, Tokens, Unauthorized, create_tokens
from tollgate.store.fenced import FencedStore
from tollgate.store.sqlite import SqliteBackend


def new_key():
    return ec.generate_private_key(ec.SECP256R1())


@pytest.fixture
async def idp(tmp_path, monkeypatch):
    async def answer(request):
        endpoints = {
            f"{name}_endpoint": f"{idp.url}/{name}" for name in ("authorization", "token", "userinfo")
        }
        answers = {
            "/.well-known/openid-configuration": {
                "issuer": idp.url,
                "jwks_uri": f"{idp.url}/keys",
                "scopes_supported": idp.scopes,
                **endpoints,
            },
            "/keys": {"keys": [jwt.algorithms.ECAlgorithm.to_jwk(idp.key.public_key(), as_dict=True)]},
            "/token": {"id_token": idp.granted, "access_token": "opaque"},
            "/userinfo": idp.userinfo,
        }
        idp.asked.append(request.path)
        if request.path == "/authorization":
            back = URL(request.query["redirect_uri"]).with_query(state=request.query["state"])
            raise web.HTTPFound(back.update_query(idp.consent(request.query)))
        if fault := idp.faults.get(request.path):
            return web.Response(status=fault[0], text=fault[1])
        if request.path == "/token":
            form = await request.post()
            idp.named_client = ("Authorization" in request.headers, "client_id" in form)
            if form["grant_type"] == "refresh_token":
                await idp.may_answer.wait()
                if form["refresh_token"] != idp.refresh_token:
                    return web.json_response({"error": idp.code_for_a_dead_token}, status=400)
                # Each is good only once.
                idp.refresh_token += "+"
            answers["/token"]["refresh_token"] = idp.refresh_token
        found = answers[request.path]
        return web.Response(status=401) if found is None else web.json_response(found)

    monkeypatch.setattr(provider, "LEAST_REFRESH_SECONDS", 0)
    create_tokens(tmp_path)
    (app := web.Application()).router.add_route("*", "/{any:.*}", answer)
    store = FencedStore(SqliteBackend(tmp_path / "store.sqlite"), 1)
    async with TestServer(app) as server:
        idp = SimpleNamespace(url=str(server.make_url("")), server=server, folder=tmp_path, store=store)
        idp.key, idp.granted, idp.userinfo, idp.refresh_token = new_key(), "", {}, ""
        # By path: the status and the body that it answers with instead.
        idp.faults, idp.asked, idp.scopes = {}, [], []
        idp.code_for_a_dead_token = "invalid_grant"
        idp.may_answer = asyncio.Event()
        idp.may_answer.set()
        yield idp
    await store.close()


def config_for(idp, classes=(), **settings):
    oidc = replace(Oidc(issuer=idp.url, client_id="gate", approvers=("devs",), admins=("ops",)), **settings)
    security = Security(tokens_dir=str(idp.folder))
    return Config(
        repo=Repo(url="origin"), jobs=(Job(command="true"),), security=security, oidc=oidc, classes=classes
    )


def coordinator(idp, classes=(), **settings):
    config = config_for(idp, classes, **settings)
    return People(config, config.oidc, Tokens(idp.folder), idp.store)


async def identify(people, token, *allowed, anew=False):
    return await people.identify(await people.facts_in(token), *allowed, anew=anew)


def id_token(idp, key=None, algorithm="ES256", **claims):
    usual = {"iss": idp.url, "aud": "gate", "sub": "7", "exp": time.time() + 3600}
    claims = usual | {"email": "Ann@example.com", "email_verified": True, "groups": ["devs"]} | claims
    given = {name: value for name, value in claims.items() if value is not None}
    return jwt.encode(
        given, None if algorithm == "none" else jwt.Key.load(key or idp.key, algorithm), algorithm
    )


async def sign_in(idp, people, **claims):
    start = await people.begin(SignInRequest(redirect_uri="back"))
    idp.granted = id_token(idp, **{"nonce": URL(start.url).query["nonce"]} | claims)
    return await people.finish(SessionRequest(code="code", redirect_uri="back", verifier=start.verifier))


@pytest.mark.parametrize(
    "fault",
    [
        {"exp": 1},
        {"exp": None},
        {"nbf": 2**40},
        {"sub": None},
        {"iss": "https://elsewhere.example.com"},
        {"aud": "another client"},
        {"aud": None},
        {"aud": ["gate", "other"], "azp": "other"},
        {"key": new_key()},
        {"algorithm": "none"},
        {"key": "a guess at the key of the gate's sessions", "algorithm": "HS256"},
    ],
    ids=" ".join,
)
async def test_expired_foreign_and_unsigned_tokens_are_refused(idp, fault):
    people = coordinator(idp)
    assert (await identify(people, id_token(idp), *READ))[:2] == ("Ann@example.com", "approver")
    with pytest.raises(Unauthorized):
        await identify(people, id_token(idp, **fault), *READ)


@pytest.mark.parametrize("groups", [None, [], "devops", ["Ops"], {"ops": False}, [["ops"]]], ids=str)
async def test_only_the_very_name_of_a_group_gives_a_right(idp, groups):
    people = coordinator(idp)
    assert (await identify(people, id_token(idp, groups="ops"), *READ)).right == "admin"
    with pytest.raises(Forbidden, match="none of the groups"):
        await identify(people, id_token(idp, groups=groups), *READ)


@pytest.mark.parametrize("verified", [False, "false", None])
async def test_nobody_is_known_by_an_unverified_address_or_a_display_name(idp, verified):
    token = id_token(idp, email_verified=verified, name="Bob", preferred_username="Ann")
    caller = await identify(coordinator(idp), token, *READ)
    assert (caller.name, caller.right, caller.known_as) == ("Ann (7)", "approver", {"ann (7)", "7"})


async def test_nor_by_a_username(idp):
    token = id_token(idp, preferred_username="bob@example.com")
    assert (await identify(coordinator(idp), token, *READ)).known_as == {"ann@example.com", "7"}


async def test_the_userinfo_vouches_only_for_its_own_address(idp):
    idp.userinfo = {"sub": "7", "email": "bob@example.com", "email_verified": True}
    assert (await sign_in(idp, coordinator(idp), email_verified=None)).name == "bob@example.com"


async def test_a_session_that_may_hold_a_chosen_name_has_ended(idp):
    people, facts = coordinator(idp), {"names": ["ann"], "groups": ["devs"], "exp": time.time() + 3600}
    token = jwt.encode(facts, people._key(Tokens(idp.folder).own("cluster")), "HS256")
    with pytest.raises(Unauthorized, match="sign in again"):
        await identify(people, token, *READ)


async def test_a_new_key_counts_at_once_and_known_keys_outlast_the_provider(idp):
    people, old = coordinator(idp), id_token(idp)
    await identify(people, old, *READ)
    idp.key = new_key()
    await identify(people, id_token(idp), *READ)
    with pytest.raises(Unauthorized):
        await identify(people, old, *READ)
    await idp.server.close()
    await identify(people, id_token(idp), *READ)
    with pytest.raises(Unavailable, match="sign-in provider"):
        await identify(coordinator(idp), id_token(idp), *READ)


async def test_a_session_serves_any_coordinator_with_the_rights_that_its_groups_have_now(idp):
    token = (await sign_in(idp, coordinator(idp), groups=["devs", "ops"])).token
    await idp.server.close()
    assert (await identify(coordinator(idp), token, *READ)).right == "admin"
    with pytest.raises(Forbidden, match="needs the admin right"):
        await identify(coordinator(idp, admins=()), token, "admin")
    with pytest.raises(Unauthorized):
        await identify(coordinator(idp, client_id="new"), token, *READ)
    (cluster := idp.folder / "cluster").write_text(f"new\n{cluster.read_text()}")
    await identify(coordinator(idp), token, *READ)
    cluster.write_text("new\n")
    with pytest.raises(Unauthorized):
        await identify(coordinator(idp), token, *READ)


async def test_a_session_expires(idp):
    people = coordinator(idp, session_hours=1e-12)
    with pytest.raises(Unauthorized, match="expired"):
        await identify(people, (await sign_in(idp, people)).token, *READ)


async def test_a_code_from_another_sign_in_is_refused(idp):
    with pytest.raises(Unauthorized, match="another sign-in"):
        await sign_in(idp, coordinator(idp), nonce="another")


async def test_groups_may_come_from_the_userinfo_of_the_same_person(idp):
    idp.userinfo = {"sub": "7", "groups": ["ops"]}
    assert (await sign_in(idp, coordinator(idp), groups=None)).right == "admin"
    idp.userinfo["sub"] = "8"
    with pytest.raises(Forbidden):
        await sign_in(idp, coordinator(idp), groups=None)


async def test_a_provider_without_tls_must_be_on_this_machine(idp):
    with pytest.raises(ValueError, match="use https"):
        coordinator(idp, issuer="http://localhost.example.com")


@pytest.mark.parametrize("has_secret", [False, True])
async def test_the_client_is_named_once(idp, has_secret):
    (idp.folder / provider.SECRET_FILE).write_text("secret\n" * has_secret)
    await sign_in(idp, coordinator(idp))
    assert idp.named_client == (has_secret, not has_secret)


async def test_a_userinfo_that_refuses_stops_only_a_sign_in_that_lacks_its_groups(idp):
    idp.userinfo = None
    assert (await sign_in(idp, coordinator(idp), email=None)).right == "approver"
    with pytest.raises(Unavailable, match="status 401"):
        await sign_in(idp, coordinator(idp), groups=None)


@pytest.mark.parametrize("status", [429, 502])
async def test_a_userinfo_that_is_down_stops_any_sign_in(idp, status):
    idp.faults["/userinfo"] = (status, "")
    with pytest.raises(Unavailable, match="userinfo"):
        await sign_in(idp, coordinator(idp))


@pytest.mark.parametrize("is_google", [False, True])
async def test_a_provider_without_the_scope_for_a_refresh_token_is_asked_in_googles_way(
    idp, monkeypatch, is_google
):
    if is_google:
        monkeypatch.setattr(provider, "GOOGLE", idp.url)
    else:
        idp.scopes = ["offline_access"]
    asked = URL((await coordinator(idp).begin(SignInRequest(redirect_uri="back"))).url).query
    ways = ("offline_access" in asked["scope"], asked.get("access_type"), asked.get("prompt"))
    assert ways == ((False, "offline", "consent") if is_google else (True, None, None))


async def test_a_person_in_too_many_groups_is_told_so(idp):
    token = id_token(idp, groups=None, _claim_names={"groups": "src1"})
    with pytest.raises(Forbidden, match="too many"):
        await identify(coordinator(idp), token, *READ)


async def test_a_malformed_list_of_left_out_claims_is_a_plain_refusal(idp):
    with pytest.raises(Forbidden, match="none of the groups"):
        await identify(coordinator(idp), id_token(idp, groups=None, _claim_names=5), *READ)


async def test_an_address_with_a_lookalike_letter_is_not_anothers(idp):
    token = id_token(idp, email="\N{KELVIN SIGN}im@example.com")
    assert "kim@example.com" not in (await identify(coordinator(idp), token, *READ)).known_as


async def test_a_session_keeps_the_groups_that_a_class_names_and_they_give_no_right(idp):
    people = coordinator(idp, (ChangeClass(name="agents", max_queued=1, approvers=("bots",)),))
    session = await sign_in(idp, people, groups=["devs", "Bots", "chess"])
    assert (await identify(people, session.token, "approver")).groups == {"devs", "Bots"}
    with pytest.raises(Forbidden):
        await sign_in(idp, people, groups=["bots"])
