"""What a verdict needs besides a ladder's own builds: controls, and whole builds that really fail.

A ladder's builds may be single shards, stopped at the first word of a failed test, which the job might have
tolerated. So the *deciding build* is a chain build that began after the ladder opened, and failed in the
same way. A *last control*, which may be that same one, must then pass.
"""

import statistics
from collections import Counter
from collections.abc import Sequence

from tollgate.core.diffs import bases, debts
from tollgate.core.model import HUNG, Base, Build, Candidate, shows
from tollgate.core.state import State
from tollgate.core.verdicts import controls, proof
from tollgate.core.verdicts.ladder import ALIKE, Evidence, is_a_defect
from tollgate.core.verdicts.ladder_model import Ladder
from tollgate.core.verdicts.proof import LEAST_FAILURES, Proof
from tollgate.core.verdicts.trial import MARGIN, Needs

# A control may flake or straggle.
CONTROLS = 3
# One build that has run this share of a run is no longer waited for.
STRAGGLES = 1.1


def evidence(state: State, suspect: Candidate) -> Evidence:
    ladder = state.ladders[suspect.id]
    later = controls.with_stand_ins(state, suspect, ladder.opened_index)
    fit = [
        each
        for each in later
        if _runs_its_tests(state, each, ladder) and not controls.is_long_shot(state, each)
    ]
    return Evidence(ladder, state.builds_of(ladder), fit, state.trend.median_run_seconds)


def outlasts_red_main(state: State, suspect: Candidate) -> bool:
    """Whether it has a deciding build that the red spell does not excuse."""
    ladder = state.ladders[suspect.id]
    standing = (
        each
        for each in state.chain_builds(suspect)
        if (each.live or ladder.told_by(each)) and not each.excused
    )
    is_under_way = ladder.may_outlast_red_main and any(
        each.started_index > ladder.opened_index for each in standing
    )
    return is_under_way and bool(evidence(state, suspect).hopeful_controls)


def has_passed(state: State, suspect: Candidate, ladder: Ladder) -> bool:
    """Whether a chain build has passed all its tests, though it may take a wider diff to land the change."""
    passed = (each for each in state.chain_builds(suspect) if each.state == "passed")
    later = (each for each in passed if each.ended_index > ladder.opened_index)
    return bool(state.passed(suspect)) or any(_runs_its_tests(state, each, ladder) for each in later)


def _runs_its_tests(state: State, control: Build, ladder: Ladder) -> bool:
    setup = ladder.setup
    return state.runs_all_tests or (
        control.base_depth <= setup.base.depth and shows(control.also, setup.also)
    )


