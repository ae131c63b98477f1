"""When a change's own failed builds are enough to fail it, and what to tell its author."""

import math

from tollgate.core.state_view import StateView
from tollgate.core.verdicts.ladder_planner import Lead

from experiments.whole_queue_blame.inference.blame import Beliefs
from experiments.whole_queue_blame.inference.evidence import HANG, UNBUILDABLE, UNNAMED, Signature
from experiments.whole_queue_blame.inference.findings import Finding
from experiments.whole_queue_blame.inference.hypotheses import Kind
from experiments.whole_queue_blame.inference.odds import Odds
from experiments.whole_queue_blame.planning.futures import PlannedChange
from experiments.whole_queue_blame.tuning import Tuning
from tollgate.base.wording import named_changes
from tollgate.core.model import HUNG, Build
from tollgate.core.planner import Planner

SHOWN = 3


def _findings(beliefs: Beliefs, id: int) -> list[Finding]:
    found = (each for cause in beliefs.against.get(id, ()) for each in cause.findings if id in each.chances)
    return sorted(found, key=lambda each: -each.chances[id])


def failures_wanted(
    planner: Planner, beliefs: Beliefs, odds: Odds, tuning: Tuning, link: PlannedChange
) -> int:
    """How many builds on exactly this prefix should be running. 0: those that have failed are enough."""
    failures = planner.failures(link.candidate) if link.candidate else []
    if any(build.reason != "tests" for build in failures) or (
        link.candidate and planner.needs_ladder(link.candidate)
    ):
        return 0
    findings = _findings(beliefs, link.change.id)
    shown = [_signatures(build, odds) for build in failures]
    expected = set[Signature]().union(*shown) or {each.pattern.signature for each in findings}
    if HANG in expected:
        # A timeout must repeat on another machine.
        return 2
    if UNBUILDABLE in expected:
        # Each try may take a worker down.
        return 1
    proven = {
        each.pattern.signature
        for each in findings
        if each.chances[link.change.id] >= tuning.sure and len(each.failures) >= tuning.proof
    }
    fewest, most = tuning.failures_between

    def weight(signatures: set[Signature]) -> float:
        """The part of a verdict that a build gives by failing so."""
        if not all(map(odds.is_unsteady, signatures & proven)):
            return 1.0
        flake = min(
            (odds.worst_flake_rate(each, link.change.id) for each in signatures),
            default=tuning.wrongly_failed,
        )
        return 1 / min(max(math.log(tuning.wrongly_failed, flake), fewest), most)

    lacking = math.ceil(round((1 - sum(map(weight, shown))) / weight(expected), 6))
    # At the front of a long queue, a second round of builds would hold everyone up.
    holds_up = link.position < planner.max_carry < len(planner.state.queue) // fewest
    is_due = failures or holds_up or (expected and link.chance > tuning.accused_at)
    return max(0, min(lacking, tuning.tries_at_once if is_due else 1))


def _signatures(failed: Build, odds: Odds) -> set[Signature]:
    """A job that goes on may have met a flake in one shard, and the defect in another."""
    tests = (each.test for each in (failed.failure, *failed.symptoms) if each)
    found = {Signature("test", test) if test else UNNAMED for test in tests}
    # Blame has then weighed them without their names.
    return found | {UNNAMED} if odds.names_scatter and not all(map(odds.has_flaked, found)) else found


def leads(state: StateView, beliefs: Beliefs, odds: Odds, id: int) -> list[Lead]:
    """The failures that blame lays at this change's door, with the surest first."""
    findings = [each for each in _findings(beliefs, id) if each.pattern.signature != UNBUILDABLE]
    return [
        Lead(
            state.builds[failure.build],
            HUNG if failure.signature == HANG else failure.signature.test,
            None if odds.moves else each.pattern.shard,
        )
        for each in findings
        if each.chances[id] > findings[0].chances[id] / 2
        for failure in sorted(each.failures)
        if failure.build in state.builds
    ]


def clearest(failures: list[Build], beliefs: Beliefs, id: int) -> Build:
    """The one to show its author. Another may have ended on a flake first."""
    blamed = {each.pattern.signature.test for each in _findings(beliefs, id) if each.chances[id] > 0.5}
    tests = [build.failure and build.failure.test for build in failures]
    ranks = [(test in blamed, tests.count(test), n) for n, test in enumerate(tests)]
    return failures[max(ranks)[-1]]


def partners(beliefs: Beliefs, id: int, tuning: Tuning) -> list[int]:
    """The changes that it surely fails with. None if it has a defect of its own too."""
    own = [each for each in _findings(beliefs, id) if each.chances[id] > 0.5]
    if not all(each.likeliest.kind == Kind.PAIR for each in own):
        return []
    sure = (each for each in own if each.culprit == id and each.certainty >= tuning.partner_named_at)
    return sorted({each.likeliest.other for each in sure})


def _evidence(finding: Finding) -> str:
    signature, builds = finding.pattern.signature, sorted(each.build for each in finding.failures)[:SHOWN]
    what = {"unnamed": "failed", "hang": "went silent", "unbuildable": "could not be run"}
    which = (
        f"Build {builds[0]}"
        if len(builds) == 1
        else f"Builds {', '.join(map(str, builds[:-1]))} and {builds[-1]}"
    )
    return f"{which} included it, and {what.get(signature.kind, f'failed {signature.test}')}."


def suspicion(beliefs: Beliefs, link: PlannedChange, tuning: Tuning) -> list[str]:
    change = link.change
    if not link.unmergeable:
        findings = _findings(beliefs, change.id)[:SHOWN]
        lines = [
            f"It is {min(link.chance, 0.99):.0%} likely to fail on the changes that are expected to land."
        ]
        lines += dict.fromkeys(map(_evidence, findings))
        if others := partners(beliefs, change.id, tuning):
            lines.append(f"It fails only together with {named_changes(others)}.")
        elif findings and (best := findings[0].likeliest).kind == Kind.PAIR and best.culprit == change.id:
            lines.append(f"It seems to fail only together with another change, such as change {best.other}.")
        return lines
    ahead, ahead_link = set[int](), link.ahead
    while ahead_link and change.needs:
        ahead.add(ahead_link.change.id)
        ahead_link = ahead_link.ahead
    if lost := [need for need in change.needs if need not in ahead]:
        return [f"It needs change {lost[0]}, which is not expected to land."]
    rivals = link.candidate.rivals if link.candidate else ()
    return [f"It has a merge conflict with {named_changes(rivals) if rivals else 'main or a change ahead'}."]
