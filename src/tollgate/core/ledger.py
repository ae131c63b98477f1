"""The only way to change the state: write a record. It also gathers the effects that follow from one."""

import functools
import heapq
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from itertools import islice, takewhile
from typing import Concatenate, ParamSpec, Protocol, TypeVar

from msgspec import UNSET

from tollgate.base.config import Config
from tollgate.base.errors import TollgateError
from tollgate.core import records as r
from tollgate.core.apply import apply
from tollgate.core.effects import Assemble, Dispatch, Effect, Release, Scope
from tollgate.core.losses import lost_builds as losses
from tollgate.core.model import Base, Build, BuildKind, Candidate, Reason
from tollgate.core.proof import controls, full_proof
from tollgate.core.proof.four_steps import Proof
from tollgate.core.quarantine.lists import as_in_its_proof
from tollgate.core.rules import RuleViolation, has_passed
from tollgate.core.selection import scopes
from tollgate.core.selection.job_sets import JobSets
from tollgate.core.state import State

# A build that is lost this often is retried ever more slowly.
PROMPT_RETRIES = 3
MAX_RETRY_SECONDS = 30.0
AVOIDED_MACHINES = 2
# So many void builds are cancelled at once. The next steps cancel the rest.
CANCELLED_AT_ONCE = 1000


class BrokenInvariant(Exception):
    """The core raised, so its state may differ from its record. The term must end."""


def _failed_anywhere(builds: Iterable[Build]) -> set[str]:
    """The tests that one tree has failed on so many machines that none is worth avoiding."""
    places = {(each.failure.test, each.seat(each.failure.shard).machine) for each in builds if each.failure}
    machines = Counter(test for test, _ in places if test)
    return {test for test, count in machines.items() if count > AVOIDED_MACHINES}


def _jobs_to_try(state: State, candidate: Candidate) -> str:
    """The jobs for its next chain build. For an edit, they are the set that it last did not pass."""
    sets = state.sets_of(candidate)
    if len(sets) == 1:
        return sets[0]
    ended = (each for each in state.builds_of(candidate) if each.kind == "chain" or each.beside)
    for build in sorted(ended, key=lambda each: -each.ended_index):
        if build.job in sets and build.state == "failed":
            return build.job
        if build.kind == "chain" and build.state == "cancelled" and has_passed(build):
            return next(each for each in sets if each != build.job)
    return sets[0]


_OF_A_BUILD = (r.Planned, r.Started, r.SymptomSeen, r.ShardEnded, r.BuildEnded)
_OF_AN_END = (r.ShardEnded, r.BuildEnded)


