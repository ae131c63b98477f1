"""Says which builds a suspect's proof still needs, and when to start them. See `proof`."""

from collections.abc import Sequence
from typing import NamedTuple

from tollgate.core.diffs import bases, debts
from tollgate.core.model import ALL_FILES, HUNG, Base, Build, Candidate, Span, shows
from tollgate.core.state import State
from tollgate.core.verdicts import controls, proof
from tollgate.core.verdicts.proof import Sign

# The last control is timed to end this share of a run after the deciding build.
MARGIN = 0.1
# For an unsteady test: at most so many builds with the suspect at once, and as many without.
MOST_AT_ONCE = 14
PROMPT_TRIES = 2
# Once so many last controls have ended too early, the next one waits for the deciding build's end.
EARLY_TRIES = 2
# A pool of so many builds has room for five that hang, a control, and the rest of the queue.
OVERLAPS_HANGS_FROM = 8


class Needs(NamedTuple):
    # Builds of the suspect, to start now.
    builds: int = 0
    # The live controls that will serve, and how many it takes at least. With 0, none is wanted.
    serving: int = 0
    controls: int = 0
    # When to start those that it lacks, and on which base.
    controls_at: float = 0.0
    base: Base | None = None
    # In a short pool they run in turn. The first control must end before a build, and the last one after.
    controls_first: bool = False


