"""Which jobs some edited files call for, by the jobs' `paths`. Each job is one bit of a file's marks."""

from collections.abc import Iterable, Sequence
from functools import reduce

from tollgate.base.config import Job
from tollgate.base.globs import Globs


class JobMarks:
    def __init__(self, jobs: Sequence[Job], jobs_file: str | None) -> None:
        self._jobs, self._all = jobs, 2 ** len(jobs) - 1
        self._always = sum(1 << place for place, job in enumerate(jobs) if not job.paths)
        self._voting = sum(1 << place for place, job in enumerate(jobs) if job.voting)
        patterns = ((each, 1 << place) for place, job in enumerate(jobs) for each in job.paths or ())
        self.globs = Globs(patterns, [(jobs_file, self._all)] if jobs_file else ())

    def or_all(self, matched: int) -> int:
        """A job that decides nothing can't vouch that a file needs no other job."""
        return matched if matched & self._voting else self._all

    def are_all(self, marks: int) -> bool:
        return bool(marks) and marks | self._always == self._all

    def names(self, marks: int) -> frozenset[str]:
        """If no file differs, that is all of them."""
        marks = (marks or self._all) | self._always
        return frozenset(job.name for place, job in enumerate(self._jobs) if marks >> place & 1)

    def for_files(self, paths: Iterable[str]) -> frozenset[str]:
        marks = 0
        for path in paths:
            *folders, name = path.encode().split(b"/")
            marks |= self.or_all(self.globs.of_file(reduce(self.globs.inside, folders, self.globs.top), name))
        return self.names(marks)
