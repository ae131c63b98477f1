"""Changes that are on record as merged, and that main no longer has.

A landing's ending reaches the origin in the same push as its commit. So if only the commit is gone, someone
forced main, and the changes are named. If both are gone, the host has lost pushes, which are put back.
"""

import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence

import structlog

from tollgate.base.errors import Unavailable
from tollgate.coordinator.restore.lineage import is_cherry_picked
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core import records as r
from tollgate.core.explain.id_lists import listed
from tollgate.core.model import MOST_OFF_MAIN, Change
from tollgate.core.records import Paused
from tollgate.git.mirror.lost import MOST_LOST
from tollgate.git.mirror.mirror import LOST, Main, Mirror
from tollgate.git.origin.landings import Vouch
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.git.origin.push import push

log = structlog.get_logger()

CHANGES_AT_ONCE = 500
NOTICE_SECONDS = 3600.0


class LostMerges:
    def __init__(self, engine: Engine, archive: Archive, mirror: Mirror, origin: Origin) -> None:
        self._engine, self._state, self._archive = engine, engine.state, archive
        self._mirror, self._origin = mirror, origin
        self._put_back, self._notice_ends_at = "", 0.0
        self._commits_a_push: int | None = None
        # At the last `look`: the host's main and the record's, and the merged changes that the first lacks.
        self._looked_at, self._lacking = ("", ""), list[int]()

    @property
    def notices(self) -> list[str]:
        notices = [self._put_back] if time.monotonic() < self._notice_ends_at else []
        if self._state.off_main and self._engine.now() - self._state.off_main_at < NOTICE_SECONDS:
            notices.append(f"main has lost the merges of {_named(sorted(self._state.off_main))}")
        if self._lacking and self._engine.view.pauses.find("origin"):
            notices.append(
                f"the git host shows a main without the merges of {_named(self._lacking)},"
                " and the gate can do nothing about that until it can push"
            )
        return notices

    async def look(self) -> None:
        """For while the fence can't be moved. A host often stays read-only for a time after a failover."""
        state, mirror = self._state, self._mirror
        with contextlib.suppress(Unavailable), self._engine.faults.contained(None):
            if not (shown := mirror.ref(mirror.branch)) or (shown, state.main) == self._looked_at:
                return
            self._lacking = []
            # The last fetch may be older than this leader's last landing.
            if state.main and not await self._holds(shown, state.main) and await mirror.peek_main() == shown:
                lost = await self._newly_lost(await mirror.main_at(shown, mirror.ref(mirror.fence_ref)))
                self._lacking = [each.id for each in lost]
            self._looked_at = shown, state.main

    async def follow(self, main: Main, *, may_have_lost: bool) -> None:
        """Call before a move of main from outside is recorded."""
        state, mirror = self._state, self._mirror
        await pause_for_strays(self._engine, self._archive, mirror, self._origin, main)
        if may_have_lost and (lost := await self._newly_lost(main)):
            # A dry run takes no fence, so `mend` never sees the loss. A merge by hand has no build.
            if mirror.repo.dry_run and await self._lacks_endings([each for each in lost if each.build]):
                await self._pause_for(lost, None)
            else:
                self._record(lost, by_host=False)
        if state.off_main:
            before = [state.main] if state.main and mirror.has(state.main) else []
            gained = await mirror.ancestry.between([main.commit], before)
            if back := tuple(id for id, commit in state.off_main.items() if commit in gained):
                self._write(r.MergesBack(self._engine.now(), back))

    async def mend(self, vouch: Vouch, *, fence_was_set_back: bool, fence_was_missing: bool) -> None:
        """Call once the fence has moved, and before the endings that it lacks are written again."""
        state, main = self._state, await self._origin.read_main(self._engine.mark)
        if not state.main or await self._holds(main.commit, state.main):
            return
        lost = await self._newly_lost(main)
        fence_was_set_back |= (await self._origin.last_fence()).putting_back == (main.commit, state.main)
        if not (fence_was_set_back or fence_was_missing or await self._lacks_endings(lost)):
            return
        # A `git push --mirror` that purges a secret deletes the fence too, and must not be undone.
        if not fence_was_missing and await self._has_only_gone_back(main):
            with contextlib.suppress(PushRefused):
                await self._in_steps(
                    main,
                    lambda old, new: self._origin.put_back(
                        self._engine.mark, new, vouch, main_from=old, goal=state.main
                    ),
                )
                self._tell_of_putting_back(main, lost)
                return
            lost = await self._newly_lost(main := await self._origin.read_main(self._engine.mark))
        if lost:
            await self._pause_for(
                lost, None if fence_was_missing else await self._keep_on_origin(main, vouch)
            )

    async def _pause_for(self, lost: Sequence[Change], ref: str | None) -> None:
        self._record(lost, by_host=True)
        reason = _pause_reason(lost, self._state.main, ref)
        self._write(r.Paused(self._engine.now(), reason, lost_merges=True, replaces=False))
        await self._engine.stored()

    async def _in_steps(self, main: Main, move: Callable[[str, str], Awaitable[None]]) -> None:
        """From the host's main to the record's. After a push that gets no answer, they are half as long."""
        old, tip, ancestry = main.commit, self._state.main, self._mirror.ancestry
        if await self._holds(tip, old):
            ahead = await ancestry.line(tip, old)
        else:
            ahead = [*reversed(await ancestry.between([tip], [old], "--first-parent"))]
        while step := ahead[: self._commits_a_push]:
            self._commits_a_push = max(1, len(step) // 2)
            await move(old, step[-1])
            old, ahead, self._commits_a_push = step[-1], ahead[len(step) :], len(step)
        self._commits_a_push = None

    async def _holds(self, tip: str, commit: str) -> bool:
        has = self._mirror.has
        return has(tip) and has(commit) and await self._mirror.ancestry.holds(tip, commit)

    async def _newly_lost(self, main: Main) -> list[Change]:
        """In order of id. The search goes back only to a landing that main has had all along."""
        state, mirror, lost = self._state, self._mirror, list[Change]()
        async for page in self._archive.changes_backwards(CHANGES_AT_ONCE):
            merged = [each for each in page if each.merged_as and each.id not in state.off_main]
            known = {c for each in merged for c in (each.commit, each.merged_as) if c and mirror.has(c)}
            outside = await mirror.ancestry.between(known, [main.history], limit=MOST_LOST) if known else {}
            held = known.difference(outside)
            lost += (each for each in merged if held.isdisjoint((each.commit, each.merged_as)))
            has_all_earlier = any(each.merged_as in held and _landed_in_its_turn(each) for each in merged)
            if has_all_earlier or len(lost) >= MOST_OFF_MAIN:
                break
        return lost[:MOST_OFF_MAIN][::-1]

    async def _lacks_endings(self, lost: Sequence[Change]) -> bool:
        if not (saved := [each for each in lost if each.id not in self._state.unsaved]):
            return False
        told = {(e.change.id, e.change.merged_as) for e in await self._origin.read_endings(saved[0].id)}
        return any((each.id, each.merged_as) not in told for each in saved)

    async def _has_only_gone_back(self, main: Main) -> bool:
        """Whether main lies between where the origin's fence left it and where the record did."""
        left_at = (await self._origin.last_fence()).main
        # The host may have kept the objects, and a new leader may never have seen them.
        await self._mirror.fetch([self._state.main])
        is_behind = await self._holds(self._state.main, main.commit)
        return is_behind and (not left_at or await self._holds(main.commit, left_at))

    async def _keep_on_origin(self, main: Main, vouch: Vouch) -> str | None:
        """Returns the ref. A mirror may be deleted at any time, and may hold the last copy."""
        tip = self._state.main
        ref = LOST.format(self._mirror.repo.branch) + tip[:12]
        with contextlib.suppress(PushRefused):
            if self._mirror.has(tip):
                await self._in_steps(main, lambda _, new: push(self._mirror, [f"+{new}:{ref}"]))
                # Once someone has merged `tip`, the children of its squashes must know them again.
                await self._origin.put_back(self._engine.mark, tip, vouch)
                return ref
        return None

    def _tell_of_putting_back(self, found: Main, lost: Sequence[Change]) -> None:
        log.warning("put back pushes that the host had lost", found=found.commit, now=self._state.main)
        self._looked_at, self._lacking = ("", ""), []
        self._notice_ends_at = time.monotonic() + NOTICE_SECONDS
        self._put_back = (
            f"the git host lost the pushes that followed {found.commit[:12]}, and the gate has put main back"
            + (f", with {_named([each.id for each in lost])}" if lost else "")
        )

    def _record(self, lost: Sequence[Change], *, by_host: bool) -> None:
        log.warning("main has lost merged changes", changes=listed([each.id for each in lost]))
        self._write(r.MergesLost(self._engine.now(), {c.id: c.merged_as or "" for c in lost}, by_host))

    def _write(self, record: r.Record) -> None:
        self._engine.submit(lambda gate, _: gate.write(record))


def _landed_in_its_turn(change: Change) -> bool:
    """Then every change with a lower id had ended before it."""
    return bool(change.build) and change.place == change.id and not change.promoted_by


def _named(ids: Sequence[int]) -> str:
    return f"{'changes' if len(ids) > 1 else 'change'} {listed(ids)}"


def _pause_reason(lost: Sequence[Change], tip: str, ref: str | None) -> str:
    remedy = (
        f"Fetch {ref} and merge it into main" if ref else f"Merge {tip} into main from a clone that has it"
    )
    return (
        f"the git host has lost the merges of {_named([each.id for each in lost])}, and the gate can't put"
        f" them back. {remedy}, or approve their commits again with new keys. Then resume."
    )


async def pause_for_strays(
    engine: Engine, archive: Archive, mirror: Mirror, origin: Origin, main: Main
) -> None:
    """A git host that returns to its primary may bring back a landing that the gate took for lost.

    This pauses the gate if such a landing has a change that has been withdrawn or has failed since.
    """
    state = engine.state
    if not state.main:
        return
    landed = {
        (change.id, change.commit)
        for each in await origin.landed_since(state.main, main)
        if not is_cherry_picked(mirror, each)
        for change in each.changes
    }
    known = await archive.changes(sorted({id for id, _ in landed}))
    ids = [
        each.id
        for each in known
        if not (each.is_queued or each.has_merged) and (each.id, each.commit) in landed
    ]
    reason = (
        f"the git host has brought back a push that it had lost, so main holds {_named(ids)},"
        " which ended without merging. Undo that work, unless it may stay. Then resume."
    )
    if ids and all(each.detail != reason for each in state.pauses):
        engine.submit(lambda gate, now: gate.write(Paused(now, reason, lost_merges=True, replaces=False)))
