"""What a team's CI has told the forge about a build's commit, and what that amounts to for each check."""

import re
from collections.abc import Sequence
from typing import Literal, Protocol

from msgspec import Struct
from msgspec.structs import replace

# Each build is pushed to a branch whose name starts so.
CI_BRANCHES = "tollgate-ci/"
TWO_RUNS = "two runs share this name, so give each job its own"
State = Literal["running", "passed", "failed", "error"]
_STATES: dict[str, State] = {"pending": "running", "success": "passed", "failure": "failed"}
# Jenkins links to a job's page while its run is queued. The run's own link is that with its number put in.
_JENKINS_RUN = re.compile(r"(.+/job/[^/]+/)\d+/(display/redirect)?")


class CheckResult(Struct, frozen=True, kw_only=True):
    """One commit status or check run."""

    name: str
    state: State
    url: str = ""
    # The forge's own word, such as "skipped".
    said: str = ""
    by: str = ""
    # Tells apart the runs of one name, where the forge does.
    run: str = ""
    # Why a pass may not be that of every job of its name. A webhook may yet settle that.
    doubt: str = ""
    # It has yet to show itself, and counts as running while a workflow that may have it does.
    is_awaited: bool = False

    @property
    def rules_out_a_pass(self) -> bool:
        return self.state in ("failed", "error")

    def as_no_pass(self, why: str) -> "CheckResult":
        return replace(self, state="error", said=why, doubt="") if self.state == "passed" else self


class CheckSource(Protocol):
    # The least time between two readings that no webhook has asked for.
    poll_gap_seconds: float

    @property
    def has_spare_quota(self) -> bool: ...

    async def history(self, commit: str) -> list[CheckResult]:
        """By any account and of any name, oldest first. Raises unless it is whole."""

    def in_webhook(self, body: bytes) -> tuple[str, CheckResult] | None:
        """With its commit."""

    async def cancel(self, commit: str) -> None:
        """Stops the runs of the forge's own CI, if it has a call for that."""

    def forget(self, commit: str) -> None: ...


def state_of(said: str, *, error_is_failure: bool) -> State:
    """Any word that the gate does not know is an error."""
    return "failed" if said == "error" and error_is_failure else _STATES.get(said, "error")


def is_by(result: CheckResult, account: str) -> bool:
    """A GitHub App may be named with or without `[bot]`."""
    by = result.by.casefold()
    return account.casefold() in (by, by.removesuffix("[bot]"))


def of_one_job(history: Sequence[CheckResult]) -> list[CheckResult]:
    """Of one check. Only its link tells whose a plain status is, and nothing shows a job that is queued."""
    begun, passed = (
        {each.url for each in history if each.state == state and each.url and not each.run}
        for state in ("running", "passed")
    )
    begun.update(filter(_JENKINS_RUN.fullmatch, passed))
    queued = {run.expand(r"\1\2") for run in map(_JENKINS_RUN.fullmatch, begun) if run}
    is_one = len(begun - queued) <= 1 and len(passed) <= 1
    why = f"{TWO_RUNS}. If one job's link moves as it starts, report by `POST /v1/checks`"
    return [each if is_one else each.as_no_pass(why) for each in history]


def outcome(history: Sequence[CheckResult]) -> CheckResult:
    """Of one check. Its first ending other than a pass stands for good, and a pass needs every run's."""
    if ending := next((each for each in history if each.rules_out_a_pass), None):
        return ending
    latest = {each.run: each for each in history}
    return next((each for each in latest.values() if each.state == "running"), history[-1])
