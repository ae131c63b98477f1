"""Reads the secrets in the files that a job's variables, command or trace name, for masking."""

import collections
import contextlib
import itertools
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

from tollgate.base.config import Job
from tollgate.worker.sandbox.job_secrets import assignments_in, secrets_among, speaks_of_a_secret
from tollgate.worker.sandbox.named_files import files_named_in

# Each of its lines is kept in several forms.
LARGEST_FILE_BYTES = 2**14
MOST_ENTRIES, MOST_NAMED = 1000, 10_000
RECENT_FOLDERS, LONGEST_FOLDER = 4, 500
_NAME_OF_A_LOG = re.compile(r"_LOG(_FILE|_PATH)?$", re.IGNORECASE)
# Unlike `token.txt`, a `token.py` is no secret.
_SUFFIXES_OF_SECRETS = ("", ".txt", ".pem", ".json", ".env", ".yaml", ".yml", ".toml", ".ini")
_FOLDER_OF_SECRETS = re.compile(r"(?:SECRETS?|CREDENTIALS)(?:_(?:DIR|DIRECTORY|PATH))?$", re.IGNORECASE)
_SETTING = re.compile(r"""\b(\w++)["']?[ \t]*[:=][ \t]*(?:"([^"\n]*)"|'([^'\n]*)'|([^\s{\[].*))""")
_TRACED = re.compile(
    rb"^\++ (?:(?:cat|(?P<cd>cd)) (?:-- )?(?P<paths>[^\r\n\0]+)"
    rb"|(?P<secret>(?:\w+ '?)?\w+='?\*\*\*))?(?P<rest>[^\r\n\0]*)",
    re.M,
)
_WORD = re.compile(r"'([^']*)'|([^ ']+)")


def secrets_in_files(job: Job, variables: Mapping[str, str]) -> Iterator[str]:
    for file in files_of_secrets(job, variables, job.secrets):
        yield from _secrets_in(_read(file))


def files_of_secrets(job: Job, variables: Mapping[str, str], listed: Collection[str]) -> set[Path]:
    values = (*variables.items(), *assignments_in(job.command))
    files = {file for name, value in values for file in _named_by(name, value, listed)}
    return files.union(filter(_has_a_secrets_name, files_named_in(job.command)))


class TracedFiles:
    """For one stream. `set -x` shows `cat FILE` before any command that is given the file's text."""

    def __init__(self, folder: Path) -> None:
        # The trace does not show where a subshell ends, so the job may be in any of these.
        self._start, self._entered = folder, collections.deque([folder], RECENT_FOLDERS)
        self._last: list[str] = []
        self._texts: set[int] = set()
        # Files that a variable has named, and folders of secrets. The job may fill them later.
        self._named_files, self._named_folders = set[Path](), set[Path]()

    def note(self, variables: Iterable[tuple[str, str]]) -> None:
        for name, value in variables:
            if _NAME_OF_A_LOG.search(name):
                continue
            named = self._named_folders if _FOLDER_OF_SECRETS.search(name) else self._named_files
            if speaks_of_a_secret(name) and 0 < len(value) < LONGEST_FOLDER and len(named) < MOST_NAMED:
                named.update(self._places(value))

    def _places(self, name: str) -> set[Path]:
        return {folder / name for folder in (self._start, *self._entered)}

    def _is_of_secrets(self, name: str) -> bool:
        return _has_a_secrets_name(Path(name)) or any(
            each in self._named_files or each.parent in self._named_folders for each in self._places(name)
        )

    def secrets_after(self, output: bytes) -> Iterator[Iterator[str]]:
        """Those of each new file. In `output`, the values of secret variables are masked already."""
        for name in dict.fromkeys(self._wanted(output)):
            if hash(text := _read(name)) not in self._texts:
                self._texts.add(hash(text))
                yield _secrets_in(text)

    def _wanted(self, output: bytes) -> Iterator[Path]:
        for line in _TRACED.finditer(output):
            paths = os.fsdecode(line["paths"] or b"")
            path = paths.strip("'")
            if line["cd"]:
                self._entered.append(Path(os.path.normpath(self._entered[-1] / path)[:LONGEST_FOLDER]))
            # Dash quotes nothing, so these may be one path or several.
            read = [path, *map("".join, _WORD.findall(paths))] if paths and not line["cd"] else []
            earlier, self._last = self._last, read
            names = earlier if line["secret"] else [*filter(self._is_of_secrets, read)]
            if b"=" in line["rest"]:
                self.note(assigned := assignments_in(os.fsdecode(line["rest"])))
                names = [*names, *(value for name, value in assigned if speaks_of_a_secret(name))]
            yield from (place for name in names for place in self._places(name))


def _secrets_in(text: str) -> Iterator[str]:
    yield from secrets_among({"SECRET": text}, ())
    # A program may print one value of a file of settings.
    for name, *value in _SETTING.findall(text):
        yield from secrets_among({name: "".join(value)}, ())


def _named_by(variable: str, value: str, listed: Collection[str]) -> Iterator[Path]:
    if not (path := Path(value)).is_absolute():
        return
    if variable in listed or speaks_of_a_secret(variable) or _has_a_secrets_name(path):
        yield path
    holds_only_secrets = variable in listed or _FOLDER_OF_SECRETS.search(variable)
    with contextlib.suppress(OSError), os.scandir(path) as entries:
        for file in map(Path, itertools.islice(entries, MOST_ENTRIES)):
            is_wanted = holds_only_secrets or _has_a_secrets_name(file)
            # A job may have left a link there, to a file that only the worker can read.
            if is_wanted and Path(os.path.realpath(file)).is_relative_to(os.path.realpath(path)):
                yield file


def _has_a_secrets_name(file: Path) -> bool:
    return speaks_of_a_secret(file.stem if file.suffix in _SUFFIXES_OF_SECRETS else file.suffix)


def _read(file: Path) -> str:
    """Empty for a program, and for all else that is no small file of text."""
    with contextlib.suppress(OSError):
        if file.is_file() and file.stat().st_size <= LARGEST_FILE_BYTES:
            text = file.read_bytes().decode("utf-8-sig", "surrogateescape")
            return "" if text.startswith("#!") or "\0" in text else text
    return ""
