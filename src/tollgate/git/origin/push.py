"""One atomic push, and whether it certainly failed or may have happened.

Under a limit on pushes, refs that need no lease ride along with the next push, and never take a landing's
turn (`SharedPushes`).
"""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown, PushRateLimit
from tollgate.runtime.tasks import race

_AMBIGUOUS = re.compile(r"dst refspec (\S+) matches more than one")
# A row of git's report on a ref that the origin has: `FLAG<tab>FROM:TO<tab>OLD...NEW`.
_PRESENT = re.compile(r"^.\t[^:]+:(\S+)\t([0-9a-f]{40})\.\.", re.M)

# A refusal does not say whose refs the host objects to. So for this many turns, each pushes alone.
TURNS_APART = 6

Push = Callable[[Sequence[str], Mapping[str, str]], Awaitable[None]]


class PushRefused(Unavailable):
    """The push certainly did not happen. The text has the host's own message."""

    # What became of the refs, in git's words.
    states: Set[str] = frozenset()
    # It took the refs of others along, to which the host may have objected.
    was_shared = False


async def push(mirror: Mirror, refspecs: Sequence[str], leases: Mapping[str, str] | None = None) -> None:
    """`leases` gives the value that each of some refs must have. An empty one means that it is absent."""
    conditions = [f"--force-with-lease={ref}:{expected}" for ref, expected in (leases or {}).items()]
    try:
        try:
            await mirror.push("--atomic", *conditions, *refspecs)
        except GitFailed as error:
            # If the ref itself is absent, git takes its namesake, which the lease then refuses.
            is_mistaken = any(f"/{ref}\t" in error.output for ref in leases or ())
            if not ((ambiguous := _AMBIGUOUS.findall(str(error))) or is_mistaken):
                raise
            stuck = {f":{ref}" for ref in ambiguous}
            async with _literally(mirror, [each for each in refspecs if each not in stuck]) as patterns:
                await mirror.push("--atomic", *conditions, *patterns)
    except GitFailed as error:
        raise _explain(error) from None
    mirror.note_push(refspecs)


async def values_for_a_push(mirror: Mirror, refs: Sequence[str]) -> dict[str, str]:
    """What a push's leases would be compared with right now, for those of `refs` that exist."""
    stranger = mirror.objects.write_commit(None, [], "Tollgate's question to the host\n")
    try:
        async with _literally(mirror, [f"{stranger}:{ref}" for ref in refs]) as patterns:
            return dict(_PRESENT.findall(await mirror.rehearse_push(*patterns)))
    except GitFailed as error:
        raise OriginDown(f"can't push to the origin: {error}") from None


@contextlib.asynccontextmanager
async def _literally(mirror: Mirror, refspecs: Sequence[str]) -> AsyncIterator[list[str]]:
    """A branch or tag may itself be named `refs/heads/main`, or like a ref of the gate.

    Only a pattern is taken literally, and that can't delete.
    """
    folder, patterns, made, deleted = f"refs/outgoing/{secrets.token_hex(8)}", [], "", ""
    for number, refspec in enumerate(refspecs):
        source, _, target = refspec.partition(":")
        if not source:
            patterns.append(refspec)
            continue
        made += f"create {folder}/{number}/{target} {source.lstrip('+')}\n"
        deleted += f"delete {folder}/{number}/{target}\n"
        force = "+" if source.startswith("+") else ""
        patterns.append(f"{force}{folder}/{number}/refs/*:refs/*")
    if not patterns:
        raise PushRefused("git can't delete a ref of the gate while a branch or tag has its name")
    await mirror.git("update-ref", "--stdin", stdin=made.encode())
    try:
        yield patterns
    finally:
        with contextlib.suppress(GitFailed):
            await mirror.git("update-ref", "--stdin", stdin=deleted.encode())


def _explain(error: GitFailed) -> Unavailable:
    # `FLAG<tab>FROM:TO<tab>SUMMARY` for each ref. A "remote failure" is a reply that never came.
    rows = [line.split("\t") for line in error.output.splitlines() if line.count("\t") == 2]
    states = {summary if flag == "!" else "ok" for flag, _, summary in rows}
    was_not_sent = "does not support --atomic" in str(error) or _AMBIGUOUS.search(str(error))
    if was_not_sent or any("rejected]" in state for state in states):
        said = [part for part in str(error).split("; ") if not part.startswith("error: failed to push")]
        refusal = PushRefused("the origin refused the push: " + "; ".join([*said, *sorted(states - {"ok"})]))
        refusal.states = states
        return refusal
    return OriginDown(f"can't push to the origin: {error}")


@dataclass(eq=False)
class _Rider:
    refspecs: Sequence[str]
    has_ridden: asyncio.Event = field(default_factory=asyncio.Event)
    error: BaseException | None = None


class SharedPushes:
    def __init__(self, pace: PushRateLimit, push: Push) -> None:
        self._pace, self._push = pace, push
        self._waiting: list[_Rider] = []
        self._apart_until = 0.0

    async def lead(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> None:
        """Takes along all that waits. If the refusal `was_shared`, the next try is alone."""
        async with self._pace.turn():
            riders = list[_Rider]()
            if time.monotonic() >= self._apart_until:
                riders, self._waiting = self._waiting, []
            try:
                await self._push([*refspecs, *(each for rider in riders for each in rider.refspecs)], leases)
            except BaseException as error:
                if riders and isinstance(error, PushRefused):
                    error.was_shared = True
                    self._apart_until = time.monotonic() + TURNS_APART * self._pace.gap_seconds
                for rider in riders:
                    rider.error = error
                raise
            finally:
                for rider in riders:
                    rider.has_ridden.set()

    async def ride(self, refspecs: Sequence[str]) -> None:
        """Sends the refs in the next push, or in one of their own if nobody else wants the turn.

        It is refused only by itself.
        """
        if not self._pace.gap_seconds:
            await self._push(refspecs, {})
            return
        self._waiting.append(rider := _Rider(refspecs))
        try:
            await race(self._until_carried(rider), self._lead_if_still_waiting(rider))
        except PushRefused as refusal:
            if not refusal.was_shared:
                raise
            await self._push(refspecs, {})
        finally:
            if rider in self._waiting:
                self._waiting.remove(rider)

    async def _until_carried(self, rider: _Rider) -> None:
        await rider.has_ridden.wait()
        if isinstance(rider.error, PushRefused | OriginDown):
            raise rider.error
        if rider.error:
            raise OriginDown("can't push to the origin: the push was broken off")

    async def _lead_if_still_waiting(self, rider: _Rider) -> None:
        # It joins the line last, behind any landing that is ready by then.
        await self._pace.until_free()
        async with self._pace.turn():
            if rider in self._waiting:
                self._waiting.remove(rider)
                await self.lead(rider.refspecs, {})
            else:
                await self._until_carried(rider)
