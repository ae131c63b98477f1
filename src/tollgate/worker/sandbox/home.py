"""Gives a job a home whose changes end with it, but for its caches.

The gate's git, ssh and Python read that home, and so does the account's next login. No list of the names that
they might read is ever complete. Later jobs read it too, and could pass on what an unmerged change installed.
"""

import contextlib
import fcntl
import os
import pwd
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

from tollgate.base.errors import TollgateError
from tollgate.worker.sandbox.mounts import Mounts
from tollgate.worker.sandbox.programs import links_to
from tollgate.worker.sandbox.ssh_settings import account_homes

# Downloads and build results that only jobs use.
CACHES = (
    *(".cache", ".ccache", ".npm", ".yarn/berry/cache", ".local/share/pnpm/store", ".bun/install/cache"),
    *(".m2/repository", ".m2/wrapper", ".gradle/caches", ".gradle/wrapper", ".ivy2/cache", ".nuget/packages"),
    *(".cargo/registry", ".cargo/git", "go/pkg"),
)
# Cargo guards its caches with locks that lie outside them.
CARGO_LOCKS = (".cargo/.package-cache", ".cargo/.package-cache-mutate")


def home_of(user: str | None) -> Path:
    """Of the account that jobs run as."""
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


def give_own_home(mounts: Mounts, user: str | None) -> list[Path]:
    """Returns the caches, even those that it leaves alone: outside the home, a job can write them anyway."""
    home = home_of(user)
    homes = {home} if user else {each.resolve() for each in account_homes()}
    _prepare_home(user)
    mounts.guard(homes)
    mounts.keep_on_disk(home)
    mounts.guard(_linked_settings(home))
    caches = [each / name for each in homes for name in (*CACHES, *CARGO_LOCKS)]
    caches += [
        Path(name) for name in [os.environ.get("XDG_CACHE_HOME", "")] if name.startswith("/") and not user
    ]

    def is_beyond_jobs(link: Path) -> bool:
        return any(map(link.is_relative_to, homes)) and not any(map(link.parent.is_relative_to, caches))

    # A job could point any other link at a folder that must stay protected.
    shared = [path for path in caches if os.path.lexists(path) and all(map(is_beyond_jobs, links_to(path)))]
    mounts.exempt(
        path for path in (*shared, Path(tempfile.gettempdir())) if Path(os.path.realpath(path)) not in homes
    )
    return caches


def swap_caches(mounts: Mounts, caches: list[Path], folder: Path, user: str | None) -> None:
    """The account's caches hold one repository's sources and outputs. Another's are kept in `folder`."""
    for cache in {path.resolve() for path in caches if os.path.isdir(path)} - {home_of(user)}:  # noqa: PTH112
        (stand_in := folder / quote(str(cache), safe="")).mkdir(parents=True, exist_ok=True)
        if user:
            os.chown(stand_in, *pwd.getpwnam(user)[2:4])
        mounts.swap(cache, stand_in)


@contextlib.contextmanager
def holding_caches(folder: Path, *, alone: bool = False) -> Iterator[None]:
    """Jobs share another repository's caches. To have them `alone` raises if one is running."""
    folder.parent.mkdir(mode=0o700, exist_ok=True)
    with folder.with_name(f".{folder.name}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB if alone else fcntl.LOCK_SH)
        yield


def own_places(mounts: Mounts, user: str | None) -> list[str]:
    """The home and what its hidden links lead to outside it, where the job has a copy of its own."""
    home = home_of(user)
    targets = (link.resolve() for link in _linked_settings(home))
    places = {home, *(path for path in targets if not path.is_relative_to(home))}
    return [str(path) for path in places if mounts.is_own(path)]


def _linked_settings(home: Path) -> list[Path]:
    """Settings are often kept elsewhere, behind a link."""
    links = (entry for entry in home.glob(".*") if entry.is_symlink() and entry.name not in CACHES)
    return [link for link in links if link.is_file() or link.is_dir()]


def _prepare_home(user: str | None) -> None:
    """As that account, since earlier releases let its jobs leave links there."""
    home = home_of(user)
    has_cargo = any(os.path.lexists(home / name) for name in CACHES if name.startswith(".cargo/"))
    for command, names in (("mkdir", [".cache"]), ("touch", CARGO_LOCKS if has_cargo else [])):
        if home.is_dir() and (missing := [home / name for name in names if not os.path.lexists(home / name)]):
            group = pwd.getpwnam(user).pw_gid if user else None
            subprocess.run([command, *missing], user=user, group=group, capture_output=True, check=False)
