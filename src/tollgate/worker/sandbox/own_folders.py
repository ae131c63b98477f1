"""Gives a job its own home, and a sealed job its own root folder, so that what it writes ends with it.

The gate's git, ssh and Python read the home, and so does the account's next login. No list of the names that
they might read is ever complete. Later jobs read it too, and could pass on what an unmerged change installed.
That goes for the tools' caches too, which a job only reads. See journal/job-caches.md.

In a sealed job's root, the checkout, /tmp and /var/tmp are plain folders. So they are as fast as any, and
files can be renamed between them. The machine's other folders are copies, or else read-only.
"""

import contextlib
import os
import pwd
import re
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import psutil

from tollgate.base.errors import TollgateError
from tollgate.worker.reaper.silent_mounts import answering, ask_mounts
from tollgate.worker.sandbox.mounts import Access, Mounts
from tollgate.worker.sandbox.programs import links_to
from tollgate.worker.secrets.git_and_ssh import account_homes

# Where the job finds its checkout.
JOB_FOLDER = Path("/tollgate-job")
# Each has a mount for every container.
_ENGINES_FOLDERS = (
    *(f"/var/lib/{name}" for name in ("docker", "containers", "containerd", "kubelet", "rancher")),
    *("/run/docker", "/run/netns", "/run/k3s"),
)
# An overlay can't stand on these, and a look into the first would mount something.
_NOT_FOR_FILES = ("autofs", "nsfs", "proc", "sysfs", "devtmpfs", "rpc_pipefs", "mqueue", "hugetlbfs")
# How far below the root an ordinary account's folders are looked for.
SEARCH_DEPTH = 3
_NOT_SEARCHED = ("/proc", "/sys", "/dev", "/tmp", "/var/tmp", "/home", "/usr", "/nix")
_MOVES_A_CACHE = re.compile(r"(?i)cache|^(CARGO_HOME|GRADLE_USER_HOME|GOPATH|PNPM_HOME|NUGET_PACKAGES)$")
# Gradle, Kotlin and Maven find their daemons there. One of the machine's would build outside the sandbox.
_DAEMONS = (".gradle/daemon", ".local/share/kotlin/daemon", ".m2/mvnd/registry")
_NAME_NO_INPUT = ("PWD", "OLDPWD", "_", "TMP", "TEMP", "TMPDIR")


def home_of(user: str | None) -> Path:
    """The home of the account that jobs run as."""
    return (Path(pwd.getpwnam(user).pw_dir) if user else Path.home()).resolve()