class LadderTrial:
    """`failed` are the suspect's failures that count, with the best to cite first."""

    def __init__(self, state: State, suspect: Candidate, failed: Sequence[Build]) -> None:
        self._state, self._suspect, self._ladder = state, suspect, state.ladders[suspect.id]
        self._evidence = evidence(state, suspect)
        self._is_hang = HUNG in self._ladder.causes
        # A change with two defects may stop at either.
        named = Counter(test for each in self._evidence.with_it for test in each.named_at)
        repeated = {test for test, count in named.items() if count > 1 and not self._is_hang}
        self._causes = self._ladder.causes | repeated
        self._failed = proof.fit_to_blame(state, suspect, failed)
        scouts = (each for each in self._evidence.failures if each.kind == "scout" and not each.excused)
        # The builds that did not just name the test.
        self._outright = len(self._failed) + sum(each.state == "failed" for each in scouts)
        reason = "timeout" if self._is_hang else "tests"
        self._alike = [each for each in self._failed if each.reason == reason and self._told(each)]

    def _told(self, build: Build) -> int:
        """The record that told of a failure like the ladder's, or 0."""
        return min(filter(None, map(build.told_of, self._causes)), default=0)

    @property
    def is_mistaken(self) -> bool:
        """Whether the chain builds keep failing in another way, so that the ladder is beside the point."""
        later = (each for each in self._failed if each.started_index > self._ladder.opened_index)
        alike = {each.id for each in self._alike}
        others = self._evidence.without_outages(each for each in later if each.id not in alike)
        if self._evidence.may_yet_hang(self._state.chain_builds(self._suspect), others):
            return False
        # A flake may end a build before its hang does.
        named = Counter(test for each in others for test in each.named_at)
        if self._is_hang and max(named.values(), default=0) < ALIKE:
            others = [each for each in others if not (each.named_at and each.silent_index)]
        return (is_a_defect(others, self._evidence.run) or self._hangs_instead()) and not self._deciding()

    def _hangs_instead(self) -> bool:
        """Whether shards go silent after the failed test, so that only a timeout could end one."""
        own = self._state.builds_of(self._suspect)
        # After a setback, a silence may be known to end in the failed test.
        if self._is_hang or self._ladder.setbacks or any(b.reason == "tests" and self._told(b) for b in own):
            return False
        silent = (each for each in own if each.silent_index and each.named_at and not each.excused)
        alike = (each for each in silent if self._told(each))
        return sum(each.sign_of(HUNG)[1] == min(map(each.sign_of, self._causes))[1] for each in alike) > 1

    @property
    def is_outdated(self) -> bool:
        """Whether it may need a new control, which would show another diff than its builds do."""
        setup = self._ladder.setup
        also = debts.to_blame(self._state, self._suspect, setup.base.depth) if setup.also else ()
        return not shows(also, setup.also) and not self.proof()

    def may_yet_fail_alike(self, build: Build) -> bool:
        """Of a running chain build in which some shard has failed."""
        if self._is_hang:
            # Its first failure gives its reason, so it could no longer end as a timeout.
            return False
        has_ended = any(each.shard in self._ladder.setup.only for each in build.results)
        return bool(self._evidence.failures) and not has_ended and not self._told(build)

    def _is_in_time(self, build: Build) -> bool:
        """One that began before any good control does not count if an outage may have struck it."""
        if build.state == "waiting":
            return True
        own, began = self._evidence.controls, build.started_index
        # The copies of a control start together, in any order.
        rounds = {each.planned_at for each in self._evidence.hopeful_controls}
        follows_one = any(each.planned_at in rounds and 0 < each.started_index < began for each in own)
        failed = (each for each in own if each.failed_index > began)
        is_struck = any(not each.named_at or each.named_at.keys() & build.named_at for each in failed)
        return began > self._ladder.opened_index and (follows_one or not is_struck)

    def _deciding(self) -> list[Build]:
        return list(filter(self._is_in_time, self._alike))

    def _last_control(self, deciding: Build) -> Build | None:
        own = (*controls.of(self._state, self._suspect), *self._evidence.controls)
        later = (each for each in own if each.state == "passed" and each.ended_index > self._told(deciding))
        return next((each for each in later if bases.selects_all_of(self._state, each, deciding)), None)

    def proof(self) -> Proof | None:
        cited = self._ladder.cited
        for build in self._deciding() if self._outright >= LEAST_FAILURES else ():
            if cited and (last := self._last_control(build)):
                return Proof(cited.first, cited.control, build, last.id, cited.second)
        return None

    def needs(self, base: Base, now: float) -> Needs:
        """`base` is what the suspect's next build would get."""
        state, evidence, run = self._state, self._evidence, self._evidence.run
        base, deciding = min(base, self._ladder.setup.base), self._deciding()
        if not evidence.hopeful_controls:
            return Needs(0, 0, CONTROLS, now, base, controls_first=True)
        builds = (each for each in state.chain_builds(self._suspect) if each.live and self._is_in_time(each))
        live = [each for each in builds if debts.may_blame(state, self._suspect, each.also)]
        stuck = evidence.stuck(live, now)
        live = [each for each in live if (each.may_pass if self._is_hang else each.id not in stuck)]
        on_time = [each for each in live if not 0 < STRAGGLES * run < now - (each.began_at or now)]
        counted = on_time if len(live) - len(on_time) == 1 and not self._is_hang else live
        # A hung build that is lost would cost another hour.
        wanted = max(0, LEAST_FAILURES - self._outright) if deciding else LEAST_FAILURES + self._is_hang
        more = max(0, wanted - len(counted))
        told = [*deciding, *filter(self._told, live)]
        if any(map(self._last_control, told)):
            return Needs(more)
        oldest = min([base, *map(Base.of, told or live)])
        starts_at = min((each.started_at or now for each in live), default=now)
        just_in_time = now if told else starts_at + self._fails_after() - run
        kinds = Counter(
            each.kind
            for each in evidence.controls
            if each.live
            and not each.binds
            and (state.runs_all_tests or each.base_depth <= oldest.depth)
            and (bool(told) or (each.started_at or now) >= min(just_in_time, now))
        )
        # One of them lands as soon as it passes, and ends the rest. So a further copy is a true control.
        serving = kinds["main"] + min(kinds["chain"], CONTROLS)
        return Needs(more, serving, 1, now if told else just_in_time + MARGIN * run, oldest)

    def _fails_after(self) -> float:
        """How long a build of the suspect runs before it shows."""
        seen = [min(map(each.sign_of, self._causes))[0] for each in self._evidence.failures]
        return statistics.median(seen or [each.seconds for each in self._ladder.setup.firsts])
