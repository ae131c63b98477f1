"""Which projects a change touches. Changes to one project are the likeliest to break each other."""

from collections.abc import Iterable
from fnmatch import fnmatchcase

from tollgate.base.config import Queue


def projects_of(paths: Iterable[str], settings: Queue) -> frozenset[str]:
    globs = sorted((glob.strip("/").split("/") for glob in settings.projects), key=len, reverse=True)
    return frozenset(_project(path.split("/")[:-1], globs, settings.project_depth) for path in paths)


def _project(folders: list[str], globs: list[list[str]], depth: int) -> str:
    """The deepest directory that a glob matches, or else the file's own, cut at `depth`."""
    for glob in globs:
        if len(glob) <= len(folders) and all(map(fnmatchcase, folders, glob)):
            return "/".join(folders[: len(glob)])
    return "/".join(folders[:depth])
