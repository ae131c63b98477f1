"""What people ask of the gate. A request that is refused raises, and changes nothing."""

from collections.abc import Iterable
from itertools import chain

import msgspec

from tollgate.base.errors import Conflict
from tollgate.base.wording import moment
from tollgate.core import records as r
from tollgate.core.appeals.returns import require_returnable, without_return
from tollgate.core.explain.id_lists import listed, not_named
from tollgate.core.landing import urgency
from tollgate.core.ledger import Ledger, fatal_errors
from tollgate.core.model import MOST_PAUSES, REPLACED_BY_RETRY, Approval, Change, Pause, Waiver
from tollgate.core.pausing.wording import pauses_by_id
from tollgate.core.quarantine.model import QuarantinedTest
from tollgate.core.quarantine.orders import addition
from tollgate.core.state import State
from tollgate.core.withdrawals import Withdrawals


class LandingUnderWay(Conflict):
    """The request must wait until the outcome of the push under way is known."""


class SeveralPauses(Conflict):
    """A resume did not say which it means."""


class Requests:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._state = ledger, ledger.state
        self.withdrawals = Withdrawals(ledger.state)

    def _write(self, record: r.Record) -> None:
        self._ledger.now = record.at
        self._ledger.write(record)

    @fatal_errors
    def repeat(self, now: float, commit: str, key: str, by: str = "") -> Change | None:
        """The change that this approval repeats, if any. Archived keys are the caller's to look up."""
        state = self._state
        if key in state.keys:
            return same_approval(state.changes[state.keys[key]], commit)
        if change := queued_as(state, commit):
            self._write(r.KeyAdded(now, change.id, key, by))
        return change

    @fatal_errors
    def approve(
        self,
        now: float,
        approval: Approval,
        first_at: float | None = None,
        pinned_at: float | None = None,
    ) -> Change:
        """Queues a change. Call it only if `repeat` has found nothing."""
        approval = msgspec.structs.replace(approval, needs=needs_of(self._state, approval))
        appeal = self._state.appeals.get(approval.retry_of or 0)
        self._write(r.Approved(now, approval, first_at, pinned_at, tuple(appeal.passes) if appeal else ()))
        return self._state.changes[approval.id]

    @fatal_errors
    def admit(self, now: float, approval: Approval, since: int, pinned_at: float) -> Change:
        """The one way in for an approval, a retry and a return, after every wait for git and the forge."""
        if approval.retry_of:
            if not (ended := self._state.changes.get(approval.retry_of)):
                raise Conflict(f"change {approval.retry_of} can no longer return")
            require_returnable(self._state, ended)
        needs = (*approval.needs, *self.withdrawals.beneath(approval, since))
        change = self.approve(now, msgspec.structs.replace(approval, needs=needs), None, pinned_at)
        if withdrawn := self.withdrawals.of(change.commit, since):
            # It is pinned by now, so only an ending keeps the next leader from queuing it.
            self.withdraw(now, change, f"its commit was withdrawn meanwhile, as change {withdrawn}")
        return change

    @fatal_errors
    def withdraw(
        self,
        now: float,
        change: Change,
        note: str = "withdrawn on request",
        by: str = "",
        *,
        for_check: bool = False,
    ) -> None:
        """With `for_check`, a queued change only leaves until the forge has cleared its pull request."""
        state = self._state
        if change.is_taken_back:
            return
        if has_idle_waiver(state, change):
            self._write(r.WaiverEnded(now, change.id, change.commit, by))
            if not state.may_return(change):
                return
        if state.may_return(change) and not for_check:
            self._write(r.CalledOff(now, change.id, note, by))
        else:
            _require_queued(change)
            if state.landing and change.id in state.landing.changes:
                raise LandingUnderWay(
                    f"the verdict on change {change.id} is being pushed: it is too late, unless that push"
                    " fails"
                )
            self._write(r.Withdrawn(now, change.id, note, by, for_check and not change.no_return))
            self._ledger.cancel_void()
        # The forge calls a change off for what was done earlier, and judges each new request itself.
        is_forges_call_off = change.is_called_off and change.pull and not by
        if note != REPLACED_BY_RETRY and not is_forges_call_off:
            self.withdrawals.note(change, by)

    @fatal_errors
    def decline_return(self, now: float, id: int, why: str) -> None:
        """Ends a won appeal, if that is still open."""
        if id in self._state.indexes.won_appeals:
            self._write(without_return(self._state, id, now, why))

    @fatal_errors
    def promote(self, now: float, change: Change, *, urgent: bool = False, by: str = "") -> None:
        _require_queued(change)
        state = self._state
        # An ordinary change ahead of an urgent one would hold that behind any pause.
        stay_ahead = [] if urgent or change.urgent else urgency.front(state)
        changes = tuple(dict.fromkeys([*stay_ahead, *(member.id for member in state.with_parents(change))]))
        # A repeat must not be a new order, which the origin would have to take before it is confirmed.
        is_recorded = change.promoted_by == by and (by or change.place != change.id)
        is_recorded = is_recorded and (urgency.was_named(change) or not urgent)
        if is_recorded and tuple(state.queue[: len(changes)]) == changes:
            return
        if self._state.landing:
            raise LandingUnderWay("a push to main is under way: try again when its outcome is known")
        parents = (id for id in changes if urgent and id != change.id)
        taken_along = tuple(id for id in parents if not urgency.was_named(state.changes[id]))
        self._write(r.Promoted(now, changes, urgent, by, taken_along))
        self._ledger.cancel_void()

    @fatal_errors
    def waive(self, now: float, change: Change, reason: str, by: str = "") -> None:
        """Lets an edit of the jobs land without passing main's, even if it must be approved again."""
        state = self._state
        if not state.job_rules:
            raise Conflict("this gate has no repo.jobs_file, so no change can edit its jobs")
        if change.state != "failed":
            _require_queued(change)
        change = state.change_of(change.commit) or change
        if state.waivers.get(change.commit) == (waiver := Waiver(by, reason, state.job)):
            return
        if state.landing:
            raise LandingUnderWay("a push to main is under way: try again when its outcome is known")
        self._write(r.Waived(now, change.id, change.commit, waiver))
        self._ledger.cancel_void()

    @fatal_errors
    def pause(
        self,
        now: float,
        reason: str,
        by: str = "",
        start: float | None = None,
        until: float | None = None,
        *,
        key: str = "",
        time_of_day: float | None = None,
    ) -> Pause:
        """Begins or plans a pause. The same words, times and key from one admin are the same pause."""
        state, time_of_day = self._state, time_of_day or now
        if until is not None and until <= time_of_day:
            raise Conflict(
                f"that pause would already be over: by the gate's clock it is {moment(time_of_day)}"
            )
        start = start if start and start > time_of_day else None
        for each in state.planned_pauses if start else state.pauses:
            is_alike = (each.kind, each.detail, each.by, each.until) == ("admin", reason, by, until)
            if is_alike and each.key == key and start in (None, each.start):
                return each
        # Each has its own limit, so that a full calendar never keeps an admin from pausing now.
        if start:
            if len(state.planned_pauses) >= MOST_PAUSES:
                raise Conflict(f"{MOST_PAUSES} pauses are planned, which is the most: add this one later")
            self._write(r.PausePlanned(now, reason, by, start, until, key=key))
            return state.planned_pauses[-1]
        if (count := len(state.pauses)) >= MOST_PAUSES:
            raise Conflict(f"{count} pauses are in force, which is the most: end one, then add this")
        self._write(r.Paused(now, reason, by=by, replaces=False, until=until, key=key))
        return state.pauses[-1]

    @fatal_errors
    def resume(
        self, now: float, by: str = "", pause: int | None = None, *, confirm: str = "", every: bool = False
    ) -> None:
        """Ends the pause of that id, or every one, or else the only one. An id that has ended is no error.

        A restore's pause stays until `confirm` lists each change that the restore found no trace of.
        A pause that has not begun is cancelled only by its id.
        """
        if pause and any(each.id == pause for each in self._state.planned_pauses):
            self._write(r.PauseCancelled(now, pause, by))
            return
        meant = self._state.pauses if every else self._meant(pause, confirms=bool(confirm))
        if unconfirmed := self._state.that_may_land(not_named(self._state.untraced, confirm)):
            if confirm and any(each.kind == "restored" for each in meant):
                raise Conflict(f"withdraw these changes, or confirm them too: {listed(unconfirmed)}")
            meant = [each for each in meant if each.kind != "restored"]
        if meant:
            self._write(r.Resumed.of(now, meant, by))

    def _meant(self, id: int | None, *, confirms: bool) -> list[Pause]:
        pauses = self._state.pauses
        if confirms:
            # It means the restore's pause whatever it names, but not that of a later restore.
            return [each for each in pauses if each.kind == "restored" and each.id <= (id or each.id)]
        if id is None and len(pauses) > 1:
            raise SeveralPauses(
                f"{len(pauses)} pauses are in force, so none was ended: {pauses_by_id(pauses)}."
                " Name one in `pause`, or set `all`"
            )
        return [each for each in pauses if id in (None, each.id)]

    @fatal_errors
    def drain(self, now: float, machine: str, *, drained: bool, by: str = "") -> None:
        if drained != (machine in self._state.drained):
            self._write(r.Drained(now, machine, drained, by))

    @fatal_errors
    def quarantine(self, now: float, order: QuarantinedTest) -> None:
        if record := addition(self._state, now, order):
            self._write(record)

    @fatal_errors
    def unquarantine(self, now: float, test: str, by: str = "") -> None:
        """Takes a test off the list. One that is not on it is no error, so this is safe to repeat."""
        if order := self._state.quarantine.tests.get(test):
            self._write(r.Unquarantined(now, order, by))


