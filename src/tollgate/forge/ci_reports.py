"""What a team's CI has told the forge about a build's commit, and what that amounts to for each check."""

import re
from collections.abc import Sequence
from typing import Literal, Protocol

from msgspec import Struct
from msgspec.structs import replace

# Each build is pushed to a branch whose name starts so.
CI_BRANCHES = "tollgate-ci/"
TWO_RUNS = "two runs share this name, so give each job its own"
NO_START = "only a run whose start is on record can pass, so write `pending` first, with the same link"
State = Literal["running", "passed", "failed", "error"]
_STATES: dict[str, State] = {"pending": "running", "success": "passed", "failure": "failed"}
# Jenkins links to a job's page while its run is queued. The run's own link is that with its number put in.
JENKINS_RUN = re.compile(r"(.+/job/[^/]+/)\d+/(display/redirect)?")
# The links of a run that is queued and of one that has begun. Those of one run have the same groups.
_MOVING_LINKS = {
    re.compile(r"(.+/job/[^/]+/)(display/redirect)?"): JENKINS_RUN,
    re.compile(r"(.+#/?)buildrequests/\d+"): re.compile(r"(.+#/?)builders/\d+/builds/\d+"),
}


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
    # Why it may not count, as the pass of only one job of its name. A later reading may settle that.
    doubt: str = ""
    # It counts as running, but waits for a runner or for other jobs.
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

    async def history(self, commit: str, *, is_last: bool = False) -> list[CheckResult]:
        """By any account and of any name, oldest first. Raises unless it is whole.

        A reading that may be a build's last also finds out which checks are only awaited.
        """

    def in_webhook(self, body: bytes) -> tuple[str, CheckResult] | None:
        """Returns the commit that the webhook is about, and the result."""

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
    """Takes one check's reports. Only its link tells whose a status is, and no queued job shows."""
    plain = [each for each in history if not (each.run or each.is_awaited or each.rules_out_a_pass)]
    passes = [each for each in plain if each.state == "passed"]
    queued = [each for each in plain if _is_queue(each.url) and all(each.url != own.url for own in passes)]
    own = [each for each in plain if each not in queued]
    others = [each for each in history if each not in plain]
    if not passes:
        return others + (own or [replace(each, is_awaited=True) for each in queued])
    passed, states = passes[0], [each.state for each in own]
    # One `pending` may be overtaken by its own run's pass.
    starts_again = states.count("running") > 1 and (
        not passed.url or "running" in states[own.index(passed) :]
    )
    is_one = all(each.url == passed.url for each in own) and len(queued) <= 1 and not starts_again
    if not (is_one and all(_is_queue_of(each.url, passed.url) for each in queued)):
        why = f"{TWO_RUNS}. If it is one job, give all its statuses one link, or report by `POST /v1/checks`"
        return [*others, passed.as_no_pass(why)]
    return [*others, passed if queued or "running" in states else replace(passed, doubt=NO_START)]


def _is_queue(link: str) -> bool:
    return any(queue.fullmatch(link) for queue in _MOVING_LINKS)


def _is_queue_of(link: str, run: str) -> bool:
    matches = ((queue.fullmatch(link), begun.fullmatch(run)) for queue, begun in _MOVING_LINKS.items())
    return any(first and then and first.groups() == then.groups() for first, then in matches)


def outcome(history: Sequence[CheckResult]) -> CheckResult:
    """A check's first ending other than a pass stands for good, and a pass needs every run's."""
    if ending := next((each for each in history if each.rules_out_a_pass), None):
        return ending
    latest = {each.run: each for each in history}
    return next((each for each in latest.values() if each.state == "running"), history[-1])
