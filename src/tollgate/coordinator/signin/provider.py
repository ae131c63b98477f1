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

from tollgate.api.schemas import PROVIDERS_ERROR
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
OFFLINE_SCOPE = "offline_access"
GOOGLE = "https://accounts.google.com"
# Entra ID limits how often a client may ask, and gives this code with `invalid_grant` in place of a 429.
ENTRA_THROTTLES = "AADSTS50196"

Claims = dict[str, Any]
T = TypeVar("T")


class Outage(Unavailable):
    """The provider can't be reached, or says that it can't serve now. Any other failure counts as a no."""


class Throttled(Outage):
    """It wants to be asked less often."""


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
    id_token: str | None = None
    refresh_token: str | None = None


class _Refusal(Struct):
    error: str = ""
    error_description: str | None = None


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

    async def sign_in_page(self, redirect_uri: str, state: str, verifier: str, *, offline: bool) -> str:
        told = await self.describe()
        usual = ("profile", "email", *sorted({"groups", OFFLINE_SCOPE}.intersection(told.scopes_supported)))
        scopes = [each for each in self._settings.scopes or usual if offline or each != OFFLINE_SCOPE]
        query = {
            "response_type": "code",
            "client_id": self._settings.client_id,
            "scope": " ".join(dict.fromkeys(["openid", *scopes])),
            "redirect_uri": redirect_uri,
            "state": state,
            "nonce": _challenge(verifier),
            "code_challenge": _challenge(verifier),
            "code_challenge_method": "S256",
        }
        # Google lacks that scope, and wants this for a refresh token. Others ignore what they don't know.
        if OFFLINE_SCOPE not in told.scopes_supported:
            query["access_type"] = "offline"
        # Without this, only a person's very first sign-in gets one.
        if told.issuer == GOOGLE:
            query["prompt"] = "consent"
        return str(URL(told.authorization_endpoint).update_query(query))

    async def redeem(self, code: str, redirect_uri: str, verifier: str) -> tuple[Claims, Grant]:
        form = {"grant_type": "authorization_code", "code": code}
        grant = await self._grant(form | {"redirect_uri": redirect_uri, "code_verifier": verifier})
        claims = await self.verify(grant.id_token or "", CLOCK_SLACK_SECONDS)
        # This ties the code to whoever began, even if the provider ignores the challenge.
        if claims.get("nonce") != _challenge(verifier):
            raise Unauthorized("that code belongs to another sign-in: begin again")
        return claims, grant

    async def refresh(self, refresh_token: str) -> Grant:
        return await self._grant({"grant_type": "refresh_token", "refresh_token": refresh_token})

    async def claims_in(self, refreshed: Grant, subject: str) -> Claims:
        """Empty if the refresh brought no ID token, which it need not."""
        if not refreshed.id_token:
            return {}
        claims = await self.verify(refreshed.id_token, CLOCK_SLACK_SECONDS)
        if claims["sub"] != subject:
            raise Unauthorized("the provider now names another person")
        return claims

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

    async def userinfo(self, grant: Grant, subject: str) -> Claims:
        """Empty if the provider has none about that person."""
        endpoint = (await self._described()).userinfo_endpoint
        more = await self._ask(endpoint, Claims, None, f"Bearer {grant.access_token}") if endpoint else {}
        return {} if more.get("sub") != subject else more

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
        trouble = f"the sign-in provider gives no usable answer at {url}"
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
        except (aiohttp.ClientError, OSError) as error:
            raise Outage(f"{trouble}: {str(error) or 'it timed out'}") from None
        except ValueError as error:
            raise Unavailable(f"{trouble}: {error}") from None
        status, refusal = response.status, _refusal_in(body)
        if status == 429 or ENTRA_THROTTLES in (refusal.error_description or ""):
            raise Throttled(f"{trouble}: it has had too many requests")
        is_failing = (
            status >= 500 or status == 408 or refusal.error in ("server_error", "temporarily_unavailable")
        )
        if is_failing and refusal.error != "invalid_grant":
            raise Outage(f"{trouble}: status {status}")
        if form and refusal.error:
            raise _in_words(refusal)
        if status != 200:
            raise Unavailable(f"{trouble}: status {status}")
        try:
            return msgspec.json.decode(body, type=kind)
        except ValueError as error:
            raise Unavailable(f"{trouble}: {error}") from None


def _challenge(verifier: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(verifier.encode()).digest()).decode().rstrip("=")


def _refusal_in(body: bytes) -> _Refusal:
    try:
        return msgspec.json.decode(body, type=_Refusal)
    except ValueError:
        return _Refusal()


def _in_words(refusal: _Refusal) -> Unauthorized:
    remedy = "begin again"
    if refusal.error in ("invalid_client", "unauthorized_client"):
        remedy = f"the gate's admin must check oidc.client_id, and the secret in the token file {SECRET_FILE}"
    why = refusal.error_description or refusal.error
    error = Unauthorized(f"the provider refused the sign-in ({why}): {remedy}")
    error.facts = {PROVIDERS_ERROR: refusal.error}
    return error
