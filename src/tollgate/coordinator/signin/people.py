"""Who a person is and what they may do, from the provider's ID token or from a session of the gate's own.

A session is a signed token, so every coordinator and gate takes it, even while the provider is down.
"""

import contextlib
import hmac
import re
import secrets
import time
from collections.abc import AsyncIterator, Iterator

import jwt

from tollgate.api.schemas import Session, SessionRequest, SignInRequest, SignInStart
from tollgate.base.config import Config, Oidc
from tollgate.base.errors import Unavailable
from tollgate.base.gates import DEFAULT_GATE, GATE_NAME, gate_path
from tollgate.coordinator.signin.provider import Claims, Grant, Outage, Provider
from tollgate.coordinator.signin.sessions import Renewals
from tollgate.core.model import caseless
from tollgate.runtime.tokens import Caller, Forbidden, Right, Tokens, Unauthorized
from tollgate.store.interface import Store

SESSION_ALGORITHM = "HS256"
# A session with no `era` is from an earlier release, and may have outlasted a restore.
SESSION_CLAIMS = ["exp", "sub", "era"]
_ADDRESS = {"email", "email_verified"}


class People:
    def __init__(self, config: Config, settings: Oidc, tokens: Tokens, store: Store) -> None:
        self._config, self._settings, self._tokens, self._store = config, settings, tokens, store
        self.provider = Provider(settings, config.security)
        self._renewals = Renewals(store, self.provider, self._groups_in)
        self._groups: dict[Right, tuple[str, ...]] = {
            "admin": settings.admins,
            "approver": settings.approvers,
            "viewer": settings.viewers,
        }

    async def begin(self, request: SignInRequest) -> SignInStart:
        began_at = f"port.{request.port}" if request.port else f"gate.{self._config.gate}"
        state = f"{secrets.token_urlsafe(16)}.{began_at}"
        verifier = secrets.token_urlsafe(48)
        url = await self.provider.sign_in_page(request.redirect_uri, state, verifier, offline=request.offline)
        return SignInStart(url=url, state=state, verifier=verifier)

    async def finish(self, request: SessionRequest) -> Session:
        era, groups = await self._store.begin_sign_ins(), self._settings.groups_claim
        with _refusals():
            claims, grant = await self.provider.redeem(request.code, request.redirect_uri, request.verifier)
        try:
            userinfo = await self.provider.userinfo(grant, claims["sub"])
        except Unavailable as error:
            # Some providers refuse their own access token there, and only the groups are needed.
            # An outage does not show that this one does, and the session would never ask there again.
            if isinstance(error, Outage) or groups not in claims:
                raise
            userinfo = {}
        expires_at = int(time.time() + 3600 * self._settings.session_hours)
        if not grant.refresh_token:
            # The provider can't be asked again, so it is believed only for as long as it vouches.
            expires_at = min(expires_at, int(claims["exp"]))
        facts = self._facts(_merged(claims, userinfo)) | {
            "exp": expires_at,
            "jti": secrets.token_urlsafe(8),
            "era": era,
            "id_token_exp": claims["exp"],
            # What has spoken of this person, and whether that named their groups.
            "sources": {"id_token": groups in claims}
            | ({"userinfo": groups in userinfo} if userinfo else {}),
        }
        person = self._person(facts)
        if grant.refresh_token:
            facts = await self._renewals.keep(facts, grant.refresh_token)
        return Session(
            token=jwt.encode(facts, self._key(self._tokens.own("cluster")), SESSION_ALGORITHM),
            name=person.name,
            right=person.right,
            expires_at=expires_at,
            api=list(self._config.cluster.coordinators.values()),
        )

    async def facts_in(self, token: str) -> Claims:
        """What a genuine token says. It needs no store."""
        with _refusals():
            if jwt.get_unverified_header(token).get("alg") == SESSION_ALGORITHM:
                return self._read_session(token)
            return self._facts(await self.provider.verify(token))

    async def identify(self, facts: Claims, *allowed: Right, anew: bool = False) -> Caller:
        """With `anew`, the provider is asked first, and otherwise only every few minutes."""
        if "key" in facts:
            facts = facts | {"groups": await self._renewals.groups(facts, anew=anew)}
        person = self._person(facts)
        if person.right not in allowed:
            raise Forbidden(
                f"this needs the {allowed[0]} right, and {person.name} has the {person.right} right"
            )
        return person

    def expiry_of(self, session: str) -> float:
        with _refusals():
            return float(self._read_session(session)["exp"])

    def _read_session(self, token: str) -> Claims:
        for secret in self._tokens.lines("cluster") or [self._tokens.own("cluster")]:
            with contextlib.suppress(jwt.InvalidSignatureError):
                return jwt.decode(token, self._key(secret), [SESSION_ALGORITHM], {"require": SESSION_CLAIMS})
        raise jwt.InvalidSignatureError("this gate did not sign it")

    def _key(self, secret: str) -> jwt.Key:
        """So a new provider or client ends every session."""
        purpose = f"session {self._settings.issuer} {self._settings.client_id}"
        return jwt.Key.from_secret(
            hmac.digest(secret.encode(), purpose.encode(), "sha256"), SESSION_ALGORITHM
        )

    async def _groups_in(self, refreshed: Grant, session: Claims) -> AsyncIterator[list[str] | None]:
        """What vouched for the person at the sign-in must do so again. Groups that it omits are gone."""
        subject, sources = session["sub"], session["sources"]
        with _refusals():
            claims = await self.provider.claims_in(refreshed, subject)
        if claims and sources["id_token"]:
            yield self._groups_of(claims)
        # Gitea renews the tokens of a locked account, and turns it away only here.
        is_needed = "userinfo" in sources or not claims
        userinfo = await self.provider.userinfo(refreshed, subject) if is_needed else {}
        if "userinfo" in sources and not userinfo:
            raise Unauthorized("the provider's userinfo no longer names that person")
        if claims or sources.get("userinfo") or self._settings.groups_claim in userinfo:
            yield self._groups_of(userinfo | claims)
        elif time.time() < session["id_token_exp"]:
            yield None
        else:
            raise Unauthorized("only an ID token that has expired names that person's groups")

    def _groups_of(self, claims: Claims) -> list[str]:
        try:
            return list(self._facts(claims)["groups"])
        except Forbidden:
            return []

    def _facts(self, claims: Claims) -> Claims:
        """What a session holds. Of a person's groups, which may be hundreds, it has those that count here."""
        told, left_out = claims.get(self._settings.groups_claim), claims.get("_claim_names")
        if told is None and isinstance(left_out, dict) and self._settings.groups_claim in left_out:
            raise Forbidden(
                "the provider left your groups out, since you are in too many:"
                " ask the gate's admin to have it send only the gate's groups, or roles"
            )
        own = told if isinstance(told, list) else [told]
        with_rights = {group for groups in self._groups.values() for group in groups if group in own}
        of_classes = set(map(caseless, self._config.class_approvers))
        in_classes = {each for each in own if isinstance(each, str) and caseless(each) in of_classes}
        return {
            "sub": claims["sub"],
            "names": _names(claims),
            "groups": sorted(with_rights | in_classes),
        }

    def _person(self, facts: Claims) -> Caller:
        if not (names := facts["names"]):
            raise Unauthorized("the provider's token names nobody")
        for right, groups in self._groups.items():
            if set(groups).intersection(facts["groups"]):
                return Caller(
                    names[0], right, frozenset(map(caseless, names)), groups=frozenset(facts["groups"])
                )
        raise Forbidden(
            f"{names[0]} is in none of the groups that may use this gate,"
            f" by the provider's claim `{self._settings.groups_claim}`: ask the gate's admin"
        )


