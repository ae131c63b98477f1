"""Finds the files and variables that a setting or a shell command may name."""

import contextlib
import os
import re
import shlex
import shutil
from collections.abc import Iterator
from pathlib import Path

_FILE_NAME = re.compile(r"""(?<=["'])[~/][^"']*|(?<![^\s=!<(])[~/][^\s"',;)|&`]*""")
_WITH_DEFAULT = re.compile(r"\$\{(\w+):?[-=]((?:\$\{\w+\}|[^{}])*)\}")
_OPTION = re.compile(r"^-\w(?=/)|^[^=]*=")
_SYSTEM_FOLDERS = ("/usr/", "/bin/", "/dev/", "/proc/", "/sys/")
_SCRIPT_SUFFIXES = (".sh", ".py", ".pl", ".rb", ".js")
_VARIABLE = re.compile(r"""(?:\$\{?|(?i:env(?:iron)?)(?:\.get)?[\[({.]["']?|printenv\s+)(\w+)""")
_NO_SECRET = re.compile(r"HOME|PATH|PWD|USER|LOGNAME|SHELL|TERM|TZ|LANG\w*|LC_\w+|(?i:\w+_proxy)")
_CHANGE_OF_FOLDER = re.compile(r"\bcd\b([^;&|\n]*)")
_SECRET_NAME = re.compile(r"PASS|TOKEN|SECRET|CRED|(^|_)(PAT|PW|KEY)$")
LARGEST_SCRIPT_BYTES = 8192


def files_named_in(text: str) -> set[Path]:
    """They may not exist yet. A helper script counts with the files that it names in turn."""
    in_scripts = (path for script in _scripts_run_by(text) for path in _names_in(script))
    named = {*_names_in(text), *(path for path in in_scripts if not is_public(path))}
    return {path for path in named if not (str(path).startswith(_SYSTEM_FOLDERS) or _is_system_program(path))}


def _is_system_program(path: Path) -> bool:
    """Hiding a link hides its target, and a virtual environment's Python leads to the one that jobs use."""
    target = os.path.realpath(path)
    return target.startswith(("/usr/bin/", "/usr/local/bin/", "/bin/")) and os.access(target, os.X_OK)


def secret_variables_in(text: str) -> set[str]:
    """Those from which the command, or a script that it runs, may take a password."""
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
        return bool(mode & 0o111 or (path.is_relative_to("/etc") and mode & 0o004))
    return False
