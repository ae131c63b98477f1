"""Keeps the tools' caches from one job to the next, as far as they go by content.

In one that goes by name, a change could pass on what another has put there. So a cache is either shared, or
lent to one job at a time and pruned first. All else in the home ends with the job. See journal/job-caches.md.
"""

import contextlib
import fcntl
import itertools
import os
import pwd
import subprocess
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.checkout.files import remove
from tollgate.worker.sandbox import pruning
from tollgate.worker.sandbox.mounts import Access, Mounts
from tollgate.worker.sandbox.programs import links_to


class Cache(NamedTuple):
    name: str
    # This is its usual place in the home.
    place: str
    # The variables that move it, each with the rest of its path. The first that is set counts.
    moved_by: tuple[str, ...] = ()
    # A cache that has this function is lent, not shared. See `pruning`.
    prune: Callable[[Path, Path], None] | None = None


def _usual(name: str, *moved_by: str, prune: Callable[[Path, Path], None] | None = None) -> Cache:
    return Cache(name, f".cache/{name}", (*moved_by, f"XDG_CACHE_HOME/{name}"), prune)


CACHES = (
    _usual("go-build", "GOCACHE"),
    Cache("go-modules", "go/pkg", ("GOMODCACHE", "GOPATH/pkg")),
    Cache("cargo-registry", ".cargo/registry", ("CARGO_HOME/registry",), pruning.cargo),
    Cache("cargo-git", ".cargo/git", ("CARGO_HOME/git",)),
    _usual("ccache", "CCACHE_DIR"),
    _usual("bazel"),
    _usual("bazelisk", "BAZELISK_HOME"),
    Cache("maven-wrapper", ".m2/wrapper"),
    Cache("gradle-wrapper", ".gradle/wrapper", ("GRADLE_USER_HOME/wrapper",)),
    Cache("pnpm", ".local/share/pnpm/store", ("PNPM_HOME/store", "XDG_DATA_HOME/pnpm/store")),
    Cache("npm", ".npm", ("npm_config_cache", "NPM_CONFIG_CACHE"), pruning.npm),
    Cache("maven", ".m2/repository", (), pruning.maven),
    _usual("pip", "PIP_CACHE_DIR", prune=pruning.pip),
    _usual("uv", "UV_CACHE_DIR", prune=pruning.uv),
    # Gradle asks for a lock through a port, which a neighbour's network does not reach.
    Cache("gradle", ".gradle/caches", ("GRADLE_USER_HOME/caches",), pruning.gradle),
    # Each job starts a server of its own, and sccache allows a folder only one at a time.
    _usual("sccache", "SCCACHE_DIR", prune=pruning.keep_all),
)
# A tool chooses these if they exist, or few use them. So they are shared only if the machine has them.
IF_PRESENT = (".ccache", ".yarn/berry/cache")
# A tool finds its daemons there. One of the machine's would build outside the sandbox.
_DAEMONS = (
    Cache("gradle", ".gradle/daemon", ("GRADLE_USER_HOME/daemon",)),
    Cache("kotlin", ".local/share/kotlin/daemon"),
    Cache("mvnd", ".m2/mvnd/registry"),
)
# Cargo guards its caches with locks that lie beside them.
CARGO_LOCKS = (".package-cache", ".package-cache-mutate")
# The jobs of the account's own repository may have left its sources and outputs there.
_WITH_OUTPUTS = (".cache", ".ivy2/cache", ".nuget/packages")


def compilers_settings(environment: Mapping[str, str]) -> dict[str, str]:
    """In their direct mode, ccache and sccache miss a new header that hides one further down the path."""
    settings = {"CCACHE_DIRECT": ("CCACHE_NODIRECT", "1"), "SCCACHE_DIRECT": ("SCCACHE_DIRECT", "false")}
    return dict(setting for choice, setting in settings.items() if choice not in environment)


