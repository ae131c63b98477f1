"""Gives a job a home whose changes end with it, but for its caches.

The gate's git, ssh and Python read that home, and so does the account's next login. No list of the names that
they might read is ever complete.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from tollgate.worker.sandbox.mounts import Mounts
from tollgate.worker.sandbox.ssh_settings import account_homes

# Downloads and build results that only jobs use, and the locks that guard them.
CACHES = (
    *(".cache", ".ccache", ".npm", ".yarn/berry/cache", ".local/share/pnpm/store", ".bun/install/cache"),
    *(".m2/repository", ".m2/wrapper", ".gradle/caches", ".gradle/wrapper", ".ivy2/cache", ".nuget/packages"),
    *(".cargo/registry", ".cargo/git", ".cargo/.package-cache", ".cargo/.package-cache-mutate", "go/pkg"),
)


def give_own_home(mounts: Mounts) -> None:
    home, homes = Path.home(), account_homes()
    with contextlib.suppress(OSError):
        (home / ".cache").mkdir(exist_ok=True)
    mounts.guard(homes)
    # Settings are often kept elsewhere, behind a link.
    mounts.guard(entry for entry in home.glob(".*") if entry.is_symlink())
    mounts.freeze_entries(home)
    shared = [*(each / name for each in homes for name in CACHES), Path(tempfile.gettempdir())]
    shared += [Path(name) for name in [os.environ.get("XDG_CACHE_HOME", "")] if name.startswith("/")]
    mounts.exempt(path for path in shared if path.resolve() != home.resolve())
