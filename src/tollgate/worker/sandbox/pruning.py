"""Deletes, from a cache that jobs have written, whatever goes by name and came from a checkout.

That includes what a job has published to a registry of its own, wherever the tool records the address.

Each function is given what jobs have added to the machine's own cache, and the checkout of the job that gets
it next. No job is using either meanwhile.
"""

import base64
import contextlib
import functools
import ipaddress
import os
import re
import socket
import stat
from collections.abc import Iterator
from pathlib import Path

import psutil

from tollgate.worker.checkout.files import remove
from tollgate.worker.reaper.services import port_services

_URL = re.compile(rb"(?i)http(s?)://(?:[^/\s@\"<\0]{0,200}@)?(\[[\da-f:.]+\]|[\w.-]+)(?::(\d{1,5}))?")

# It says, as `FILE>REPOSITORY=`, where each file of its folder came from. An installed one names none.
# From release 2.0.23, Maven's resolver adds a hash of the address to the repository's id.
_MAVEN_ORIGINS = "_remote.repositories"
_MAVEN_DOWNLOAD = re.compile(rb"(?m)^([^#>\n]+)>([^=\n]*?)(?:-[\da-f]{40})?=")
_MAVEN_REPOSITORY = re.compile(rb"(?s)<(repository|pluginRepository|mirror)>(.*?)</\1>")
_MAVEN_LISTING = re.compile(r"maven-metadata-(.+)\.xml(?:\.\w+)?|resolver-status\.properties")
_UV_LOCAL = ("*-v*/path", "*-v*/editable", "environments-v*", "builds-v*")

# Each of these ends with the request that it answers.
_UV_DOWNLOADS, _UV_REQUEST_BYTES = (".http", ".rkyv", ".msgpack"), 8192
# In place of such a record, a package that came from a folder has this.
_UV_FILE_TIME = ".rev"
_NPM_REQUEST = re.compile(rb'"key":"[^"]*')
_NPM_FROM_FILE = b'"pacote:tarball:file:'
_NPM_DIGEST = re.compile(rb"\b(sha\d+)-((?:[A-Za-z\d+/]{4})+(?:[A-Za-z\d+/]{2}[A-Za-z\d+/=]=)?)[\" ]")


class OwnServers:
    """Recognises the address of a server that a job has run itself, such as a registry for its own packages.

    A job can't bind a port that one of the machine's services has. So an address on this machine at which the
    machine has no service was a job's. The machine is asked once, and only if need be.
    """

    def are_named_in(self, record: bytes) -> bool:
        for is_secure, host, port in set(_URL.findall(record)):
            number = int(port or (443 if is_secure else 80))
            if self.is_this_machine(host.decode()) and number not in self._ports_of_services:
                return True
        return False

    def is_this_machine(self, host: str) -> bool:
        host = host.strip("[]").lower().removesuffix(".")
        with contextlib.suppress(ValueError):
            if (address := ipaddress.ip_address(host)).is_loopback or address.is_unspecified:
                return True
        return host.endswith(".localhost") or host in self._names

    @functools.cached_property
    def _names(self) -> set[str]:
        addresses = (each.address for of_one in psutil.net_if_addrs().values() for each in of_one)
        return {"localhost", socket.gethostname().lower(), *addresses}

    @functools.cached_property
    def _ports_of_services(self) -> set[int]:
        return {int(each.address[1]) for each in port_services() if each.kind == socket.SOCK_STREAM}


def keep_all(_cache: Path, _checkout: Path) -> None:
    """For a cache that goes by content, and is lent only because two jobs can't use it at once."""


def cargo(registries: Path, _: Path) -> None:
    """A registry's folders are named after its host, which is empty if it is a folder."""
    own_servers = OwnServers()
    for folder in [each for each in registries.glob("*/*-*") if _is_inside(each, registries)]:
        if not (host := folder.name.rpartition("-")[0]) or own_servers.is_this_machine(host):
            settings = _read(registries / "index" / folder.name / "config.json")
            if not settings or own_servers.are_named_in(settings):
                remove(folder)


def gradle(cache: Path, _: Path) -> None:
    """Its files go by content. What leads to them by name is one database, which it then asks for anew."""
    for index in list(cache.glob("modules-*/metadata-*/resource-at-url.bin")):
        if _is_inside(index, cache) and OwnServers().are_named_in(_read(index)):
            remove(index.parent)


