"""Talks to the OpenID Connect provider, and verifies its ID tokens."""

import asyncio
import base64
import contextlib
import hashlib
import math
import ssl
import time
from functools import cached_property
from typing import Any, NoReturn, TypeVar
from urllib.parse import quote_plus

import aiohttp
import jwt
import msgspec
import structlog
from jwt.types import Options
from msgspec import Struct
from yarl import URL

from tollgate.base.config import Oidc, Security
from tollgate.base.errors import Unavailable
from tollgate.forge.connection import forge_context
from tollgate.runtime.net import proxy_for
from tollgate.runtime.tasks import shared_task
from tollgate.runtime.tokens import Tokens, Unauthorized

log = structlog.get_logger()

SECRET_FILE = "oidc-secret"
ANSWER_SECONDS = 10.0
# Between two reads of its keys: usually, and at least, however many tokens name an unknown one.
REFRESH_SECONDS, LEAST_REFRESH_SECONDS = 60.0, 1.0
# For a token that the provider has just handed over, by a clock of its own.
CLOCK_SLACK_SECONDS = 300
ALGORITHMS = [*(f"{kind}{bits}" for kind in ("RS", "PS", "ES") for bits in (256, 384, 512)), "EdDSA"]
_CHECKS: Options = {
    "require": ["exp", "sub"],
    "verify_exp": True,
    "verify_iss": True,
    "verify_aud": True,
    "verify_iat": False,
}
_ADDRESS = {"email", "email_verified"}

Claims = dict[str, Any]
T = TypeVar("T")


class _Description(Struct):
    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str
    userinfo_endpoint: str | None = None
    scopes_supported: list[str] = []
    token_endpoint_auth_methods_supported: list[str] = []


class Grant(Struct):
    access_token: str
    id_token: str = ""
    refresh_token: str = ""


class _Refusal(Struct):
    error: str
    error_description: str = ""


