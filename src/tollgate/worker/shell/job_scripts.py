"""Reads what a job's command and scripts say, for the settings that the worker can learn in no other way."""

import contextlib
import os
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

SUFFIXES = ("", ".sh", ".bash", ".mk", ".env", ".json", ".toml", ".yaml", ".yml")
# As deep as `.github/scripts/test.sh`. The other limits bound the cost in a large tree.
LEVELS, MOST_ENTRIES, MOST_BYTES = 3, 5000, 2**18


def lines_with(words: tuple[str, ...], command: str, checkout: Path) -> str:
    """Those lines of the command, and of the scripts that are nearest to the root."""
    wanted, lines = [word.encode() for word in words], [command]
    for entry in islice(_nearest_first(checkout), MOST_ENTRIES):
        if entry.is_file(follow_symlinks=False) and Path(entry.name).suffix in SUFFIXES:
            with contextlib.suppress(OSError), Path(entry).open("rb") as file:
                if any(map((text := file.read(MOST_BYTES)).__contains__, wanted)):
                    lines += [os.fsdecode(line) for line in text.splitlines() if any(map(line.count, wanted))]
    return "\n".join(lines)


def _nearest_first(checkout: Path) -> Iterator[os.DirEntry[str]]:
    folders = [str(checkout)]
    for _ in range(LEVELS):
        parents, folders = folders, []
        for parent in parents:
            for entry in sorted(os.scandir(parent), key=lambda entry: entry.name):
                if entry.is_dir(follow_symlinks=False) and entry.name != ".git":
                    folders.append(entry.path)
                yield entry
