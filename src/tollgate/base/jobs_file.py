"""Reads the file in a repository that holds its `[[jobs]]`, within what the server's file allows."""

import tomllib
from collections.abc import Iterator

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.config import Config, Job, JobLimits, Section
from tollgate.base.errors import TollgateError, explain

MOST_BYTES = 64 * 2**10
# The leader reads the file between two renewals of its lease. With no such bounds, that has taken 13 seconds.
MOST_DOTS_IN_A_LINE, MOST_PATTERN_CHARACTERS = 100, 2000
# A refusal may quote the file, and is stored with each candidate that it fails.
LONGEST_REFUSAL = 500


class JobSet(Struct, frozen=True, omit_defaults=True):
    """The jobs of one version of the file. Versions that differ only in how they are written share one."""

    digest: str
    jobs: tuple[Job, ...]
    # As for a `Config`.
    selects_tests: bool = False
    shows_every_file: bool = False
    runs_all_tests: bool = False


class BadJobsFile(TollgateError):
    def __init__(self, path: object, problem: str) -> None:
        super().__init__(f"{path}: {problem[:LONGEST_REFUSAL]}")


# What a tree has at the path of the jobs file.
Found = JobSet | BadJobsFile


class _File(Section, frozen=True, kw_only=True):
    jobs: tuple[Job, ...] = ()


def parse_jobs_file(
    content: bytes, config: Config, path: object = None, *, is_limited: bool = True, is_shared: bool = False
) -> JobSet:
    """`config` is the server's. `path` names the file in a refusal, if it is a copy.

    A copy is checked with no limits if they are unknown, and `is_shared` if its gate is one of several.
    """
    path = path or config.repo.jobs_file
    try:
        jobs = _decode(content)
        if is_limited and (
            excess := next(_excesses(jobs, config.job_limits, is_shared or bool(config.tenant)), None)
        ):
            raise ValueError(excess)
        made = config.with_jobs(tuple(_in_usual_form(job, config.job_limits) for job in jobs))
    except (ValueError, OverflowError) as error:
        raise BadJobsFile(path, explain(error)) from None
    except RecursionError:
        raise BadJobsFile(path, "it is nested too deeply") from None
    return JobSet(made.job_digest, made.jobs, made.selects_tests, made.shows_every_file, made.runs_all_tests)


def require_small(size: int, path: object) -> None:
    if size > MOST_BYTES:
        raise BadJobsFile(path, f"it is larger than {MOST_BYTES // 2**10} KiB: move long commands to scripts")


def _decode(content: bytes) -> tuple[Job, ...]:
    if content.startswith(b"version https://git-lfs"):
        raise ValueError("it is stored in Git LFS: commit it as an ordinary file")
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError:
        raise ValueError("save it as UTF-8") from None
    for number, line in enumerate(text.split("\n"), 1):
        if line.count(".") > MOST_DOTS_IN_A_LINE:
            raise ValueError(f"line {number} has more than {MOST_DOTS_IN_A_LINE} dots: break it into several")
    tables = tomllib.loads(text)
    if isinstance(tables.get("jobs"), dict):
        raise ValueError("start each job with [[jobs]], in two brackets")
    if others := sorted(tables.keys() - {"jobs"}):
        raise ValueError(f"`{others[0]}` does not belong here, since this file holds only [[jobs]]")
    if sum(map(len, _patterns_in(tables.get("jobs")))) > MOST_PATTERN_CHARACTERS:
        keys = "failure_pattern and test_pattern"
        raise ValueError(f"{keys} may have {MOST_PATTERN_CHARACTERS} characters together, over all the jobs")
    try:
        jobs = msgspec.convert(tables, _File).jobs
    except msgspec.ValidationError as error:
        raise ValueError(str(error)) from None
    if not jobs:
        raise ValueError("it has no voting job, so nothing would test a change: add [[jobs]] with a command")
    for number in (number for number, job in enumerate(jobs) if "\0" in job.command):
        raise ValueError(f"jobs[{number}].command: no shell takes a NUL character")
    return jobs


def _patterns_in(jobs: object) -> set[str]:
    tables = (job for job in (jobs if isinstance(jobs, list) else ()) if isinstance(job, dict))
    return {str(job.get(key, "")) for job in tables for key in ("failure_pattern", "test_pattern")}


def _excesses(jobs: tuple[Job, ...], limits: JobLimits, is_shared: bool) -> Iterator[str]:
    shards = 0
    for number, job in enumerate(jobs):
        place, shards = f"jobs[{number}]", shards + job.shards
        if shards > limits.max_shards:
            yield (
                f"{place}.shards: the jobs have {sum(each.shards for each in jobs)} shards together, and"
                f" job_limits.max_shards in the server's file allows {limits.max_shards}"
            )
        for key, asked, allowed in (
            ("labels", job.labels, limits.labels),
            ("runner", (job.runner,), limits.runners),
        ):
            for name in (each for each in asked if each not in allowed):
                yield (
                    f"{place}.{key}: job {job.name} asks for {name}, and job_limits.{key.removesuffix('s')}s"
                    f" in the server's file allows {', '.join(allowed) or 'none'}"
                )
        # The other gates know only the server's file.
        for name in (each for each in job.secrets if is_shared and each not in limits.secrets):
            yield (
                f"{place}.secrets: to keep {name} from the other gates' jobs, list it under"
                " job_limits.secrets in the server's file"
            )
        if not (job.asks_for_seal or limits.unsealed):
            yield (
                f"{place}.sealed: job {job.name} asks to run unsealed, which needs"
                " job_limits.unsealed = true in the server's file"
            )


def _in_usual_form(job: Job, limits: JobLimits) -> Job:
    """With the server's secrets, and with no trace of a key that only repeats its default."""
    job = replace(
        job,
        secrets=tuple(sorted({*job.secrets, *limits.secrets})),
        sealed=None if job.asks_for_seal else False,
    )
    given = ((each, getattr(job, each.name)) for each in msgspec.structs.fields(job))
    return Job(**{each.name: value for each, value in given if value != each.default})
