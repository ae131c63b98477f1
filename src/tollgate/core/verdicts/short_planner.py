"""Chooses a short ladder's test, and starts its runs. `ladder_planner` opens and closes it."""

import math
from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.diffs import debts
from tollgate.core.ledger import Ledger
from tollgate.core.model import HUNG, Base, Candidate, Focus, Span
from tollgate.core.pauses import Pauses
from tollgate.core.verdicts import proof, short_ladder, short_rounds
from tollgate.core.verdicts.ladder_model import Ladder, Setback, Setup
from tollgate.core.verdicts.leads import Lead, first_failures, holding
from tollgate.core.verdicts.short_trial import ShortTrial

# After so many short ladders in a row have come to nothing, whole runs follow.
MOST_TRIES = 3
# Short runs that were too slow rest for so many whole runs, and so many times longer with each repeat.
REST_FACTOR, LONGEST_REST = 8, 64


class ShortPlanner:
    def __init__(self, ledger: Ledger, pauses: Pauses, shards: int, focusing: Collection[int]) -> None:
        self._ledger, self._state, self._pauses = ledger, ledger.state, pauses
        self._shards, self._focusing = shards, focusing
        # When short runs were last too slow, and for how many whole runs they then rest.
        self._slow_at, self._rest = 0.0, 0
        # When they last cost a crowded pool more than runs in turn would have.
        self._costly_at = -math.inf

    def setup(
        self, suspect: Candidate, leads: Sequence[Lead], priority: int, base: Base, *, thorough: bool
    ) -> Setup | None:
        state = self._state
        rests = 0 <= self._ledger.now - self._slow_at < self._rest * state.trend.median_run_seconds
        if not self._focusing or rests or state.health == "red":
            return None
        for lead in holding(state, suspect, self._likeliest_first(suspect, leads, thorough=thorough)):
            shard = lead.build.sign_of(lead.cause)[1]
            if shard in self._focusing and (firsts := first_failures([lead])):
                is_unsteady = suspect.id in state.ladders or lead.cause in state.flaky_tests
                if self._are_costly and not is_unsteady:
                    return None
                terms = short_ladder.terms(
                    self._pauses.machines,
                    proof.share_of_flakes(state, lead.cause, lead.cause),
                    thorough=thorough,
                    is_unsteady=is_unsteady,
                    is_own=lead.build.candidate == suspect.id,
                )
                also = debts.to_blame(state, suspect, base.depth)
                return Setup(
                    base=base, also=also, only=(shard,), firsts=firsts, priority=priority, short=terms
                )
        return None

    @property
    def _are_costly(self) -> bool:
        """Then they serve only for unsteady tests, which would take many whole runs."""
        since, run = self._ledger.now - self._costly_at, self._state.trend.median_run_seconds
        return 0 <= since < LONGEST_REST * run and self._pauses.workers < short_rounds.CROWDED_BELOW

    def _likeliest_first(self, suspect: Candidate, leads: Sequence[Lead], *, thorough: bool) -> list[Lead]:
        state, before = self._state, self._state.ladders.get(suspect.id)
        spent = before.spent_tests if before else ()
        own = [each for each in state.builds_of(suspect) if each.kind != "main" and not each.focus]
        # A tree that has passed is at worst unsteady, which only whole runs can weigh.
        has_passed = any(each.state == "passed" and (each.is_of_ladder or not each.only) for each in own)
        if has_passed or len(spent) >= MOST_TRIES:
            return []
        if thorough and before and before.setup.short and before.setback == "sentries_failed":
            # If one has passed, two flakes in a row may be all there is to it.
            spent = () if any(each.state == "passed" for each in state.builds_of(before)) else spent
        failed = [Lead(each, test) for each in own if not each.excused for test in each.named_at]
        votes = Counter(each.cause for each in failed)
        votes.update({each.cause for each in leads})
        hangs = votes[HUNG] + sum(bool(each.silent_index) for each in own)
        untried = (each for each in (*leads, *failed) if each.cause not in (HUNG, "", *spent))
        named = (each for each in untried if votes[each.cause] >= hangs)
        return sorted(named, key=lambda each: (-votes[each.cause], each.cause in state.flaky_tests))

    def advance(self, suspect: Candidate) -> Setback | float:
        """Returns why its ladder must end, or else when to look at it again."""
        state, now, run = self._state, self._ledger.now, self._state.trend.median_run_seconds
        trial = ShortTrial(state, suspect, rules.failures(state, suspect, self._pauses.machines))
        evidence, ladder = trial.evidence, trial.evidence.ladder
        length = min((each.seconds for each in evidence.passes), default=0.0)
        if length and run:
            is_costly = length > short_rounds.COSTLIEST_SHARE * self._shards * run
            self._costly_at = now if is_costly else -math.inf
        if isinstance(outcome := "passed" if trial.has_passed else evidence.outcome(), str):
            return outcome
        if (too_slow_at := short_rounds.too_slow_at(evidence, run)) <= now:
            self._note_slow(ladder)
            return "unfit"
        if (
            ladder.setup.short
            and 0 < self._pauses.machines < ladder.setup.short.machines
            and not evidence.is_spread
        ):
            return "dropped"
        if outcome and not ladder.cited:
            self._ledger.write(r.Proved(now, suspect.id, outcome))
            if 0 < short_rounds.LONGEST_SHARE * run < length:
                self._note_slow(ladder)
            else:
                self._rest = 0
        if not self._pauses.may_build:
            return -math.inf
        wake_at = self._run_alone(suspect, trial)
        self._fail_in_place(suspect, trial)
        return min(too_slow_at, wake_at)

    def _run_alone(self, suspect: Candidate, trial: ShortTrial) -> float:
        evidence, ladder, now = trial.evidence, trial.evidence.ladder, self._ledger.now
        if not ladder.cited:
            due = short_rounds.starts(evidence, now)
            for is_sentry in [True] * due.sentries + [False] * due.with_it:
                self._start(suspect, ladder.setup.base, ladder.setup.also, is_sentry=is_sentry)
            return due.wake_at
        if not (last := trial.next_last_control(now)):
            return math.inf
        due_at, deciding = last
        if due_at > now:
            return due_at
        self._start(suspect, Base.of(deciding), deciding.also, is_sentry=True)
        return math.inf

    def _fail_in_place(self, suspect: Candidate, trial: ShortTrial) -> None:
        evidence, base = trial.evidence, trial.evidence.ladder.setup.base
        now, shown = self._ledger.now, short_rounds.fails_within(evidence)
        for build in (each for each in evidence.in_place if each.live and each.kind != "chain"):
            is_through = build.subject and now - (build.began_at or now) > shown
            if build.told_of(evidence.test) or is_through:
                self._ledger.cancel(build, "it can tell nothing more")
        free = self._pauses.workers - self._ledger.workers_wanted
        due = short_rounds.in_place(evidence, trial.lacking_in_place(hoping=True), free)
        for is_sentry in [True] * due.sentries + [False] * due.with_it:
            also = debts.to_blame(self._state, suspect, base.depth)
            self._start(suspect, base, also, is_sentry=is_sentry, in_place=True)

    def _note_slow(self, ladder: Ladder) -> None:
        # Those that were open together count once.
        if self._slow_at <= ladder.opened_at:
            self._rest = min(REST_FACTOR * max(self._rest, 1), LONGEST_REST)
        self._slow_at = self._ledger.now

    def _start(
        self,
        suspect: Candidate,
        base: Base,
        also: tuple[Span, ...],
        *,
        is_sentry: bool,
        in_place: bool = False,
    ) -> None:
        ledger, setup = self._ledger, self._state.ladders[suspect.id].setup
        if is_sentry:
            why = f"runs the failed test of change {suspect.change} without it"
            ahead = self._state.candidates[suspect.parent or 0]
            planned = ledger.planned(ahead, "main", self._shards, setup.priority, why, base)
            planned = replace(planned, purpose="sentry", subject=suspect.change)
        else:
            why = "It shows whether this change is broken" if in_place else "It runs only the failed test"
            planned = replace(
                ledger.planned(suspect, "scout", self._shards, setup.priority, why, base), purpose="ladder"
            )
        if not in_place:
            planned = replace(planned, focus=Focus((setup.firsts[0].cause,)))
        may_land = in_place and not is_sentry and self._shards == 1
        planned = replace(planned, kind="chain") if may_land else replace(planned, only=setup.only)
        ledger.begin(replace(planned, also=also))
