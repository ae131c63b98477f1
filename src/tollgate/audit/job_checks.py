"""Checks that each landing passed the right jobs, by git's own word.

Those are the jobs of the jobs file, both before the landing and after, and each that its diff calls for.
"""

import tomllib
from collections.abc import Iterable, Iterator, Sequence
from itertools import product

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
    """With those that it left out for their `paths`, which `check_landed_jobs` checks."""
    jobs = _voting(history.job_sets.get(build.planned["job"], {}).get("jobs", ()))
    shards, first = {*(build.planned.get("only") or range(build.planned["shards"]))}, 0
    if build.planned.get("beside"):
        shards -= build.skipped
    for job in jobs:
        first += (count := job.get("shards", 1))
        if shards.issuperset(range(first - count, first)):
            yield _plain(job)


def check_landed_jobs(git: Git, merges: Iterable[Merge], history: History, findings: Findings) -> None:
    """Those merges are in the repository."""
    for merge in merges:
        if not ((build := history.builds.get(merge.step["build"])) and build.skipped):
            continue
        if not (declared := history.declared_paths.get(build.planned["job"])):
            if history.trimmed:
                findings.skip(TRIMMED)
            else:
                findings.require(
                    "jobs", False, f"build {merge.step['build']} skipped jobs that have no paths"
                )
            continue
        jobs_file = declared["jobs_file"]
        jobs = voting_jobs_in(git, f"{merge.onto}:{jobs_file}") if jobs_file else declared["jobs"]
        names = [job.get("name", "test") for job in jobs for _ in range(job.get("shards", 1))]
        starts = dict.fromkeys([merge.onto, build.planned["base"]])
        needed = _needed(git, jobs, jobs_file, starts, merge.commit)
        missing = sorted(needed.intersection(names[each] for each in build.skipped if each < len(names)))
        what = f"changes {merge.step['changes']} landed on build {merge.step['build']}"
        findings.require("jobs", len(names) == build.planned["shards"], f"{what}, which had other jobs")
        findings.require("jobs", not missing, f"{what}, which skipped {', '.join(missing)}")


def _spellings(patterns: Iterable[str]) -> Iterator[str]:
    """A name such as `[id]` also matches itself."""
    for pattern in patterns:
        names = ({name, name.replace("[", "\\[")} for name in pattern.split("/"))
        yield from map("/".join, product(*names))


def pathspecs_of(patterns: Iterable[str]) -> list[str]:
    """What calls for their job: the files that they match, and all that is in the folders that they match."""
    return [f":(glob){form}" for each in _spellings(patterns) for form in (each, f"{each.rstrip('/')}/**")]


def _needed(
    git: Git, jobs: Sequence[Event], jobs_file: str | None, starts: Iterable[str], end: str
) -> set[str]:
    def differs(*pathspecs: str) -> bool:
        options = "-r", "--quiet", "--no-renames", "--ignore-submodules=none"
        return any(
            git.attempt("diff-tree", *options, each, end, "--", *pathspecs).returncode for each in starts
        )

    patterns = [each for job in jobs for each in _spellings(job.get("paths", ()))]
    runs_all = (
        not differs()
        or differs(*(f":(glob,exclude){each}" for each in patterns))
        or (jobs_file and differs(f":(literal){jobs_file}"))
    )
    return {
        job.get("name", "test")
        for job in jobs
        if runs_all or not job.get("paths") or differs(*pathspecs_of(job["paths"]))
    }