class Ledger:
    def __init__(self, config: Config, state: State) -> None:
        self.state, self.job_sets = state, JobSets(config, state)
        self.now = 0.0
        # The `paths` of the jobs with this digest last went on record at this index.
        self._declared = ("", 0)
        self.records: list[r.Record] = []
        self.effects: list[Effect] = []
        # The live builds hold or wait for so many workers.
        self.workers_wanted = sum(map(_workers_wanted, state.live()))
        # The planner names a change here, and any news of that one's builds or controls clears it.
        self.quiet_change: int | None = None
        # So many records have told of the end of a probe for a partner, or of one of its shards.
        self.probe_news = 0
        # Each build that waits for workers maps to since when, oldest first. Spare builds are left out.
        self.unplaced: dict[int, float] = {}
        # Each build that the pool could not hold even if it were idle maps to why. Some may have ended since.
        self.oversized: Mapping[int, str] = {}
        self._delayed: list[tuple[float, int]] = []
        # During an outage, these builds wait to be dispatched once it is over. It is None at other times.
        self._held: dict[int, None] | None = None
        # Each live control maps to its subject. The controls of the unsettled ones may no longer be needed.
        self._subjects = {build.id: build.subject for build in state.live() if build.subject}
        self._unsettled: set[int | None] = set(self._subjects.values())
        # These void builds are yet to be cancelled, each for its reason.
        self._to_cancel: dict[int, str] = {}
        self._broken_by: Exception | None = None

    def broken(self, error: Exception) -> BrokenInvariant:
        """Lets nothing more be written or let out, even if whoever gets the exception swallows it."""
        self._broken_by = self._broken_by or error
        return BrokenInvariant(f"the gate's core raised {self._broken_by!r}")

    def require_sound(self) -> None:
        if self._broken_by:
            raise self.broken(self._broken_by) from self._broken_by

    def write(self, record: r.Record) -> None:
        self.require_sound()
        try:
            apply(self.state, record)
        except Exception as error:
            raise self.broken(error) from error
        self.records.append(record)
        if type(record) in r.OF_MERGES:
            return
        if self.quiet_change and isinstance(record, _OF_A_BUILD):
            build = self.state.builds[record.build]
            if (build.subject or build.change) == self.quiet_change:
                self.quiet_change = None
        if isinstance(record, _OF_AN_END) and self.state.builds[record.build].purpose == "partner":
            self.probe_news += 1
        match record:
            case r.Planned():
                self.workers_wanted += _workers_wanted(self.state.builds[record.build])
                if record.subject:
                    self._subjects[record.build] = record.subject
            case r.Started():
                self.unplaced.pop(record.build, None)
            case r.ShardEnded():
                if not self.state.builds[record.build].is_spare:
                    self.workers_wanted -= 1
            case r.BuildEnded():
                self.workers_wanted -= _workers_wanted(build := self.state.builds[record.build])
                self._subjects.pop(build.id, None)
                self.unplaced.pop(build.id, None)
                self._unsettled.update((build.change, build.subject))
                if build.candidate == self.state.root_id:
                    self._unsettled.update(self._subjects.values())
            case r.Withdrawn() | r.Rejected() | r.Arrived():
                self._unsettled.update(self._subjects.values())
            case r.Recovered():
                self._unsettled.update(self._subjects.values())
                self.workers_wanted = sum(map(_workers_wanted, self.state.live()))
                self.unplaced = {id: at for id, at in self.unplaced.items() if id in self.state.live_builds}

    def planned(
        self, candidate: Candidate, kind: BuildKind, priority: int, why: str, base: Base
    ) -> r.Planned:
        """The record of the next build, for `begin`."""
        state = self.state
        job = _jobs_to_try(state, candidate) if kind == "chain" else state.jobs_of(candidate)
        return r.Planned(
            at=self.now,
            build=state.next_build,
            kind=kind,
            candidate=candidate.id,
            base=base.commit,
            landed_since=state.root.depth - base.depth,
            job=job,
            shards=self.job_sets.shards(job),
            fail_fast=True,
            priority=priority,
            why=why,
            quarantine=state.quarantine.version or UNSET,
        )

    def begin(self, planned: r.Planned) -> Build:
        self.write(as_in_its_proof(self.state, planned) if planned.quarantine else planned)
        build, candidate = self.state.builds[planned.build], self.state.candidates[planned.candidate]
        if candidate.broken:
            self.fail(build, candidate.broken)
        elif candidate.tree:
            self.dispatch(build)
        else:
            self.effects.append(Assemble(candidate.id))
        return build

    def cancel(self, build: Build, why: str) -> None:
        self.end(r.BuildEnded(self.now, build.id, "cancelled", note=why))

    def fail(self, build: Build, reason: Reason, note: str = "") -> None:
        note = note or self.state.candidates[build.candidate].note
        self.end(r.BuildEnded(self.now, build.id, "failed", reason, note))

    def end(self, record: r.BuildEnded) -> None:
        self.write(record)
        if self.state.builds[record.build].attempt:
            self.effects.append(Release(record.build))

    def cancel_needless_controls(self) -> None:
        if not self._unsettled:
            return
        ids, self._unsettled = (
            [id for id, subject in self._subjects.items() if subject in self._unsettled],
            set(),
        )
        for control in map(self.state.builds.__getitem__, ids):
            if not controls.is_needed(self.state, control):
                self.cancel(control, f"no verdict on change {control.subject} waits for it")

    def cancel_void(self, *, scouts_too: bool = False, look_at_all: bool = False) -> None:
        """Cancels the builds of void candidates. A scout is only a hint, so it may go on if it merges."""
        state, upset = self.state, self.state.indexes.builds_to_review
        for id in sorted(state.live_builds if scouts_too or look_at_all else upset & state.live_builds):
            build = state.builds[id]
            candidate = state.candidates[build.candidate]
            if build.purpose == "canary" and build.state == "running" and candidate.landed and not scouts_too:
                # On a busy day, main moves on before any canary could end.
                continue
            if candidate.id == state.root_id and build.kind != "main":
                self._to_cancel.setdefault(id, "it has landed")
            elif build.is_kept and not scouts_too:
                continue
            elif candidate.void and (build.kind != "scout" or scouts_too or self._is_stranded(build)):
                self._to_cancel.setdefault(id, candidate.void)
        upset.clear()
        self.cancel_next_batch()

    def cancel_next_batch(self) -> bool:
        """Cancels some of the void builds that `cancel_void` has left. Returns whether there were any."""
        if not self._to_cancel:
            return False
        for id in list(islice(self._to_cancel, CANCELLED_AT_ONCE)):
            self.build(id)
        return True

    def build(self, id: int) -> Build | None:
        """The build that news is about. One that is due to be cancelled now is, so the news does nothing."""
        build, why = self.state.builds.get(id), self._to_cancel.pop(id, None)
        if why and build and build.live:
            self.cancel(build, why)
        return build

    def _is_stranded(self, build: Build) -> bool:
        lineage = self.state.lineage(self.state.candidates[build.candidate], build.base_depth)
        # A merged candidate has no broken one ahead of it.
        return any(candidate.broken for candidate in takewhile(lambda each: each.tree is None, lineage))

    def scope(self, build: Build, skipped: tuple[int, ...]) -> None:
        state, wanted = self.state, _workers_wanted(build)
        digest, index = self._declared
        if digest != state.job or state.index > index + scopes.DECLARED_EVERY:
            self.write(scopes.declaration(self.now, state.job, self.job_sets.main))
            self._declared = state.job, state.index
        self.write(r.Scoped(self.now, build.id, skipped))
        self.workers_wanted += _workers_wanted(build) - wanted

    def dispatch(self, build: Build) -> None:
        """Sends a merged build to the workers, once its jobs are known and any delay is over."""
        config = self.job_sets.of(build.job if build.is_of_appeal else self.state.job)
        if scopes.is_unscoped(config, build):
            if isinstance(settled := scopes.settle(self.state, config, build), Scope):
                self.effects.append(settled)
                return
            self.scope(build, settled)
        earlier = self.state.builds_of(self.state.candidates[build.candidate])
        # Aborts lead to a verdict, which the losses of an outage before them must not put off.
        aborted = [bool(other.aborted_on) for other in earlier if other.state == "lost"]
        excess = (sum(aborted) if aborted and aborted[-1] else len(aborted)) - PROMPT_RETRIES
        if excess > 0:
            heapq.heappush(self._delayed, (self.now + min(excess, MAX_RETRY_SECONDS), build.id))
        else:
            self._dispatch_now(build)

    def dispatch_due(self) -> float | None:
        """Sends the delayed builds that are due, and returns when the next one is."""
        # One that is due later than any delay is long was put off by a clock that went back.
        while self._delayed and not self.now < self._delayed[0][0] <= self.now + MAX_RETRY_SECONDS:
            build = self.state.builds.get(heapq.heappop(self._delayed)[1])
            if build and build.state == "waiting":
                self._dispatch_now(build)
        return self._delayed[0][0] if self._delayed else None

    def hold(self) -> None:
        """From now on only canaries go to the workers. Other builds can be planned, and wait."""
        self._held = self._held or {}

    def release(self) -> None:
        held, self._held = self._held or {}, None
        waiting = (each for each in map(self.state.builds.get, held) if each and each.state == "waiting")
        for build in sorted(waiting, key=lambda each: each.priority):
            self._dispatch_now(build)

    def _dispatch_now(self, build: Build) -> None:
        if self._held is not None and build.purpose != "canary":
            self._held[build.id] = None
            return
        candidate = self.state.candidates[build.candidate]
        assert candidate.tree is not None
        if build.state == "waiting" and not build.is_spare:
            self.unplaced.setdefault(build.id, self.now)
        tries = self._tries_like(build)
        anywhere = _failed_anywhere(tries)
        machines = (
            other.lost_machine
            or other.aborted_on
            or (other.failure and other.seat(other.failure.shard).machine)
            for other in tries
            if not (other.failure and other.failure.test in anywhere)
        )
        # Only the latest count. If every machine were to be avoided, the same one might get each try.
        avoid = tuple(sorted(set([machine for machine in machines if machine][-AVOIDED_MACHINES:])))
        failures = [each.failure for each in tries if each.failure]
        prefer = tuple[str, ...]()
        if build.kind == "main":
            prefer = tuple(machine for machine in self._suspect_machines(build) if machine not in avoid)
        self.effects.append(
            Dispatch(
                build.id,
                candidate.tree,
                len(build.shard_numbers),
                build.attempt,
                build.priority,
                avoid,
                tuple(build.shard_numbers) if build.skipped else build.only,
                self._timeout_factor(build),
                prefer,
                is_hint=build.job_kind == "scout",
                failed_shard=failures[-1].shard if failures else None,
                focus=build.focus,
                may_be_deadly=losses.may_be_deadly(self.state, candidate),
                may_select=build.may_select,
                jobs=self.state.job_sets.get(build.job),
            )
        )

    def _tries_like(self, build: Build) -> list[Build]:
        """The builds of its tree. In a proof that follows its verdict, each has a candidate of its own."""
        state = self.state
        if build.purpose != "proof":
            return state.builds_of(state.candidates[build.candidate])
        own = state.builds_of(state.changes[build.change or 0])
        return [each for each in own if each.kind == "chain" or each.purpose == "proof"]

    def _suspect_machines(self, control: Build) -> list[str]:
        """The machines that may be to blame in place of a change. The control should run on those."""
        state = self.state
        suspect = state.candidates.get(state.suspect_of(control)) if control.subject else None
        if (
            suspect
            and control.purpose == "control"
            and (machine := full_proof.untried_machine(Proof.of(state, suspect)))
        ):
            return [machine]
        return losses.machines_to_prove(state)

    def _timeout_factor(self, build: Build) -> int:
        """How many times the limit for hangs it gets.

        Main gets longer than a change, so that its pass can show that the suite has grown slower.
        """
        state, candidate = self.state, self.state.candidates[build.candidate]
        each_try = state.thresholds.retry_timeout_factor
        factor: int
        if build.kind == "main":
            factor = controls.patience_of_main(state)
        else:
            factor = candidate.patience * each_try ** controls.limits_outgrown(state, candidate)
        return min(factor, state.thresholds.most_timeout_factor)


def _workers_wanted(build: Build) -> int:
    """How many workers it holds or waits for. Those of a spare build count as free."""
    return 0 if build.is_spare else build.unfinished


class _Writer(Protocol):
    _ledger: Ledger


Writer = TypeVar("Writer", bound=_Writer)
Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def fatal_errors(
    verb: Callable[Concatenate[Writer, Arguments], Result],
) -> Callable[Concatenate[Writer, Arguments], Result]:
    """Makes any error of the method but a refusal end the term, since its caller would carry on."""

    @functools.wraps(verb)
    def guarded(self: Writer, /, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        try:
            return verb(self, *args, **kwargs)
        except (RuleViolation, TollgateError):
            raise
        except Exception as error:
            raise self._ledger.broken(error) from error

    return guarded
