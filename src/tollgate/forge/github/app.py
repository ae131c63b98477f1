"""The App's private key buys a token for one hour, which the API and git both take."""

import asyncio
import time
from functools import lru_cache
from pathlib import Path

import jwt
import msgspec
from gidgethub.apps import get_jwt

from tollgate.base.config import GitHub, Security
from tollgate.forge.github import wire
from tollgate.forge.github.client import Client
from tollgate.forge.interface import ForgeError, ForgeRefused
from tollgate.runtime.net import client_session

KEY_FILE = "github.pem"
# A token is replaced once this much of its life is over. New permissions come with the next one.
RENEW_AT = 0.5
# An API that hangs would otherwise delay every run of git.
RETRY_SECONDS = 60


@lru_cache(maxsize=1)
def _sign(app_id: int, key: str, _minute: int) -> str:
    """Once a minute, since checking an RSA key holds the leader's loop for about 50 ms."""
    return get_jwt(app_id=str(app_id), private_key=key, expiration=540)


class App:
    def __init__(self, settings: GitHub, security: Security) -> None:
        self._settings, self._security = settings, security
        self._lock = asyncio.Lock()
        self._grant: wire.Grant | None = None
        self._renew_at = self._expires_at = 0.0

    def proof(self) -> str:
        """Good for the App's own calls, for minutes. The key is read each time, as it may be rotated."""
        path = Path(self._security.tokens_dir, KEY_FILE)
        try:
            key = path.read_text(encoding="utf-8-sig")
            return _sign(self._settings.app_id, key, int(time.time() / 60))
        except OSError as error:
            raise ForgeError(f"{path}: {error.strerror}. Put the GitHub App's private key there") from None
        except (ValueError, TypeError, AttributeError, jwt.PyJWTError):
            raise ForgeError(f"{path} is not the private key that GitHub gives for an App") from None

    async def installation(self, client: Client) -> wire.Installation:
        repo = self._settings.repo
        try:
            with client.explaining("the App's sign-in"):
                found = await client.getitem(f"/repos/{repo}/installation", jwt=self.proof())
                return msgspec.convert(found, wire.Installation)
        except ForgeRefused as error:
            advice = {
                401: f"check `app_id`, the key in {KEY_FILE} and this machine's clock",
                404: f"install the App on {repo}",
            }.get(error.code)
            raise (ForgeError(f"{error}: {advice}") if advice else error) from None

    async def grant(self, client: Client) -> wire.Grant:
        async with self._lock:
            if not (self._grant and self._is_fresh()):
                path = f"/app/installations/{(await self.installation(client)).id}/access_tokens"
                with client.explaining("the App's sign-in"):
                    self._grant = msgspec.convert(
                        await client.post(path, data={}, jwt=self.proof()), wire.Grant
                    )
                life = self._grant.expires_at.timestamp() - client.limits.now
                self._renew_at, self._expires_at = time.time() + RENEW_AT * life, time.time() + life
            return self._grant

    def forget(self) -> None:
        self._renew_at = 0.0

    async def for_git(self) -> tuple[str, str]:
        """Git may work while the API does not, so a token that can't be renewed is used to its end."""
        if not (self._grant and self._is_fresh()):
            try:
                async with client_session() as session:
                    self._grant = await self.grant(Client(self._settings, self._security, session))
            except ForgeError:
                if not self._grant or time.time() >= self._expires_at:
                    raise
                self._renew_at = min(time.time() + RETRY_SECONDS, self._expires_at)
        return "x-access-token", self._grant.token

    def _is_fresh(self) -> bool:
        return time.time() < self._renew_at
