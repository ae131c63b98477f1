"""Everything that the gate writes to the origin.

The fence is a ref that every landing, and every deletion of pins, replaces in the same atomic push, on the
condition that it is still what this leader last wrote. Git skips that condition for a ref that does not
change, so each fence is a new commit. Once a later leader has moved it, nothing sent earlier can succeed.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Mapping, Sequence, Set
from typing import Literal

import msgspec
from msgspec import Struct

from tollgate.core.model import Approval
from tollgate.errors import TollgateError, Unavailable
from tollgate.git import history
from tollgate.git.command import GitFailed
from tollgate.git.commits import Landed, LandingStep, parse_landed, write_merge
from tollgate.git.mirror import FENCE, Main, Mirror
from tollgate.git.pins import Edits, Pin, Pins
from tollgate.git.remote import OriginDown
from tollgate.git.squash import write_squash

__all__ = [
    "Fence",
    "Fenced",
    "Landed",
    "LandingStep",
    "MainMoved",
    "Mark",
    "Origin",
    "OriginDown",
    "PushRefused",
]

FENCE_TRIES = 5
CHECK_TRIES = 3
_PROBE = "Tollgate's check of the host\n"


class PushRefused(Unavailable):
    """The push certainly did not happen. The text has the host's own message."""

    # What became of the refs, in git's words.
    states: Set[str] = frozenset()


class MainMoved(PushRefused):
    """Main is no longer the landing's base."""


class Fenced(Unavailable):
    """A later leader has moved the fence."""


class Mark(Struct, frozen=True):
    """How far the record had got. A gate restored from a backup continues above it."""

    epoch: int
    index: int
    next_change: int
    next_build: int


class Fence(Struct, frozen=True):
    """An origin that the gate has never written to has a mark of zeros."""

    mark: Mark = Mark(0, 0, 0, 0)
    # The last landing that was pushed, and the commits that it put on main.
    landing: str | None = None
    commits: tuple[str, ...] = ()
    version: Literal[1] = 1


class _Seen(Struct, frozen=True):
    """The fence as last read or written, with its commit and the squash history that hangs from it."""

    fence: Fence
    commit: str | None = None
    history: str | None = None


