"""What the builds of today's main say against it, or against the test system. The two look the same."""

from msgspec import Struct, field

from tollgate.core.records import MAIN

# One failure may be a flake.
RED_AFTER_FAILURES = 2


class Doubt(Struct, gc=False):
    # How many rounds in a row main has failed, by the change whose tests it ran. 0 stands for its own.
    failing: dict[int, int] = field(default_factory=dict)
    # The index of the earliest record that the trouble may go back to.
    since: int = 0
    # The change of `failing` for which main has failed with every file in its diff too.
    widest_failed: int | None = None
    is_red: bool = False

    @property
    def is_grave(self) -> bool:
        """Whether neither a flake nor a want in a made diff, such as that of a news file, explains it."""
        if self.failing.keys() - {MAIN}:
            return self.widest_failed in self.failing
        return self.failing.get(MAIN, 0) >= RED_AFTER_FAILURES