def queued_as(state: State, commit: str) -> Change | None:
    """As `State.change_of`, but it raises if the commit is inside another change that may land."""
    if change := state.change_of(commit):
        return change
    if bringing := not_doomed(state, map(state.changes.__getitem__, state.holders.get(commit, ()))):
        raise Conflict(f"commit {commit} is already inside queued change {bringing[0].id}")
    return None


def has_idle_waiver(state: State, change: Change) -> bool:
    """Whether it has failed, and the next approval of its commit would not have to pass main's jobs."""
    return change.state == "failed" and change.commit in state.waivers and not state.change_of(change.commit)


def later_bringer(state: State, ended: Change) -> Change | None:
    """Another change that may still land the commit of one that can't."""
    queued = not_doomed(state, map(state.changes.__getitem__, state.holders.get(ended.commit, ())))
    appealed = map(state.changes.__getitem__, state.indexes.appealed_holders.get(ended.commit, ()))
    returning = (each for each in appealed if state.may_return(each) and ended.id not in each.needs)
    return next(chain(queued, returning), None)


def is_doomed(state: State, change: Change) -> bool:
    """Whether a queued change can only fail, since one that it needs has not landed and never will."""
    return not not_doomed(state, [change])


def not_doomed(state: State, changes: Iterable[Change]) -> list[Change]:
    """Those of the queued `changes` that may land. A deep stack is gone through only once."""
    asked = {change.id: change for change in changes}
    may_land: set[int] = set()
    for change in state.with_parents(*asked.values()):
        if may_land.issuperset(change.needs):
            may_land.add(change.id)
    return [change for id, change in asked.items() if id in may_land]


