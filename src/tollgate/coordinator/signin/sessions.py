"""What the store keeps of sessions, so that every coordinator can renew or end one."""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import Awaitable, Callable, Collection

import msgspec
import structlog
from cryptography.fernet import Fernet
from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.coordinator.signin.provider import Claims, Grant, Provider
from tollgate.runtime.tasks import SharedReads
from tollgate.runtime.tokens import Unauthorized
from tollgate.store.interface import Store, StoreUnavailable

log = structlog.get_logger()

# A read goes by an answer of the provider that is at most this old. A write always asks.
FRESH_SECONDS = 300.0
# Then the request goes by the last answer: an outage of the provider must not lock out an admin.
WAIT_SECONDS = 5.0
# After this long, whoever was using the refresh token is taken to be dead.
TURN_SECONDS, POLL_SECONDS = 60.0, 0.1
ENDED = "the provider has ended your sign-in: sign in again"

# The groups that count here, from the provider's new grant and the session. None if it does not tell.
GroupsIn = Callable[[Grant, Claims], Awaitable[list[str] | None]]

LOOK_SECONDS = 5.0
# With no leader there is nothing to wait for, and `status` must say so soon.
LEADERLESS_LOOK_SECONDS = 1.0


class _SignIn(msgspec.Struct, frozen=True):
    refresh_token: str
    groups: list[str]
    asked_at: float
    in_use_since: float = 0.0

    @property
    def is_fresh(self) -> bool:
        return abs(time.time() - self.asked_at) < FRESH_SECONDS


class Renewals:
    """Asks the provider again about a person who is signed in, with the refresh token of that sign-in.

    A provider may take each refresh token only once. So the store has the latest, and says who is using it.
    Only the session has the key to that row.
    """

    def __init__(self, store: Store, provider: Provider, groups_in: GroupsIn) -> None:
        self._store, self._provider, self._groups_in = store, provider, groups_in
        # By session: the last that this process has seen.
        self._known: dict[str, _SignIn] = {}
        self._asks = SharedReads[None]()

    async def keep(self, session: Claims, refresh_token: str) -> Claims:
        """Returns the session with its key."""
        session = session | {"key": Fernet.generate_key().decode()}
        await self._swap(session, None, _SignIn(refresh_token, session["groups"], time.time()))
        return session

    async def groups(self, session: Claims, *, anew: bool) -> list[str]:
        id = session["jti"]
        if not anew and id in self._known and self._known[id].is_fresh:
            return self._known[id].groups
        self._known = {each: known for each, known in self._known.items() if known.is_fresh}
        _, sign_in = await self._read(session)
        if anew or not sign_in.is_fresh:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WAIT_SECONDS):
                    await self._asks.fresh(id, lambda: self._renew(session))
        return self._known.get(id, sign_in).groups

    async def _renew(self, session: Claims) -> None:
        if not (turn := await self._take_turn(session)):
            return
        row, sign_in = turn
        try:
            grant = await self._provider.refresh(sign_in.refresh_token)
            sign_in = replace(sign_in, refresh_token=grant.refresh_token or sign_in.refresh_token)
            if (groups := await self._groups_in(grant, session)) is not None:
                sign_in = replace(sign_in, groups=groups)
        except Unavailable as error:
            log.warning("a sign-in goes by the provider's last answer", error=str(error))
        except Unauthorized as refusal:
            log.info("the provider has ended a sign-in", name=session["names"][0], why=str(refusal))
            self._known.pop(session["jti"], None)
            await self._swap(session, row, None)
            raise Unauthorized(ENDED) from None
        self._known[session["jti"]] = sign_in = replace(sign_in, asked_at=time.time(), in_use_since=0.0)
        await self._swap(session, row, sign_in)

    async def _take_turn(self, session: Claims) -> tuple[bytes, _SignIn] | None:
        deadline = time.monotonic() + WAIT_SECONDS
        while time.monotonic() < deadline:
            row, sign_in = await self._read(session)
            is_free = abs(time.time() - sign_in.in_use_since) > TURN_SECONDS
            taken = replace(sign_in, in_use_since=time.time())
            if is_free and (own := await self._swap(session, row, taken)):
                return own, sign_in
            await asyncio.sleep(POLL_SECONDS)
        return None

    async def _read(self, session: Claims) -> tuple[bytes, _SignIn]:
        if not (row := await self._store.grant(session["jti"], session["exp"])):
            self._known.pop(session["jti"], None)
            raise Unauthorized(ENDED)
        sign_in = msgspec.json.decode(Fernet(session["key"]).decrypt(row), type=_SignIn)
        self._known[session["jti"]] = sign_in
        return row, sign_in

    async def _swap(self, session: Claims, old: bytes | None, new: _SignIn | None) -> bytes | None:
        """Returns the row that it wrote, if any."""
        row = Fernet(session["key"]).encrypt(msgspec.json.encode(new)) if new else None
        return row if await self._store.swap_grant(session["jti"], session["exp"], old, row) else None


class SignOuts:
    """The sessions that were ended before their time. The store lists them for every coordinator and gate."""

    def __init__(self, store: Store, has_leader: Callable[[], bool] = lambda: True) -> None:
        self._store, self._has_leader = store, has_leader
        self._ended: Collection[str] = ()
        self._looks = SharedReads[Collection[str]]()

    async def add(self, token: str, expires_at: float) -> None:
        await self._store.sign_out(_id_of(token), expires_at)

    async def require_absent(self, token: str) -> None:
        """Raises `StoreUnavailable` unless the list can be read anew."""
        if (id := _id_of(token)) in self._ended or id in await self._looks.fresh("", self._look):
            raise Unauthorized("you have signed out: sign in again")

    async def _look(self) -> Collection[str]:
        try:
            async with asyncio.timeout(LOOK_SECONDS if self._has_leader() else LEADERLESS_LOOK_SECONDS):
                self._ended = await self._store.signed_out()
        except TimeoutError:
            raise StoreUnavailable("the store does not answer") from None
        return self._ended


def _id_of(token: str) -> str:
    """Without the signature, which has several spellings."""
    return hashlib.sha256(token.rpartition(".")[0].encode()).hexdigest()[:24]
