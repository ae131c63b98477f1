"""Decides where a URL from a tree leads, whether the gate goes there, and with which credentials.

Any author can write `.gitmodules` and `.lfsconfig`. So only the origin's host and the hosts that the operator
lists are *trusted*: no other is shown a password, an SSH key, or the account's git configuration. A login
may read more than an author may, so the supplier uses it only for what main names or the operator lists.
"""

import copy
import os
import re
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace
from yarl import URL

from tollgate.base.errors import redact
from tollgate.git.command import environment, git
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.http import HttpSettings
from tollgate.packs.requests import Via
from tollgate.runtime.git_auth import sign_in
from tollgate.runtime.logins import CREDENTIALS_FILE, HOST, SCHEMES, parse_url, read_logins, site_of
from tollgate.runtime.private_paths import private_paths
from tollgate.runtime.tokens import Tokens

REMOTE = "tollgate-source"
# One pack a fetch, which appears whole or not at all.
_SETTINGS = {"fetch.unpackLimit": "1", "fetch.recurseSubmodules": "no", "protocol.version": "2"}
_IDENTITY = ("GIT_ASKPASS", "SSH_ASKPASS", "GIT_SSL_CERT", "GIT_SSL_KEY", "XDG_CONFIG_HOME", "NETRC")
# It is not quoted, since a password in it may not look like one.
_INVALID = "its address is not a valid URL"


class Address(Struct, frozen=True):
    # This is the text that git is given. It may hold a password, so show `str(address)`.
    text: str
    # None for a repository on this machine.
    url: URL | None
    trusted: bool
    # Set if the gate has a login for its host, and does not use it for this repository: where to list that.
    unlisted: str = ""

    def __str__(self) -> str:
        return redact(self.text)

    @property
    def repository(self) -> tuple[str, ...] | None:
        """The host and path, which are alike for git and LFS.

        None if a server might read the path another way.
        """
        return _repository(self.url) if self.url else None

    def is_same(self, other: "Address") -> bool:
        """Whether both are surely one repository."""
        return bool(self.repository and self.repository == other.repository) if self.url else self == other

    async def environment(self, git_dir: Path) -> dict[str, str]:
        """The environment for a git that knows this address as the remote `REMOTE`."""
        access = sign_in(self.text)
        settings = {**_SETTINGS, f"remote.{REMOTE}.url": access.url, **access.settings}
        variables = {**access.variables, "GIT_ALLOW_PROTOCOL": ":".join(SCHEMES) if self.url else "file"}
        # A local repository is shown no login, and may need the account's `safe.directory`.
        if self.trusted or not self.url:
            return environment(settings, remote=True) | variables
        settings |= (await HttpSettings.read(git_dir, self.url, trusted=False)).for_git
        env = environment(settings, remote=True) | variables
        anonymous = {"HOME": os.devnull, "GIT_CONFIG_GLOBAL": os.devnull, "GIT_CONFIG_NOSYSTEM": "1"}
        return {name: value for name, value in env.items() if name not in _IDENTITY} | anonymous

    async def rewritten(self, git_dir: Path) -> "Address":
        """Where the account's `insteadOf` sends git and git-lfs. Only trusted addresses follow it."""
        if not self.trusted:
            return self
        answer = await git(git_dir, "ls-remote", "--get-url", REMOTE, env=await self.environment(git_dir))
        text = os.fsdecode(answer).removesuffix("\n")
        url = None if text == sign_in(self.text).url else parse_url(sign_in(text).url)
        if not (url and self.url):
            return self
        if site_of(url) == site_of(self.url) and sign_in(text).user is None:
            text = str(url.with_user(self.url.user).with_password(self.url.password))
        return Address(text, url, trusted=True)


