"""Gives a job a home whose changes end with it, but for its caches.

The gate's git, ssh and Python read that home, and so does the account's next login. No list of the names that
they might read is ever complete. Later jobs read it too, and could pass on what an unmerged change installed.
"""

import contextlib
import os
import pwd
from pathlib import Path

from tollgate.base.errors import TollgateError
from tollgate.worker.sandbox.mounts import Mounts
from tollgate.worker.sandbox.ssh_settings import account_homes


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


def homes_of(user: str | None) -> list[Path]:
    """The one that HOME names comes first."""
    home = home_of(user)
    return [home] if user else [home, *({each.resolve() for each in account_homes()} - {home})]


def give_own_home(mounts: Mounts, user: str | None) -> None:
    home = home_of(user)
    mounts.guard(homes_of(user))
    mounts.keep_on_disk(home)
    # Settings are often kept elsewhere, behind a link.
    links = (entry for entry in home.glob(".*") if entry.is_symlink())
    mounts.guard(link for link in links if link.is_file() or link.is_dir())
