"""What the store keeps of sessions, so that every coordinator can renew or end one."""

import asyncio
import hashlib
import time
from collections.abc import AsyncIterator, Callable

import msgspec
import structlog
from cryptography.fernet import Fernet
from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.coordinator.signin.provider import Claims, Grant, Outage, Provider, Throttled
from tollgate.runtime.tasks import SharedReads
from tollgate.runtime.tokens import Unauthorized
from tollgate.store.interface import SignIns, Store, StoreUnavailable

log = structlog.get_logger()

# A read goes by an answer of the provider that is at most this old. A write always asks.
FRESH_SECONDS = 300.0
# In an outage, its last answer stands until it is this old. From then on, only the gate's own tokens work.
STANDS_SECONDS = 900.0
# Once that is over, reads ask this often.
RETRY_SECONDS = 10.0
# A provider that has had too many requests is left alone this long.
REST_SECONDS = 60.0
# A request takes this much silence for an outage. An answer that comes later still counts for the next.
WAIT_SECONDS, ASK_SECONDS = 5.0, 10.0
# After this long, whoever was using the refresh token is taken to be dead.
TURN_SECONDS, POLL_SECONDS = 15.0, 0.1
ENDED = "the provider has ended your sign-in: sign in again"

# The groups that count here, by each part of the provider's answer as it comes. None leaves them as they are.
GroupsIn = Callable[[Grant, Claims], AsyncIterator[list[str] | None]]

LOOK_SECONDS = 5.0
# With no leader there is nothing to wait for, and `status` must say so soon.
LEADERLESS_LOOK_SECONDS = 1.0


def _age(time_of_day: float) -> float:
    """It may have come from another coordinator's clock."""
    return abs(time.time() - time_of_day)


class _SignIn(msgspec.Struct, frozen=True):
    refresh_token: str
    groups: list[str]
    asked_at: float
    answered_at: float
    throttled_at: float = 0.0
    in_use_since: float = 0.0

    @property
    def stands(self) -> bool:
        return _age(self.answered_at) < STANDS_SECONDS

    @property
    def is_fresh(self) -> bool:
        return _age(self.asked_at) < (FRESH_SECONDS if self.stands else RETRY_SECONDS)


class _Question(msgspec.Struct):
    """One that the provider has yet to answer in full."""

    since: float
    sign_in: _SignIn


