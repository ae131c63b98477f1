"""Says which whole builds the `four_steps` and the `full_proof` still need, and when to start them."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from tollgate.core.model import Build
from tollgate.core.proof import controls, early_verdict, full_proof
from tollgate.core.proof.four_steps import Proof, begins_after
from tollgate.core.proof.signs import unstuck

# The last control is timed to end this share of a run after the deciding build.
MARGIN = 0.1
# A suspect gets so many tries without waiting for a control.
PROMPT_TRIES = 2
# An early verdict mostly comes within this share of a run after a control's pass.
PROMPT = 0.2
# Once so many last controls have ended too early, the next one waits for the deciding build's end.
EARLY_TRIES = 2
# A large pool runs so many copies if the queue waits for the full proof, since any may flake or straggle.
CONTROL_COPIES, DECIDING_COPIES = 3, 2
# The full proof starts builds with the suspect and without it in rounds, about this share of a run apart.
# One bad spell of a flapping service would strike all that began together.
ROUND_GAP, LEAST_GAP_SECONDS = 0.15, 0.05
# A large pool that waits for the full proof has its rounds closer. Its first builds are spread over a run.
CLOSE_GAP = 0.07
# No round starts while so many builds wait for workers, since they would all begin together.
MOST_WAITING = 4
# A proof in a hurry runs so many more builds and controls, since one is likely to straggle, flake or be lost.
SPARES = 2
# Its multiples make gaps that keep step with no period.
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class Needs(NamedTuple):
    # So many builds of the suspect are to start now.
    builds: int = 0
    # So many live controls will serve, and it takes at least so many. With 0, none is wanted.
    serving: int = 0
    controls: int = 0
    # The controls that it lacks are to start then.
    controls_at: float = 0.0
    # In a short pool they run in turn. The first control must end before a build, and the last one after.
    controls_first: bool = False
    # The full proof's next round is due then.
    next_round_at: float | None = None


class FullProofPlanner:
    """Plans one suspect's proof from its builds so far. `failed` are its failures that count."""

    def __init__(self, proof: Proof, failed: Sequence[Build], now: float) -> None:
        self._proof, self._state, self._failed = proof, proof.state, failed
        self._now = now
        self._live = unstuck(proof.tries, proof.own)
        self._controls = proof.controls

    @property
    def has_failed_again(self) -> bool:
        return len(self._proof.failures) >= PROMPT_TRIES

    def needs(
        self,
        *,
        in_a_hurry: bool,
        has_copies: bool = False,
        has_room: bool = False,
        is_patient: bool = False,
    ) -> Needs:
        """In a hurry, more builds start before the first control has shown that the prefix is sound.

        Nobody waits for a proof that `is_patient`, so each of its builds serves all the counts that it can.
        """
        proof, state = self._proof, self._state
        if not proof.failures:
            return Needs(0 if self._live else 1)
        between = [each for each in self._controls if proof.failure_before(each)]
        passed = [each for each in between if each.state == "passed"]
        if control := min(passed, key=lambda each: each.ended_index, default=None):
            needs = self._after(control, has_copies=has_copies)
        else:
            needs = self._first_control(between, has_copies=has_copies)
        if control or not (is_patient and self._may_put_off_late_builds()):
            needs = needs._replace(builds=max(needs.builds, self._late_builds()))
        is_likely = control or (in_a_hurry and self.has_failed_again and not self._has_failing_control())
        run = control.seconds if control else state.trend.median_run_seconds
        # One such result may be a flake. With more, haste would only crowd the failures into one bad spell.
        gap = CLOSE_GAP if has_copies and full_proof.counterevidence(proof) <= 1 else ROUND_GAP
        spares = SPARES if in_a_hurry and has_room else 0
        if has_copies and self._may_have_only_flaked:
            if self._has_failing_control():
                return self._with_control(needs, gap * run, spares)
            needs = self._with_round(needs, gap * run, spares)
            return self._with_spare_round(needs, ROUND_GAP * run) if spares else needs
        return self._with_round(needs, gap * run, spares) if is_likely else needs

    def needs_for_four_steps(self) -> Needs:
        """What a verdict needs that comes before the full proof's counts. See `early_verdict`."""
        proof = self._proof
        between = [each for each in self._controls if proof.failure_before(each)]
        passed = [each for each in between if each.state == "passed"]
        control = min(passed, key=lambda each: each.ended_index, default=None)
        if not control:
            return self.needs(in_a_hurry=False)
        needs = self._after(control, has_copies=False)
        return needs._replace(
            builds=max(needs.builds, early_verdict.lacking_for_four_steps(proof, self._live))
        )

    def _may_put_off_late_builds(self) -> bool:
        """Whether they can wait, so that one is the deciding build. A verdict that is late can't."""
        passed = self._proof.passed_controls
        is_prompt = all(self._now - (each.ended_at or 0) < PROMPT * each.seconds for each in passed)
        return self._proof.follows_verdict or is_prompt

    def _late_builds(self) -> int:
        """How many builds to add after a control's pass, beyond those of the rounds that are left."""
        proof = self._proof
        if not (proof.passed_controls and (lacking := full_proof.lacking_late(proof, self._live))):
            return 0
        in_rounds = max(0, full_proof.lacking(proof)[0] - self._counted(self._live))
        return 0 if self._has_failing_control() else max(0, lacking - in_rounds)

    def _first_control(self, between: Sequence[Build], *, has_copies: bool) -> Needs:
        # A second try is a flake's chance to pass, without waiting for the control.
        builds = 0 if self._live or self.has_failed_again else 1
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
        """What the last two steps need, once this control has passed."""
        proof = self._proof
        deciding = [each.deciding for each in proof.repeats(self._failed)]
        if any(map(proof.last_control, deciding)):
            return Needs()
        if deciding:
            build = min(deciding, key=lambda each: each.ended_index)
            outlasting = min(build.ended_at or 0, self._now) - control.seconds
            return Needs(0, self._serving(outlasting), 1, self._now)
        later = [each for each in self._live if begins_after(each, control)]
        if not later and self._has_failing_control():
            return self._one_control()
        builds = max(0, (DECIDING_COPIES if has_copies else 1) - len(later))
        starts_at = min((min(each.started_at or self._now, self._now) for each in later), default=self._now)
        passed = (each for each in self._controls if each.state == "passed" and each.id > control.id)
        if later and sum(at >= starts_at for at in {each.planned_at for each in passed}) >= EARLY_TRIES:
            return Needs(builds)
        return self._last_control(starts_at, control.seconds)._replace(builds=builds)

    def _last_control(self, deciding_starts_at: float, run: float) -> Needs:
        fails_after = max(each.seconds for each in self._proof.failures)
        just_in_time = deciding_starts_at + fails_after - run
        serving = self._serving(min(just_in_time, self._now))
        return Needs(0, serving, 1, just_in_time + MARGIN * max(run, fails_after))

    def _with_round(self, needs: Needs, gap: float, spares: int) -> Needs:
        """Adds what the full proof lacks, if its next round is due."""
        failures, passes = full_proof.lacking(self._proof)
        if (failures or passes) and self._has_failing_control():
            return self._one_control()
        # A long proof has its rounds twice as often.
        if failures + len(self._proof.failures) >= full_proof.UNSTEADY:
            gap /= 2
        live_controls = [each for each in self._controls if each.live]
        lacks_build = bool(failures) and failures + spares > self._counted(self._live)
        hoped_for = self._counted(live_controls)
        # A last control that is yet to start will count too.
        if needs.serving < needs.controls and needs.controls_at > self._now and not spares:
            hoped_for += 1
        lacks_control = bool(passes) and passes + spares > hoped_for
        # Once a control has failed, one bad spell must not fail a row of builds unseen.
        if lacks_build and self._proof.failed_alike(self._controls):
            lacks_control = True
        tries = () if self._has_failed_enough else self._live
        waiting = sum(each.state == "waiting" for each in (*tries, *live_controls))
        if not (lacks_build or lacks_control) or waiting >= MOST_WAITING:
            return needs
        if (due := self._next_round_at(gap)) > self._now:
            return needs._replace(next_round_at=due)
        next_round_at = self._now + max(gap / 2, LEAST_GAP_SECONDS)
        needs = needs._replace(builds=max(needs.builds, 1 if lacks_build else 0), next_round_at=next_round_at)
        if not lacks_control:
            return needs
        running = len(live_controls)
        return needs._replace(serving=running, controls=running + 1, controls_at=self._now)

    @property
    def _may_have_only_flaked(self) -> bool:
        """Whether its own tree never passed, and just one control failed, or two beside several passes."""
        failed = sum(each.state == "failed" for each in self._controls)
        proof = self._proof
        most = 2 if len(proof.passed_controls) >= CONTROL_COPIES else 1
        return not proof.passes and 0 < failed <= most

    def _with_control(self, needs: Needs, gap: float, spares: int) -> Needs:
        """Adds only a control. A failure would prove little now, and a control takes a whole run."""
        live = [each for each in self._controls if each.may_pass]
        _, passes = full_proof.lacking(self._proof)
        # Until a control has passed, the one that failed is not counted yet.
        if not self._proof.passed_controls:
            passes += 1
        if passes + spares <= self._counted(live) or any(each.state == "waiting" for each in live):
            return needs
        if (due := self._next_round_at(gap)) > self._now:
            return needs._replace(next_round_at=due)
        next_round_at = self._now + max(gap / 2, LEAST_GAP_SECONDS)
        return Needs(needs.builds, len(live), len(live) + 1, self._now, next_round_at=next_round_at)

    def _with_spare_round(self, needs: Needs, gap: float) -> Needs:
        """Rounds go on until the proof is complete. One more flake would otherwise cost another run."""
        builds = (*self._proof.tries, *self._controls)
        if needs.builds or needs.next_round_at or any(each.state == "waiting" for each in builds):
            return needs
        if len(self._proof.failures) >= full_proof.MOST_FAILURES or full_proof.find(
            self._proof, self._failed
        ):
            return needs
        if (due := self._next_round_at(gap)) > self._now:
            return needs._replace(next_round_at=due)
        running = sum(each.live for each in self._controls)
        return Needs(1, running, running + 1, self._now, next_round_at=self._now + gap / 2)

    @property
    def _has_failed_enough(self) -> bool:
        """A policy that believes in the tree may go on adding builds, which must not put the controls off."""
        return (
            len(self._proof.failures) >= full_proof.MOST_FAILURES and not full_proof.lacking(self._proof)[0]
        )

    def _next_round_at(self, gap: float) -> float:
        if not (
            builds := self._controls if self._has_failed_enough else [*self._proof.tries, *self._controls]
        ):
            return self._now
        last = max(builds, key=lambda each: each.id).planned_at
        # A clock that went back must not put it off.
        if last > self._now or not any(each.live for each in builds):
            return self._now
        return last + max(uneven(gap, len(builds)), LEAST_GAP_SECONDS)

    def _counted(self, live: Sequence[Build]) -> int:
        return full_proof.times_counted(self._proof, live)

    def _one_control(self) -> Needs:
        return Needs(0, self._serving(), 1, self._now)

    def _has_failing_control(self) -> bool:
        """Whether its last control failed as it may have, so that a failure now would prove little."""
        ended = [each for each in self._controls if each.state in ("passed", "failed")]
        last = max(ended, key=lambda each: each.ended_index, default=None)
        if not last or last.state == "passed" or controls.has_passed_copy(self._state, last):
            return False
        return not last.named_at or bool(self._proof.failed_alike([last]))

    def _serving(self, begun_from: float = -math.inf) -> int:
        return sum(
            each.live for each in self._controls if each.started_at is None or each.started_at >= begun_from
        )


def uneven(gap: float, count: int) -> float:
    return gap * (0.5 + count * GOLDEN_RATIO % 1)
