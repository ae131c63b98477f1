"""Everything that the gate writes to the origin.

The fence is a ref that every landing, and every deletion of pins, replaces in the same atomic push, on the
condition that it is still what this leader last wrote. Git skips that condition for a ref that does not
change, so each fence is a new commit. Once a later leader has moved it, nothing sent earlier can succeed.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence, Set

from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.core.model import Approval, Change, Ending
from tollgate.git.command import GitFailed
from tollgate.git.commits import Landed, LandingStep
from tollgate.git.mirror import squash_history as history
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.endings import read_endings, write_endings
from tollgate.git.origin.fence import Fence, FenceCommit, Mark, Orders, Owner, read_fence, write_fence
from tollgate.git.origin.landing_commits import write_landing
from tollgate.git.origin.landings import landings_since
from tollgate.git.origin.pins import Edits, OtherKey, Pin, Pins
from tollgate.git.origin.push import PushRefused, push
from tollgate.git.origin.replicas import Replicas, until_shown

__all__ = [
    "Fence",
    "FenceLost",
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
# A squash history that was deleted is made again from this many landings.
MOST_RELINKED = 2000
_PROBE = "Tollgate's check of the host\n"
# One for each process, so that no more can stay behind, and no branch has its name.
_KEY_CHECK_REF = f"refs/tollgate/check/{secrets.token_hex(8)}"

Vouch = Callable[[list[Landed]], Awaitable[list[Landed]]]


class MainMoved(PushRefused):
    """Main is no longer the landing's base."""


class Fenced(Unavailable):
    """A later leader, or another gate, has moved the fence."""


class FenceLost(Unavailable):
    """Someone has deleted the fence, or put an older one back. Only `move_fence` may push now."""


