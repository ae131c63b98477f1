"""Finds the programs that run outside the sandbox. A job that changed one would get the gate's own rights."""

import contextlib
import os
import site
import subprocess
import sys
import tempfile
from pathlib import Path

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
    paths += [Path(sys.prefix)] if sys.prefix != sys.base_prefix else []
    # Each mount slows a job's start, and only root can write the system's own programs.
    paths += [] if bwrap.startswith("/usr/") else [Path(bwrap)]
    return set(paths)


def account_programs() -> set[Path]:
    """What this account could change of Python, git, its search paths, its shells and the system."""
    home = Path.home()
    searched = [*os.get_exec_path(), *os.environ.get("LD_LIBRARY_PATH", "").split(os.pathsep)]
    searched += [site.getusersitepackages()] if site.ENABLE_USER_SITE else []
    folders = [Path(name) for name in searched if name.startswith("/")]
    folders += [home / ".local/lib"] if home / ".local/bin" in folders else []
    for folder in folders:
        # Only what exists can be protected.
        if folder.is_relative_to(home):
            with contextlib.suppress(OSError):
                folder.mkdir(parents=True)
    paths = [
        *folders,
        *map(Path, [sys.base_prefix, *sys.path, *_SYSTEM, *_PACKAGE_RECORDS]),
        _git_installation(),
    ]
    # Pip and npm put a package there, and only its command on the search path.
    paths += [folder.with_name("lib") for folder in folders if folder.name == "bin"]
    paths += [home / name for name in _STARTED_AT_LOGIN]
    # Jobs need these, even if a search path names one.
    needed = [home.resolve(), Path(tempfile.gettempdir()).resolve()]
    return outermost(
        path
        for path in paths
        if path.is_absolute()
        and os.access(path, os.W_OK)
        and not any(each.is_relative_to(path.resolve()) for each in needed)
    )


def _git_installation() -> Path:
    helpers = subprocess.run(["git", "--exec-path"], capture_output=True, text=True).stdout.strip()
    return Path(helpers).parent.parent if helpers.endswith("/git-core") else Path(helpers)
