"""Finds the programs that run outside the sandbox. A job that changed one would get the gate's own rights."""

import contextlib
import os
import shutil
import stat
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import tollgate
from tollgate.runtime.private_paths import outermost

_SYSTEM = ("/usr", "/etc", "/bin", "/sbin", "/lib", "/lib64", "/var/spool/cron")
# What a job installs ends with it, and so must the record that it is installed.
_PACKAGE_RECORDS = ("/var/lib/dpkg", "/var/lib/rpm", "/var/cache/debconf")
_STARTED_AT_LOGIN = (
    *(".profile", ".bash_profile", ".bash_login", ".bash_logout", ".bashrc", ".bash_aliases"),
    *(".zshenv", ".zprofile", ".zshrc", ".zlogin", ".config/fish", ".config/systemd", ".config/autostart"),
)


def own_programs(bwrap: str) -> set[Path]:
    """The gate's code, whichever account its jobs run as."""
    paths = [Path(tollgate.__file__).parents[1]]
    if sys.prefix != sys.base_prefix:
        paths.append(Path(sys.prefix))
    # Each mount slows a job's start, and only root can write the system's own programs.
    if not bwrap.startswith("/usr/"):
        paths.append(Path(bwrap))
    return set(paths)


def unshare_own_files() -> None:
    """Uv installs hard links to the files of its cache, which jobs can write if it is listed."""
    loaded = (getattr(module, "__file__", None) or "" for module in list(sys.modules.values()))
    signs = {
        Path(each).resolve() for each in loaded if each.startswith(f"{sys.prefix}/") and _is_shared(each)
    }
    if sys.prefix == sys.base_prefix or not signs:
        return
    # Those come last, so that the next worker still sees one if this one is killed.
    for file in filter(_is_shared, sorted(Path(sys.prefix).resolve().rglob("*"), key=signs.__contains__)):
        # Workers in different containers may have the same process id.
        copy = file.with_name(f".{uuid.uuid4().hex}.copy")
        # An account that can't write there has not installed it.
        with contextlib.suppress(OSError):
            try:
                Path(shutil.copy2(file, copy)).replace(file)
            finally:
                copy.unlink(missing_ok=True)


def _is_shared(file: str | Path) -> bool:
    with contextlib.suppress(OSError):
        facts = os.lstat(file)
        return stat.S_ISREG(facts.st_mode) and facts.st_nlink > 1 and facts.st_uid == os.getuid()
    return False


class Programs(NamedTuple):
    # What this account could change of Python, git, its search paths, its shells and the system.
    installed: set[Path]
    # The links on the way to those, and the programs elsewhere that links on the search path lead to.
    links: set[Path]
    linked: set[Path]


def account_programs() -> Programs:
    home, system = Path.home(), [*map(Path, [sys.base_prefix, *_SYSTEM, *_PACKAGE_RECORDS])]
    commands = _absolute(os.get_exec_path())
    libraries = [
        *os.environ.get("LD_LIBRARY_PATH", "").split(os.pathsep),
        *sys.path,
        sys.pycache_prefix or "",
    ]
    searched = [*commands, *_absolute(libraries)]
    for folder in searched:
        # Only what exists can be protected.
        if not any(map(folder.resolve().is_relative_to, system)):
            with contextlib.suppress(OSError):
                folder.resolve().mkdir(parents=True)
    paths = [*searched, *system, _git_installation(), *(home / name for name in _STARTED_AT_LOGIN)]
    # Pip and npm put a package there, and only its command on the search path.
    paths += [folder.with_name("lib") for folder in commands if folder.name == "bin"]
    # Without this file, a virtual environment's Python would silently be the one that it was made from.
    paths += [folder.with_name("pyvenv.cfg") for folder in commands]
    installed = _changeable(paths)
    shortcuts = [Path(entry) for folder in {*map(Path.resolve, commands)} for entry in _links_in(folder)]
    inside = tuple(f"{folder}/" for folder in installed)
    targets = {Path(real) for real in map(os.path.realpath, shortcuts) if not real.startswith(inside)}
    bins = {target.parent for target in targets if target.parent.name == "bin"}
    links = {link for path in (*paths, *shortcuts, Path(sys.executable), home) for link in links_to(path)}
    linked = _changeable([*targets, *bins, *(folder.with_name("lib") for folder in bins)])
    return Programs(installed, {link for link in links if not str(link).startswith(inside)}, linked)


def _absolute(names: Iterable[str]) -> list[Path]:
    return [Path(name) for name in names if name.startswith("/")]


def _changeable(paths: Iterable[Path]) -> set[Path]:
    # Jobs need these, even if a search path names one.
    needed = [Path.home().resolve(), Path(tempfile.gettempdir()).resolve()]
    return outermost(
        path
        for path in paths
        if path.is_absolute()
        and os.access(path, os.W_OK)
        and not any(each.is_relative_to(path.resolve()) for each in needed)
    )


def _links_in(folder: Path) -> Iterator[os.DirEntry[str]]:
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        yield from (entry for entry in entries if entry.is_symlink() and os.access(entry, os.X_OK))


def links_to(path: Path, most: int = 40) -> Iterator[Path]:
    """Each link that the kernel follows on its way there, if this account could replace it."""
    for step in (path, *path.parents):
        if most and os.path.islink(step):  # noqa: PTH114
            link = Path(os.path.realpath(step.parent), step.name)
            yield from [link] if os.access(link.parent, os.W_OK) else []
            yield from links_to(link.parent / link.readlink(), most - 1)
            # Others may lead to its folder.
            yield from links_to(step.parent, most - 1) if link != step else ()
            return


def _git_installation() -> Path:
    helpers = subprocess.run(["git", "--exec-path"], capture_output=True, text=True).stdout.strip()
    return Path(helpers).parent.parent if helpers.endswith("/git-core") else Path(helpers)