class Renewals:
    """Asks the provider again about a person who is signed in, with the refresh token of that sign-in.

    A provider may take each refresh token only once. So the store has the latest, and says who is using it.
    Only the session has the key to that row.
    """

    def __init__(self, store: Store, provider: Provider, groups_in: GroupsIn) -> None:
        self._store, self._provider, self._groups_in = store, provider, groups_in
        # By session: the last that this process has seen.
        self._known: dict[str, _SignIn] = {}
        self._asks = SharedReads[_SignIn]()
        self._questions: dict[str, _Question] = {}

    async def keep(self, session: Claims, refresh_token: str) -> Claims:
        """Returns the session with its key."""
        session, now = session | {"key": Fernet.generate_key().decode()}, time.time()
        await self._swap(session, None, _SignIn(refresh_token, session["groups"], now, now))
        return session

    async def groups(self, session: Claims, *, anew: bool) -> list[str]:
        sign_in = self._known.get(session["jti"])
        if anew or not (sign_in and sign_in.is_fresh):
            self._known = {each: known for each, known in self._known.items() if known.is_fresh}
            _, sign_in = await self._read(session)
            if (anew or not sign_in.is_fresh) and _age(sign_in.throttled_at) > REST_SECONDS:
                sign_in = await self._renewed(session)
        if not sign_in.stands:
            raise Unavailable(
                "the sign-in provider does not answer, so the gate can't confirm your rights:"
                " try again later, or use one of the gate's tokens"
            )
        return sign_in.groups

    async def _renewed(self, session: Claims) -> _SignIn:
        """It goes by the last answer only if this very process has found the provider out of service."""
        renewal = asyncio.create_task(self._asks.fresh(session["jti"], lambda: self._renew(session)))
        try:
            while not (await asyncio.wait([renewal], timeout=POLL_SECONDS))[0]:
                question = self._questions.get(session["jti"])
                if question and time.monotonic() - question.since > WAIT_SECONDS:
                    return question.sign_in
            return renewal.result()
        finally:
            renewal.cancel()

    async def _renew(self, session: Claims) -> _SignIn:
        row, sign_in = await self._take_turn(session)
        question = self._questions[session["jti"]] = _Question(time.monotonic(), sign_in)
        try:
            await self._ask(session, question)
        except (Unavailable, Unauthorized) as refusal:
            log.info("the provider has ended a sign-in", name=session["names"][0], why=str(refusal))
            renewed = None
        else:
            renewed = replace(question.sign_in, asked_at=time.time(), in_use_since=0.0)
        finally:
            self._questions.pop(session["jti"], None)
        await self._swap(session, row, renewed)
        if not renewed:
            self._known.pop(session["jti"], None)
            raise Unauthorized(ENDED)
        self._known[session["jti"]] = renewed
        return renewed

    async def _ask(self, session: Claims, question: _Question) -> None:
        """Raises for any failure but an outage."""

        def note(**news: object) -> None:
            question.sign_in = replace(question.sign_in, **news)

        last_answer = question.sign_in.answered_at
        try:
            async with asyncio.timeout(ASK_SECONDS):
                grant = await self._provider.refresh(question.sign_in.refresh_token)
                note(refresh_token=grant.refresh_token or question.sign_in.refresh_token)
                async for groups in self._groups_in(grant, session):
                    note(
                        groups=question.sign_in.groups if groups is None else groups, answered_at=time.time()
                    )
        except (Outage, TimeoutError) as error:
            log.warning("a sign-in goes by the provider's last answer", error=str(error) or "it timed out")
            # If only its userinfo has a limit, each refresh is still worth asking for.
            if isinstance(error, Throttled) and question.sign_in.answered_at == last_answer:
                note(throttled_at=time.time())

    async def _take_turn(self, session: Claims) -> tuple[bytes, _SignIn]:
        deadline = time.monotonic() + TURN_SECONDS + WAIT_SECONDS
        while time.monotonic() < deadline:
            row, sign_in = await self._read(session)
            is_free = _age(sign_in.in_use_since) > TURN_SECONDS
            taken = replace(sign_in, in_use_since=time.time())
            if is_free and (own := await self._swap(session, row, taken)):
                return own, sign_in
            await asyncio.sleep(POLL_SECONDS)
        raise Unavailable("other requests keep the sign-in provider busy with your sign-in: try again")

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
        self._seen = SignIns(None, ())
        self._looks = SharedReads[SignIns]()

    async def add(self, token: str, expires_at: float) -> None:
        await self._store.sign_out(_id_of(token), expires_at)

    async def require_absent(self, token: str, era: str | None) -> None:
        """Raises `StoreUnavailable` unless the list can be read anew. Only an ID token has no `era`."""
        id = _id_of(token)
        seen = self._seen if id in self._seen.ended else await self._looks.fresh("", self._look)
        if id in seen.ended:
            raise Unauthorized("you have signed out: sign in again")
        if era is not None and era != seen.era:
            raise Unauthorized("a restore or a take-over has ended every sign-in: sign in again")

    async def _look(self) -> SignIns:
        try:
            async with asyncio.timeout(LOOK_SECONDS if self._has_leader() else LEADERLESS_LOOK_SECONDS):
                self._seen = await self._store.sign_ins()
        except TimeoutError:
            raise StoreUnavailable("the store does not answer") from None
        return self._seen


def _id_of(token: str) -> str:
    """Without the signature, which has several spellings."""
    return hashlib.sha256(token.rpartition(".")[0].encode()).hexdigest()[:24]
