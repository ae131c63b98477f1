"""Reads the jobs file out of main and out of each merge. Every version of it is parsed once."""

import stat
from functools import lru_cache

from tollgate.base.config import Config
from tollgate.base.jobs_file import BadJobsFile, Found, parse_jobs_file, require_small
from tollgate.git.merge.folders import Folders, is_folder
from tollgate.git.merge.merger import Planned
from tollgate.git.objects import Objects
from tollgate.git.trees import ABSENT, Entry

REMEMBERED_TREES, REMEMBERED_VERSIONS = 100, 100


class JobsFiles:
    def __init__(self, config: Config, objects: Objects) -> None:
        self._config, self._objects, self._path = config, objects, config.repo.jobs_file or ""
        self.names = tuple(self._path.encode().split(b"/")) if self._path else ()
        self._entry = lru_cache(REMEMBERED_TREES)(self._look_up)
        self._jobs = lru_cache(REMEMBERED_VERSIONS)(self._read)

    def in_tree(self, tree: str) -> Found | None:
        """None if the gate has no jobs file. The tree must be on disk."""
        return self._jobs(self._entry(tree)) if self._path else None

    def in_merge(self, made: Planned) -> Found | None:
        """Returns the jobs of a merge that was made with `names` watched.

        Most such trees never reach the disk.
        """
        if (entry := made.watched) is None:
            return self.in_tree(made.future.tree)
        return self._jobs(Entry(int(entry.partition(b" ")[0], 8), entry[-20:]) if entry else ABSENT)

    def _look_up(self, tree: str) -> Entry:
        return Folders(self._objects, bytes.fromhex(tree)).entry(self._path.encode())

    def _read(self, entry: Entry) -> Found:
        if not stat.S_ISREG(entry.mode):
            return BadJobsFile(self._path, _in_place_of_a_file(entry))
        try:
            require_small(self._objects.size_of(entry.id), self._path)
            return parse_jobs_file(self._objects.read(entry.id), self._config)
        except BadJobsFile as refusal:
            return refusal.with_traceback(None)


def _in_place_of_a_file(entry: Entry) -> str:
    if not entry.id:
        return "the file is missing"
    what = (
        "a folder" if is_folder(entry) else "a symbolic link" if stat.S_ISLNK(entry.mode) else "a submodule"
    )
    return f"it is {what}, and must be an ordinary file"
