"""A build as a team's own CI sees it: a commit that no other build has, and the checks reported on it."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

CheckState = Literal["expected", "running", "passed", "failed", "error"]
# The gate sees none of the CI's machines, so all its builds are on this one.
CI_MACHINE = "the CI"
# This is said of a running check that only waits for its turn, and may never get one.
NOT_STARTED = "not started"
# These are said of an error that kept the tree from the CI.
REFUSED, DEFECTIVE = "the host refused the tree", "no clone could check the tree out"
# This begins what is said of a result that the gate can't confirm, as when a report was lost.
UNCONFIRMED = "unconfirmed: "
# A filter, a newer run or a person leaves a check so, whatever the tree holds.
_NOT_RUN = (NOT_STARTED, "skipped", "neutral", "cancelled", "stale", "action_required", "rerun")


class Check(Struct, frozen=True, gc=False):
    name: str
    state: CheckState = "expected"
    url: str = ""
    # This is the CI's own word for an error, such as "skipped".
    said: str = ""
    # The CI may give each run of a check a name of its own.
    run: str = ""
    # A reading of the forge showed this pass, beyond doubt.
    is_verified: bool = False

    @property
    def is_unconfirmed(self) -> bool:
        return self.said.startswith(UNCONFIRMED)


class CiRun(Struct, frozen=True, gc=False, omit_defaults=True):
    commit: str
    branch: str
    # There is one for each check that the configuration names.
    checks: tuple[Check, ...]
    # A control that passed under a control's name is repeated under a change's. It keeps its first run here.
    earlier: "CiRun | None" = None

    @property
    def has_passed(self) -> bool:
        return all(check.state == "passed" for check in self.checks)

    @property
    def has_begun(self) -> bool:
        return any(check.state != "expected" for check in self.checks)

    @property
    def was_tried(self) -> bool:
        """Whether the CI ran a check that cost the build its verdict. An error cuts the others short."""
        causes = self.having("error") or self.having("running")
        return any(check.said not in _NOT_RUN and not check.is_unconfirmed for check in causes)

    @property
    def has_hung(self) -> bool:
        """Whether a run that was lost ran out of time, with no error."""
        return self.was_tried and not self.having("error")

    @property
    def was_pushed(self) -> bool:
        return self.checks[0].said not in (REFUSED, DEFECTIVE)

    def check(self, name: str) -> Check:
        return next(check for check in self.checks if check.name == name)

    def having(self, *states: CheckState) -> list[Check]:
        return [check for check in self.checks if check.state in states]

    def after(self, report: Check) -> "CiRun":
        """A failure or an error stands for good, so that a rerun by hand can't make a pass of it."""

        def yields(each: Check) -> bool:
            return each.name == report.name and each.state not in ("failed", "error")

        return replace(self, checks=tuple(report if yields(each) else each for each in self.checks))
