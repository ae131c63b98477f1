"""Shows a job its own tree wherever the machine's settings lead to another working copy of the repository.

An editable install, `npm link` or a variable such as PYTHONPATH would otherwise have every job test that
copy, and pass whatever its change does. The files that git does not track there, such as a virtual
environment, stay as they are.
"""

import contextlib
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


class _Identity(NamedTuple):
    remotes: list[str]
    # These are some of its files. Those at the top are left out if possible, since most projects have them.
    sample: list[str]


def redirect_working_copies(
    mounts: Mounts, checkout: Path, origin: str | None, named: set[Path], listed: Iterable[Path], home: Path
) -> list[Path]:
    """Returns the copies that the `named` paths lead to. `origin` is the repository's address, if known."""
    prefixes = {str(parent) for path in named for parent in (path, path.parent, path.parent.parent)}
    usual = {path for each in _ENVIRONMENTS for path in _matching(str(home), each)}
    # Nothing has named these, so a file server that is down must not hold the job up.
    prefixes.update(itertools.filterfalse(os.path.islink, usual - mount_points().keys()))
    found = {*answering((*named, *_installed_from(prefixes)))}
    # The last step may be a link that leads out again, as a virtual environment's Python is.
    leads = {Path(os.path.realpath(each)) for path in found for each in (path, path.parent)}
    folders = {folder for path in leads for folder in (path, *path.parents[:-1])}
    tops = sorted(top for top in folders if os.path.exists(top / ".git"))  # noqa: PTH110
    left = {checkout, *(path.resolve() for path in listed)}
    copies = [top for top in tops if top not in left and _is_of_repository(top, checkout, origin)]
    for top in copies:
        mounts.guard([top])
        mounts.swap(dict(_stand_ins(top, top, checkout, leads | left)))
    return copies


def paths_named_by(command: str, environment: Mapping[str, str], home: Path) -> set[Path]:
    words = [word for value in environment.values() for word in value.split(os.pathsep)]
    words += [re.sub(r"^[^/]+", lambda _: str(home), word) for word in _PATH.findall(command)]
    return {Path(word) for word in words if word.startswith("/")}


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


def _is_of_repository(top: Path, checkout: Path, origin: str | None) -> bool:
    """Most workers are not told the origin's address, and a clone may have a fork's."""
    remotes, sample = _identity(top, _stamp(top))
    return origin in remotes or 2 * sum(os.path.lexists(f"{checkout}/{path}") for path in sample) > len(
        sample
    )


def _stand_ins(
    top: Path, folder: Path, own: Path | None, kept: set[Path]
) -> Iterator[tuple[Path, Path | None]]:
    """Pairs the entries of `folder` with those of `own`, which is the same folder in the checkout."""
    tracked = _tracked_in(top, folder, _stamp(top))
    # A link is the change's own, and could lead to anything that is hidden.
    owns = {each.name: each for each in own.iterdir() if not each.is_symlink()} if own else {}
    for name in {*tracked, *owns} - {".git"}:
        entry, stand_in = folder / name, owns.get(name)
        if entry.is_symlink() or (name not in tracked and entry.exists()):
            continue
        if entry.exists() and stand_in and entry.is_dir() != stand_in.is_dir():
            stand_in = None
        if entry.is_dir() and any(entry in path.parents and _is_untracked(top, path) for path in kept):
            yield from _stand_ins(top, entry, stand_in, kept)
        else:
            yield entry, stand_in


def _is_untracked(top: Path, path: Path) -> bool:
    return os.path.exists(path) and path.name not in _tracked_in(top, path.parent, _stamp(top))  # noqa: PTH110


def _stamp(top: Path) -> int:
    """It changes with each commit or pull."""
    return (top / ".git").stat().st_mtime_ns


@functools.lru_cache(100)
def _identity(top: Path, _stamp: int) -> _Identity:
    remotes = _git(top, "config", "-z", "--get-regexp", r"^remote\..*\.url$")
    files = _git(top, "ls-tree", "-z", "-r", "--name-only", "HEAD")
    telling = [path for path in files if "/" in path and not path.startswith(".")] or files
    return _Identity(
        [each.partition("\n")[2] for each in remotes], telling[:: len(telling) // SAMPLE_SIZE + 1]
    )


@functools.lru_cache(1000)
def _tracked_in(top: Path, folder: Path, _stamp: int) -> set[str]:
    return {*_git(top, "ls-tree", "-z", "--name-only", f"HEAD:{'/'.join(folder.relative_to(top).parts)}")}


def _git(top: Path, *arguments: str) -> list[str]:
    command = ["git", "--git-dir", str(top / ".git"), *arguments]
    done = subprocess.run(command, capture_output=True, cwd="/", env=git_environment(), check=False)
    return os.fsdecode(done.stdout).split("\0")[:-1]
