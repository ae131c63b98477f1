"""Finds the files that a setting, a command or a job's trace names, and reads the secrets in them."""

import collections
import contextlib
import itertools
import os
import re
import shlex
import shutil
import stat
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

from tollgate.base.config import Job
from tollgate.worker.secrets.variables import assignments_in, secrets_among, speaks_of_a_secret

_FILE_NAME = re.compile(r"""(?<=["'])[~/][^"']*|(?<![^\s=!<(])[~/][^\s"',;)|&`]*""")
_WITH_DEFAULT = re.compile(r"\$\{(\w+):?[-=]((?:\$\{\w+\}|[^{}])*)\}")
_OPTION = re.compile(r"^-\w(?=/)|^[^=]*=")
_SYSTEM_FOLDERS = ("/usr/", "/bin/", "/dev/", "/proc/", "/sys/")
# People keep files of their own in these.
_WITHIN_THE_SYSTEM = ("/usr/local/etc/", "/dev/shm/")
_SCRIPT_SUFFIXES = (".sh", ".py", ".pl", ".rb", ".js")
_VARIABLE = re.compile(r"""(?:\$\{?|(?i:env(?:iron)?)(?:\.get)?[\[({.]["']?|printenv\s+)(\w+)""")
_NO_SECRET = re.compile(r"HOME|PATH|PWD|USER|LOGNAME|SHELL|TERM|TZ|LANG\w*|LC_\w+|(?i:\w+_proxy)")
_CHANGE_OF_FOLDER = re.compile(r"\bcd\b([^;&|\n]*)")
_SECRET_NAME = re.compile(r"PASS|TOKEN|SECRET|CRED|(^|_)(PAT|PW|KEY)$")
LARGEST_SCRIPT_BYTES = 8192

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


def files_named_in(text: str) -> set[Path]:
    """They may not exist yet. A helper script counts with the files that it names in turn."""
    in_scripts = (path for script in _scripts_run_by(text) for path in _names_in(script))
    named = {*_names_in(text), *(path for path in in_scripts if not is_public(path))}
    return {path for path in named if not (_is_the_systems(path) or _is_system_program(path))}


def _is_the_systems(path: Path) -> bool:
    """Jobs need the system's programs, libraries and devices, but not a key that is kept among them."""
    if not str(path).startswith(_SYSTEM_FOLDERS) or str(path).startswith(_WITHIN_THE_SYSTEM):
        return False
    with contextlib.suppress(OSError):
        mode = path.stat().st_mode
        if path.is_relative_to("/usr") and stat.S_ISREG(mode) and not mode & 0o111:
            return bool(mode & 0o004) and not _has_a_secrets_name(path)
    return True


def _is_system_program(path: Path) -> bool:
    """Hiding a link hides its target, and a virtual environment's Python leads to the one that jobs use."""
    target = os.path.realpath(path)
    return target.startswith(("/usr/bin/", "/usr/local/bin/", "/bin/")) and os.access(target, os.X_OK)


def secret_variables_in(text: str) -> set[str]:
    """Returns the variables from which the command, or a script that it runs, may take a password."""
    whole = "\n".join([text, *_scripts_run_by(text)])
    read = (name for name in _VARIABLE.findall(whole) if not _NO_SECRET.fullmatch(name))
    names = {name for name in read if not os.path.lexists(os.environ.get(name, ""))}
    return names.union(filter(_SECRET_NAME.search, re.findall(r"\w+", whole))) & os.environ.keys()


def _scripts_run_by(text: str) -> Iterator[str]:
    # A command that is found on the search path may be a script too. Jobs may need it, so it stays in sight.
    commands = filter(None, map(shutil.which, re.findall(r"^!?\s*([\w.-]+)(?!\S)", text)))
    paths = [*_names_in(text), *map(Path, commands)]
    for path in paths:
        with contextlib.suppress(OSError):
            if not path.is_file() or path.stat().st_size > LARGEST_SCRIPT_BYTES:
                continue
            script = os.fsdecode(path.read_bytes())
            if script.startswith("#!") or path.suffix in _SCRIPT_SUFFIXES:
                yield script
                inner = set(_names_in(script)).difference(paths)
                paths += (each for each in inner if not str(each).startswith(_SYSTEM_FOLDERS))


def _names_in(text: str) -> Iterator[Path]:
    text = os.path.expandvars(_WITH_DEFAULT.sub(lambda found: os.getenv(found[1]) or found[2], text))
    words = [text, *_FILE_NAME.findall(text)]
    with contextlib.suppress(ValueError):
        # Only a shell's rules join a name such as "$HOME"/keys/deploy.
        words += [part for word in shlex.split(text) for part in (word.rstrip(";"), _OPTION.sub("", word))]
    for place in _CHANGE_OF_FOLDER.findall(text):
        for folder in list(_names_in(place)) if place.strip() else [Path.home()]:
            relative = (f"{folder}/{word}" for word in re.findall(r"[\w.][\w./-]*", text))
            words += filter(os.path.isfile, relative)
    for word in words:
        # Unlike Path's, this accepts any text.
        if (name := os.path.expanduser(word)).startswith("/") and "\0" not in name:  # noqa: PTH111
            yield Path(name)


def is_public(path: Path) -> bool:
    """A program, or one of the system's settings, which jobs need too."""
    with contextlib.suppress(OSError):
        mode = path.stat().st_mode
        return bool(mode & 0o111 or (str(path).startswith(("/etc/", "/usr/local/etc/")) and mode & 0o004))
    return False


def secrets_in_files(job: Job, variables: Mapping[str, str]) -> Iterator[str]:
    for file in files_of_secrets(job, variables, job.secrets):
        yield from _secrets_in(_read(file))


def files_of_secrets(job: Job, variables: Mapping[str, str], listed: Collection[str]) -> set[Path]:
    values = (*variables.items(), *assignments_in(job.command))
    files = {file for name, value in values for file in _named_by(name, value, listed)}
    return files.union(filter(_has_a_secrets_name, files_named_in(job.command)))


class TracedFiles:
    """Finds the files of secrets that one stream's trace names.

    `set -x` shows `cat FILE` before any command that is given the file's text.
    """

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
        """Yields the secrets of each new file.

        In `output`, the values of secret variables are masked already.
        """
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
            if is_wanted and is_within(file, [path]):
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


def is_within(path: Path, folders: Iterable[Path]) -> bool:
    real = Path(os.path.realpath(path))
    return any(real.is_relative_to(os.path.realpath(folder)) for folder in folders)
