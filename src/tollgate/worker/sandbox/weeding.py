"""Deletes, from a cache that jobs have written, whatever goes by name and came from a checkout.

Each function is given what jobs have added to the machine's own cache, and the checkout of the job that gets
it next. No job is using either meanwhile.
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
_MAVEN_REPOSITORY = re.compile(rb"(?s)<(repository|pluginRepository)>(.*?)</\1>")
_MAVEN_LISTING = re.compile(r"maven-metadata-(.+)\.xml(?:\.\w+)?|resolver-status\.properties")
_UV_LOCAL = ("*-v*/path", "*-v*/editable", "environments-v*", "builds-v*")


def nothing(*_: Path) -> None:
    pass


def npm(cache: Path, _: Path) -> None:
    """It installs what `npx` runs under that package's name."""
    for entry in list(cache.iterdir()):
        if entry.name not in ("_cacache", "_prebuilds", "_update-notifier-last-checked"):
            remove(entry)


def pip(cache: Path, _checkout: Path) -> None:
    """A wheel that it has built goes by where its source was."""
    for folder, _, names in list(os.walk(cache / "wheels")) if _is_inside(cache / "wheels", cache) else []:
        origin = _read(Path(folder, "origin.json"))
        if names and (not origin or b"file:" in origin):
            remove(Path(folder))


def uv(cache: Path, _: Path) -> None:
    """A wheel that it has built of a local project goes by that project's path, and the time of one file."""
    for folder in [each for pattern in _UV_LOCAL for each in cache.glob(pattern)]:
        if _is_inside(folder, cache):
            for unpacked in list(_targets_of_links(folder)):
                own = cache / unpacked.parent.name / unpacked.name
                if own.parent.name.startswith("archive-") and _is_inside(own, cache):
                    remove(own)
            remove(folder)


def maven(repository: Path, checkout: Path) -> None:
    """Keeps only the releases that it has downloaded from a server, and the lists of their versions."""
    if not any(repository.iterdir()):
        return
    local = {b"", *_repositories_without_server(checkout)}
    for folder, folders, names in os.walk(repository, topdown=False):
        origins = dict(_MAVEN_DOWNLOAD.findall(_read(Path(folder, _MAVEN_ORIGINS))))
        is_download = bool(origins) and local.isdisjoint(origins.values()) and not folder.endswith("SNAPSHOT")
        kept = {_MAVEN_ORIGINS, *map(os.fsdecode, origins)} if is_download else set()
        for name in names:
            listing = None if folder.endswith("SNAPSHOT") else _MAVEN_LISTING.fullmatch(name)
            is_listing = listing and os.fsencode(listing[1] or "any") not in {*local, b"local"}
            if not (name in kept or name.removesuffix(".sha1") in kept or is_listing):
                remove(Path(folder, name))
        for path in (Path(folder, name) for name in folders):
            if path.is_symlink() or not any(path.iterdir()):
                remove(path)


def _repositories_without_server(checkout: Path) -> Iterator[bytes]:
    """The ids of those that may be folders of the tree itself."""
    for folder, folders, names in os.walk(checkout):
        folders[:] = set(folders) - {".git"}
        pom = _read(Path(folder, "pom.xml")) if "pom.xml" in names else b""
        for _, repository in _MAVEN_REPOSITORY.findall(pom):
            if not re.search(rb"<url>\s*https?:", repository):
                yield from re.findall(rb"<id>\s*([^<\s]+)", repository)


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
