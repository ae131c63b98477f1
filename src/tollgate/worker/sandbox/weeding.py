"""Deletes, from a cache that jobs have written, whatever goes by name and came from a checkout.

Each function is given only what jobs have added to the machine's own cache. No job is using it meanwhile.
"""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from tollgate.worker.checkout.leftovers import remove

# It says, as `FILE>REPOSITORY=`, where each file of its folder came from. An installed one names none.
_MAVEN_ORIGINS = "_remote.repositories"
_MAVEN_DOWNLOAD = re.compile(rb"(?m)^([^#>\n]+)>([^=\n]*)=")
_MAVEN_LISTING = re.compile(r"maven-metadata-(?!local\.).+\.xml(\.\w+)?|resolver-status\.properties")
_UV_LOCAL = ("*-v*/path", "*-v*/editable", "environments-v*", "builds-v*")


def nothing(_: Path) -> None:
    pass


def npm(cache: Path) -> None:
    """It installs what `npx` runs under that package's name."""
    for entry in list(cache.iterdir()):
        if entry.name not in ("_cacache", "_prebuilds", "_update-notifier-last-checked"):
            remove(entry)


def pip(cache: Path) -> None:
    """A wheel that it has built goes by where its source was."""
    for folder, _, names in list(os.walk(cache / "wheels")) if _is_inside(cache / "wheels", cache) else []:
        origin = _read(Path(folder, "origin.json"))
        if names and (not origin or b"file:" in origin):
            remove(Path(folder))


def uv(cache: Path) -> None:
    """A wheel that it has built of a local project goes by that project's path, and the time of one file."""
    for folder in [each for pattern in _UV_LOCAL for each in cache.glob(pattern)]:
        if _is_inside(folder, cache):
            for unpacked in list(_targets_of_links(folder)):
                own = cache / unpacked.parent.name / unpacked.name
                if own.parent.name.startswith("archive-") and _is_inside(own, cache):
                    remove(own)
            remove(folder)


def maven(repository: Path) -> None:
    """Keeps only the releases that it has downloaded, and the lists of their versions."""
    for folder, folders, names in os.walk(repository, topdown=False):
        origins = dict(_MAVEN_DOWNLOAD.findall(_read(Path(folder, _MAVEN_ORIGINS))))
        is_download = bool(origins) and all(origins.values()) and not folder.endswith("SNAPSHOT")
        kept = {_MAVEN_ORIGINS, *map(os.fsdecode, origins)} if is_download else set()
        for name in names:
            is_listing = _MAVEN_LISTING.fullmatch(name) and not folder.endswith("SNAPSHOT")
            if not (name in kept or name.removesuffix(".sha1") in kept or is_listing):
                remove(Path(folder, name))
        for path in (Path(folder, name) for name in folders):
            if path.is_symlink() or not any(path.iterdir()):
                remove(path)


def _is_inside(path: Path, cache: Path) -> bool:
    """A job may have left a link to what must not be deleted."""
    return path.resolve() == cache.resolve() / path.relative_to(cache)


def _targets_of_links(folder: Path) -> Iterator[Path]:
    for parent, folders, names in os.walk(folder):
        paths = (Path(parent, name) for name in (*folders, *names))
        yield from (path.readlink() for path in paths if path.is_symlink())


def _read(file: Path) -> bytes:
    with contextlib.suppress(OSError):
        if file.is_file() and not file.is_symlink():
            return file.read_bytes()
    return b""