class Trial:
    """`failed` are the suspect's failures that count, and `base` is what its next build would get."""

    def __init__(
        self, state: State, suspect: Candidate, failed: Sequence[Build], base: Base, now: float
    ) -> None:
        self._state, self._suspect, self._base, self._now = state, suspect, base, now
        self._failed = proof.fit_to_blame(state, suspect, failed)
        self._also = debts.to_blame(state, suspect, base.depth)
        live = (each for each in state.chain_builds(suspect) if each.live and self._is_quick(each))
        self._live = proof.fit_to_blame(state, suspect, list(live))
        self._controls = [
            each
            for each in controls.of(state, suspect)
            if not controls.is_long_shot(state, each) and (self._is_quick(each) or not each.live)
        ]

    def needs(self, *, in_a_hurry: bool, capacity: int) -> Needs:
        """In a hurry, the last control may start before the deciding build, so as to end just after it."""
        state, suspect = self._state, self._suspect
        is_running = any(each.live for each in state.chain_builds(suspect))
        if not debts.may_blame(state, suspect, self._also):
            # It passes by itself, and is on its way to wider diffs.
            return Needs(int(not is_running))
        if ALL_FILES in self._also and ALL_FILES not in debts.to_land(state, suspect):
            # Main goes first.
            return Needs(0, self._serving(self._base.depth, self._also), 1, self._now, self._base)
        signs = proof.signs(state, suspect)
        if capacity >= OVERLAPS_HANGS_FROM and not any(each.test for each in signs):
            signs += proof.silences(state, suspect)
        signs = [each for each in signs if self._can_be_covered(each.build)]
        pairs = [
            pair
            for pair in proof.followed(state, suspect, signs)
            if not controls.is_long_shot(state, pair[1])
        ]
        ample = [pair for pair in pairs if not any(proof.lacking_after(state, suspect, *pair))]
        for build in self._failed:
            if any(proof.repeats(*pair, build) for pair in ample) and self._can_be_covered(build):
                return Needs() if proof.find(state, suspect, self._failed) else self._after(build)
        pairs = [pair for pair in pairs if not self._is_refuted(*pair)]
        if passed := [pair for pair in pairs if pair[1].state == "passed"]:
            return self._deciding(*min(passed, key=lambda pair: pair[1].ended_index))
        # A second try is a flake's chance to pass, without waiting for the control.
        own = proof.fit_to_blame(state, suspect, state.chain_builds(suspect))
        tries = sum(each.failure is not None and not each.excused for each in own)
        builds = int(not self._live and (tries < PROMPT_TRIES or not signs))
        if not signs:
            return Needs(builds)
        running = [pair for pair in pairs if pair[1].state == "running"]
        if in_a_hurry and running and (run := state.trend.run_seconds):
            sign, control = min(running, key=lambda pair: pair[1].started_index)
            if self._now < (passes_at := (control.started_at or 0) + run):
                early = self._last_control(sign, passes_at, run)._replace(builds=builds)
                if early.controls_at > (control.started_at or 0) + MARGIN * run / 2:
                    return early
        base = min(self._base, max(Base.of(each.build) for each in signs))
        return Needs(
            builds, len({control.id for _, control in pairs}), 1, self._now, base, controls_first=True
        )

    def _can_be_covered(self, build: Build) -> bool:
        """Whether a control that was planned now could show all that it did, on no needlessly slow base."""
        return self._is_quick(build) and shows(self._also, build.also)

    def _is_quick(self, build: Build) -> bool:
        base = Base.of(build)
        return base >= self._base or not self._state.is_slow(base)

    def _is_refuted(self, sign: Sign, control: Build) -> bool:
        """The suspect has since failed twice, but not so. Once may be a flake."""
        later = (each for each in self._failed if each.started_index > control.ended_index)
        return control.state == "passed" and sum(not sign.is_repeated_by(each) for each in later) > 1

    def _deciding(self, sign: Sign, control: Build) -> Needs:
        later = [each for each in self._live if not 0 < each.started_index < control.ended_index]
        if not later and self._is_in_doubt():
            return Needs(0, self._serving(self._base.depth, self._also), 1, self._now, self._base)
        starts_at = min((min(each.started_at or self._now, self._now) for each in later), default=self._now)
        if sign.test == HUNG:
            return self._after_silence(sign, control, later, starts_at)
        rounds = {
            each.planned_at for each in self._controls if each.state == "passed" and each.id > control.id
        }
        if later and sum(at >= starts_at for at in rounds) >= EARLY_TRIES:
            return Needs()
        needs = self._last_control(sign, starts_at, control.seconds)
        failures, passes = self._lacking_if_repeated(sign)
        return needs._replace(builds=max(0, failures - len(later)), controls=max(passes, 1))

    def _after_silence(self, sign: Sign, control: Build, running: list[Build], starts_at: float) -> Needs:
        """A control starts beside the deciding builds. Once it has passed, one more build must go silent."""
        timeouts, passes, silences = proof.lacking_after(self._state, self._suspect, sign, control)
        later = [each for each in self._controls if not 0 < each.started_index < control.ended_index]
        # If nothing is lacking, the timeouts do not count yet, as when all were on one machine.
        wanted = timeouts or not (passes or silences)
        builds, serving = max(0, wanted - len(running)), sum(each.live for each in later)
        passed_at = min((each.ended_index for each in later if each.state == "passed"), default=0)
        if silences and passed_at and all(0 < each.started_index < passed_at for each in running):
            builds = max(builds, 1)
        if not (timeouts and (passed_at or serving)):
            return Needs(builds, serving, min(passes, 1), self._now, self._base)
        if not sign.build.failure:
            # Only the first timeout tells when the last control is due.
            return Needs(builds)
        return self._last_control(sign, starts_at, control.seconds)._replace(builds=builds)

    def _lacking_if_repeated(self, sign: Sign) -> tuple[int, int]:
        """After a few like failures, all that an unsteady test calls for starts with the deciding build."""
        alike = [each for each in self._failed if sign.is_repeated_by(each)]
        if len(alike) <= PROMPT_TRIES:
            return 1, 1
        failures, passes = proof.lacking(self._state, self._suspect, self._failed, alike[-1])
        return max(1, min(failures, MOST_AT_ONCE)), min(passes, MOST_AT_ONCE)

    def _last_control(self, sign: Sign, deciding_starts_at: float, run: float) -> Needs:
        # A scout may go on after a failed test, so the suspect's own builds tell best.
        ended = [each.seconds for each in self._failed if sign.is_repeated_by(each)]
        fails_after = max(ended, default=sign.build.seconds if sign.build.failure else run)
        just_in_time = deciding_starts_at + fails_after - run
        serving = self._serving(self._base.depth, self._also, min(just_in_time, self._now))
        return Needs(0, serving, 1, just_in_time + MARGIN * max(run, fails_after), self._base)

    def _after(self, deciding: Build) -> Needs:
        failures, passes = proof.lacking(self._state, self._suspect, self._failed, deciding)
        builds = 0 if self._is_in_doubt() else max(0, min(failures, MOST_AT_ONCE) - len(self._live))
        has_last = any(
            each.state == "passed"
            and each.ended_index > deciding.ended_index
            and bases.selects_all_of(self._state, each, deciding)
            for each in self._controls
        )
        wanted = max(min(passes, MOST_AT_ONCE), not has_last or self._is_in_doubt())
        serving = self._serving(deciding.base_depth, deciding.also)
        return Needs(builds, serving, wanted, self._now, min(self._base, Base.of(deciding)))

    def _is_in_doubt(self) -> bool:
        """Its last control failed, so a failure now would prove little."""
        ended = [each for each in self._controls if each.state in ("passed", "failed")]
        last = max(ended, key=lambda each: each.ended_index, default=None)
        return bool(last and last.state == "failed" and not controls.has_passed_copy(self._state, last))

    def _serving(self, base_depth: int, also: Sequence[Span], begun_from: float = 0.0) -> int:
        return sum(
            each.live and each.base_depth <= base_depth and shows(each.also, also)
            for each in self._controls
            if each.started_at is None or each.started_at >= begun_from
        )
