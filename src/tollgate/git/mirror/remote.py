"""The git commands that talk to the origin, with the settings that the gate relies on.

Pushes are spaced out for a host that allows only so many a minute.
"""

import asyncio
import contextlib
import math
import re
import shlex
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from pathlib import Path

from tollgate.base.config import Repo
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.git.command import GitFailed, environment, git
from tollgate.git.mirror.maintenance import Maintenance
from tollgate.runtime.git_auth import sign_in

# The host's clock and another leader's differ from ours, and the host must still never count one too many.
MARGIN = 1.03
LEASE_POLL_SECONDS = 0.1

_confirm_loan: ContextVar[Callable[[], Awaitable[None]]] = ContextVar("confirm_loan")

# Gives the user and the password for the next command, such as a token that lasts an hour.
Credentials = Callable[[], Awaitable[tuple[str, str]]]

# A host may run hooks for each ref of a push, in silence. Gitea takes about 0.2 s.
SECONDS_A_REF = 0.5
# This is long enough for a commit that has been fetched to be pinned.
NEGOTIATING_SECONDS = 120.0
# The name is not "origin", since a URL under that name in the account's own configuration would come before
# ours.
_NAME = "tollgate-origin"

# A ref that a power loss leaves empty would cost a new copy of the whole origin.
DURABLE_REFS = {"core.fsync": "reference"}
_SETTINGS = {
    **DURABLE_REFS,
    # One pack a fetch, which appears whole or not at all. So a commit that is here has all its files.
    "fetch.unpackLimit": "1",
    "transfer.unpackLimit": "1",
    "advice.fetchShowForcedUpdates": "false",
    "fetch.recurseSubmodules": "no",
    "push.recurseSubmodules": "no",
    "push.followTags": "false",
    "push.gpgSign": "false",
    "protocol.version": "2",
    # Without this, a push ends by looking for a short id for each of the origin's refs.
    "core.abbrev": "no",
}
# A landing is mostly versions of a few trees, whose best delta is the next version.
PACKING = {"pack.threads": "1", "pack.window": "3", "pack.compression": "1"}
# With an origin on this machine, the receiving git is a child of ours. Killed with us, it would leave its
# locks on the origin, or half of an atomic push.
_DETACH = "import os, sys; os.setsid(); os.execvp('git', ['git', 'receive-pack', *sys.argv[1:]])"
_DETACHED_RECEIVER = "exec 2>/dev/null " + shlex.join([sys.executable, "-IS", "-c", _DETACH])
# Git quotes URLs and the names of refs, which may hold any word.
_QUOTED = re.compile(r"'[^']*'")
_LOCAL_TROUBLE = re.compile(
    r"(^|; )(fatal|error): [^;]*(corrupt|bad object|inflate|is empty|unable to read|unable to unpack|packfile"
    r"|non-monotonic|Could not read [0-9a-f]{40}"
    r"|index file|invalid object|broken|does not point to a valid|did not send all necessary|not a git rep)"
)


class PushRateLimit:
    """Spaces pushes out.

    Turns are given in order of asking, so neither pins nor landings starve the other.
    """

    def __init__(self, pushes_per_minute: float | None) -> None:
        self.gap_seconds = MARGIN * 60 / pushes_per_minute if pushes_per_minute else 0.0
        self._line = asyncio.Lock()
        self._holder: object = None
        self._free_at = 0.0
        self._leads_until = math.inf
        self._began_at = self._push_seconds = 0.0

    @property
    def turn_seconds(self) -> float:
        """The time from one push to the next, if they take as long as the last.

        One that hung counts as one gap.
        """
        return self.gap_seconds + min(self._push_seconds, self.gap_seconds)

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Waits until a push is allowed, and keeps it for this task, which can then fill it."""
        if not self.gap_seconds or self._holder is asyncio.current_task():
            yield
            return
        async with self._line:
            await self.until_free()
            self._holder = asyncio.current_task()
            try:
                yield
            finally:
                self._holder = None

    async def spend(self) -> None:
        """Call just before each push."""
        async with self.turn():
            await self.until_free()
            while self.gap_seconds and time.monotonic() > self._leads_until:
                await asyncio.sleep(LEASE_POLL_SECONDS)
            if self.gap_seconds and (confirm := _confirm_loan.get(None)):
                await confirm()
            self._began_at = time.monotonic()
            self._free_at = self._began_at + self.gap_seconds

    def note_end(self) -> None:
        """Call after each push, whatever became of it. It may have reached the host only just now."""
        self._push_seconds = time.monotonic() - self._began_at
        self._free_at = max(self._free_at, time.monotonic() + self.gap_seconds / MARGIN)

    def note_lease(self, seconds: float = math.inf) -> None:
        """After so long the turns may be another leader's, as when this one wakes from a freeze."""
        self._leads_until = time.monotonic() + seconds

    def note_other_pusher(self) -> None:
        """The last leader may have pushed until a moment ago."""
        self._free_at = max(self._free_at, time.monotonic() + self.gap_seconds)

    async def until_free(self, *, sooner: float = 0.0) -> None:
        """Waits until a push is allowed, or until `sooner` seconds before that.

        It keeps no place in the line.
        """
        while (wait := self._free_at - sooner - time.monotonic()) > 0:
            await asyncio.sleep(wait)


