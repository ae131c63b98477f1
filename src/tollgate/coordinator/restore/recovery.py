"""Puts back on record what a restored store lacks, from the origin's endings, trailers and pins."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import Literal, NamedTuple

import structlog
from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.coordinator.restore import admin_commands, appeals
from tollgate.coordinator.restore.doubts import (
    LaterApprovals,
    doubtful_returns,
    older_than_a_withdrawal,
    was_stopped,
)
from tollgate.coordinator.restore.lineage import is_cherry_picked, next_change_of
from tollgate.coordinator.restore.restore_notes import RestoreNotes
from tollgate.coordinator.storage.archive import Archive, BuildRow, decider_rows
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.identity import Identity
from tollgate.core import records as r
from tollgate.core.explain.id_lists import listed
from tollgate.core.gate import REACHED_AT_ONCE, Gate
from tollgate.core.landing.debts import debts_of
from tollgate.core.model import MOST_FORCED_OFF, NOTHING_OWED, Approval, Change, Ending, PassesOwed
from tollgate.core.requests import Requests, queued_as
from tollgate.core.state import BUILD_ID_GAP
from tollgate.git.commits import LandingCommit
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.lost import ends_of_lost
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.fence import Fence
from tollgate.git.origin.pins import Pin
from tollgate.migrate.endings import first_id_since_upgrade
from tollgate.store.interface import RestoreMark, Store, Term

log = structlog.get_logger()

# Without a fence, nothing says which ids of changes were used.
CHANGE_ID_GAP = 100_000
# Clients may have read far more events than the origin has heard of.
EVENT_INDEX_GAP = 10**9
# Anyone can write a trailer. One whose id is further ahead than so many gaps is not believed.
MOST_GAPS = 20
ENDINGS_AT_ONCE, DEBTS_AT_ONCE = 500, 200
MOST_UNNAMED_SHOWN = 10


class Trace(NamedTuple):
    """What the origin has of the lost records."""

    fence: Fence = Fence()
    pins: Sequence[Pin] = ()
    landings: Sequence[LandingCommit] = ()
    endings: Sequence[Ending] = ()
    refs: Literal["current", "stale", "gone"] = "current"
    # Landings that may be this gate's, or another's.
    unnamed: Sequence[LandingCommit] = ()
    # These squashes differ from what their changes give when they are merged again.
    altered: Set[str] = frozenset()


class Recovery:
    def __init__(
        self,
        store: Store,
        term: Term,
        engine: Engine,
        archive: Archive,
        mirror: Mirror,
        merger: Merger,
        identity: Identity,
        notes: RestoreNotes,
    ) -> None:
        self._identity, self._notes = identity, notes
        self._store, self._term, self._archive, self._mirror = store, term, archive, mirror
        self._engine, self._state, self._now = engine, engine.state, engine.now
        self._lost_jobs = appeals.LostJobs(engine, mirror, merger)

    def _write(self, record: r.Record) -> None:
        self._engine.submit(lambda gate, _: gate.write(record))

    def skip_ids(self, trace: Trace, mark: RestoreMark) -> None:
        state, fence = self._state, trace.fence
        # Without current refs, only these tell of an earlier restore after which nothing landed.
        earlier = [] if trace.refs == "current" else self._notes.skips(self._identity.owner.gate)
        seen = self._notes.last_seen.read(self._identity.owner.gate)
        changes = max(
            [
                state.next_change,
                seen.next_change,
                next_change_of(fence, trace.pins),
                *(e.next_change for e in earlier),
            ]
        )
        ids = (each.id for landed in trace.landings for each in landed.changes)
        next_change = _beyond(ids, changes, CHANGE_ID_GAP)
        if trace.refs != "current" or mark.dry_run:
            next_change += CHANGE_ID_GAP
        builds = max([state.next_build, fence.mark.next_build, *(each.next_build for each in earlier)])
        next_build = _beyond((each.build for each in trace.landings), builds, BUILD_ID_GAP) + BUILD_ID_GAP
        index = max(
            [state.event_index(state.index), seen.index, fence.mark.index, *(pin.index for pin in trace.pins)]
        )
        # Without a fence, only the ids of builds tell how many restores there have been.
        index = max(index + EVENT_INDEX_GAP, next_build // BUILD_ID_GAP * 2 * EVENT_INDEX_GAP)
        first = mark.last_index + 1
        skips = next_change, next_build, first, index - first
        self._write(r.Restored(self._now(), *skips, mark.took_over, stale_refs=trace.refs == "stale"))

    async def catch_up(self, trace: Trace, *, unpinned_have_ended: bool = False) -> str | None:
        """Safe to repeat. `unpinned_have_ended` is for an origin that kept no endings.

        Returns the present main if the fence told of a forced push since the backup. What main has lost up to
        there is then on record, and to compare it with the backup's main would date that loss anew.
        """
        state, backups_debts = self._state, debts_of(self._state)
        lost_ids = range(state.known_below or state.next_change, state.next_change)
        for record in appeals.revisions(state, trace.endings, self._now()):
            self._write(record)
        await self._recover(trace.endings)
        for record in appeals.as_saved(state, trace.endings, self._now()):
            self._write(record)
        # Main may hold another gate's commits too. A pin or an ending has the better claim to an id.
        pinned = {pin.approval.id: pin.approval.commit for pin in sorted(trace.pins, key=_epoch)}
        known = {ending.change.id for ending in trace.endings}
        for first in range(0, len(trace.landings), ENDINGS_AT_ONCE):
            merges = [
                ending
                for landed in trace.landings[first : first + ENDINGS_AT_ONCE]
                for ending in self._endings_of(landed, is_altered=landed.commit in trace.altered)
                if (id := ending.change.id) in lost_ids or id in state.changes
                if id not in known and pinned.get(id, ending.change.commit) == ending.change.commit
                if not is_cherry_picked(self._mirror, landed) or self._is_known(ending.change)
            ]
            await self._recover(merges)
            known.update(ending.change.id for ending in merges)
            await asyncio.sleep(0)
        traced = {(pin.approval.id, pin.approval.commit) for pin in trace.pins}
        untraced = [id for id in state.queue if (id, state.changes[id].commit) not in traced]
        unknown = []
        if unpinned_have_ended:
            untraced, unknown = [], await self._withdraw(untraced)
        self._shrink_to(trace.pins)
        await self.approve(trace.pins, trace.endings)
        for record in appeals.bars(state, trace.endings, self._now()):
            self._write(record)
        # After the origin's own account, which has the better claim to an id.
        await self._recover(withdrawals := self._notes.withdrawals(self._identity.owner.gate))
        known.update(ending.change.id for ending in withdrawals)
        unknown = sorted(unknown + [id for id in lost_ids if id not in known and id not in state.changes])
        landed = trace.landings[-1].commit if trace.landings else None
        main_now = await self._mirror.refresh(pins=False)
        explained = {ending.change.merged_as for ending in trace.endings}
        unnamed = [each for each in trace.unnamed if each.commit not in explained]
        forced_off = await self._lost_meanwhile(trace.fence, main_now)
        self._recover_debts(trace, backups_debts, has_lost_a_landing=bool(landed))
        self._engine.submit(Gate.ci_reports_lost)
        self._engine.submit(_cancel_tries)
        await self._lost_jobs.define(main_now)
        # What follows then goes in one append. Half of the orders would pass for all.
        await self._engine.stored()
        self._engine.keep_in_one_append()
        seen = self._notes.last_seen.read(self._identity.owner.gate)
        told = admin_commands.with_last_seen(state, trace.fence.orders, seen.orders)
        unconfirmed = told.untraced if told.index > state.orders_index else state.untraced
        overtaken = (id for id in older_than_a_withdrawal(trace.pins, trace.endings) if id in lost_ids)
        doubted = {*untraced, *unconfirmed, *overtaken}
        untraced = [id for id in state.queue if state.stale_refs or id in doubted]
        refs_are_current = not state.stale_refs and trace.refs == "current"
        doubted.update(doubtful_returns(state, trace.endings, self._now(), refs_are_current=refs_are_current))
        untraced += [id for id in state.appeals if id in doubted]
        records = list(admin_commands.catching_up(state, told, self._now(), self._now.time_of_day()))
        for record in records:
            self._write(record)
        if forced_off:
            self._engine.submit(Gate.forced_off, forced_off)
        # A new gate on a branch that an earlier one left in order has nothing to ask.
        if state.main or state.queue or untraced:
            self._write(r.Paused(self._now(), _pause_reason(state.queue, unknown, unnamed), restored=True))
        log.warning("caught up from the origin", queued=listed(state.queue), unknown=listed(unknown))
        self._write(r.CaughtUp(self._now(), landed, tuple(untraced)))
        is_told = not state.took_over and any(isinstance(each, r.ForcedOff) for each in records)
        return main_now.commit if is_told else None

    def _recover_debts(self, trace: Trace, own: dict[int, PassesOwed], *, has_lost_a_landing: bool) -> None:
        """`own` are the backup's, which still count. Only its builds tell of bases, and they may be void."""
        state, told = self._state, trace.fence.orders and trace.fence.orders.debts
        loses_bases = has_lost_a_landing or any(each.ci for each in state.builds.values())
        any_may_have_failed = has_lost_a_landing and (told is None or state.stale_refs)
        failed = state.queue if any_may_have_failed else [*own, *(told or ())]
        debts = dict.fromkeys(failed if loses_bases else (), NOTHING_OWED)
        for id, owed in (told or {}).items():
            if (more := owed.passes - own.get(id, NOTHING_OWED).passes) > 0:
                debts[id] = replace(owed, passes=more)
        queued = [each for each in debts.items() if state.is_queued(each[0])]
        for first in range(0, len(queued), DEBTS_AT_ONCE):
            self._write(
                r.DebtsRecovered(self._now(), dict(queued[first : first + DEBTS_AT_ONCE]), loses_bases)
            )

    async def _lost_meanwhile(self, fence: Fence, main: Main) -> list[str]:
        """What was forced off main after the last leader had read it. See `ends_of_lost`."""
        return (await ends_of_lost(self._mirror, fence.main, main))[:MOST_FORCED_OFF] if fence.main else []

    def _shrink_to(self, pins: Sequence[Pin]) -> None:
        """A pin is made again when main gets a commit that its change covered."""
        reached = set[str]()
        for pinned in (pin.approval for pin in pins):
            own = self._state.changes.get(pinned.id)
            if own and (own.state, own.commit) == ("queued", pinned.commit):
                reached.update(c for c in {*own.covers} - {*pinned.covers} if self._state.may_bring(own, c))
        commits = sorted(reached)
        for first in range(0, len(commits), REACHED_AT_ONCE):
            self._write(r.Reached(self._now(), tuple(commits[first : first + REACHED_AT_ONCE])))

    async def _withdraw(self, ids: Sequence[int]) -> list[int]:
        """All but those that someone has pushed to main, which end when that is read."""
        changes = [self._state.changes[id] for id in ids]
        main = await self._mirror.refresh(pins=False)
        spans = await self._mirror.spans([change.commit for change in changes], main)
        ended = [change for change in changes if not isinstance(spans[change.commit], Conflict)]
        note = "it failed or was withdrawn in records that the restored store lacks: approve it again"
        for change in ended:
            self._engine.request(Requests.withdraw, change, note)
        return [change.id for change in ended]

    def _is_known(self, told: Change) -> bool:
        """Then its landing is this gate's, even if main was rewritten or the gate's address has changed."""
        own = self._state.changes.get(told.id)
        return own is not None and (own.commit, own.key) == (told.commit, told.key)

    def may_use(self, landed: LandingCommit) -> bool:
        """Whether it may be this gate's, and ends a change that is queued or was lost."""
        state = self._state
        lost_ids = range(state.known_below or state.next_change, state.next_change)
        is_wanted = any(each.id in lost_ids or each.id in state.changes for each in landed.changes)
        return is_wanted and landed.gate in ("", self._identity.owner.gate)

    def _endings_of(self, landed: LandingCommit, *, is_altered: bool) -> Iterable[Ending]:
        """Makes up for endings that the origin lacks. The trailers name little more than the change."""
        now = self._now()
        if not self.may_use(landed):
            return
        for each in landed.changes:
            change = self._state.changes.get(each.id)
            if not (change and change.commit == each.commit):
                change = Change(id=each.id, commit=each.commit, key=each.key, approved_at=now, place=each.id)
            note = "it landed in records that the restored store lacks"
            if is_altered:
                if not (landed.gate or self._is_known(change)):
                    continue
                note += (
                    ", and main now has only an altered copy of that landing: check that its work is there"
                )
            outcome = {"state": "merged", "merged_as": landed.commit, "build": landed.build, "note": note}
            yield Ending(replace(change, ended_at=now, builds=[], candidates=[], **outcome))

    async def _recover(self, endings: Sequence[Ending]) -> None:
        for first in range(0, len(endings), ENDINGS_AT_ONCE):
            batch = await self._still_open(endings[first : first + ENDINGS_AT_ONCE])
            await self._store.put(self._term, await self._deciders(batch))
            for ending in batch:
                if (change := self._state.changes.get(ending.change.id)) is None or change.state == "queued":
                    # These two get records of their own, since they may be large.
                    self._engine.submit(Gate.recover, replace(ending, listing={}, barred={}))
            await self._engine.stored()

    async def _still_open(self, endings: Sequence[Ending]) -> list[Ending]:
        """Those of a queued change, or of one whose id and key are both new here."""
        known = {each.id: each for each in await self._archive.changes([e.change.id for e in endings])}
        keys = await self._archive.by_keys([ending.change.key for ending in endings])

        def is_open(told: Change) -> bool:
            if own := known.get(told.id):
                return own.state == "queued" and own.commit == told.commit
            return told.key not in keys

        return [ending for ending in endings if is_open(ending.change)]

    async def _deciders(self, endings: Sequence[Ending]) -> dict[str, bytes]:
        """Archive rows for the deciding builds that the old copy had never heard of."""
        rows = {e.build.id: BuildRow(e.build, e.tree, e.conflicts, e.ahead_runs) for e in endings if e.build}
        for known in await self._archive.builds(list(rows)):
            del rows[known.build.id]
        return decider_rows(rows.values())

    async def approve(self, pins: Sequence[Pin], endings: Sequence[Ending] = ()) -> None:
        """Queues those whose id and key are new here, and whose commit is not queued."""
        upgraded = first_id_since_upgrade(endings, (pin.approval for pin in pins))
        merged = (each.change for each in endings if each.change.state == "merged")
        merges = sorted((each.next_change or upgraded, each.covers) for each in merged)
        # By commit, the first id that is known to have been given after it last landed.
        landed_before = {commit: later_id for later_id, covers in merges for commit in covers}
        # A pin whose push got no answer was not acknowledged, and a later one has its key or its id.
        in_order = sorted(pins, key=lambda pin: (pin.epoch, pin.approval.id, -len(pin.approval.covers)))
        by_id = {pin.approval.id: pin.approval for pin in in_order}
        times = {pin.approval.id: pin.approved_at for pin in in_order}
        by_key = {
            pin.approval.key: pin.approval for pin in in_order if by_id[pin.approval.id] is pin.approval
        }
        approvals = sorted(by_key.values(), key=lambda each: each.id)
        later = LaterApprovals([p for p in in_order if by_key.get(p.approval.key) is p.approval], endings)
        for first in range(0, len(approvals), ENDINGS_AT_ONCE):
            batch = approvals[first : first + ENDINGS_AT_ONCE]
            keys = await self._archive.by_keys([each.key for each in batch])
            named = list({id for each in batch for id in (each.id, each.retry_of or each.id, *each.needs)})
            known = {change.id: change for change in await self._archive.changes(named)}
            new = [each for each in batch if not (each.id in known or each.key in keys)]
            for each in new:
                if not (self._is_queued(each.commit) or was_stopped(each, known)):
                    approval = _as_of_now(each, known, landed_before)
                    if not later.disprove(approval):
                        self._engine.request(Requests.approve, approval, times[each.id])
                await asyncio.sleep(0)

    def _is_queued(self, commit: str) -> bool:
        """As itself, or inside a change that may land."""
        try:
            return queued_as(self._state, commit) is not None
        except Conflict:
            return True

    async def add_keys(self, pins: Sequence[Pin]) -> None:
        """Gives queued changes the further keys that only their pins know of."""
        state = self._state
        known = await self._archive.by_keys([pin.other_key for pin in pins if pin.other_key])
        for pin in pins:
            change = state.changes.get(state.keys.get(pin.approval.key, 0))
            if not (change and change.state == "queued" and change.commit == pin.approval.commit):
                continue
            if pin.other_key and pin.other_key not in known and pin.other_key not in state.keys:
                unnamed = (by for by in reversed(pin.also_by) if by not in ("", change.by, *change.also_by))
                self._engine.request(Requests.repeat, change.commit, pin.other_key, next(unnamed, ""))


