"""What the builds of today's main say against it, or against the test system. The two look the same."""

from msgspec import Struct, field

# One failure may be a flake.
RED_AFTER_FAILURES = 2
# The control of one change may fail because of that change's diff, such as one without a news file.
RED_AFTER_FAILURES_FOR_ONE_CHANGE = 3


class Doubt(Struct, gc=False):
    # How many rounds in a row main has failed, by the change whose tests it ran. 0 stands for its own.
    failing: dict[int, int] = field(default_factory=dict)
    # The index of the earliest record that the trouble may go back to.
    since: int = 0
    # Whether main has meanwhile passed the tests of another change.
    others_pass: bool = False
    is_red: bool = False

    @property
    def is_grave(self) -> bool:
        """Whether neither a flake nor one change's diff explains the failures."""
        if len(self.failing) != 1:
            return bool(self.failing)
        [(change, failures)] = self.failing.items()
        if change:
            return failures >= RED_AFTER_FAILURES_FOR_ONE_CHANGE and not self.others_pass
        return failures >= RED_AFTER_FAILURES
