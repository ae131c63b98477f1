"""What the builds of today's main say against it, or against the test system. The two look the same."""

from msgspec import Struct, field


class Doubt(Struct, gc=False):
    # How many rounds in a row main has failed, by the change whose tests it ran. 0 stands for its own.
    failing: dict[int, int] = field(default_factory=dict)
    # The index of the earliest record that the trouble may go back to.
    since: int = 0
    # If main's tree had passed before: the start of its first failure. An earlier pass is no sign of a fix.
    well_until: int = 0
    is_red: bool = False


class Outage(Struct, frozen=True, gc=False):
    """An early failure of a main that had passed. See `outages`."""

    # The latest such build.
    build: int
    # When the first of them failed, of those between which no build got further.
    since: float
    # Enough other builds have failed with it.
    is_certain: bool = False
    # How many certain ones came before it, since the first change of the queue became first.
    earlier: int = 0
