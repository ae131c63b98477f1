"""A check stands for one run of one job. A second could hide a failure: its own, or that of the first.

One that shows before the pass loses the build. One that starts later can't be foreseen, so it pauses the
gate as soon as it ends. See journal/checks-from-the-forge.md.
"""

from msgspec.structs import replace

from tollgate.core.ci_runs import Check, CiRun
from tollgate.forge.ci_reports import TWO_RUNS

# A `running` report that comes again this soon is taken for a repeat of the same request.
REPEAT_SECONDS = 30.0
RERUN = "it began twice, as a rerun would. If that was one run, send `run` with each report"
UNNAMED = "it began with a `run`, and passed with none. If that was one run, send `run` with each report"


def vetted(run: CiRun, posted: Check) -> Check:
    """An ending may link to a report, and not to the page that its start linked to."""
    known = run.check(posted.name)
    if posted.state == "passed" and known.run and not posted.run:
        return _as_error(posted, UNNAMED)
    keeps_link = posted.state == "running" or known.state == "passed"
    is_another = _differ(known.run, posted.run) or (keeps_link and _has_new_link(known, posted))
    return _as_error(posted, TWO_RUNS) if is_another else posted


def unless_rerun(known: Check, posted: Check, *, starts_again: bool, is_inherited: bool) -> Check:
    """For reports with no `run`. The first run's failure may never have arrived, as when no leader was up."""
    may_be = starts_again or (is_inherited and _has_new_link(known, posted))
    return _as_error(posted, RERUN) if may_be and not (known.run and posted.run) else posted


def second_ending(build: int, passed: Check, late: Check) -> str | None:
    """The reason to pause, if that report on a build that has passed shows another run."""
    is_another = _differ(passed.run, late.run) or _has_new_link(passed, late)
    if not (late.state == "failed" or (late.state == "passed" and is_another)):
        return None
    return (
        f"`{late.name}` passed build {build}, and then another run of it {late.state}"
        f"{f' ({late.url})' if late.url else ''}. If two jobs share that name, a broken change can land:"
        " give each job its own and list them in ci.checks. Then, or if it was a rerun by hand, resume"
    )


def _as_error(posted: Check, why: str) -> Check:
    return posted if posted.state in ("failed", "error") else replace(posted, state="error", said=why)


def _has_new_link(known: Check, posted: Check) -> bool:
    """Links tell runs apart only where `run` does not."""
    return _differ(known.url, posted.url) and not (known.run and posted.run)


def _differ(first: str, second: str) -> bool:
    return bool(first and second) and first != second
