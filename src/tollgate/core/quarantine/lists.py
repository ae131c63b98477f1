"""Which list each build has, and which builds may therefore stand in one proof.

A build of the queue, or of main, gets the list as it stands when the build is planned. One that tests a
verdict again gets the verdict's, or a later quarantine would overturn every failure of that test.

A build excuses no test whose file one of its unlanded changes edits. So a control differs from its suspect's
builds in the suspect's own edits, and in nothing else.
"""

from msgspec import UNSET
from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Build, ShardResult
from tollgate.core.quarantine.model import Runs, Withheld, listing_of, version_of
from tollgate.core.state import State


def has_todays_list(state: State, build: Build) -> bool:
    """Whether it excuses just what a new build of its tree would. A proof counts no other."""
    if build.quarantine != state.quarantine.version:
        return False
    return not build.withheld or all(still_holds(state, each) for each in build.withheld)


def still_holds(state: State, withheld: Withheld) -> bool:
    change = state.changes.get(withheld.change)
    return change.state == "queued" if change else not withheld.change


def has_verdicts_list(build: Build, appeal: Appeal, change: int) -> bool:
    """Of a build of the failed tree, or a control. One that excuses less can only speak for the change."""
    if build.quarantine != appeal.quarantine:
        return False
    if build.kind == "main" or build.purpose == "proof_control":
        return _tests(build.withheld) >= _tests(_without(change, appeal.withheld))
    return _tests(build.withheld) == _tests(appeal.withheld)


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
