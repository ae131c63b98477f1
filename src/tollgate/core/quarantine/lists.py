"""Which list each build has, and which builds may therefore stand in one proof.

A build of the queue, or of main, gets the list as it stands when the build is planned. One that tests a
verdict again gets the verdict's, or a later quarantine would overturn every failure of that test.

A build excuses no test whose file one of its unlanded changes edits. So a control differs from its suspect's
builds in the suspect's own edits, and in nothing else.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Build, Candidate, ShardResult
from tollgate.core.proof import controls
from tollgate.core.quarantine.model import Runs, Withheld, listing_of, version_of
from tollgate.core.state import State


def lists_for_a_proof(state: State, suspect: Candidate) -> list[str]:
    """Today's version, and each earlier one whose builds may still fail the change among themselves.

    Any would make a sound proof. But an admin may have quarantined the very test that it failed.
    """
    quarantine, own = state.quarantine, state.chain_builds(suspect)
    earlier = [each for each in own if each.quarantine != quarantine.version and each.failure]
    if not earlier or any(each.state == "passed" for each in own):
        return [quarantine.version]
    stands: dict[str, bool] = {}
    for build in earlier:
        then = quarantine.listings.get(build.quarantine, {})
        added = tuple(test for test, order in quarantine.tests.items() if then.get(test) != order.files)
        fails_today = not added or any(not test.startswith(added) for test in build.named_at)
        stands[build.quarantine] = fails_today and stands.get(build.quarantine, True)
    return [quarantine.version, *(version for version in reversed(stands) if stands[version])]


def of_one_list(state: State, suspect: Candidate, builds: Iterable[Build], version: str) -> list[Build]:
    """Those of its builds, or of its controls, that a proof with that list can count."""
    withheld, change = _withheld_in_proof(state, suspect, version) if version else (), suspect.change or 0

    def has_it(build: Build) -> bool:
        is_alike = not version or build.state == "waiting" or _withholds(build, withheld, change)
        return build.quarantine == version and is_alike

    return [each for each in builds if has_it(each) or _is_failed_control(each)]


def _is_failed_control(build: Build) -> bool:
    """A failed control can only speak for the change, so it counts whatever its list."""
    return build.state == "failed" and _is_control(build)


def _is_control(build: Build) -> bool:
    return build.kind == "main" or build.purpose == "proof_control"


def as_in_its_proof(state: State, planned: r.Planned) -> r.Planned:
    """A chain build or a control withholds all that its suspect's last build did."""
    candidate, version = state.candidates[planned.candidate], state.quarantine.version
    if planned.kind == "chain":
        withheld = _withheld_in_proof(state, candidate, version)
    elif planned.purpose == "control" and (suspect := state.child(candidate, planned.subject or 0)):
        withheld = _without(planned.subject, _withheld_in_proof(state, suspect, version))
    else:
        return planned
    return replace(planned, withheld=withheld) if withheld else planned


def _withheld_in_proof(state: State, suspect: Candidate, version: str) -> tuple[Withheld, ...]:
    """An edit ahead goes on counting after it has landed, or that landing would begin the proof again.

    That ends if the controls mostly fail, since a quarantined test must not turn main red.
    """
    own = reversed(state.chain_builds(suspect))
    known = (each for each in own if each.quarantine == version and (each.started_index or each.withheld))
    withheld = next((each.withheld for each in known), ())
    if landed := {each.test for each in withheld if not still_holds(state, each)}:
        alike = (each for each in controls.of(state, suspect) if landed <= _tests(each.withheld))
        ends = Counter(each.state for each in alike)
        if ends["failed"] > ends["passed"] + ends["running"]:
            return tuple(each for each in withheld if each.test not in landed)
    return withheld


def still_holds(state: State, withheld: Withheld) -> bool:
    change = state.changes.get(withheld.change)
    return change.state == "queued" if change else not withheld.change


def has_verdicts_list(build: Build, appeal: Appeal, change: int) -> bool:
    has_it = build.quarantine == appeal.quarantine and _withholds(build, appeal.withheld, change)
    return has_it or _is_failed_control(build)


def _withholds(build: Build, withheld: tuple[Withheld, ...], suspect: int) -> bool:
    """A control may hold an earlier edit of a file that the suspect edits too, and so withhold more."""
    if _is_control(build):
        return _tests(build.withheld) >= _tests(_without(suspect, withheld))
    return _tests(build.withheld) == _tests(withheld)


def with_list_of(verdict: Appeal | Build, planned: r.Planned, *, without: int | None = None) -> r.Planned:
    """For a build that repeats the verdict's, or that runs its tests `without` the failed change."""
    withheld = _without(without, verdict.withheld)
    return replace(planned, quarantine=verdict.quarantine or UNSET, withheld=withheld or UNSET)


def _without(change: int | None, withheld: tuple[Withheld, ...]) -> tuple[Withheld, ...]:
    return tuple(each for each in withheld if each.change != change)


def _tests(withheld: tuple[Withheld, ...]) -> set[str]:
    return {each.test for each in withheld}


# The transitions. Only `apply` calls these.


def edit(state: State, record: r.Quarantined | r.Unquarantined) -> None:
    quarantine, test = state.quarantine, record.order.test
    if isinstance(record, r.Quarantined):
        quarantine.tests[test] = record.order
        quarantine.runs.setdefault(test, Runs())
    else:
        del quarantine.tests[test], quarantine.runs[test]
    if not (isinstance(record, r.Unquarantined) and record.expired):
        state.orders_index = state.event_index(state.index)
    listing = listing_of(quarantine.tests.values())
    quarantine.version = version_of(listing)
    quarantine.next_expiry = min((each.until for each in quarantine.tests.values()), default=None)
    # A restore may yet bring back a verdict that had one of them.
    if state.known_below is None:
        in_use = {each.quarantine for each in state.builds.values()}
        in_use.update(each.quarantine for each in state.appeals.values())
        quarantine.listings = {id: each for id, each in quarantine.listings.items() if id in in_use}
    if listing:
        quarantine.listings[quarantine.version] = listing


def count_runs(state: State, build: Build, result: ShardResult) -> None:
    """The tree of a failed change is held to be broken, so it says nothing of a test."""
    if build.is_spare or build.is_kept:
        return
    names, runs = state.quarantine.names(build.quarantine, build.withheld), state.quarantine.runs
    for places, has_passed in (result.quarantined_passes, True), (result.quarantined_failures, False):
        for test in (names[place] for place in places if 0 <= place < len(names)):
            if test in runs:
                runs[test].add(has_passed=has_passed)
