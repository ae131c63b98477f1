"""What a change's own builds show, and what to tell its author."""

from collections import Counter
from collections.abc import Sequence

from tollgate.base.wording import listed, named_changes
from tollgate.core.model import HUNG, Build, Candidate
from tollgate.policy.scouted.blame import Blame, Hunt
from tollgate.policy.scouted.job import ABORTED, MANY, UNNAMED
from tollgate.policy.scouted.line import Entry, Line
from tollgate.policy.scouted.round import Round

SHOWN = 3
# So many builds that fail in one way are no accident.
ALIKE = 3
# A tree is taken for broken after so many failures, whichever tests they name.
FEWEST_FAILURES = 4
# Failures that span this share of a run are not those of a short outage.
LASTING = 0.75
# A control that has run so many times as long as a suspect takes to fail has got past that test.
PAST = 1.25


def known_outcome(round: Round, candidate: Candidate) -> float | None:
    """What the builds of exactly this tree show, whatever blame believes: 0 if it passes, 1 if it fails."""
    state = round.planner.state
    if state.passed(candidate):
        return 0.0
    failed = [build for build in state.chain_builds(candidate) if build.reason and not build.excused]
    if not failed:
        return None
    # Nothing is worth building on a tree that has hung, or could not be built.
    if any(build.reason != "tests" for build in failed):
        return 1.0
    ahead = state.candidates[candidate.parent or 0]
    # One outage fails all the copies that begin together, and names no test.
    failed = [build for build in failed if build.named_at or round.job.names_no_tests]
    if len(failed) < FEWEST_FAILURES or not _is_a_defect(failed, round.job.run):
        return None
    is_sound = ahead is state.root or state.passed(ahead) or _controls_got_past(round, candidate, failed)
    return 1.0 if is_sound and not _seem_flakes(round, candidate, failed) else None


def _controls_got_past(round: Round, suspect: Candidate, failed: Sequence[Build]) -> bool:
    """Whether its prefix has run for well beyond the point at which it fails, and shown nothing."""
    state, point = round.planner.state, PAST * max(each.seconds for each in failed)
    ahead = state.builds_of(state.candidates[suspect.parent or 0])
    own = [each for each in ahead if each.subject == suspect.change]
    ages = ((each.ended_at or round.planner.now) - each.began_at for each in own if each.began_at is not None)
    return sum(age > point for age in ages) > 1 and not any(
        each.has_failed_a_test or each.symptoms for each in own
    )


def _is_a_defect(failed: Sequence[Build], run: float) -> bool:
    """Whether these failures seem to have a cause in their tree: failed tests, a hang, or an end that lasts.

    A short outage tends to fail a few builds in a row, and name no test.
    """
    causes = Counter(test for each in failed for test in each.named_at)
    causes[HUNG] = sum(bool(each.silent_index) for each in failed)
    starts = [each.started_at or 0 for each in failed]
    is_lasting = len(failed) >= ALIKE and max(starts) - min(starts) >= LASTING * run
    is_broad = sum(bool(each.named_at) for each in failed) >= 2 * ALIKE
    return is_lasting or is_broad or max(causes.values()) >= ALIKE


def _seem_flakes(round: Round, candidate: Candidate, failed: Sequence[Build]) -> bool:
    """In a storm of flakes, the copies of a good tree fail again and again, mostly in different tests."""
    tests = Counter(test for each in failed for test in each.named_at)
    if not all(each.named_at for each in failed) or max(tests.values()) >= FEWEST_FAILURES:
        return False
    has_passed = any(each.state == "passed" for each in round.planner.state.chain_builds(candidate))
    return has_passed or 2 * sum(map(round.job.has_flaked, tests)) > len(tests)


def clearest(blame: Blame, entry: Entry, failures: list[Build]) -> Build:
    """The one to show its author. Another may have ended on a flake first."""
    blamed = {each.anchor.sign for each in blame.against(entry) if each.finding.chances[entry.column] > 0.5}
    tests = [build.failure and build.failure.test for build in failures]
    ranks = [(test in blamed, tests.count(test), n) for n, test in enumerate(tests)]
    return failures[max(ranks)[-1]]


def suspicion(blame: Blame, line: Line, entry: Entry) -> list[str]:
    if not entry.unmergeable:
        chance = (
            f"It is {min(entry.chance, 0.99):.0%} likely to fail on the changes that are expected to land."
        )
        hunts = blame.against(entry)[:SHOWN]
        lines = [chance, *dict.fromkeys(map(_evidence, hunts))]
        if hunts and hunts[0].finding.paired > 0.5 and (other := line.columns.get(hunts[0].finding.partner)):
            lines.append(
                f"It seems to fail only together with another change, such as change {other.change.id}."
            )
        return lines
    if lost := [id for id in entry.change.needs if id not in line.entries or not line.entries[id].lands]:
        return [f"It needs change {lost[0]}, which is not expected to land."]
    rivals = entry.candidate.rivals if entry.candidate else ()
    return [f"It has a merge conflict with {named_changes(rivals) if rivals else 'main or a change ahead'}."]


def _evidence(hunt: Hunt) -> str:
    sign, builds = hunt.anchor.sign, list(dict.fromkeys(str(each.build.id) for each in hunt.failures))[:SHOWN]
    what = {UNNAMED: "failed", MANY: "failed", HUNG: "went silent", ABORTED: "could not be run"}.get(
        sign, f"failed {sign}"
    )
    return f"Build{'s' * (len(builds) > 1)} {listed(builds)} included it, and {what}."
