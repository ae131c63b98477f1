"""Checks that each landing passed the jobs that git shows in the jobs file, both before it and after."""

import tomllib
from collections.abc import Iterable, Iterator, Sequence

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import Build, History, Merge
from tollgate.audit.shell import Git

# The defaults that are not false or empty.
_DEFAULTS = {
    "name": "test",
    "shards": 1,
    "hang_after_seconds": 3600,
    "runner": "shell",
    "sealed": True,
    "voting": True,
}


def voting_jobs_in(git: Git, name: str) -> list[Event]:
    """`name` is a blob's id, or COMMIT:PATH."""
    try:
        jobs = tomllib.loads(git.attempt("cat-file", "blob", name).stdout.decode("utf-8-sig")).get("jobs")
    except (tomllib.TOMLDecodeError, UnicodeDecodeError):
        return []
    return _voting(job for job in jobs if isinstance(job, dict)) if isinstance(jobs, list) else []


def _voting(jobs: Iterable[Event]) -> list[Event]:
    return [job for job in jobs if job.get("voting", True)]


def _plain(job: Event) -> Event:
    """The server adds secrets of its own, and the record leaves defaults out."""
    given = {key: value for key, value in job.items() if key != "secrets"}
    return {key: value for key, value in given.items() if (value or False) != _DEFAULTS.get(key, False)}


def check_jobs_files(git: Git, merges: Sequence[Merge], history: History, findings: Findings) -> None:
    """Those merges are in the repository."""
    merges = [each for each in merges if each.jobs_file and each.step["build"] in history.builds]
    names = [f"{commit}:{each.jobs_file}" for each in merges for commit in (each.onto, each.commit)]
    asked = "".join(f"{name}\n" for name in names)
    blobs = git.lines("cat-file", "--batch-check=%(objectname)", feed=asked.encode()) if names else []
    jobs = {blob: [*map(_plain, voting_jobs_in(git, blob))] for blob in set(blobs)}
    for merge, before, after in zip(merges, blobs[::2], blobs[1::2], strict=True):
        _check_landing(merge, jobs[before], jobs[after], history, findings)


def _check_landing(
    merge: Merge, before: list[Event], after: list[Event], history: History, findings: Findings
) -> None:
    build, changes = history.builds[merge.step["build"]], merge.step["changes"]
    what = f"changes {changes} landed on build {merge.step['build']}"
    findings.require("jobs", after, f"{what}, and left main with no jobs")
    carried = (history.path(build) or [])[-len(changes) : -1]
    findings.require(
        "jobs", not any(each.is_edit for each in carried), f"{what}, which carried an edit of them"
    )
    runs = [build, *(each for each in build.companions if each.state == "passed")]
    if history.trimmed and not all(each.planned["job"] in history.job_sets for each in runs):
        findings.skip(TRIMMED)
        return
    is_waived = bool(build.candidate and build.candidate.is_waived)
    if is_waived and not (history.trimmed and history.commit_of(changes[-1]) not in history.waived):
        is_own = len(changes) == 1 and history.commit_of(changes[0]) in history.waived
        findings.require("jobs", is_own, f"{what} without main's jobs, which no admin had waived for it")
    ran = [job for each in runs for job in _jobs_run(each, history)]
    missing = {job.get("name", "test") for job in (after if is_waived else before + after) if job not in ran}
    findings.require(
        "jobs", not missing, f"{what}, which did not run {', '.join(sorted(missing))} as defined"
    )


def _jobs_run(build: Build, history: History) -> Iterator[Event]:
    """With those that it left out for their `paths`, which `job_paths` checks."""
    jobs = _voting(history.job_sets.get(build.planned["job"], {}).get("jobs", ()))
    shards, first = {*(build.planned.get("only") or range(build.planned["shards"]))}, 0
    if build.planned.get("beside"):
        shards -= build.skipped
    for job in jobs:
        first += (count := job.get("shards", 1))
        if shards.issuperset(range(first - count, first)):
            yield _plain(job)
