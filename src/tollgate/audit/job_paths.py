"""Checks that each landing's build ran every job that its diff called for. Git matches the patterns."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import product

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import History, Merge
from tollgate.audit.jobs_file import voting_jobs_in
from tollgate.audit.shell import Git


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