def _as_of_now(pinned: Approval, known: Mapping[int, Change], landed_before: Mapping[str, float]) -> Approval:
    """Without what has landed since its pin was made. It must not bring that back if main has lost it."""
    merged = {id: known[id] for id in pinned.needs if id in known and known[id].state == "merged"}
    landed = {commit for parent in merged.values() for commit in (parent.commit, *parent.covers)}
    landed.update(commit for commit in pinned.covers if pinned.id < landed_before.get(commit, 0))
    return replace(
        pinned,
        needs=tuple(id for id in pinned.needs if id not in merged),
        covers=tuple(commit for commit in pinned.covers if commit == pinned.commit or commit not in landed),
    )


def _cancel_tries(gate: Gate, now: float) -> None:
    """Each may have been cancelled in the lost records, since it runs code that nobody has reviewed."""
    for side in [*gate.state.side_builds.live.values()]:
        if side.purpose == "try":
            gate.side_builds.cancel(now, side.id, "the gate was restored: ask again, if it is still wanted")


def _epoch(pin: Pin) -> int:
    return pin.epoch


def _beyond(ids: Iterable[int], next_id: int, gap: int) -> int:
    return max([next_id, *(id + 1 for id in ids if id < next_id + MOST_GAPS * gap)])


def _pause_reason(queued: Sequence[int], unknown: Sequence[int], unnamed: Sequence[LandingCommit]) -> str:
    parts = ["the store was restored, or took over from another gate, and has caught up from the origin."]
    if queued:
        parts.append(f"These are queued: {listed(queued)}.")
    if unknown:
        parts.append(f"These ids did not land, and nothing more is known of them: {listed(unknown)}.")
    if unnamed:
        ids = sorted({change.id for each in unnamed for change in each.changes})
        commits = ", ".join(each.commit[:12] for each in unnamed[-MOST_UNNAMED_SHOWN:])
        parts.append(
            f"Behind a merge, main has landings that name no gate. If they are this gate's, changes"
            f" {listed(ids)} have landed after all. The latest are: {commits}."
        )
    parts.append("Check them, then resume." if queued or unknown or unnamed else "Resume when you are ready.")
    return " ".join(parts)
