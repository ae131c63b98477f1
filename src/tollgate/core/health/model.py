"""What the builds of today's main say against it, or against the test system. The two look the same."""

from msgspec import Struct, field


class MainTrouble(Struct, gc=False):
    # Each change whose tests main has failed maps to the number of such rounds in a row. 0 stands for main's
    # own.
    failing: dict[int, int] = field(default_factory=dict)
    # The trouble may go back to the record with this index.
    since: int = 0
    # If main's tree had passed before, its first failure started here. An earlier pass is no sign of a fix.
    well_until: int = 0
    is_red: bool = False


class Outage(Struct, frozen=True, gc=False):
    """An early failure of a main that had passed. See `outages`."""

    # This is the latest such build.
    build: int
    # The first of them failed then, and no build has got further since.
    since: float
    # Enough other builds have failed with it.
    is_certain: bool = False
    # So many certain outages came before it, since the first change of the queue became first.
    earlier: int = 0