def require_after(change: Change, parent: Change | None) -> None:
    """Raises if a repeat names a parent that the change lacks, since a repeat can add no condition."""
    if parent and parent.state != "merged" and parent.id not in (change.after, *change.needs):
        remedy = "withdraw it, and approve the commit" if change.state == "queued" else "approve it"
        raise Conflict(
            f"that commit was approved as change {change.id}, which does not wait for change {parent.id}:"
            f" {remedy} again with a new key"
        )


def needs_of(state: State, approval: Approval) -> tuple[int, ...]:
    """Its own `needs` and `after`, unless they have merged, and the queued changes that it contains.

    For an `after` that is archived, the caller puts it in `needs` if it did not merge.
    """
    changes, needs = state.changes, set(approval.needs)
    if approval.after is not None and approval.after in changes:
        needs.add(approval.after)
    queued, holders = state.indexes.queued, state.holders
    # A change is nearly always the first holder of its own commit, so that search ends at once.
    needs.update(id for each in approval.covers for id in queued.get(each, ()) if id in holders.get(each, ()))
    return tuple(sorted(id for id in needs if id not in changes or changes[id].state != "merged"))


def same_approval(change: Change, commit: str) -> Change:
    if change.commit != commit:
        raise Conflict(f"that key belongs to change {change.id}, of another commit: use a new key")
    return change


def _require_queued(change: Change) -> None:
    if change.state != "queued":
        raise Conflict(f"change {change.id} has already ended: it is {change.state}")
