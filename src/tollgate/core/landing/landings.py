"""Ends the changes at the front of the queue. One push holds several landings and the failures between them.

Say that A, B and C have passed, and that X and Y have verdicts. Each failure that follows a pass begins a
*sequel*:

    queue     A  B             X         C                          Y
    intent    its own steps    a first sequel ───────────────────   a second sequel
    records   Landed           Rejected  LandingIntended, Landed    Rejected

All is decided at the intent, and nothing counts until the push is confirmed. The first `Landed` says so for
the whole. Each sequel then gets the records that it would have had by itself, so a reader of the record needs
to know of no other way in which a change ends. If the leader dies among those, the next one writes the rest.
A push that begins with a refused change has no steps of its own: see `refusals`.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

from msgspec.structs import asdict, replace

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.effects import AskForge, Push, ReadMain
from tollgate.core.explain.explanation import explanation
from tollgate.core.landing import urgency
from tollgate.core.landing.refusals import Refusals, cant_pass_apart
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build, Candidate, Change, Landing, Rejection, Sequel, Step
from tollgate.core.pausing.pauses import MAIN_MAY_HAVE_MOVED, Pauses
from tollgate.core.state import State

# The forge is asked about them in one go, which must be quick. A push ends with the step that reaches this.
# GitHub allows few pushes, and tells of these in three queries. Gitea needs several calls for each.
MAX_PULL_REQUESTS_PER_PUSH, MAX_ON_GITHUB = 20, 54


class HandMerges:
    """Holds a verdict of conflict back until the forge has said whether someone merged that pull request.

    One that is squashed by hand conflicts with its own work once main edits its lines. It has not failed.
    """

    def __init__(self, ledger: Ledger, *, has_forge: bool) -> None:
        self._ledger, self._has_forge = ledger, has_forge
        # An earlier term may have seen such a push.
        self.main_moved()

    def main_moved(self) -> None:
        """Only a change that was queued at a push from outside can have been merged by hand."""
        self._approved_before = self._ledger.state.next_change
        # This is by the build that conflicted.
        self._is_answered: dict[int, bool] = {}

    def holds_back(self, rejection: Rejection) -> bool:
        """Whether the verdict must wait for the forge's answer. The first call for a build asks."""
        state, build = self._ledger.state, rejection.build
        is_conflict = state.builds[build].reason == "conflict" and state.changes[rejection.change].pull
        if not (self._has_forge and is_conflict and rejection.change < self._approved_before):
            return False
        if build not in self._is_answered:
            self._ledger.effects.append(AskForge(rejection.change, build))
        return not self._is_answered.setdefault(build, False)

    def answered(self, build: int) -> None:
        self._is_answered[build] = True


class Landings:
    def __init__(
        self, config: Config, ledger: Ledger, pauses: Pauses, hand_merges: HandMerges, refusals: Refusals
    ) -> None:
        self._ledger, self._state, self._pauses = ledger, ledger.state, pauses
        self._max_pull_requests = MAX_ON_GITHUB if config.github else MAX_PULL_REQUESTS_PER_PUSH
        self._main_is_fresh = False
        self.is_reading_main = False
        self._hand_merges, self._refusals = hand_merges, refusals

    def begin_planning(self, *, main_is_fresh: bool) -> None:
        self._main_is_fresh = main_is_fresh
        self._refusals.begin_planning()
        if main_is_fresh or self._pauses.find(*MAIN_MAY_HAVE_MOVED):
            self.is_reading_main = False

    @property
    def may_begin(self) -> bool:
        state, pauses = self._state, self._pauses
        if state.landing is not None or self._ledger.now < pauses.retry_at:
            return False
        return pauses.may_decide(urgent=bool(state.head and state.head.urgent))

    def begin(self, builds: Sequence[Build], max_carry: int, context: rules.VerdictContext) -> bool:
        """Writes the intent of one push, and asks for it. Returns False if nothing may be pushed just now."""
        state, ledger, pauses = self._state, self._ledger, self._pauses
        if not self.may_begin:
            return False
        if not state.refused_front:
            builds = builds[: pauses.parts_per_push]
        parts = self._not_held_back(rules.landing_parts(state, builds, max_carry, context))
        first, *sequels = _in_sequels(parts)
        landing = Landing(f"{state.epoch}.{state.index + 1}", state.main, first.steps, tuple(sequels))
        if not landing.all_steps or self._refusals.holds_back(landing):
            return False
        ledger.write(r.LandingIntended(ledger.now, landing))
        ledger.effects.append(Push(landing))
        return True

    def _not_held_back(self, parts: Iterable[Step | Rejection]) -> Iterator[Step | Rejection]:
        """The parts up to the first that a pause, the forge or the size of a push holds back."""
        changes, pauses, pull_requests = self._state.changes, self._pauses, 0
        is_paused = not pauses.may_decide(urgent=False)
        for part in parts:
            if is_paused and not all(changes[id].urgent for id in part.changes):
                return
            if isinstance(part, Step):
                if pull_requests >= self._max_pull_requests or pauses.held.keys() & part.changes:
                    return
                if is_paused and not urgency.may_land_in_a_pause(self._state, part, pauses.held):
                    return
                pull_requests += sum(bool(changes[id].pull) for id in part.changes)
            elif self._hand_merges.holds_back(part):
                return
            yield part

    def reject_head(self, build: Build, context: rules.VerdictContext) -> bool:
        """Fails the first change, if `rules` has a verdict and nothing holds that back.

        With no landing ahead of it, there is no push to check that main has not moved. So main is read first.
        """
        state, pauses = self._state, self._pauses
        if state.landing is not None:
            return False
        rules.check_rejection(state, build, pauses.machines)
        verdict = rules.verdict_by(state, build, context)
        if not verdict or pauses.find("push_refused") or not self.may_begin:
            return False
        if self._hand_merges.holds_back(verdict.rejection):
            return False
        if not self._main_is_fresh:
            if not self.is_reading_main:
                self.is_reading_main = True
                self._ledger.effects.append(ReadMain())
            return False
        _reject(self._ledger, verdict.rejection)
        self._ledger.cancel_void()
        return True


