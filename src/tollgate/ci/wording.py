"""What people are told about a build on a CI. Nothing is decided by these sentences."""

from collections.abc import Sequence

from tollgate.base.config import Ci
from tollgate.base.wording import duration, listed
from tollgate.core.ci_runs import NOT_STARTED, Check, CiRun

_STATES = {"expected": "not reported", "running": "not finished"}


def names(checks: Sequence[Check]) -> str:
    return listed([f"`{check.name}`" for check in checks])


def _line(check: Check) -> str:
    state = check.said or _STATES.get(check.state, check.state)
    return f"{check.name}: {state} {check.url}".rstrip()


def summary(run: CiRun) -> str:
    """Failures come last, since an excerpt is cut to its end."""
    return "".join(f"{_line(each)}\n" for each in sorted(run.checks, key=lambda each: each.state == "failed"))


def log_of(run: CiRun, *, has_ended: bool) -> str:
    """It only grows, as a log does."""
    heading = f"The CI has the log. It got this build as commit {run.commit}, on {run.branch}.\n"
    return heading + summary(run) if has_ended else heading


def why_lost(ci: Ci, run: CiRun, hang_seconds: float) -> str:
    if errors := run.having("error"):
        return f"the CI gave no verdict on {_line(errors[0])}"
    if run.has_begun:
        waiting, seconds = run.having("expected", "running"), min(ci.timeout_seconds, hang_seconds)
        limit = "ci.timeout_seconds" if seconds == ci.timeout_seconds else "the limit for a retry of a hang"
        if all(each.said == NOT_STARTED for each in waiting):
            return f"{names(waiting)} waited for a runner or for other jobs for {duration(seconds)} ({limit})"
        return f"{names(waiting)} did not end in {duration(seconds)} ({limit})"
    key = "ci.start_seconds" if ci.start_seconds else "ci.timeout_seconds"
    seconds = ci.start_seconds or ci.timeout_seconds
    return f"the CI reported no check on {run.branch} in {duration(seconds)} ({key})"
