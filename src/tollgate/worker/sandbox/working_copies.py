"""Shows a job its own tree wherever the machine's settings lead to another working copy of the repository.

An editable install, `npm link` or a variable such as PYTHONPATH would otherwise have every job test that
copy, and pass whatever its change does. The files that git does not track there, such as a virtual
environment, stay as they are.
"""

import contextlib
import filecmp
import fnmatch
import functools
import itertools
import os
import re
import subprocess
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import environment as git_environment
from tollgate.worker.reaper.silent_mounts import answering
from tollgate.worker.sandbox.mounts import Mounts
from tollgate.worker.sandbox.own_folders import mount_points

# These are below a prefix such as /usr/local. The last is for pyenv, whose folder on PATH has only shims.
_PYTHONS_PACKAGES = ("lib/python*/*-packages", "versions/*/lib/python*/site-packages")
# A script in the tree may activate an environment at one of these places in the home.
_ENVIRONMENTS = ("*", ".local", ".venv", ".virtualenvs/*", "*conda*/envs/*", "miniforge*/envs/*")
_NODES_PACKAGES = ("lib/node_modules/*", "lib/node_modules/@*/*")
_EDITABLE = re.compile(r".*\.(pth|egg-link)|_.*editable.*\.py")
_PATH = re.compile(r"""(?:^|(?<=[\s:='"]))(?:~|\$HOME|\$\{HOME\})?/[^\s:;'"]+""")
_QUOTED_OR_WHOLE_LINE = re.compile(r"""(?m)(?<=['"])/[^'"\n]+|^/.+""")
SAMPLE_SIZE = 40


class OwnTree(NamedTuple):
    checkout: Path
    # The job finds its checkout there.
    seen_at: Path
    # The repository's address, if the worker knows it.
    origin: str | None


class _Identity(NamedTuple):
    remotes: list[str]
    # These are some of its files.
    sample: list[str]


def redirect_working_copies(
    mounts: Mounts, own: OwnTree, reached: set[Path], listed: set[Path], tools: set[Path]
) -> list[Path]:
    """Returns the copies whose tracked files are `reached`. The `listed` and untracked `tools` stay."""
    folders = {folder for path in reached for folder in (path, *path.parents[:-1])}
    copies = [
        top
        for top in sorted(folders - {own.checkout})
        if os.path.exists(top / ".git") and not any(map(top.is_relative_to, listed))  # noqa: PTH110
        if any(top in (path, *path.parents) and _is_source(top, path, own) for path in reached)
        if _is_of_repository(top, own)
    ]
    for top in copies:
        needed = (*reached, *tools, *map(Path, _matching(str(top), "*/.venv")))
        inner = (path for path in needed if top in path.parents and os.path.exists(path))  # noqa: PTH110
        kept = listed | {path for path in inner if not _is_tracked(top, path)}
        mounts.guard([top])
        mounts.redirect({top / name: own.seen_at / name for name in _replaced(top, Path(), own, kept)})
    return copies


def paths_named_by(command: str, environment: Mapping[str, str], home: Path) -> set[Path]:
    # Where the worker was started is nothing to a job, unless its script uses the environment there.
    environment = {**environment, "PWD": environment.get("PWD", "") + "/.venv", "OLDPWD": ""}
    words = [word for value in environment.values() for word in value.split(os.pathsep)]
    words += [re.sub(r"^[^/]+", lambda _: str(home), word) for word in _PATH.findall(command)]
    return {Path(word) for word in words if word.startswith("/")}


def paths_reached(named: set[Path], home: Path) -> set[Path]:
    """The real paths of the `named`, and of what is installed there or in the home's usual environments."""
    prefixes = {str(parent) for path in named for parent in (path, path.parent, path.parent.parent)}
    usual = {path for each in _ENVIRONMENTS for path in _matching(str(home), each)}
    # Nothing has named these, so a file server that is down must not hold the job up.
    prefixes.update(itertools.filterfalse(os.path.islink, usual - mount_points().keys()))
    found = {*answering((*named, *_installed_from(prefixes)))}
    # The last step may be a link that leads out again, as a virtual environment's Python is.
    links = {Path(os.path.realpath(path.parent), path.name) for path in found if os.path.islink(path)}  # noqa: PTH114
    return links | {Path(os.path.realpath(path)) for path in found}