def to_land_apart(state: State, failed: Landing) -> list[Candidate]:
    """The candidates to build after a push of one commit has failed.

    It gets smaller only once the changes that it carries have passes of their own.
    """
    if not (step := failed.lone_step):
        return []

    def needs_build(candidate: Candidate) -> bool:
        builds = state.chain_builds(candidate)
        is_served = state.passed(candidate) or any(each.live for each in builds)
        return not (is_served or candidate.void or cant_pass_apart(state, candidate))

    _, *carried = state.lineage(state.candidates[state.builds[step.build].candidate], state.root.depth)
    return list(filter(needs_build, reversed(carried)))


def _in_sequels(parts: Iterable[Step | Rejection]) -> list[Sequel]:
    """Groups the parts at each rejection. The first group has the steps that come before any."""
    sequels = [Sequel(())]
    for part in parts:
        last = sequels[-1]
        if isinstance(part, Step):
            sequels[-1] = replace(last, steps=(*last.steps, part))
        elif last.steps or len(sequels) == 1:
            sequels.append(Sequel((part,)))
        else:
            sequels[-1] = Sequel((*last.rejections, part))
    return sequels


def record_push(ledger: Ledger, commits: Sequence[str]) -> None:
    landing = ledger.state.landing
    assert landing is not None
    own = len(landing.steps)
    ledger.write(r.Landed(ledger.now, landing.id, tuple(commits[:own]), tuple(commits[own:])))
    _record_sequels(ledger)


def finish_records(ledger: Ledger) -> None:
    """Writes what the last leader left out: a verdict's explanation, or the rest of a push's records."""
    for change in filter(None, map(ledger.state.changes.get, sorted(ledger.state.unsaved))):
        explain(ledger, change, change.because_of, change.evidence)
    _record_sequels(ledger)


def _record_sequels(ledger: Ledger) -> None:
    """Writes whichever records of a confirmed push are missing. It decides nothing."""
    state = ledger.state
    if not (confirmed := state.confirmed_push):
        return
    commits = iter(confirmed.commits)
    for number, sequel in enumerate(confirmed.sequels, start=1):
        for rejection in sequel.rejections:
            if rejection.change == state.queue[0]:
                _reject(ledger, rejection)
        own = tuple(islice(commits, len(sequel.steps)))
        if sequel.steps and sequel.steps[0].changes[0] == state.queue[0]:
            landing = Landing(f"{confirmed.landing}+{number}", state.main, sequel.steps)
            if not state.landing:
                ledger.write(r.LandingIntended(ledger.now, landing))
            ledger.write(r.Landed(ledger.now, landing.id, own))


def _reject(ledger: Ledger, rejection: Rejection) -> None:
    change = ledger.state.changes[rejection.change]
    ledger.write(r.Rejected(at=ledger.now, main=ledger.state.main, **asdict(rejection)))
    explain(ledger, change, change.because_of, change.evidence)


def explain(ledger: Ledger, change: Change, because_of: Sequence[int], evidence: Sequence[str]) -> None:
    has_lost_its_builds = change.state == "failed" and change.build not in ledger.state.builds
    is_settled = has_lost_its_builds or (change.searched and change.finding)
    if change.id in ledger.state.changes and change.state in ("queued", "failed") and not is_settled:
        told = explanation(ledger.state, change, because_of, evidence)
        if told != (change.because_of, change.evidence):
            ledger.write(r.Explained(ledger.now, change.id, *told))