class Origin:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._objects = mirror.objects
        # Reads take it too, so that none returns an older main than a landing has.
        self._turn = asyncio.Lock()
        # None whenever a push may have changed the fence unseen.
        self._seen: _Seen | None = None
        self._main: Main | None = None
        # As they were under the fence in `_seen`, with their commits in this generation of the mirror.
        self.pins = Pins(mirror)
        self._generation = mirror.generation

    async def read_main(self) -> Main:
        async with self._turn:
            return (await self._read())[0]

    async def read_fence(self) -> Fence:
        async with self._turn:
            return (await self._read())[1].fence

    async def move_fence(self, mark: Mark) -> Fence:
        """Returns the fence as it was. From then on, no push sent earlier can happen."""
        async with self._turn:
            return await self._move_fence(mark, unpin=None)

    async def land(
        self, mark: Mark, landing_id: str, base: str, steps: Sequence[LandingStep], unpin: Sequence[str] = ()
    ) -> tuple[tuple[str, ...], Main]:
        """Moves main from `base` through one commit for each step, or not at all.

        After any error, `move_fence` tells whether it happened. Pins that the host won't delete are left.
        """
        await self._mirror.require(change.commit for step in steps for change in step.changes)
        async with self._turn:
            main, seen = await self._recall()
            if main.commit != base or not self._mirror.has(main.history):
                main, seen = await self._read()
            for with_pins in (True, False):
                self._require_leading(mark, seen)
                if seen.fence.landing == landing_id:
                    return seen.fence.commits, main
                if main.commit != base:
                    raise MainMoved(f"someone else has moved {self._mirror.repo.branch} to {main.commit}")
                commits, landed = await self._write_landing(main, steps)
                kept = landed.history if landed.history != landed.commit else seen.history
                fence = Fence(mark, landing_id, commits)
                edits = self._dropping(unpin, with_landing=True) if with_pins else {}
                try:
                    await self._push_fenced(seen, fence, kept, edits, (base, landed.commit))
                except PushRefused as error:
                    refusal, before = error, seen
                    main, seen = await self._read()
                    if not edits and seen == before and main.commit == base:
                        break
                else:
                    self._main = landed
                    return commits, landed
            raise refusal

    async def pin(self, epoch: int, index: int, approvals: Sequence[Approval]) -> list[str]:
        """Keeps each commit on the origin whatever becomes of its branch. Returns the pins' names."""
        await self._mirror.require(approval.commit for approval in approvals)
        facts = ({name: getattr(each, name) for name in Approval.__struct_fields__} for each in approvals)
        pins = [Pin(epoch, index, Approval(**each)) for each in facts]
        if edits := self.pins.adding(pins):
            try:
                await self._push(self.pins.refspecs(edits))
            except OriginDown:
                # It may have happened, and then `unpin` must find them.
                self.pins.apply(edits)
                raise
            self.pins.apply(edits)
        return [pin.name for pin in pins]

    async def unpin(self, mark: Mark, names: Sequence[str]) -> None:
        """Also gathers pins that have spread over many refs. Pushes only if there is something to do."""
        async with self._turn:
            await self._move_fence(mark, names)

    async def read_pins(self) -> list[Pin]:
        """In order of id, then of epoch."""
        async with self._turn:
            self._seen = None
            await self._read()
        pins = {name: pin for group in self.pins.groups.values() for name, pin in group.pins.items()}
        return sorted(pins.values(), key=lambda pin: (pin.approval.id, pin.epoch))

    async def landed_since(self, base: str | None, main: Main) -> list[Landed]:
        """The gate's commits on main after `base`, oldest first. All of them, if `base` is gone."""
        span = f"{base}..{main.commit}" if base and self._mirror.has(base) else main.commit
        options = ("--first-parent", "--reverse", "-z", "--format=%H %T %B", "--grep=^Tollgate-Build: ")
        entries = (await self._mirror.git("log", *options, span)).decode(errors="replace").split("\0")[:-1]
        return [landed for entry in entries if (landed := parse_landed(*entry.split(" ", 2)))]

    async def check(self) -> None:
        """Raises PushRefused unless the host takes custom refs, atomic pushes, and our push to main."""
        name, probe = self._probe()
        try:
            await self._push([f"{probe}:{name}"])
            await self._push([f":{name}"])
        except PushRefused as error:
            raise PushRefused(f"the gate needs atomic pushes to refs/tollgate/*, but {error}") from None
        await self.check_landing()

    def _probe(self) -> tuple[str, str]:
        return f"refs/tollgate/check/{secrets.token_hex(8)}", self._objects.write_commit(None, [], _PROBE)

    async def check_landing(self) -> None:
        """The part of `check` that makes no ref, so that a crash can leave none behind.

        Two refs whose names clash can't both be made. A push that holds them runs the host's checks, and
        then fails as a whole.
        """
        name, probe = self._probe()
        clash = [f"{probe}:{name}-b", f"{probe}:{name}-b/c"]
        refusal = await self._doomed_push([f"{probe}:{name}", *clash], {})
        if refusal is None or "ok" in refusal.states:
            with contextlib.suppress(PushRefused):
                await self._push([f":{name}", f":{name}-b"])
            raise PushRefused("the origin took part of a push that it claimed to treat as atomic")
        if not self._mirror.repo.dry_run:
            await self._check_main(clash, refusal.states)

    async def _check_main(self, clash: Sequence[str], usual: Set[str]) -> None:
        branch = self._mirror.branch
        for _ in range(CHECK_TRIES):
            main = await self.read_main()
            child = self._objects.write_commit(main.tree, [main.commit], _PROBE)
            refusal = await self._doomed_push([f"{child}:{branch}", *clash], {branch: main.commit})
            if not refusal or refusal.states <= usual:
                return
            # A landing that got in between explains any refusal.
            if (await self.read_main()).commit == main.commit:
                raise PushRefused(f"the gate may not push to {self._mirror.repo.branch}: {refusal}")

    async def _recall(self) -> tuple[Main, _Seen]:
        """What was last read or written, if that can still be relied on."""
        if self._main and self._seen and self._generation == self._mirror.generation:
            return self._main, self._seen
        return await self._read()

    async def _read(self) -> tuple[Main, _Seen]:
        """Pins are dropped and gathered only with a move of the fence, so only that has them read again."""
        if self._seen:
            main = await self._mirror.refresh(pins=False)
            if (self._mirror.ref(FENCE), self._mirror.generation) == (self._seen.commit, self._generation):
                self._main = main
                return main, self._seen
            self._seen = None
        # A pin that is pushed during the read stays known.
        outdated = dict.fromkeys(self.pins.groups)
        main = await self._mirror.refresh()
        self._generation, seen = self._mirror.generation, self._parse_fence()
        self.pins.apply({**outdated, **await self.pins.read()})
        self._main, self._seen = main, seen
        return main, seen

    def _parse_fence(self) -> _Seen:
        if not (commit := self._mirror.ref(FENCE)):
            return _Seen(Fence())
        try:
            fence = msgspec.json.decode(self._objects.message_of(commit).rpartition("\n\n")[2], type=Fence)
        except msgspec.DecodeError as error:
            raise OriginDown(f"the origin's {FENCE} is not one that this version can read: {error}") from None
        return _Seen(fence, commit, history.recorded(self._objects, commit))

    def _dropping(self, names: Sequence[str], *, with_landing: bool) -> Edits:
        try:
            return self.pins.dropping(set(names), with_landing=with_landing)
        except GitFailed:
            # Reading the pins again brings back a commit that the mirror has lost.
            self._seen = None
            raise

    def _require_leading(self, mark: Mark, seen: _Seen) -> None:
        if seen.fence.mark.epoch > mark.epoch:
            raise Fenced(f"the origin's fence has epoch {seen.fence.mark.epoch}, above {mark.epoch}")

    async def _move_fence(self, mark: Mark, unpin: Sequence[str] | None) -> Fence:
        seen = (await self._recall())[1]
        for _ in range(FENCE_TRIES):
            edits = {} if unpin is None else self._dropping(unpin, with_landing=False)
            if unpin is not None and not edits:
                return seen.fence
            self._require_leading(mark, seen)
            try:
                await self._push_fenced(
                    seen, msgspec.structs.replace(seen.fence, mark=mark), seen.history, edits
                )
            except PushRefused:
                before, seen = seen, (await self._read())[1]
                self._require_leading(mark, seen)
                if seen == before:
                    raise
            else:
                return seen.fence
        raise PushRefused("the origin's fence keeps moving: does another gate use this repository?")

    async def _write_landing(self, main: Main, steps: Sequence[LandingStep]) -> tuple[tuple[str, ...], Main]:
        commits = []
        for step in steps:
            if self._mirror.repo.merge_method == "merge":
                commit = against = write_merge(self._objects, main.commit, step)
            elif len(step.changes) == 1:
                approved = step.changes[0].commit
                commit = await write_squash(
                    self._mirror, main.commit, step, await self._mirror.covers(main, approved)
                )
                against = history.extend(self._objects, main.history, commit, approved)
            else:
                raise TollgateError("a squashed commit holds one change")
            commits.append(commit)
            main = Main(commit, step.tree, against)
        return tuple(commits), main

    async def _push_fenced(
        self,
        seen: _Seen,
        fence: Fence,
        kept: str | None,
        edits: Edits,
        move: tuple[str, str] | None = None,
    ) -> None:
        message = f"Tollgate's fence {secrets.token_hex(8)}\n\n{msgspec.json.encode(fence).decode()}\n"
        commit = self._objects.write_commit(None, [kept] if kept else [], message)
        refspecs, leases = [f"{commit}:{FENCE}"], {FENCE: seen.commit or ""}
        if move:
            leases[self._mirror.branch] = move[0]
            refspecs.insert(0, f"{move[1]}:{self._mirror.branch}")
        self._seen = None
        await self._push([*refspecs, *self.pins.refspecs(edits)], leases)
        self.pins.apply(edits)
        self._seen = _Seen(fence, commit, kept)

    async def _push(self, refspecs: Sequence[str], leases: Mapping[str, str] | None = None) -> None:
        conditions = [f"--force-with-lease={ref}:{expected}" for ref, expected in (leases or {}).items()]
        try:
            await self._mirror.push("--atomic", *conditions, *refspecs)
        except GitFailed as error:
            raise _explain(error) from None
        self._mirror.note_push(refspecs)

    async def _doomed_push(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> PushRefused | None:
        try:
            await self._push(refspecs, leases)
        except PushRefused as refusal:
            return refusal
        return None


def _explain(error: GitFailed) -> Unavailable:
    # `FLAG<tab>FROM:TO<tab>SUMMARY` for each ref. A "remote failure" is a reply that never came.
    rows = [line.split("\t") for line in error.output.splitlines() if line.count("\t") == 2]
    states = {summary if flag == "!" else "ok" for flag, _, summary in rows}
    if any("rejected]" in state for state in states) or "does not support --atomic" in str(error):
        said = [part for part in str(error).split("; ") if not part.startswith("error: failed to push")]
        refusal = PushRefused("the origin refused the push: " + "; ".join([*said, *sorted(states - {"ok"})]))
        refusal.states = states
        return refusal
    return OriginDown(f"can't push to the origin: {error}")
