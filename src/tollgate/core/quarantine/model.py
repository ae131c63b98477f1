"""The list of quarantined tests, and what the gate keeps of it."""

import hashlib
from collections.abc import Iterable

import msgspec
from msgspec import Struct, field


class QuarantinedTest(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """An admin's order."""

    test: str
    reason: str
    by: str = ""
    # The order was given at this time of day, and expires at that one.
    since: float
    until: float
    # These files and folders define the test, if the admin has named them. See `own_files`.
    files: tuple[str, ...] = ()


# A build depends only on this much of a list: each test with its `files`, in the order of their names.
Listing = dict[str, tuple[str, ...]]


def listing_of(tests: Iterable[QuarantinedTest]) -> Listing:
    return dict(sorted((each.test, each.files) for each in tests))


def version_of(listing: Listing) -> str:
    """A digest of the list, so that it means the same after a restore. That of the empty list is empty."""
    return hashlib.sha256(msgspec.json.encode(listing)).hexdigest()[:16] if listing else ""


class Withheld(Struct, frozen=True, order=True, gc=False):
    """A quarantined test that one build does not excuse."""

    test: str
    # This is the last change in the build that edits the test's file. It is 0 if main lacks one of its
    # `files`.
    change: int


class Runs(Struct, omit_defaults=True, gc=False):
    """How a test has fared since it was quarantined, in the shards that were told to excuse it."""

    passes: int = 0
    failures: int = 0
    # These count the latest results that were all alike, so one of the two is 0.
    passes_in_a_row: int = 0
    failures_in_a_row: int = 0

    def add(self, *, has_passed: bool) -> None:
        if has_passed:
            self.passes += 1
            self.passes_in_a_row, self.failures_in_a_row = self.passes_in_a_row + 1, 0
        else:
            self.failures += 1
            self.passes_in_a_row, self.failures_in_a_row = 0, self.failures_in_a_row + 1


class Quarantine(Struct, omit_defaults=True):
    # Both are by name.
    tests: dict[str, QuarantinedTest] = field(default_factory=dict)
    runs: dict[str, Runs] = field(default_factory=dict)
    # These are the version of today's list, and the earliest `until` in it.
    version: str = ""
    next_expiry: float | None = None
    # This has by version today's list, and each earlier one that a build or an appeal still has.
    listings: dict[str, Listing] = field(default_factory=dict)

    def names(self, version: str, withheld: Iterable[Withheld]) -> tuple[str, ...]:
        """The tests that a job is told to excuse."""
        left_out = {each.test for each in withheld}
        return tuple(test for test in self.listings.get(version, ()) if test not in left_out)

    def knows(self, version: str) -> bool:
        """Whether that version is known. A restore may have lost an earlier list."""
        return not version or version in self.listings