class Addresses:
    def __init__(
        self,
        origin: str,
        tokens: Tokens,
        local_folders: Sequence[str],
        origin_login: tuple[str, str] | None = None,
        may_read: Sequence[str] | None = None,
    ) -> None:
        """`origin_login` replaces the one in the origin's URL. `may_read` replaces the file's listing."""
        access = sign_in(origin, origin_login)
        self._origin = access.url
        self._local = list(map(_path, local_folders))
        # The operator's come first, so that they take the place of the origin's, which can push.
        self._lines = read_logins(tokens).urls
        self._listed = list(self._lines)
        self._signs_in = True
        self._has_own_list = may_read is not None
        self._for_changes = self._lines if may_read is None else list(filter(None, map(_parse, may_read)))
        if url := _parse(access.url):
            has_login = access.user is not None
            self._listed.append(
                url.with_user(access.user).with_password(access.password) if has_login else url
            )
        self._beside_origin = [] if url else [_path(origin).parent]

    def anonymous(self) -> "Addresses":
        """The same places, with no login for any, and without the neighbours of a local origin."""
        other = copy.copy(self)
        other._signs_in, other._beside_origin = False, []
        return other

    def is_listed(self, address: Address) -> bool:
        """Whether a line of the operator's has its path, or that of a folder above it."""
        if not address.url:
            # The neighbours of a local origin may be other gates' repositories.
            return not self._has_own_list
        return any(_covers(line, address.url) for line in self._for_changes if _has_path(line))

    def lists_its_host(self, address: Address) -> bool:
        return any(
            site_of(line) == site_of(address.url)
            for line in self._for_changes
            if address.url and not _has_path(line)
        )

    def repository(self, via: Via) -> Address:
        """Raises Unbuildable for a place where the gate does not go."""
        text = self._origin
        for step in via:
            text = _join(text, step)
        return self.at(text)

    def origin_for_pushing(self) -> Address:
        """The origin's address with its own login, where `repository` prefers the operator's."""
        address = self.repository(())
        if address.url and address.url.scheme != "ssh":
            return Address(str(self._listed[-1]), self._listed[-1], trusted=True)
        return address

    def at(self, text: str) -> Address:
        # The last form has git run a program.
        if re.search(r"[\x00-\x1f\x7f\\]|%0[0ad]|^[\w+.-]*::", text, re.IGNORECASE):
            raise Unbuildable(_INVALID)
        if not (url := _parse(text)):
            return Address(str(self._allowed(text)), None, trusted=False)
        if url.scheme not in SCHEMES or not HOST.fullmatch(url.raw_host or "") or text.startswith("-"):
            raise Unbuildable(f"the gate does not fetch from {redact(text)}: use an https or ssh URL")
        known = self._known(url) if self._signs_in else None
        unlisted = ""
        if not self._signs_in and self._known(url):
            unlisted = "this gate's may_read" if self._has_own_list else CREDENTIALS_FILE
        if url.scheme == "ssh":
            return (
                Address(text, url, trusted=True)
                if known
                else replace(self.over_the_web(url), unlisted=unlisted)
            )
        if known and (known.user or known.password):
            url = url.with_user(known.user).with_password(known.password)
        # Git gets the URL as it was read here, so the two can't disagree about its host.
        return Address(str(url), url, trusted=bool(known), unlisted=unlisted)

    def over_the_web(self, url: URL) -> Address:
        """The repository of an SSH URL, with no need of a key. A web port that the operator names is used."""
        web = [each for each in self._listed if each.host == url.host and each.scheme[:4] == "http"]
        site = web[0].origin() if web else URL.build(scheme="https", host=url.host or "")
        return self.at(str(site.with_path(url.path)))

    def _known(self, url: URL) -> URL | None:
        """A line with a path and no login only lists that path, and leaves the login to the others."""

        def rank(line: URL) -> tuple[bool, int]:
            only_lists = _has_path(line) and line in self._lines and not (line.user or line.password)
            return only_lists, -len(line.parts) if line in self._lines and _covers(line, url) else 0

        return min((each for each in self._listed if site_of(each) == site_of(url)), key=rank, default=None)

    def _allowed(self, text: str) -> Path:
        path = _repository_at(text)
        if path == _repository_at(self._origin):
            return path
        # What is hidden from jobs is hidden from their checkouts. The nearest folder that is named decides.
        verdicts = dict.fromkeys(self._beside_origin, True) | dict.fromkeys(private_paths(), False)
        verdicts |= dict.fromkeys(self._local, True)
        allowed = next((verdicts[each] for each in (path, *path.parents) if each in verdicts), False)
        borrows = any(
            os.path.lexists(path / name) for name in (".git", "commondir", "objects/info/alternates")
        )
        if text.startswith(("/", "file://")) and allowed and not borrows:
            return path
        raise Unbuildable(
            f"the gate does not read {redact(text)} from its own machine: see checkout.local_folders"
        )


def _repository(url: URL) -> tuple[str, ...] | None:
    path = url.path.strip("/").removesuffix("/info/lfs").removesuffix(".git")
    parts = tuple(filter(None, path.split("/")))
    is_plain = not (
        url.query_string or url.fragment or {".", ".."} & {*parts} or re.search(r"[%;?#\\]", path)
    )
    return (url.host or "", *parts) if is_plain else None


def _has_path(line: URL) -> bool:
    return bool(line.path.strip("/"))


def _covers(line: URL, url: URL) -> bool:
    listed, found = _repository(line.with_path(line.path.removesuffix("*"))), _repository(url)
    return bool(listed and found and found[: len(listed)] == listed)


def _parse(text: str) -> URL | None:
    try:
        return parse_url(text)
    except ValueError:
        raise Unbuildable(_INVALID) from None


def _path(text: str) -> Path:
    return Path(os.path.realpath(URL(text).path if text.startswith("file://") else text))


def _repository_at(text: str) -> Path:
    """Where its objects really are. Git tries these endings, and follows links."""
    places = (_path(f"{text.rstrip('/')}{ending}/objects") for ending in ("/.git", "", ".git/.git", ".git"))
    return next((each.parent for each in places if os.path.isdir(each)), _path(text))  # noqa: PTH112


def _join(base: str, step: str) -> str:
    """Joins two URLs as git does: each `../` drops the last part of the superproject's URL."""
    if not step.startswith(("./", "../")):
        return step
    base = base.rstrip("/")
    while step.startswith(("./", "../")):
        dots, _, step = step.partition("/")
        if dots == "..":
            base = base.rpartition("/")[0] if "/" in base else base.rpartition(":")[0] + ":"
    return (base if base.endswith(":") else f"{base}/") + step.rstrip("/")
