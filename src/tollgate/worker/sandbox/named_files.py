"""Finds the files that a setting or a shell command may name."""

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
LARGEST_SCRIPT_BYTES = 8192


def files_named_in(text: str) -> set[Path]:
    """They may not exist yet. A helper script counts with the files that it names in turn."""
    named = set(_names_in(text))
    # A command that is found on the search path may be a script too. Jobs may need it, so it stays in sight.
    commands = filter(None, map(shutil.which, re.findall(r"^!?\s*([\w.-]+)(?!\S)", text)))
    for path in [*named, *map(Path, commands)]:
        with contextlib.suppress(OSError):
            is_small = path.is_file() and path.stat().st_size <= LARGEST_SCRIPT_BYTES
            if is_small and (script := path.read_bytes()).startswith(b"#!"):
                named.update(each for each in _names_in(os.fsdecode(script)) if not is_public(each))
    return {path for path in named if not str(path).startswith(_SYSTEM_FOLDERS)}


def _names_in(text: str) -> Iterator[Path]:
    text = os.path.expandvars(_WITH_DEFAULT.sub(lambda found: os.getenv(found[1]) or found[2], text))
    words = [text, *_FILE_NAME.findall(text)]
    with contextlib.suppress(ValueError):
        # Only a shell's rules join a name such as "$HOME"/keys/deploy.
        words += [part for word in shlex.split(text) for part in (word.rstrip(";"), _OPTION.sub("", word))]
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
