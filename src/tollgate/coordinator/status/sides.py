"""Puts a side build into the API's words."""

from msgspec.structs import replace

from tollgate.api.schemas import BuildView
from tollgate.api.tries import TryView
from tollgate.base.config import Config
from tollgate.coordinator.status.describe import describe_build
from tollgate.coordinator.storage.archive import BuildRow
from tollgate.core.side_builds.model import SideBuild

MOST_NAMED = 3


def run_view(config: Config, side: SideBuild) -> BuildView | None:
    """Of its present run, or of the last."""
    if not side.run:
        return None
    # Its shards are not numbered as those of the definitions are.
    view = describe_build(config, BuildRow(replace(side.run, job=""), side.tree, (), ()))
    view.job, view.why, view.note, view.change = side.run.job, "It decides nothing", side.note, side.change
    for shard in view.shards:
        shard.job = side.shard_jobs[shard.shard]
    return view


def try_view(config: Config, side: SideBuild, waiting_for: str, *, is_main_red: bool) -> TryView:
    build = run_view(config, side)
    view = TryView(
        id=side.id,
        state=side.state,
        commit=side.commit,
        title=side.title,
        by=side.by,
        pull=side.pull,
        asked_at=side.asked_at,
        ended_at=side.ended_at,
        reason=side.reason,
        conflicts=side.conflicts,
        tests=[*dict.fromkeys(test for each in build.shards for test in each.tests)] if build else [],
        edited_jobs=side.edited_jobs,
        note=side.note,
        summary="",
        build=build,
    )
    view.summary = _summary(view, config.repo.branch, waiting_for)
    if is_main_red and view.reason in ("tests", "timeout"):
        view.summary += (
            f" {config.repo.branch} itself is failing just now, so this commit may not be the cause."
        )
    if view.edited_jobs:
        view.summary += (
            f" Its own version of job {_some([*view.edited_jobs])} is NOT tried, since a try runs only the"
            f" jobs of {config.repo.branch}."
        )
    return view


def _summary(view: TryView, branch: str, waiting_for: str) -> str:
    shards = view.build.shards if view.build else []
    on = f"on {branch} at {view.build.base[:12]}" if view.build else ""
    failed = _some([*dict.fromkeys(each.job for each in shards if each.outcome not in (None, "passed"))])
    match view.state:
        case "waiting":
            again = f" Its last run was stopped: {view.note}." if view.note else ""
            return f"It is waiting for {waiting_for}.{again}"
        case "running":
            ended = sum(each.outcome is not None for each in shards)
            return f"It is running {on}. {ended} of {len(shards)} shard(s) have ended."
        case "passed":
            return f"It passed {on}."
        case "failed" if view.reason == "conflict":
            return f"It conflicts with {branch}{f' in {_some([*view.conflicts])}' if view.conflicts else ''}."
        case "failed" if view.reason == "jobs_file":
            return f"It leaves the jobs file missing or invalid. {view.note}"
        case "failed":
            where = "on the CI" if view.build and view.build.ci else f"in job {failed}"
            tests = f": {_some(view.tests)}" if view.tests else ""
            return f"It {'timed out' if view.reason == 'timeout' else 'failed'} {on}, {where}{tests}."
        case "cancelled":
            return f"It was cancelled: {view.note}."
        case "lost":
            return f"It has no result: {view.note}."


def _some(names: list[str]) -> str:
    more = f" and {len(names) - MOST_NAMED} more" if names[MOST_NAMED:] else ""
    return ", ".join(names[:MOST_NAMED]) + more