@contextlib.contextmanager
def borrowed_turns(confirm: Callable[[], Awaitable[None]]) -> Iterator[None]:
    """Lets the block push in another process's turns.

    `confirm` runs just before each, and raises to stop it.
    """
    token = _confirm_loan.set(confirm)
    try:
        yield
    finally:
        _confirm_loan.reset(token)


class OriginDown(Unavailable):
    """The origin gave no usable answer. A push that ends so may have happened."""


class Remote:
    def __init__(self, repo: Repo, maintenance: Maintenance, credentials: Credentials | None) -> None:
        self._repo, self._maintenance, self._credentials = repo, maintenance, credentials
        self.pace = PushRateLimit(repo.pushes_per_minute)
        self._negotiate_until = 0.0
        # Why the last push got no answer about its refs. None once the origin lets this machine push again.
        self.push_trouble: str | None = None

    def negotiate_for_a_while(self) -> None:
        """A push sends every commit that no listed ref points to, unless it first asks what the origin has.

        Asking costs a request, so it pays only after a large fetch.
        """
        self._negotiate_until = time.monotonic() + NEGOTIATING_SECONDS

    async def tip(self, branch: str) -> str | None:
        return (await self.tips(branch)).get(branch)

    async def tips(self, pattern: str) -> dict[str, str]:
        """Returns the commit of each branch that matches, by ref.

        Git also lists each branch whose name merely ends so.
        """
        return _by_ref(await self._list("--heads", _NAME, pattern))

    async def all_refs(self) -> dict[str, str]:
        """Returns the refs that a fetch is shown."""
        return await asyncio.to_thread(_by_ref, await self._list("--refs", _NAME))

    async def head(self) -> tuple[str, str]:
        listing = await self._list("--symref", _NAME, "HEAD")
        found = re.match(r"ref: (\S+)\tHEAD\n(\w+)\tHEAD", listing.decode(errors="replace"))
        return (found[1], found[2]) if found else ("", "")

    async def _list(self, *arguments: str) -> bytes:
        try:
            return await self._talk(self._maintenance.fetched, ("ls-remote", *arguments), {})
        except GitFailed as error:
            raise OriginDown(f"can't read the origin: {error}") from None

    async def fetch(self, git_dir: Path, *arguments: str) -> None:
        options = ("--progress", "--no-tags", "--no-write-fetch-head", "--no-show-forced-updates")
        try:
            await self._talk(git_dir, ("fetch", *options, _NAME, *arguments), {})
        except GitFailed as error:
            raise OriginDown(f"can't fetch from the origin: {error}") from None

    async def rehearse_push(self, *refspecs: str) -> str:
        """Git's report of what a forced push would do. Nothing is sent, so it takes no turn of the pace."""
        command = ("push", "--dry-run", "--force", "--porcelain", "--no-verify", _NAME, *refspecs)
        report = await self._talk(self._maintenance.git_dir, command, {"push.negotiate": "false"})
        return report.decode(errors="replace")

    async def push(self, *arguments: str, git_dir: Path | None = None) -> None:
        # A URL with no colon before its first slash is a path.
        local = self._repo.url.startswith("file://") or ":" not in self._repo.url.partition("/")[0]
        settings = PACKING | ({f"remote.{_NAME}.receivepack": _DETACHED_RECEIVER} if local else {})
        settings["push.negotiate"] = str(time.monotonic() < self._negotiate_until)
        command = ("push", "--progress", "--porcelain", "--no-verify", _NAME, *arguments)
        refs = sum(":refs/" in each for each in arguments)
        await self.pace.spend()
        try:
            await self._talk(git_dir or self._maintenance.git_dir, command, settings, SECONDS_A_REF * refs)
        except GitFailed as error:
            self.push_trouble = None if error.output else str(error)
            raise
        else:
            self.push_trouble = None
        finally:
            self.pace.note_end()

    async def require_push_access(self) -> None:
        """It stops before anything is sent, so it takes no turn of the pace."""
        if not self._repo.dry_run:
            command = ("push", "--dry-run", "--no-verify", _NAME, ":refs/tollgate/check/none")
            await self._talk(self._maintenance.git_dir, command, {})
            self.push_trouble = None

    async def _talk(
        self, git_dir: Path, command: Sequence[str], settings: Mapping[str, str], extra_seconds: float = 0
    ) -> bytes:
        env = await self._environment(settings)
        try:
            return await git(git_dir, *command, env=env, timeout=self._repo.timeout_seconds + extra_seconds)
        except GitFailed as error:
            if _LOCAL_TROUBLE.search(_QUOTED.sub("", str(error))):
                await self._maintenance.repair()
                # Without git's output, a push of damaged objects is not taken for the origin's refusal.
                raise GitFailed(str(error)) from None
            raise

    async def _environment(self, settings: Mapping[str, str]) -> dict[str, str]:
        try:
            access = sign_in(self._repo.url, await self._credentials() if self._credentials else None)
        except TollgateError as error:
            raise OriginDown(f"can't sign in to the origin: {error}") from None
        settings = {**_SETTINGS, f"remote.{_NAME}.url": access.url, **access.settings, **settings}
        return environment(settings, remote=True) | access.variables


def _by_ref(listing: bytes) -> dict[str, str]:
    rows = map(bytes.split, listing.splitlines())
    return {name.decode(errors="replace"): commit.decode() for commit, name in rows}