def npm(cache: Path, _: Path) -> None:
    """It installs what `npx` runs under that package's name.

    It takes a tarball from the cache by the digest in the lock file, even if the tree now has another.
    """
    for entry in list(cache.iterdir()):
        if entry.name not in ("_cacache", "_prebuilds", "_update-notifier-last-checked"):
            remove(entry)
    own_servers = OwnServers()
    for file in _files_below(cache / "_cacache", cache, "index-v*"):
        requests = b" ".join(_NPM_REQUEST.findall(records := _read(file)))
        if _NPM_FROM_FILE in requests or own_servers.are_named_in(requests):
            for content in _npms_contents(cache, records):
                remove(content)
            remove(file)


def _npms_contents(cache: Path, records: bytes) -> Iterator[Path]:
    for algorithm, digest in set(_NPM_DIGEST.findall(records)):
        name = base64.b64decode(digest).hex()
        file = cache.joinpath("_cacache/content-v2", algorithm.decode(), name[:2], name[2:4], name[4:])
        if _is_inside(file, cache) and file.is_file():
            yield file


def pip(cache: Path, _checkout: Path) -> None:
    """A wheel that it has built goes by where its source was."""
    for folder, _, names in list(os.walk(cache / "wheels")) if _is_inside(cache / "wheels", cache) else []:
        origin = _read(Path(folder, "origin.json"))
        if names and (not origin or b"file:" in origin):
            remove(Path(folder))


def uv(cache: Path, _: Path) -> None:
    """A wheel that it has built of a local project goes by that project's path, and the time of one file."""
    local = [each for pattern in _UV_LOCAL for each in cache.glob(pattern)]
    for folder in [*local, *_uvs_folders_of_own_packages(cache)]:
        if _is_inside(folder, cache):
            for unpacked in list(_targets_of_links(folder)):
                own = cache / unpacked.parent.name / unpacked.name
                if own.parent.name.startswith("archive-") and _is_inside(own, cache):
                    remove(own)
            remove(folder)


def _uvs_folders_of_own_packages(cache: Path) -> Iterator[Path]:
    """It keeps a folder for each index and each direct address, with a record of each download in it.

    An index may be a folder, as with `--find-links dist`. Uv never looks at such a wheel a second time.
    """
    own_servers = OwnServers()
    for folder in [*cache.glob("*-v*/index/*"), *cache.glob("*-v*/url/*"), *cache.glob("flat-index-v*/*")]:
        if folder.parent.parent.name.startswith("archive-") or not _is_inside(folder, cache):
            continue
        files = [each for pattern in ("*", "*/*", "*/*/*") for each in folder.glob(pattern)]
        records = (_read(each, _UV_REQUEST_BYTES) for each in files if each.suffix in _UV_DOWNLOADS)
        if any(each.suffix == _UV_FILE_TIME for each in files) or any(map(own_servers.are_named_in, records)):
            yield folder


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
    """The ids of those that may be folders of the tree itself, or are served by its job."""
    own_servers = OwnServers()
    for folder, folders, names in os.walk(checkout):
        folders[:] = set(folders) - {".git"}
        files = (
            name for name in names if name.endswith(".xml") and (name == "pom.xml" or "settings" in name)
        )
        for _, repository in _MAVEN_REPOSITORY.findall(b"".join(_read(Path(folder, name)) for name in files)):
            if not re.search(rb"<url>\s*https?:", repository) or own_servers.are_named_in(repository):
                yield from re.findall(rb"<id>\s*([^<\s]+)", repository)


def _is_inside(path: Path, cache: Path) -> bool:
    """A job may have left a link to what must not be deleted."""
    return path.resolve() == cache.resolve() / path.relative_to(cache)


def _targets_of_links(folder: Path) -> Iterator[Path]:
    for parent, folders, names in os.walk(folder):
        paths = (Path(parent, name) for name in (*folders, *names))
        yield from (path.readlink() for path in paths if path.is_symlink())


def _files_below(folder: Path, cache: Path, pattern: str) -> list[Path]:
    tops = (each for each in folder.glob(pattern) if _is_inside(each, cache))
    return [Path(parent, name) for top in tops for parent, _, names in os.walk(top) for name in names]


def _read(file: Path, last_bytes: int | None = None) -> bytes:
    with contextlib.suppress(OSError):
        if stat.S_ISREG((facts := file.lstat()).st_mode):
            with file.open("rb") as reader:
                reader.seek(max(facts.st_size - last_bytes, 0) if last_bytes else 0)
                return reader.read()
    return b""