def account_store() -> Path:
    """For the caches that the home lacks, and those that are lent. All the account's workers share it."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").resolve() / "tollgate-jobs"


@contextlib.contextmanager
def holding_caches(folder: Path, *, alone: bool = False) -> Iterator[None]:
    """Jobs share another repository's caches. To have them `alone` raises if one is running."""
    folder.parent.mkdir(mode=0o700, exist_ok=True)
    with folder.with_name(f".{folder.name}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB if alone else fcntl.LOCK_SH)
        yield


class JobCaches:
    """One job's. Those of another repository than the account's own are all kept in `own_store`.

    A try shares none. It may read the machine's, and all that it writes goes to a loan in `tries_store`.
    """

    def __init__(
        self, homes: list[Path], user: str | None, own_store: Path | None, tries_store: Path | None = None
    ) -> None:
        self._homes, self._user, self._own_store = homes, user, tries_store or own_store
        self._is_foreign, self._is_try = own_store is not None, tries_store is not None
        self._store = self._own_store or account_store() / (user or "own")
        self._loan: Path | None = None

    @contextlib.contextmanager
    def borrowed(self, checkout: Path) -> Iterator[None]:
        """Takes the first set of lent caches that is free. There are as many as jobs have run at once."""
        with contextlib.ExitStack() as held:
            if self._own_store:
                held.enter_context(holding_caches(self._own_store))
            # Without room or a home to write, the job only starts cold.
            with contextlib.suppress(OSError):
                # It must exist before any job that may write ~/.cache could make it.
                account_store().mkdir(mode=0o700, parents=True, exist_ok=True)
            with contextlib.suppress(OSError):
                for number in itertools.count():
                    (loan := self._store / f"loan-{number}").mkdir(parents=True, exist_ok=True)
                    with contextlib.ExitStack() as attempt, contextlib.suppress(BlockingIOError):
                        attempt.callback(os.close, lock := os.open(loan, os.O_RDONLY))
                        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                        held.push(attempt.pop_all())
                        break
                _drop_unfinished_layers(loan)
                for cache in CACHES:
                    if cache.prune:
                        for files in loan.glob(f"{cache.name}-*/files"):
                            cache.prune(files, checkout)
                self._loan = loan
                held.callback(_clear_overlays_work, loan)
            yield

    def give(self, mounts: Mounts, environment: Mapping[str, str], *, whole_cache_folder: bool) -> None:
        """A job that is not sealed has all of ~/.cache, where it may keep a lock."""
        home, is_foreign = self._homes[0], self._is_foreign
        if not home.is_dir():
            return
        if whole_cache_folder:
            self._as_job("mkdir", [home / ".cache"])
            self._share(mounts, "all", _place(Cache("all", ".cache", ("XDG_CACHE_HOME",)), home, environment))
            self._share(mounts, "all-in-home", home / ".cache")
        for name in _WITH_OUTPUTS if is_foreign else ():
            is_shared_whole = whole_cache_folder and name == ".cache"
            if (home / name).is_dir() and not is_shared_whole:
                mounts.keep(home / name, Access.FRESH, always=True)
        for cache in CACHES:
            # Java finds the home by the account's entry, whatever HOME says.
            homes = (
                filter(os.path.isdir, self._homes) if cache.name.startswith(("maven", "gradle")) else [home]
            )
            for number, path in enumerate(dict.fromkeys(_place(cache, each, environment) for each in homes)):
                if cache.prune:
                    self._lend(mounts, f"{cache.name}-{number}", path)
                else:
                    self._share(mounts, f"{cache.name}-{number}", path)
        for path in {_place(daemon, each, environment) for daemon in _DAEMONS for each in self._homes}:
            if os.path.isdir(path):  # noqa: PTH112
                mounts.keep(path, Access.FRESH, always=True)
        for name in IF_PRESENT:
            if (home / name).is_dir():
                self._share(mounts, name.replace("/", "-"), home / name)
        self._share_cargos_locks(mounts, Path(environment.get("CARGO_HOME") or home / ".cargo"))

    def _share(self, mounts: Mounts, name: str, path: Path) -> None:
        if self._is_try and Path(os.path.realpath(path)) not in self._homes:
            self._lend(mounts, name, path)
        elif self._may_write_machines(path):
            mounts.keep(path, Access.WRITE)
        elif Path(os.path.realpath(path)) not in self._homes and (stand_in := self._made(self._store / name)):
            mounts.keep(path, Access.SWAPPED, stand_in, always=self._own_store is not None)

    def _lend(self, mounts: Mounts, name: str, path: Path) -> None:
        if not self._loan:
            return
        layer = self._loan / name
        if files := self._made(layer / "files"):
            if os.path.isdir(path) and not self._is_foreign:  # noqa: PTH112
                mounts.keep(path, Access.LAYERED, layer, always=self._is_try)
            else:
                mounts.keep(path, Access.SWAPPED, files, always=self._own_store is not None)

    def _share_cargos_locks(self, mounts: Mounts, cargo_home: Path) -> None:
        is_the_machines = self._may_write_machines(cargo_home / "git")
        if is_the_machines:
            self._as_job("touch", [cargo_home / name for name in CARGO_LOCKS])
        for name in CARGO_LOCKS:
            if is_the_machines and not (cargo_home / name).is_symlink():
                mounts.keep(cargo_home / name, Access.WRITE)
            elif stand_in := self._made(self._store / name, is_file=True):
                mounts.keep(cargo_home / name, Access.SWAPPED, stand_in)

    def _may_write_machines(self, path: Path) -> bool:
        """Whether the job may write the machine's own cache at that path.

        It may not if it could point a link on the way there at a folder that must stay protected.
        """
        if self._own_store or not os.path.isdir(path) or path.resolve() in self._homes:  # noqa: PTH112
            return False
        return all(
            any(link.is_relative_to(home) and home / ".cache" not in link.parents for home in self._homes)
            for link in links_to(path)
        )

    def _made(self, path: Path, *, is_file: bool = False) -> Path | None:
        """Makes a path in the store, for the job's account. None if it can't be made."""
        with contextlib.suppress(OSError):
            if not path.exists():
                path.parent.mkdir(parents=True, exist_ok=True)
                if is_file:
                    path.touch()
                else:
                    path.mkdir(exist_ok=True)
            if self._user:
                os.chown(path, *pwd.getpwnam(self._user)[2:4])
            return path
        return None

    def _as_job(self, command: str, paths: list[Path]) -> None:
        """Makes the missing paths as the job's account, since its jobs may have left links there."""
        if missing := [path for path in paths if not os.path.lexists(path)]:
            group = pwd.getpwnam(self._user).pw_gid if self._user else None
            subprocess.run(
                [command, *missing], user=self._user, group=group, capture_output=True, check=False
            )


def _drop_unfinished_layers(loan: Path) -> None:
    """An overlay that was never cleared away may have met a crash, and it had synced none of its files."""
    for work in list(loan.glob("*/work")):
        remove(work.with_name("files"))
        remove(work)


def _clear_overlays_work(loan: Path) -> None:
    """An overlay refuses the folder of the last one, and `rm -r` can't enter it."""
    for work in loan.glob("*/work"):
        with contextlib.suppress(OSError):
            remove(work)


def _place(cache: Cache, home: Path, environment: Mapping[str, str]) -> Path:
    for each in cache.moved_by:
        variable, _, rest = each.partition("/")
        if (value := environment.get(variable, "")).startswith("/"):
            return Path(value.partition(os.pathsep)[0], rest)
    return home / cache.place