def require_separate_homes(user: str | None) -> None:
    """The gate would make folders there that jobs can't write, and read settings that they can."""
    # An account that is missing is reported elsewhere, and a home that is missing holds nothing.
    with contextlib.suppress(KeyError, OSError):
        if not user or (its_id := pwd.getpwnam(user).pw_uid) == os.geteuid():
            return
        # Many service accounts have a folder such as `/` or `/usr/sbin` for a home.
        if (home := home_of(user)).stat().st_uid != its_id:
            return
        for name in ("HOME", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_STATE_HOME"):
            if (value := os.environ.get(name)) and Path(value).resolve().is_relative_to(home):
                raise TollgateError(
                    f"{name} is {value}, which belongs to {user}, the account that jobs run as. Start"
                    " Tollgate with root's own HOME and XDG variables, as `sudo -i` gives them"
                )


def homes_of(user: str | None) -> list[Path]:
    """The one that HOME names comes first."""
    home = home_of(user)
    return [home] if user else [home, *({each.resolve() for each in account_homes()} - {home})]


def give_own_home(mounts: Mounts, user: str | None) -> None:
    home = home_of(user)
    mounts.guard(homes_of(user))
    mounts.keep_on_disk(home)
    # Settings are often kept elsewhere, behind a link.
    links = [entry for entry in answering(home.glob(".*")) if entry.is_symlink()]
    mounts.fix_links(step for link in links for step in links_to(link))
    mounts.guard(link for link in links if link.is_file() or link.is_dir())


def keep_from_machines_tools(mounts: Mounts, user: str | None, environment: Mapping[str, str]) -> None:
    """Even a job that has the machine's root must not write its caches, or use its daemons."""
    moved = (value for name, value in environment.items() if _MOVES_A_CACHE.search(name))
    mounts.guard(Path(word) for value in moved for word in value.split(os.pathsep) if word.startswith("/"))
    mounts.empty(home / name for home in homes_of(user) for name in _DAEMONS)
    if gradle_home := environment.get("GRADLE_USER_HOME"):
        mounts.empty([Path(gradle_home, "daemon")])


def mount_points() -> dict[str, bool]:
    """Whether each holds files that can be written. It also finds out which do not answer."""
    table = psutil.disk_partitions(all=True)
    ask_mounts({each.mountpoint: each.fstype for each in table})
    return {
        each.mountpoint: "rw" in each.opts.split(",") and each.fstype not in _NOT_FOR_FILES for each in table
    }


def give_own_root(mounts: Mounts, folder: Path, environment: Mapping[str, str]) -> None:
    """`environment` is the job's."""
    is_root = os.geteuid() == 0
    mounts.own_root(folder, Access.COPY if is_root else Access.FOREIGN)
    temporary = [Path("/tmp"), Path("/var/tmp"), Path(tempfile.gettempdir())]
    mounts.temporary(Access.FRESH, temporary)
    mounts.temporary(Access.SCRATCH, [Path("/dev/shm")])
    mounts.by_default(Access.WRITE, map(Path, ("/proc", "/sys", "/dev/pts")))
    # A device can be written all the same.
    mounts.by_default(Access.READ, [Path("/dev")])
    mounts.by_default(Access.HIDDEN, map(Path, _ENGINES_FOLDERS))
    mounts.guard(_named_within(temporary, environment))
    mounts.guard(_tools_within([*temporary, Path("/dev/shm")], environment))
    if not is_root:
        # A socket there then needs no mount, and is reached even if its service starts during the job.
        mounts.by_default(Access.READ, [Path("/run"), Path("/var/lib")])
        # Its overlay can't copy root's folders on the way to its own, so each of those needs an overlay.
        points = mount_points()
        mounts.by_default(Access.COPY, _writable_below("/", SEARCH_DEPTH, points))
        mounts.by_default(Access.COPY, _writable_below("/usr/local", 2, points))


def _named_within(folders: list[Path], environment: Mapping[str, str]) -> Iterator[Path]:
    """A tool or a file of settings may lie in the machine's temporary folder."""
    inside = tuple(f"{folder}/" for folder in folders)
    for name, value in environment.items():
        if name not in _NAME_NO_INPUT:
            paths = (Path(word) for word in value.split(os.pathsep) if word.startswith(inside))
            yield from (path for path in paths if not any(each.is_relative_to(path) for each in folders))


def _tools_within(folders: list[Path], environment: Mapping[str, str]) -> Iterator[Path]:
    """A tool may need any file that was installed with it, and go on silently without one."""
    for word in answering(environment.get("PATH", "").split(os.pathsep)):
        for path in (Path(word), Path(os.path.realpath(word))) if word.startswith("/") else ():
            top = next((each for each in (path, *path.parents) if each.parent in folders), None)
            if top and not any(each.is_relative_to(top) for each in folders):
                yield top


def _writable_below(folder: str, depth: int, points: Mapping[str, bool]) -> Iterable[Path]:
    found = []
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        for entry in answering(entries):
            if entry.path in _NOT_SEARCHED or not points.get(entry.path, True) or entry.is_symlink():
                continue
            if os.access(entry, os.W_OK) and (entry.is_dir() or entry.is_file()):
                found.append(Path(entry))
            elif depth > 1 and entry.is_dir():
                found += _writable_below(entry.path, depth - 1, points)
    return found
