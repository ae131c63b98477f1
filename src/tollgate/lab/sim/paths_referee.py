"""Works out which jobs a build had to run, from the configuration and the origin. It trusts no record.

It matches by `fnmatch`, so a simulation's patterns must mean the same there: `folder/**`, or a whole name.
"""

from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from itertools import count, islice

from tollgate.base.config import Job
from tollgate.lab.sim.attempts import Attempt, Json, promise


def needed_shards(jobs: Sequence[Job], files: Iterable[str]) -> set[int]:
    voting, numbers = [job for job in jobs if job.voting], count()
    matches = [[job for job in voting if any(fnmatchcase(f, p) for p in job.paths or ())] for f in files]
    runs_all = not (matches and all(matches))
    shards = ((job, [*islice(numbers, job.shards)]) for job in voting)
    return {
        shard
        for job, own in shards
        if runs_all or not job.paths or any(job in each for each in matches)
        for shard in own
    }


def scoped(build: Attempt, record: Json) -> None:
    promise(4, build.state == "live" and not build.workers, f"build {build.id} lost jobs after its start")
    build.shards = [shard for shard in build.shards if shard not in record["skipped"]]
    promise(1, build.shards, f"build {build.id} runs nothing")
    is_of_main = build.kind == "main" and not build.subject
    promise(3, not (is_of_main and record["skipped"]), f"build {build.id} of main leaves jobs out")


def check_landing(passed: Attempt, jobs: Sequence[Job], files: Iterable[str]) -> None:
    missing = needed_shards(jobs, files) - {*passed.shards}
    promise(1, not missing, f"build {passed.id} lands without its shards {sorted(missing)}")
