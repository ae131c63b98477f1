"""A check stands for one run of one job. A second could hide a failure: its own, or that of the first.

Only the first run whose start is on record can pass, so each build has one chance, which is chosen before
its outcome is known. See journal/checks-from-the-forge.md.
"""

from msgspec.structs import replace

from tollgate.core.ci_runs import UNCONFIRMED, Check, CiRun
from tollgate.forge.ci_reports import TWO_RUNS

UNANNOUNCED = "only a run whose start is on record can pass: report `running` first, and `run` in each report"
# Said of a failure in a build of `tollgate check`.
AFTER_A_PASS = "failed after it had reported a pass"


def vetted(run: CiRun, posted: Check) -> Check:
    known = run.check(posted.name)
    if posted.state in ("failed", "error"):
        return posted
    if not posted.run or (posted.state == "passed" and not known.run):
        return replace(posted, state="error", said=UNCONFIRMED + UNANNOUNCED)
    if _differ(known.run, posted.run):
        return as_second_run(posted)
    # A request may be repeated, and so come after its own run's pass.
    return known if known.state == "passed" else posted


def on_trial(run: CiRun, posted: Check) -> Check:
    if posted.state == "failed" and run.check(posted.name).state == "passed":
        return replace(posted, said=AFTER_A_PASS)
    return vetted(run, posted)


def second_ending(build: int, passed: Check, late: Check) -> str | None:
    """The reason to pause, if that report on a build that has passed shows another run."""
    is_another = passed.run != late.run if passed.run and late.run else _differ(passed.url, late.url)
    if not (late.state == "failed" or (late.state == "passed" and is_another)):
        return None
    return (
        f"`{late.name}` passed build {build}, and then another run of it {late.state}"
        f"{f' ({late.url})' if late.url else ''}. If two jobs share that name, a broken change can land:"
        " give each job its own and list them in ci.checks. Then, or if it was a rerun by hand, resume"
    )


def as_second_run(posted: Check) -> Check:
    return posted if posted.state == "failed" else replace(posted, state="error", said=TWO_RUNS)


def _differ(first: str, second: str) -> bool:
    return bool(first and second) and first != second
