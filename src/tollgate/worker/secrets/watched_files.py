"""Reads the files of secrets while a job runs, since an agent may renew them and the job may fetch its own.

Each is read after the job has printed and before that output is masked. So a secret that the job has just
used is known in time, unless its file has gone or changed again since.
"""

import collections
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.protocol.messages import NamedSecrets
from tollgate.worker.secrets.files import (
    files_of_secrets,
    has_a_secrets_name,
    named_by,
    names_a_folder_of_secrets,
    read_small_text,
)
from tollgate.worker.secrets.job_files import JobFiles
from tollgate.worker.secrets.variables import SHORTEST_SECRET, assignments_in, is_secret, speaks_of_a_secret

MOST_NAMED, MOST_WATCHED_IN_JOB = 10_000, 32
RECENT_FOLDERS, LONGEST_FOLDER = 4, 500
LONGEST_TRACE_BYTES = 2**16
_NAME_OF_A_LOG = re.compile(r"_LOG(_FILE|_PATH)?$", re.IGNORECASE)
_TRACED = re.compile(
    rb"^\++ (?:(?:cat|(?P<cd>cd)) (?:-- )?(?P<paths>[^\r\n\0]+)"
    rb"|(?=(?:\w+ '?)?(?P<name>\w+)=(?:.{%d}|'?[{\[])))?(?P<rest>[^\r\n\0]*)" % SHORTEST_SECRET,
    re.M,
)
_WORD = re.compile(r"'([^']*)'|([^ ']+)")


class Text(NamedTuple):
    text: str
    # Whether the job can read it.
    is_given: bool


class WatchedFiles:
    """Follows one stream. `set -x` shows `cat FILE` before any command that is given the file's text."""

    def __init__(self, folder: Path) -> None:
        self._listed: Collection[str] = ()
        self._job: JobFiles | None = None
        self._enter(folder)
        self._variables: list[tuple[str, str]] = []
        self._line = b""
        self._last: list[str] = []
        self._seen: set[int] = set()
        # Files that a variable has named, and folders of secrets. A traced `cat` may show one.
        self._named_files, self._named_folders = set[Path](), set[Path]()
        # These are looked at after any output: the machine's files and folders, and the job's latest files.
        self._on_machine, self._folders = set[Path](), dict[Path, str]()
        self._in_job: dict[Path, None] = {}
        self._stamps, self._folder_stamps, self._stamps_in_job = (dict[Path, object]() for _ in range(3))

    def _enter(self, folder: Path) -> None:
        # The trace does not show where a subshell ends, so the job may be in any of these.
        self._start, self._entered = folder, collections.deque([folder], RECENT_FOLDERS)

    def watch(self, named: NamedSecrets, variables: Mapping[str, str]) -> None:
        self._listed = named.listed
        self._variables = [*variables.items(), *assignments_in("\n".join(named.commands))]
        logs = {Path(value) for name, value in self._variables if _NAME_OF_A_LOG.search(name)}
        self._on_machine = files_of_secrets(named, variables) - logs
        self._folders = {
            Path(value): name
            for name, value in self._variables
            if value.startswith("/") and (name in named.listed or speaks_of_a_secret(name))
            if Path(value) not in logs
        }
        for file in sorted(self._on_machine):
            self._watch_in_job(file)
        self._note(self._variables)

    def follow(self, job: JobFiles) -> None:
        """Call it after `watch`, before each start of the job."""
        self._job, self._stamps_in_job = job, {}
        self._enter(job.checkout)
        self._note(self._variables)

    def texts_after(self, output: bytes) -> Iterator[Text]:
        """Yields each text that is new."""
        for text in (*self._traced(output), *self._changed()):
            if text.text and hash(text) not in self._seen:
                self._seen.add(hash(text))
                yield text

    def _traced(self, output: bytes) -> Iterator[Text]:
        lines, _, last = (self._line + output).rpartition(b"\n")
        self._line = last[: LONGEST_TRACE_BYTES if last.startswith(b"+") else 1]
        for file in dict.fromkeys(self._wanted(lines)):
            self._watch_in_job(file)
            yield self._read_in_job(self._find(file))

    def _changed(self) -> Iterator[Text]:
        for folder, variable in self._folders.items():
            if self._has_changed(folder, self._folder_stamps):
                self._on_machine.update(named_by(variable, str(folder), self._listed))
        for file in self._on_machine:
            if self._has_changed(file, self._stamps):
                yield Text(read_small_text(file), is_given=False)
        for file in map(self._find, self._in_job):
            if self._has_changed(file, self._stamps_in_job):
                yield self._read_in_job(file)

    @staticmethod
    def _has_changed(path: Path, stamps: dict[Path, object]) -> bool:
        try:
            facts = path.stat()
        except (OSError, ValueError):
            return False
        before, stamps[path] = stamps.get(path), (facts.st_ino, facts.st_size, facts.st_ctime_ns)
        return stamps[path] != before

    def _find(self, file: Path) -> Path:
        """A job must not have the worker read what is hidden from it: a mask would confirm its guesses."""
        return self._job.find(file) if self._job else file

    def _read_in_job(self, found: Path) -> Text:
        return Text(read_small_text(found), is_given=self._job is not None)

    def _watch_in_job(self, file: Path) -> None:
        self._in_job[file] = self._in_job.pop(file, None)
        if len(self._in_job) > MOST_WATCHED_IN_JOB:
            del self._in_job[next(iter(self._in_job))]

    def _note(self, variables: Iterable[tuple[str, str]]) -> list[Path]:
        """Returns the files that they name for certain. A `key` may be any word, such as a log's name."""
        certain: list[Path] = []
        for name, value in variables:
            is_listed, holds_value = name in self._listed, is_secret(name, ())
            if not (is_listed or speaks_of_a_secret(name)) or _NAME_OF_A_LOG.search(name):
                continue
            if not 0 < len(value) < LONGEST_FOLDER or (holds_value and name.islower() and "/" not in value):
                continue
            named = self._named_folders if names_a_folder_of_secrets(name) else self._named_files
            if len(named) < MOST_NAMED:
                named.update(self._places(value))
            if value.startswith("/") or not holds_value:
                certain += self._places(value)
        for file in certain:
            self._watch_in_job(file)
        return certain

    def _places(self, name: str) -> set[Path]:
        return {folder / name for folder in (self._start, *self._entered)}

    def _is_of_secrets(self, name: str) -> bool:
        return has_a_secrets_name(Path(name)) or any(
            each in self._named_files or each.parent in self._named_folders for each in self._places(name)
        )

    def _wanted(self, output: bytes) -> Iterator[Path]:
        for line in _TRACED.finditer(output):
            paths = os.fsdecode(line["paths"] or b"")
            path = paths.strip("'")
            if line["cd"]:
                self._entered.append(Path(os.path.normpath(self._entered[-1] / path)[:LONGEST_FOLDER]))
            # Dash quotes nothing, so these may be one path or several.
            read = [path, *map("".join, _WORD.findall(paths))] if paths and not line["cd"] else []
            earlier, self._last = self._last, read
            sets_a_secret = line["name"] and is_secret(line["name"].decode(), self._listed)
            for name in earlier if sets_a_secret else filter(self._is_of_secrets, read):
                yield from self._places(name)
            if b"=" in line["rest"]:
                yield from self._note(assignments_in(os.fsdecode(line["rest"])))
