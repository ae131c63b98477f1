"""The parts of the records of ladders, by which releases 0.5.0 and 0.6.0 proved a failure in a large pool.

Those records are still read and served, and change nothing. See journal/verdict-first.md.
"""

from typing import Literal

from msgspec import Struct

from tollgate.core.model import Base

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