class Provider:
    def __init__(self, settings: Oidc, security: Security) -> None:
        self._settings, self._security = settings, security
        self._tokens = Tokens(security.tokens_dir)
        self._keys: list[jwt.PyJWK] = []
        self._told: _Description | None = None
        self._reading: asyncio.Task[_Description] | None = None
        self._read_at = -math.inf

    @cached_property
    def _tls(self) -> ssl.SSLContext:
        return forge_context(self._security)

    async def run(self) -> NoReturn:
        """Keeps the keys at hand for an outage, and drops those that were revoked."""
        while True:
            try:
                await self.describe()
            except Unavailable as error:
                log.warning("nobody can sign in", error=str(error))
            await asyncio.sleep(REFRESH_SECONDS)

    async def describe(self) -> _Description:
        """Reads its keys too. Callers share one read."""
        if self._reading is None or self._reading.done():
            self._reading = shared_task(self._read())
        return await asyncio.shield(self._reading)

    async def _read(self) -> _Description:
        await asyncio.sleep(max(0, self._read_at + LEAST_REFRESH_SECONDS - time.monotonic()))
        self._read_at, issuer = time.monotonic(), self._settings.issuer
        told = await self._ask(f"{issuer.rstrip('/')}/.well-known/openid-configuration", _Description)
        if told.issuer not in self._issuers:
            raise Unavailable(f"the sign-in provider calls itself {told.issuer}: put that in oidc.issuer")
        try:
            keys = jwt.PyJWKSet.from_dict(await self._ask(told.jwks_uri, Claims)).keys
        except jwt.PyJWTError as error:
            raise Unavailable(f"can't use the sign-in provider's keys: {error}") from None
        self._keys = [key for key in keys if key.algorithm_name in ALGORITHMS and key.public_key_use != "enc"]
        self._told = told
        return told

    async def _described(self) -> _Description:
        return self._told or await self.describe()

    @property
    def _issuers(self) -> list[str]:
        return [plain := self._settings.issuer.rstrip("/"), f"{plain}/"]

    async def sign_in_page(self, redirect_uri: str, state: str, verifier: str) -> str:
        told = await self.describe()
        usual = (
            "profile",
            "email",
            *sorted({"groups", "offline_access"}.intersection(told.scopes_supported)),
        )
        query = {
            "response_type": "code",
            "client_id": self._settings.client_id,
            "scope": " ".join(dict.fromkeys(["openid", *(self._settings.scopes or usual)])),
            "redirect_uri": redirect_uri,
            "state": state,
            "nonce": _challenge(verifier),
            "code_challenge": _challenge(verifier),
            "code_challenge_method": "S256",
        }
        return str(URL(told.authorization_endpoint).update_query(query))

    async def redeem(self, code: str, redirect_uri: str, verifier: str) -> tuple[Claims, str]:
        """With the refresh token, if the provider gives one."""
        form = {"grant_type": "authorization_code", "code": code}
        grant = await self._grant(form | {"redirect_uri": redirect_uri, "code_verifier": verifier})
        claims = await self.verify(grant.id_token, CLOCK_SLACK_SECONDS)
        # This ties the code to whoever began, even if the provider ignores the challenge.
        if claims.get("nonce") != _challenge(verifier):
            raise Unauthorized("that code belongs to another sign-in: begin again")
        return await self._with_userinfo(claims, grant), grant.refresh_token

    async def refresh(self, refresh_token: str) -> Grant:
        """Raises `Unauthorized` if the provider no longer stands by that sign-in."""
        return await self._grant({"grant_type": "refresh_token", "refresh_token": refresh_token})

    async def claims_in(self, refreshed: Grant, subject: str) -> Claims:
        """A refresh need not bring an ID token."""
        token = refreshed.id_token
        claims = await self.verify(token, CLOCK_SLACK_SECONDS) if token else {"sub": subject}
        if claims["sub"] != subject:
            raise Unauthorized("the provider now names another person")
        return await self._with_userinfo(claims, refreshed)

    async def _grant(self, form: dict[str, str]) -> Grant:
        told, client = await self._described(), self._settings.client_id
        form = form | {"client_id": client}
        secret, login = next(iter(self._tokens.text(SECRET_FILE).split()), None), None
        methods = told.token_endpoint_auth_methods_supported or ["client_secret_basic"]
        if secret and "client_secret_basic" in methods:
            login = aiohttp.encode_basic_auth(quote_plus(client), quote_plus(secret))
            # Some providers take it for a second login. See RFC 6749, section 4.1.3.
            del form["client_id"]
        elif secret:
            form["client_secret"] = secret
        return await self._ask(told.token_endpoint, Grant, form, login)

    async def _with_userinfo(self, claims: Claims, grant: Grant) -> Claims:
        endpoint = (await self._described()).userinfo_endpoint
        if not endpoint or {self._settings.groups_claim, *_ADDRESS} <= claims.keys():
            return claims
        try:
            more = await self._ask(endpoint, Claims, None, f"Bearer {grant.access_token}")
        except Unavailable:
            # Some providers refuse their own access token there, and only the groups are needed.
            if self._settings.groups_claim in claims:
                return claims
            raise
        if more.get("sub") != claims["sub"]:
            return claims
        # Each source vouches only for the address that it gives.
        source = claims if claims.keys() >= _ADDRESS or "email" not in more else more
        return more | claims | {name: source.get(name) for name in _ADDRESS}

    async def verify(self, token: str, slack_seconds: float = 0) -> Claims:
        """Raises `jwt.PyJWTError` unless it is a live ID token that the provider made for this gate."""
        client = self._settings.client_id

        def decode(key: jwt.PyJWK | None) -> Claims:
            checks: Options = {**_CHECKS, "verify_signature": key is not None}
            return jwt.decode(
                token,
                key or "",
                ALGORITHMS,
                checks,
                audience=client,
                issuer=self._issuers,
                leeway=slack_seconds,
            )

        def signed() -> Claims | None:
            for key in self._keys:
                with contextlib.suppress(jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
                    return decode(key)
            return None

        # What can be refused unverified does not trouble the provider.
        if decode(None).get("azp", client) != client:
            raise jwt.InvalidAudienceError("it was made for another client")
        if jwt.get_unverified_header(token).get("alg") not in ALGORITHMS:
            raise jwt.InvalidAlgorithmError("it has no signature of a kind that the gate takes")
        if not (claims := signed()):
            await self.describe()
        if not (claims := claims or signed()):
            raise jwt.InvalidSignatureError("the provider did not sign it")
        return claims

    async def _ask(
        self, url: str, kind: type[T], form: dict[str, str] | None = None, authorization: str | None = None
    ) -> T:
        try:
            async with (
                asyncio.timeout(ANSWER_SECONDS),
                aiohttp.request(
                    "POST" if form else "GET",
                    url,
                    data=form,
                    headers={"Authorization": authorization} if authorization else {},
                    ssl=self._tls,
                    proxy=proxy_for(URL(url)),
                    allow_redirects=False,
                ) as response,
            ):
                body = await response.read()
            if form and response.status in (400, 401):
                raise Unauthorized(_in_words(msgspec.json.decode(body, type=_Refusal)))
            if response.status == 200:
                return msgspec.json.decode(body, type=kind)
            why = f"status {response.status}"
        except (aiohttp.ClientError, OSError, ValueError) as error:
            why = str(error) or "it timed out"
        raise Unavailable(f"the sign-in provider gives no usable answer at {url}: {why}")


def _challenge(verifier: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(verifier.encode()).digest()).decode().rstrip("=")


def _in_words(refusal: _Refusal) -> str:
    remedy = "begin again"
    if refusal.error in ("invalid_client", "unauthorized_client"):
        remedy = f"the gate's admin must check oidc.client_id, and the secret in the token file {SECRET_FILE}"
    return f"the provider refused the sign-in ({refusal.error_description or refusal.error}): {remedy}"