def _installed_from(prefixes: Iterable[str]) -> Iterator[Path]:
    for prefix in prefixes:
        for pattern in _NODES_PACKAGES:
            yield from map(Path, filter(os.path.islink, _matching(prefix, pattern)))
        for folder in (folder for pattern in _PYTHONS_PACKAGES for folder in _matching(prefix, pattern)):
            with contextlib.suppress(OSError):
                for name in filter(_EDITABLE.fullmatch, os.listdir(folder)):  # noqa: PTH208
                    with contextlib.suppress(OSError):
                        text = Path(folder, name).read_text(errors="replace").replace("\0", "")
                        yield from map(Path, _QUOTED_OR_WHOLE_LINE.findall(text))


def _matching(folder: str, pattern: str) -> list[str]:
    """This is done for every job, and `Path` is slow."""
    found = [*answering([folder])]
    # It goes one level at a time, so that it enters no silent mount.
    for part in pattern.split("/"):
        if "*" in part:
            paths = [f"{each}/{name}" for each in found for name in _names_like(each, part)]
        else:
            paths = [f"{each}/{part}" for each in found]
        found = [*filter(os.path.lexists, answering(paths))] if paths else []
    return found


def _names_like(folder: str, pattern: str) -> list[str]:
    with contextlib.suppress(OSError):
        return [name for name in fnmatch.filter(os.listdir(folder), pattern) if name[0] != "."]  # noqa: PTH208
    return []


def _is_of_repository(top: Path, own: OwnTree) -> bool:
    """Most workers are not told the origin's address, and a clone may have a fork's.

    Projects share many names of files, so only having all of them tells, or most of their contents.
    """
    remotes, sample = _identity(top, _stamp(top))
    if own.origin in remotes or (sample and all(os.path.lexists(own.checkout / path) for path in sample)):
        return True
    same, *_ = filecmp.cmpfiles(top, own.checkout, sample, shallow=False)
    return 2 * sum((top / path).stat().st_size > 0 for path in same) > len(sample)


def _replaced(top: Path, folder: Path, own: OwnTree, kept: set[Path]) -> Iterator[Path]:
    """The entries of `folder` that are to lead to the checkout. Those and `folder` are relative to `top`."""
    tracked = _tracked_in(top, top / folder, _stamp(top))
    for name in {*tracked, *_names_in(own.checkout / folder)} - {".git"}:
        entry = top / folder / name
        if entry in kept or (name not in tracked and os.path.lexists(entry)):
            continue
        if any(entry in path.parents for path in kept):
            yield from _replaced(top, folder / name, own, kept)
        else:
            yield folder / name


def _names_in(folder: Path) -> list[str]:
    """A link is the change's own, and could lead to anything that is hidden."""
    return os.listdir(folder) if os.path.realpath(folder) == str(folder) and os.path.isdir(folder) else []  # noqa: PTH112, PTH208


def _is_source(top: Path, path: Path, own: OwnTree) -> bool:
    return _is_tracked(top, path) or os.path.lexists(own.checkout / path.relative_to(top))


def _is_tracked(top: Path, path: Path) -> bool:
    return path == top or path.name in _tracked_in(top, path.parent, _stamp(top))


def _stamp(top: Path) -> int:
    """It changes with each commit or pull."""
    return (top / ".git").stat().st_mtime_ns


@functools.lru_cache(100)
def _identity(top: Path, _stamp: int) -> _Identity:
    remotes = _git(top, "config", "-z", "--get-regexp", r"^remote\..*\.url$")
    files = _git(top, "ls-tree", "-z", "-r", "--name-only", "HEAD")
    return _Identity([each.partition("\n")[2] for each in remotes], files[:: len(files) // SAMPLE_SIZE + 1])


@functools.lru_cache(1000)
def _tracked_in(top: Path, folder: Path, _stamp: int) -> set[str]:
    return {*_git(top, "ls-tree", "-z", "--name-only", f"HEAD:{'/'.join(folder.relative_to(top).parts)}")}


def _git(top: Path, *arguments: str) -> list[str]:
    command = ["git", "--git-dir", str(top / ".git"), *arguments]
    done = subprocess.run(command, capture_output=True, cwd="/", env=git_environment(), check=False)
    return os.fsdecode(done.stdout).split("\0")[:-1]
