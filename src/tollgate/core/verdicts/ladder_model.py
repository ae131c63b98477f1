"""What the state keeps of a ladder. `ladder` says what one is."""

from typing import Literal

from msgspec import Struct, field

from tollgate.core.model import Base, Build

# Why one ended without a proof: its tree passed, its sentries failed, its builds failed in another way or
# were lost, or it was no longer wanted. Only format 5 has "unfit".
Setback = Literal["passed", "sentries_failed", "mistaken", "dropped", "unfit"]


class FirstFailure(Struct, frozen=True, gc=False):
    """How the suspect had failed when its ladder opened. It is a hint for policies, and proves nothing."""

    build: int
    # A test, `HUNG`, or "" for any failure but a timeout.
    cause: str
    started_at: float
    # How long its job had run by then.
    seconds: float


class Witness(Struct, frozen=True, gc=False):
    """Only in format 5: another tree's pass, which stood in for a control."""

    build: int
    started_at: float
    started_index: int
    ended_index: int
    seconds: float
    of_main: bool = False


class ShortTerms(Struct, frozen=True, gc=False):
    """Only in format 5: what a ladder of short runs took."""

    runs: int
    machines: int
    in_place: int = 5


class Setup(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """What its builds are given."""

    base: Base
    firsts: tuple[FirstFailure, ...]
    priority: int = 0
    # Only results count in it. A new leader closes any other, which an earlier release has opened.
    by_results: bool = False
    # Only in format 5.
    only: tuple[int, ...] = ()
    short: ShortTerms | None = None


class Cited(Struct, frozen=True, omit_defaults=True, gc=False):
    """The builds that show the order: a failure, a pass without the suspect, and a failure again."""

    first: int
    control: int
    second: int
    # Only in format 5.
    witnesses: tuple[int, ...] = ()
    again: tuple[int, ...] = ()


class Ladder(Struct, kw_only=True, omit_defaults=True, gc=False):
    """A candidate has one at a time. One that has ended stays until the next, which learns from it."""

    setup: Setup
    opened_at: float
    opened_index: int
    # How many whole ones came before it, and how many of those had a setback other than being dropped.
    tries: int = 0
    setbacks: int = 0
    # Its builds with the suspect, and its sentries, oldest first.
    builds: list[int] = field(default_factory=list)
    cited: Cited | None = None
    setback: Setback | None = None

    @property
    def is_open(self) -> bool:
        return not (self.cited or self.setback)

    @property
    def causes(self) -> set[str]:
        return {first.cause for first in self.setup.firsts}

    @property
    def may_outlast_red_main(self) -> bool:
        """Only in format 5, where names could tell its failure from main's."""
        return not (self.setup.by_results or self.setup.short) and "" not in self.causes

    @property
    def whole_tries(self) -> int:
        return self.tries + (not self.setup.short)

    @property
    def void_tries(self) -> int:
        """Its `setbacks`, with its own."""
        return self.setbacks + (self.setback not in (None, "dropped"))

    def told_by(self, build: Build) -> int:
        """The record that hinted that this build fails as a first failure did, or 0."""
        earliest = 0
        for first in self.setup.firsts:
            if (told := build.told_of(first.cause)) and not 0 < earliest < told:
                earliest = told
        return earliest
