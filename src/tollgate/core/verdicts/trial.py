"""Says which whole builds a verdict still needs, and when to start them. See `order` and `proof`."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from tollgate.core.model import Build
from tollgate.core.verdicts import controls, proof, steps_first
from tollgate.core.verdicts.order import Order, begins_after
from tollgate.core.verdicts.tally import unstuck

# The last control is timed to end this share of a run after the deciding build.
MARGIN = 0.1
PROMPT_TRIES = 2
# An early verdict mostly comes within this share of a run after a control's pass.
PROMPT = 0.2
# Once so many last controls have ended too early, the next one waits for the deciding build's end.
EARLY_TRIES = 2
# In a large pool, if the queue waits for the full proof. A control may flake, and any build may straggle.
CONTROL_COPIES, DECIDING_COPIES = 3, 2
# The full proof starts builds with the suspect and without it in rounds, about this share of a run apart.
# One bad spell of a flapping service would strike all that began together.
ROUND_GAP, LEAST_GAP_SECONDS = 0.15, 0.05
# A large pool that waits for the full proof has its rounds closer. Its first builds are spread over a run.
CLOSE_GAP = 0.07
# Builds that wait for workers would all begin together.
MOST_WAITING = 4
# Of each side, in a hurry. Among so many builds, one is likely to straggle, flake or be lost.
SPARES = 2
# Its multiples make gaps that keep step with no period.
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class Needs(NamedTuple):
    # Builds of the suspect, to start now.
    builds: int = 0
    # The live controls that will serve, and how many it takes at least. With 0, none is wanted.
    serving: int = 0
    controls: int = 0
    # When to start those that it lacks.
    controls_at: float = 0.0
    # In a short pool they run in turn. The first control must end before a build, and the last one after.
    controls_first: bool = False
    # When the full proof's next round is due.
    next_round_at: float | None = None


class Trial:
    """`failed` are the suspect's failures that count."""

    def __init__(self, order: Order, failed: Sequence[Build], now: float) -> None:
        self._order, self._state, self._failed = order, order.state, failed
        self._now = now
        self._live = unstuck(order.tries, order.own)
        self._controls = order.controls

    @property
    def has_failed_again(self) -> bool:
        return len(self._order.failures) >= PROMPT_TRIES

    def needs(
        self,
        *,
        in_a_hurry: bool,
        has_copies: bool = False,
        has_room: bool = False,
        is_cramped: bool = False,
        is_patient: bool = False,
    ) -> Needs:
        """In a hurry, more builds start before the first control has shown that the prefix is sound.

        Nobody waits for a proof that `is_patient`, so each of its builds serves all the counts that it can.
        """
        order, state = self._order, self._state
        if not order.failures:
            return Needs(int(not self._live))
        between = [each for each in self._controls if order.failure_before(each)]
        passed = [each for each in between if each.state == "passed"]
        if control := min(passed, key=lambda each: each.ended_index, default=None):
            needs = self._after(control, has_copies=has_copies)
        else:
            needs = self._first_control(between, has_copies=has_copies)
        if control or not (is_patient and self._may_put_off_late_builds()):
            needs = needs._replace(builds=max(needs.builds, self._late_builds()))
        if control and is_cramped and proof.hangs_in_turn(order) and any(proof.lacking(order)):
            return self._next_turn()
        is_likely = control or (in_a_hurry and self.has_failed_again and not self._is_in_doubt())
        run = control.seconds if control else state.trend.median_run_seconds
        # One doubt may be a flake. With more, haste would only crowd the failures into one bad spell.
        gap = CLOSE_GAP if has_copies and proof.doubts(order) <= 1 else ROUND_GAP
        spares = SPARES * (in_a_hurry and has_room)
        if has_copies and self._may_have_only_flaked:
            if self._is_in_doubt():
                return self._with_control(needs, gap * run, spares)
            needs = self._with_round(needs, gap * run, spares)
            return self._with_spare_round(needs, ROUND_GAP * run) if spares else needs
        return self._with_round(needs, gap * run, spares) if is_likely else needs

    def needs_for_four_steps(self, *, is_cramped: bool) -> Needs:
        """For a verdict that comes before the full proof's counts. See `steps_first`."""
        order = self._order
        between = [each for each in self._controls if order.failure_before(each)]
        passed = [each for each in between if each.state == "passed"]
        control = min(passed, key=lambda each: each.ended_index, default=None)
        if not control or (is_cramped and proof.hangs_in_turn(order)):
            return self.needs(in_a_hurry=False, is_cramped=is_cramped)
        needs = self._after(control, has_copies=False)
        return needs._replace(builds=max(needs.builds, steps_first.lacking(order, self._live)))

    def _may_put_off_late_builds(self) -> bool:
        """One of them could then be the deciding build. But while the verdict waits, a pass would stop it."""
        passed = self._order.passed_controls
        is_prompt = all(self._now - (each.ended_at or 0) < PROMPT * each.seconds for each in passed)
        return self._order.follows_verdict or is_prompt

    def _late_builds(self) -> int:
        """The rounds that are left would begin late enough too."""
        order = self._order
        if not (order.passed_controls and (lacking := proof.lacking_late(order, self._live))):
            return 0
        in_rounds = max(0, proof.lacking(order)[0] - proof.times_begun(self._live))
        return 0 if self._is_in_doubt() else max(0, lacking - in_rounds)

    def _first_control(self, between: Sequence[Build], *, has_copies: bool) -> Needs:
        # A second try is a flake's chance to pass, without waiting for the control.
        builds = int(not self._live and len(self._order.failures) < PROMPT_TRIES)
        began = min((each.started_at or 0 for each in between if each.state == "running"), default=None)
        run = self._state.trend.median_run_seconds
        if has_copies and began is not None and self._now < began + run:
            early = self._last_control(began + run, run)._replace(builds=builds)
            if early.controls_at > began + MARGIN * run / 2:
                return early
        serving = sum(each.may_pass for each in between)
        wanted = CONTROL_COPIES if has_copies and not serving else 1
        return Needs(builds, serving, wanted, self._now, controls_first=True)

    def _after(self, control: Build, *, has_copies: bool) -> Needs:
        """The deciding build, and the last control."""
        order = self._order
        deciding = [each.deciding for each in order.repeats(self._failed)]
        if any(map(order.last_control, deciding)):
            return Needs()
        if deciding:
            build = min(deciding, key=lambda each: each.ended_index)
            outlasting = min(build.ended_at or 0, self._now) - control.seconds
            return Needs(0, self._serving(outlasting), 1, self._now)
        later = [each for each in self._live if begins_after(each, control)]
        if not later and self._is_in_doubt():
            return self._one_control()
        builds = max(0, (DECIDING_COPIES if has_copies else 1) - len(later))
        starts_at = min((min(each.started_at or self._now, self._now) for each in later), default=self._now)
        passed = (each for each in self._controls if each.state == "passed" and each.id > control.id)
        if later and sum(at >= starts_at for at in {each.planned_at for each in passed}) >= EARLY_TRIES:
            return Needs(builds)
        return self._last_control(starts_at, control.seconds)._replace(builds=builds)

    def _last_control(self, deciding_starts_at: float, run: float) -> Needs:
        fails_after = max(each.seconds for each in self._order.failures)
        just_in_time = deciding_starts_at + fails_after - run
        serving = self._serving(min(just_in_time, self._now))
        return Needs(0, serving, 1, just_in_time + MARGIN * max(run, fails_after))

    def _next_turn(self) -> Needs:
        """Of a hang, one build at a time: any more would each cost a whole limit."""
        failures, _ = proof.lacking(self._order)
        if any(each.live for each in self._order.tries):
            return Needs()
        if not self._order.passed_after(self._order.failures[-1]) or not failures:
            return self._one_control()
        return Needs(1)

    def _with_round(self, needs: Needs, gap: float, spares: int) -> Needs:
        """Adds what the full proof lacks, if its next round is due."""
        failures, passes = proof.lacking(self._order)
        if (failures or passes) and self._is_in_doubt():
            return self._one_control()
        # A long proof has its rounds twice as often.
        if failures + len(self._order.failures) >= proof.UNSTEADY:
            gap /= 2
        live_controls = [each for each in self._controls if each.live]
        lacks_build = bool(failures) and failures + spares > proof.times_begun(self._live)
        # A last control that is yet to start will count too.
        to_come = needs.serving < needs.controls and needs.controls_at > self._now and not spares
        lacks_control = bool(passes) and passes + spares > proof.times_begun(live_controls) + to_come
        # Once a control has failed, one bad spell must not fail a row of builds unseen.
        lacks_control |= lacks_build and bool(self._order.failed_alike(self._controls))
        tries = () if self._has_failed_enough else self._live
        waiting = sum(each.state == "waiting" for each in (*tries, *live_controls))
        if not (lacks_build or lacks_control) or waiting >= MOST_WAITING:
            return needs
        if (due := self._next_round_at(gap)) > self._now:
            return needs._replace(next_round_at=due)
        next_round_at = self._now + max(gap / 2, LEAST_GAP_SECONDS)
        needs = needs._replace(builds=max(needs.builds, lacks_build), next_round_at=next_round_at)
        if not lacks_control:
            return needs
        running = len(live_controls)
        return needs._replace(serving=running, controls=running + 1, controls_at=self._now)

    @property
    def _may_have_only_flaked(self) -> bool:
        """Whether its own tree never passed, and just one control failed, or two beside several passes."""
        failed = sum(each.state == "failed" for each in self._controls)
        order = self._order
        return not order.passes and 0 < failed <= 1 + (len(order.passed_controls) >= CONTROL_COPIES)

    def _with_control(self, needs: Needs, gap: float, spares: int) -> Needs:
        """A failure would prove little now, but a control takes a whole run and convicts nobody."""
        live = [each for each in self._controls if each.may_pass]
        # Until a control has passed, the one that failed is not counted yet.
        passes = proof.lacking(self._order)[1] + (not self._order.passed_controls)
        if passes + spares <= proof.times_begun(live) or any(each.state == "waiting" for each in live):
            return needs
        if (due := self._next_round_at(gap)) > self._now:
            return needs._replace(next_round_at=due)
        next_round_at = self._now + max(gap / 2, LEAST_GAP_SECONDS)
        return Needs(needs.builds, len(live), len(live) + 1, self._now, next_round_at=next_round_at)

    def _with_spare_round(self, needs: Needs, gap: float) -> Needs:
        """Rounds go on until the proof is complete. One more flake would otherwise cost another run."""
        builds = (*self._order.tries, *self._controls)
        if needs.builds or needs.next_round_at or any(each.state == "waiting" for each in builds):
            return needs
        if len(self._order.failures) >= proof.MOST_FAILURES or proof.find(self._order, self._failed):
            return needs
        if (due := self._next_round_at(gap)) > self._now:
            return needs._replace(next_round_at=due)
        running = sum(each.live for each in self._controls)
        return Needs(1, running, running + 1, self._now, next_round_at=self._now + gap / 2)

    @property
    def _has_failed_enough(self) -> bool:
        """A policy that believes in the tree may go on adding builds, which must not put the controls off."""
        return len(self._order.failures) >= proof.MOST_FAILURES and not proof.lacking(self._order)[0]

    def _next_round_at(self, gap: float) -> float:
        if not (
            builds := self._controls if self._has_failed_enough else [*self._order.tries, *self._controls]
        ):
            return self._now
        last = max(builds, key=lambda each: each.id).planned_at
        # A clock that went back must not put it off.
        if last > self._now or not any(each.live for each in builds):
            return self._now
        return last + max(uneven(gap, len(builds)), LEAST_GAP_SECONDS)

    def _one_control(self) -> Needs:
        return Needs(0, self._serving(), 1, self._now)

    def _is_in_doubt(self) -> bool:
        """Its last control failed as it may have, so a failure now would prove little."""
        ended = [each for each in self._controls if each.state in ("passed", "failed")]
        last = max(ended, key=lambda each: each.ended_index, default=None)
        if not last or last.state == "passed" or controls.has_passed_copy(self._state, last):
            return False
        return not last.named_at or bool(self._order.failed_alike([last]))

    def _serving(self, begun_from: float = -math.inf) -> int:
        return sum(
            each.live for each in self._controls if each.started_at is None or each.started_at >= begun_from
        )


def uneven(gap: float, count: int) -> float:
    return gap * (0.5 + count * GOLDEN_RATIO % 1)
