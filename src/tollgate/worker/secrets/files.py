"""Finds the files that a setting or a command names, and reads the secrets in them."""

import contextlib
import itertools
import os
import re
import shlex
import shutil
import stat
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

from tollgate.protocol.messages import NamedSecrets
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
MOST_ENTRIES = 1000
# Unlike `token.txt`, a `token.py` is no secret.
_SUFFIXES_OF_SECRETS = ("", ".txt", ".pem", ".json", ".env", ".yaml", ".yml", ".toml", ".ini")
_FOLDER_OF_SECRETS = re.compile(r"(?:SECRETS?|CREDENTIALS)(?:_(?:DIR|DIRECTORY|PATH))?$", re.IGNORECASE)
_SETTING = re.compile(r"""\b(\w++)["']?[ \t]*[:=][ \t]*(?:"([^"\n]*)"|'([^'\n]*)'|([^\s{\[].*))""")


def files_named_in(text: str) -> set[Path]:
    """They may not exist yet. A helper script counts with the files that it names in turn."""
    in_scripts = (path for script in _scripts_run_by(text) for path in _names_in(script))
    named = {*_names_in(text), *(path for path in in_scripts if not is_public(path))}
    return {path for path in named if not (is_the_systems(path) or _is_system_program(path))}


def is_the_systems(path: Path) -> bool:
    """Jobs need the system's programs, libraries and devices, but not a key that is kept among them."""
    if not str(path).startswith(_SYSTEM_FOLDERS) or str(path).startswith(_WITHIN_THE_SYSTEM):
        return False
    with contextlib.suppress(OSError):
        mode = path.stat().st_mode
        if path.is_relative_to("/usr") and stat.S_ISREG(mode) and not mode & 0o111:
            return bool(mode & 0o004) and not has_a_secrets_name(path)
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


def files_of_secrets(named: NamedSecrets, variables: Mapping[str, str]) -> set[Path]:
    values = (*variables.items(), *assignments_in("\n".join(named.commands)))
    files = {file for name, value in values for file in named_by(name, value, named.listed)}
    return files.union(*(filter(has_a_secrets_name, files_named_in(each)) for each in named.commands))


def secrets_in(text: str) -> Iterator[str]:
    yield from secrets_among({"SECRET": text}, ())
    # A program may print one value of a file of settings.
    for name, *value in _SETTING.findall(text):
        yield from secrets_among({name: "".join(value)}, ())


def named_by(variable: str, value: str, listed: Collection[str]) -> Iterator[Path]:
    if not (path := Path(value)).is_absolute():
        return
    if variable in listed or speaks_of_a_secret(variable) or has_a_secrets_name(path):
        yield path
    holds_only_secrets = variable in listed or names_a_folder_of_secrets(variable)
    with contextlib.suppress(OSError), os.scandir(path) as entries:
        for file in map(Path, itertools.islice(entries, MOST_ENTRIES)):
            is_wanted = holds_only_secrets or has_a_secrets_name(file)
            # A job may have left a link there, to a file that only the worker can read.
            if is_wanted and is_within(file, [path]):
                yield file


def names_a_folder_of_secrets(variable: str) -> bool:
    return bool(_FOLDER_OF_SECRETS.search(variable))


def has_a_secrets_name(file: Path) -> bool:
    return speaks_of_a_secret(file.stem if file.suffix in _SUFFIXES_OF_SECRETS else file.suffix)


def read_small_text(file: Path) -> str:
    """Empty for a program, and for all else that is no small file of text."""
    with contextlib.suppress(OSError, ValueError):
        if file.is_file() and file.stat().st_size <= LARGEST_FILE_BYTES:
            # A job may have put a pipe in its place since.
            with open(
                file, "rb", 0, opener=lambda name, flags: os.open(name, flags | os.O_NONBLOCK)
            ) as opened:
                text = (opened.read(LARGEST_FILE_BYTES) or b"").decode("utf-8-sig", "surrogateescape")
            return "" if text.startswith("#!") or "\0" in text else text
    return ""


def is_within(path: Path, folders: Iterable[Path]) -> bool:
    real = Path(os.path.realpath(path))
    return any(real.is_relative_to(os.path.realpath(folder)) for folder in folders)