def _merged(claims: Claims, userinfo: Claims) -> Claims:
    # Each source vouches only for the address that it gives.
    source = claims if claims.keys() >= _ADDRESS or "email" not in userinfo else userinfo
    return userinfo | claims | {name: source.get(name) for name in _ADDRESS}


def _names(claims: Claims) -> list[str]:
    """Those that nobody else can take. The first goes on record."""
    address, login, id = (
        name if isinstance(name, str) else ""
        for name in map(claims.get, ("email", "preferred_username", "sub"))
    )
    if address and claims.get("email_verified") in (True, "true"):
        return [address, *filter(None, [id])]
    # People may choose the rest, which only make the record readable.
    chosen = login or address or id
    return [f"{chosen} ({id})" if chosen != id else id, id] if id else []


def way_back(state: str) -> str:
    """The address of the command or the page that began a sign-in, from `SIGN_IN_PATH`."""
    place = re.fullmatch(rf"[\w-]+\.(?:port\.([0-9]{{4,5}})|gate\.({GATE_NAME}))", state)
    port, gate = place.groups() if place else (None, DEFAULT_GATE)
    return f"http://127.0.0.1:{port}/" if port else f".{gate_path(gate)}/#/signed-in"


@contextlib.contextmanager
def _refusals() -> Iterator[None]:
    try:
        yield
    except jwt.ExpiredSignatureError:
        raise Unauthorized("your sign-in has expired: sign in again") from None
    except jwt.PyJWTError as error:
        raise Unauthorized(f"that token is no sign-in to this gate ({error}): sign in again") from None
