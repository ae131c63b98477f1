"""What a change's paths mean: which jobs they call for, and which projects they touch."""

from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from functools import reduce

from tollgate.base.config import Job, Queue
from tollgate.base.globs import Globs, has_wildcard


class JobMarks:
    """Says which jobs some edited files call for, by the jobs' `paths`.

    Each job is one bit of a file's marks.
    """

    def __init__(self, jobs: Sequence[Job], jobs_file: str | None) -> None:
        self._jobs, self._all = jobs, 2 ** len(jobs) - 1
        self._always = sum(1 << place for place, job in enumerate(jobs) if not job.paths)
        # One more bit says that a pattern vouches for the file. A job that decides nothing can't.
        self._vouched, patterns = 2 ** len(jobs), list[tuple[str, int]]()
        for place, job in enumerate(jobs):
            for pattern in job.paths or ():
                patterns.append((pattern, 1 << place | (self._vouched if job.voting else 0)))
                # Git takes `packages/*/src` for files alone, but its author may well mean those folders.
                if has_wildcard(pattern):
                    patterns.append((f"{pattern}/**", 1 << place))
        self.globs = Globs(patterns, [(jobs_file, self._all)] if jobs_file else ())

    def or_all(self, matched: int) -> int:
        return matched if matched & self._vouched else self._all

    def are_all(self, marks: int) -> bool:
        return bool(marks) and not self._all & ~(marks | self._always)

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


def projects_of(paths: Iterable[str], settings: Queue) -> frozenset[str]:
    """Changes to one project are the likeliest to break each other."""
    globs = sorted((glob.strip("/").split("/") for glob in settings.projects), key=len, reverse=True)
    return frozenset(_project(path.split("/")[:-1], globs, settings.project_depth) for path in paths)


def _project(folders: list[str], globs: list[list[str]], depth: int) -> str:
    """The deepest directory that a glob matches, or else the file's own, cut at `depth`."""
    for glob in globs:
        if len(glob) <= len(folders) and all(map(fnmatchcase, folders, glob)):
            return "/".join(folders[: len(glob)])
    return "/".join(folders[:depth])