class Origin:
    def __init__(self, mirror: Mirror, owner: Callable[[], Owner] = Owner) -> None:
        """`owner` says in whose name to write. A takeover may change the answer."""
        self._mirror = mirror
        self._objects = mirror.objects
        self._owner = owner
        # Reads take it too, so that none returns an older main than a landing has.
        self._lock = asyncio.Lock()
        # The fence as last read or written. None whenever a push may have changed it unseen.
        self._seen: FenceCommit | None = None
        self._main: Main | None = None
        # The fence that the origin last took from this leader, and those that it may have taken since.
        self._own_fences: set[str | None] = set()
        # In those. Zero until the origin has taken one.
        self._own_epoch = 0
        self._replicas = Replicas(mirror, self._is_set_back)
        # The endings under the last of those that it was seen to have.
        self.newest_endings: str | None = None
        # As they were under the fence in `_seen`, with their commits in this generation of the mirror.
        self.pins = Pins(mirror)
        self._generation = mirror.generation
        # In a row, of those that were meant to succeed.
        self.failed_pushes = 0

    @property
    def lags(self) -> bool:
        """Whether the last fetch was older than this leader's last push."""
        return self._replicas.lag

    async def read_main(self, holder: Mark | None = None) -> Main:
        """With `holder`, it raises unless the fence is still that leader's."""
        async with self._lock:
            main, seen = await self._read()
            if holder:
                self._require_holding(holder, seen)
        return main

    async def read_fence(self) -> Fence:
        async with self._lock:
            return (await self._read())[1].fence

    async def last_fence(self) -> Fence:
        """At the last read or push."""
        async with self._lock:
            return (await self._recall())[1].fence

    async def has_fence(self) -> bool:
        """At the last read."""
        async with self._lock:
            return (await self._recall())[1].commit is not None

    async def move_fence(
        self,
        mark: Mark,
        replacing: Owner | None = None,
        *,
        doubts_pins: bool = False,
        vouch: Vouch | None = None,
    ) -> Fence:
        """Returns the fence as it was. From then on, no push sent earlier can happen.

        Of the squashes on main that the fence does not know of, `vouch` picks those that this gate made.
        """
        async with self._lock:
            main, seen = await self._recall()
            for _ in range(FENCE_TRIES):
                self._require_leading(mark, seen, replacing)
                # A fence that was deleted, or is an older one, may not know of the last landings.
                is_current = seen.commit and seen.fence.commits[-1:] == (main.commit,)
                kept = seen.history if is_current else await self._relink(mark, main, seen, vouch)
                doubts = doubts_pins or seen.fence.doubts_pins
                fence = replace(seen.fence, mark=mark, owner=self._owner(), doubts_pins=doubts)
                try:
                    await self._push_fenced(seen, fence, kept, {})
                except PushRefused:
                    before, (main, seen) = seen, await self._read()
                    if seen == before:
                        raise
                else:
                    self._main = self._main if seen.commit and kept == seen.history else None
                    return seen.fence
            raise PushRefused("the origin's fence keeps moving: does another gate use this branch?")

    async def put_back(self, mark: Mark, tip: str, vouch: Vouch, *, main_from: str | None = None) -> None:
        """Puts back the squash history of `tip`, where main was before the host lost pushes.

        With `main_from`, main moves from there to `tip` in the same push.
        """
        async with self._lock:
            seen = (await self._recall())[1]
            self._require_holding(mark, seen)
            kept = await self._relink(mark, await self._mirror.main_at(tip, seen.commit), seen, vouch)
            move = (main_from, tip) if main_from else None
            await self._push_fenced(seen, replace(seen.fence, mark=mark), kept, {}, move)
            self._main = None

    async def land(
        self,
        mark: Mark,
        landing_id: str,
        base: str,
        steps: Sequence[LandingStep],
        unpin: Sequence[str] = (),
        endings: Sequence[Ending] = (),
        orders: Orders | None = None,
    ) -> tuple[tuple[str, ...], Main]:
        """Moves main from `base` through one commit for each step, or not at all.

        After any error, `move_fence` tells whether it happened. Pins that the host won't delete are left.
        The endings of the landing's own changes get their commits here.
        """
        await self._mirror.require(change.commit for step in steps for change in step.changes)
        steps = [replace(step, gate=self._owner().gate) for step in steps]
        async with self._lock:
            main, seen = await self._recall()
            if main.commit != base or not self._mirror.has(main.history):
                main, seen = await self._read()
            for with_pins in (True, False):
                self._require_holding(mark, seen)
                if seen.fence.landing == landing_id:
                    return seen.fence.commits, main
                if main.commit != base:
                    raise MainMoved(f"someone else has moved {self._mirror.repo.branch} to {main.commit}")
                commits, landed = await write_landing(self._mirror, main, steps)
                kept = landed.history if landed.history != landed.commit else seen.history
                fence = replace(seen.fence, mark=mark, landing=landing_id, commits=commits)
                fence = self._carrying(fence, _with_commits(endings, steps, commits), orders)
                fence = replace(fence, orders=fence.orders and replace(fence.orders, main=""))
                edits = self._dropping(unpin, with_landing=True) if with_pins else {}
                try:
                    await self._push_fenced(seen, fence, kept, edits, (base, landed.commit))
                except PushRefused as error:
                    refusal, before = error, seen
                    main, seen = await self._read()
                    if seen == before and await self._mirror.ancestry.holds(main.commit, landed.commit):
                        raise OriginDown(f"the origin took only part of an atomic push: {error}") from None
                    if not edits and seen == before and main.commit == base:
                        break
                else:
                    self._main = landed
                    return commits, landed
            # A proxy may send a push twice, and bring back the refusal of the second.
            self._require_holding(mark, seen)
            if seen.fence.landing == landing_id:
                return seen.fence.commits, main
            raise refusal

    async def pin(
        self, epoch: int, index: int, approvals: Sequence[Approval], other_keys: Sequence[OtherKey] = ()
    ) -> list[str]:
        """Keeps each commit on the origin whatever becomes of its branch. Returns the pins' names."""
        wanted = [*((approval, None) for approval in approvals), *other_keys]
        await self._mirror.require(approval.commit for approval, _ in wanted)
        gate = self._owner().gate
        pins = [Pin(epoch, index, _facts_of(each), gate, key, _time_of(each)) for each, key in wanted]
        if edits := self.pins.adding(pins):
            try:
                await self._push(self.pins.refspecs(edits))
            except OriginDown:
                # It may have happened, and then `unpin` must find them.
                self.pins.apply(edits)
                raise
            self.pins.apply(edits)
        return [pin.name for pin in pins]

    async def require_still_leading(self, mark: Mark) -> None:
        """A pin has no lease. If the fence is unmoved after it, whoever moves that next will find the pin."""
        self._require_leading(mark, self._parse_fence(await self._replicas.peek_fence()))

    async def unpin(
        self, mark: Mark, names: Sequence[str], endings: Sequence[Ending] = (), orders: Orders | None = None
    ) -> bool:
        """Also gathers pins that have spread over many refs. Pushes only if there is something to do.

        Returns False if the host took the endings alone, as it won't delete pins.
        """
        async with self._lock:
            seen, with_pins = (await self._recall())[1], True
            for _ in range(FENCE_TRIES):
                self._require_holding(mark, seen)
                edits = self._dropping(names, with_landing=False) if with_pins else {}
                if not (edits or endings or orders):
                    return with_pins
                fence = self._carrying(replace(seen.fence, mark=mark), endings, orders)
                try:
                    await self._push_fenced(seen, fence, seen.history, edits)
                except PushRefused:
                    before, seen = seen, (await self._read())[1]
                    if seen == before and not (edits and (endings or orders)):
                        raise
                    with_pins &= seen != before
                else:
                    return with_pins
            raise PushRefused("the origin's fence keeps moving: does another gate use this branch?")

    async def read_pins(self) -> list[Pin]:
        """In order of id, then of epoch."""
        async with self._lock:
            self._seen = None
            await self._read()
        # What a change covers only shrinks, so of two with one name the smaller is the later.
        pins = {pin.name: pin for pin in sorted(self.pins, key=lambda pin: -len(pin.approval.covers))}
        return sorted(pins.values(), key=lambda pin: (pin.approval.id, pin.epoch))

    async def read_endings(self, lowest_id: int) -> list[Ending]:
        newest = (await self.read_fence()).endings
        return await read_endings(self._mirror.git, newest, lowest_id) if newest else []

    async def landed_since(self, base: str | None, main: Main) -> list[Landed]:
        return (await landings_since(self._mirror, self._owner().gate, base, main.commit)).own

    async def check(self) -> None:
        """Raises PushRefused unless the host takes and shows custom refs, atomic pushes, and ours to main."""
        name, probe = self._probe()
        await self._push_probe(f"{probe}:{name}")
        try:
            if not await until_shown(self._mirror, name, probe):
                raise PushRefused(
                    "the origin takes pushes to refs/tollgate/*, but hides those refs from fetches:"
                    " see its uploadpack.hideRefs, or how far its replicas lag"
                )
        finally:
            await self._push_probe(f":{name}")
        await self.check_landing()

    async def check_key(self) -> None:
        """Raises unless the host takes a push of several packets from here, and would take a landing."""
        if not self._mirror.repo.dry_run:
            probe = self._objects.write_commit(None, [], f"{_PROBE}\n{secrets.token_hex(4000)}\n")
            await push(self._mirror, [f"+{probe}:{_KEY_CHECK_REF}"])
            with contextlib.suppress(PushRefused):
                await push(self._mirror, [f":{_KEY_CHECK_REF}"])
        await self.check_landing()

    async def _push_probe(self, refspec: str) -> None:
        try:
            try:
                await push(self._mirror, [refspec])
            except OriginDown:
                # The reply may be all that was lost, and the ref must not stay behind.
                await push(self._mirror, [refspec])
        except PushRefused as error:
            raise PushRefused(f"the gate needs atomic pushes to refs/tollgate/*, but {error}") from None

    def _probe(self) -> tuple[str, str]:
        return f"refs/tollgate/check/{secrets.token_hex(8)}", self._objects.write_commit(None, [], _PROBE)

    async def check_landing(self) -> None:
        """The part of `check` that makes no ref, so that a crash can leave none behind.

        Two refs whose names clash can't both be made. A push that holds them runs the host's checks, and
        then fails as a whole.
        """
        if self._mirror.repo.dry_run:
            return
        name, probe = self._probe()
        clash = [f"{probe}:{name}-b", f"{probe}:{name}-b/c"]
        refusal = await self._doomed_push([f"{probe}:{name}", *clash], {})
        if refusal is None or "ok" in refusal.states:
            with contextlib.suppress(PushRefused):
                await push(self._mirror, [f":{name}", f":{name}-b"])
            raise PushRefused("the origin took part of a push that it claimed to treat as atomic")
        await self._check_main(clash, refusal.states)

    async def _check_main(self, clash: Sequence[str], usual: Set[str]) -> None:
        branch = self._mirror.branch
        for _ in range(CHECK_TRIES):
            main = await self.read_main()
            # The host may have rules for authors' titles, which the latest on main has met.
            (latest,) = await self._mirror.ancestry.between([main.commit], [], "--no-merges", limit=1)
            message = f"{self._objects.title_of(latest)}\n\n{_PROBE}"
            child = self._objects.write_commit(main.tree, [main.commit], message)
            if self._mirror.repo.merge_method == "merge":
                # It may also require linear history. An old commit as second parent needs no message.
                second = self._objects.parents_of(main.commit) or [child]
                child = self._objects.write_commit(main.tree, [main.commit, second[0]], message)
            refusal = await self._doomed_push([f"{child}:{branch}", *clash], {branch: main.commit})
            if not refusal or refusal.states <= usual:
                return
            # A landing that got in between explains any refusal.
            if (await self.read_main()).commit == main.commit:
                raise PushRefused(f"the gate may not push to {self._mirror.repo.branch}: {refusal}")

    async def _recall(self) -> tuple[Main, FenceCommit]:
        """What was last read or written, if that can still be relied on."""
        if self._main and self._seen and self._generation == self._mirror.generation:
            return self._main, self._seen
        return await self._read()

    async def _read(self) -> tuple[Main, FenceCommit]:
        """Pins are dropped and gathered only with a move of the fence, so only that has them read again."""
        if self._seen:
            tips = await self._replicas.refresh(pins=False)
            if (tips.fence, self._mirror.generation) == (self._seen.commit, self._generation):
                self._main = await self._mirror.main_at(*tips)
                return self._main, self._seen
            self._seen = None
        # A pin that is pushed during the read stays known.
        outdated = dict.fromkeys(self.pins.groups)
        tips = await self._replicas.refresh(pins=True)
        self._generation, seen = self._mirror.generation, self._parse_fence(tips.fence)
        main = await self._mirror.main_at(*tips)
        self.pins.apply({**outdated, **await self.pins.read()})
        self._main, self._seen = main, seen
        return main, seen

    def _is_set_back(self, fence: str | None) -> bool:
        if not self._own_epoch or fence in self._own_fences:
            return False
        return not fence or self._parse_fence(fence).fence.mark.epoch <= self._own_epoch

    def _parse_fence(self, commit: str | None) -> FenceCommit:
        mirror = self._mirror
        if commit:
            return read_fence(self._objects, mirror.fence_ref, commit)
        with contextlib.suppress(OriginDown):
            if mirror.last_fence and mirror.has(mirror.last_fence):
                return replace(read_fence(self._objects, mirror.fence_ref, mirror.last_fence), commit=None)
        return FenceCommit()

    def _carrying(self, fence: Fence, endings: Sequence[Ending], orders: Orders | None) -> Fence:
        newest = write_endings(self._objects, fence.endings, endings) if endings else fence.endings
        return replace(
            fence, endings=newest, orders=orders or fence.orders, doubts_pins=fence.doubts_pins and not orders
        )

    async def _relink(self, mark: Mark, main: Main, seen: FenceCommit, vouch: Vouch | None) -> str | None:
        """The squash history for a new fence: what this mirror saw of it, and the squashes since."""
        mirror, objects, kept = self._mirror, self._objects, seen.history
        known = [*(objects.parents_of(kept)[:1] if kept else ()), *seen.fence.commits[-1:]]
        held = [each for each in known if mirror.has(each) and await mirror.ancestry.holds(main.commit, each)]
        never_squashed = seen.commit and not known and mirror.repo.merge_method != "squash"
        # The trailers of a rewritten commit, or of a cherry-pick, say nothing of what it holds.
        if known[-1:] != held[-1:] or never_squashed or mark.next_change == 1:
            return kept
        since = next(iter(held), None)
        landings = (await self.landed_since(since, main))[-MOST_RELINKED:]
        squashes = [each for each in landings if len(objects.parents_of(each.commit)) == 1]
        squashes = await vouch(squashes) if vouch else squashes
        approved = {each.commit: each.changes[-1].commit for each in squashes if objects.is_own(each.commit)}
        gone = await self._mirror.fetch(approved.values())
        if kept and approved:
            # Main may have been rewound past the end of that history.
            kept = await mirror.squashes.history_of(objects.parents_of(next(iter(approved)))[0], kept)
        for squashed, commit in approved.items():
            if commit not in gone:
                kept = history.extend(self._objects, kept or squashed, squashed, commit)
        return kept

    def _dropping(self, names: Sequence[str], *, with_landing: bool) -> Edits:
        try:
            return self.pins.dropping(set(names), with_landing=with_landing)
        except GitFailed:
            # Reading the pins again brings back a commit that the mirror has lost.
            self._seen = None
            raise

    def _require_leading(self, mark: Mark, seen: FenceCommit, replacing: Owner | None = None) -> None:
        if seen.fence.mark.epoch > mark.epoch:
            raise Fenced(f"the origin's fence has epoch {seen.fence.mark.epoch}, above {mark.epoch}")
        if seen.commit and seen.fence.owner not in (self._owner(), replacing):
            raise Fenced("the origin's fence is another gate's")

    def _require_holding(self, mark: Mark, seen: FenceCommit) -> None:
        """An old leader may not push on a missing fence: its successor's may be the one that was deleted."""
        self._require_leading(mark, seen)
        if seen.commit not in self._own_fences or seen.fence.mark.epoch != mark.epoch:
            raise FenceLost(f"someone has deleted or replaced {self._mirror.fence_ref}: it is being put back")
        self.newest_endings = seen.fence.endings

    async def _push_fenced(
        self,
        seen: FenceCommit,
        fence: Fence,
        kept: str | None,
        edits: Edits,
        move: tuple[str, str] | None = None,
    ) -> None:
        new, ref = write_fence(self._objects, fence, kept), self._mirror.fence_ref
        refspecs, leases = [f"{new.commit}:{ref}"], {ref: seen.commit or ""}
        if move:
            leases[self._mirror.branch] = move[0]
            refspecs.insert(0, f"{move[1]}:{self._mirror.branch}")
        self._seen = None
        self._own_fences.add(new.commit)
        self._replicas.push_begins()
        await self._push([*refspecs, *self.pins.refspecs(edits)], leases)
        self.pins.apply(edits)
        self._seen, self._own_fences, self.newest_endings = new, {new.commit}, fence.endings
        self._own_epoch = fence.mark.epoch
        self._replicas.pushed(new.commit, move and move[1])

    async def _push(self, refspecs: Sequence[str], leases: Mapping[str, str] | None = None) -> None:
        try:
            await push(self._mirror, refspecs, leases)
        except Unavailable:
            self.failed_pushes += 1
            raise
        self.failed_pushes = 0

    async def _doomed_push(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> PushRefused | None:
        try:
            await push(self._mirror, refspecs, leases)
        except PushRefused as refusal:
            return refusal
        return None


def _time_of(approval: Approval) -> float:
    """A new one is recorded as soon as it is pinned."""
    return approval.approved_at if isinstance(approval, Change) else round(time.time(), 3)


def _facts_of(approval: Approval) -> Approval:
    """A `Change` is an `Approval` too, with fields that a pin has no use for."""
    return Approval(**{name: getattr(approval, name) for name in Approval.__struct_fields__})


def _with_commits(
    endings: Sequence[Ending], steps: Sequence[LandingStep], commits: Sequence[str]
) -> list[Ending]:
    merged_as = {
        each.id: commit for step, commit in zip(steps, commits, strict=True) for each in step.changes
    }
    return [
        replace(ending, change=replace(ending.change, merged_as=merged_as[ending.change.id]))
        if ending.change.id in merged_as
        else ending
        for ending in endings
    ]
