"""Bearer tokens: one file per right, one token per line. `#` starts a comment, and `# name: ann` names it.

A process presents the first line and accepts any. Files are read again when they change, so a token
is rotated by adding the new one everywhere, moving it to the top, and deleting the old one.
"""

import hmac
import re
import secrets
import time
from pathlib import Path
from typing import Literal, NamedTuple, get_args

from tollgate.base.errors import TollgateError, Unavailable

# `cluster` is what coordinators, cells and store guards show each other. `ci` only reports checks.
Right = Literal["viewer", "approver", "admin", "worker", "cluster", "ci"]
# The file whose first line signs what webhooks post.
WEBHOOK_SECRET = "webhook-secret"
# `tollgate login` saves its sessions here, in a user's folder of settings.
SESSIONS_FOLDER = "tollgate-sessions"
# A file may be unreadable for so long, while a tool replaces it and sets its owner.
UNREADABLE_SECONDS = 60.0
NAME = re.compile(r"\s*name\s*:\s*([^#]{1,100})", re.IGNORECASE)


class Caller(NamedTuple):
    """Who sent a request. The name goes on record."""

    name: str
    right: Right
    # A person who signed in is known by these names, which only they can have, in lower case. A token has
    # none.
    known_as: frozenset[str] = frozenset()
    # The request came by HTTP without `Tollgate-Seen`, so it may be of any age.
    is_undated: bool = False
    # A person who signed in has these of the groups that the configuration names.
    groups: frozenset[str] = frozenset()
    # The request is a repeat under a new date, and this was the date of its first copy.
    first_seen: float | None = None


def create_tokens(folder: Path, *, with_ci: bool = False) -> None:
    """Gives each right that has no token yet a new one, which only the owner can read."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    for name in (*get_args(Right), WEBHOOK_SECRET):
        if (with_ci or name != "ci") and not (folder / name).exists():
            write_token(folder / name)


def write_token(path: Path) -> None:
    path.touch(mode=0o600)
    path.write_text(secrets.token_hex(24) + "\n")


class Unauthorized(TollgateError):
    status = 401


class Forbidden(TollgateError):
    status = 403


class Tokens:
    def __init__(self, folder: str | Path) -> None:
        self._folder = Path(folder)
        self._cache: dict[str, tuple[tuple[int, ...], dict[str, str]]] = {}
        self._own: dict[str, str] = {}
        self._unreadable_since: dict[str, float] = {}

    def lines(self, name: str) -> list[str]:
        return list(self._named(name))

    def text(self, name: str) -> str:
        """Empty if there is no such file."""
        try:
            return (self._folder / name).read_text(encoding="utf-8-sig", errors="replace")
        except FileNotFoundError:
            return ""

    def _named(self, name: str) -> dict[str, str]:
        """The tokens in one file, each with its name or else an empty one."""
        path = self._folder / name
        try:
            stat = path.stat()
            version = (stat.st_ino, stat.st_mtime_ns, stat.st_size)
            if name not in self._cache or self._cache[name][0] != version:
                lines = self.text(name).splitlines()
                self._cache[name] = (version, {token: who for token, who in map(_parse, lines) if token})
        except FileNotFoundError:
            self._cache.pop(name, None)
            return {}
        except OSError as error:
            since = self._unreadable_since.setdefault(name, time.monotonic())
            if name not in self._cache or time.monotonic() > since + UNREADABLE_SECONDS:
                raise Unavailable(f"can't read {path}: {error.strerror}") from None
        else:
            self._unreadable_since.pop(name, None)
        return self._cache[name][1]

    def own(self, name: str) -> str:
        try:
            # A file may be empty for a moment while an editor saves it.
            if lines := self.lines(name):
                self._own[name] = lines[0]
        except Unavailable:
            # Whether the last one is still good is for those who are shown it.
            if name not in self._own:
                raise
        if name not in self._own:
            raise TollgateError(f"{self._folder / name} is missing or empty: put the {name} token there")
        return self._own[name]

    def header(self, right: Right) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.own(right)}"}

    def require(self, authorization: str | None, *allowed: Right) -> Right:
        """Returns the first of `allowed` that the Authorization header proves."""
        return self.identify(authorization, *allowed).right

    def identify(self, authorization: str | None, *allowed: Right) -> Caller:
        shown = (authorization or "").removeprefix("Bearer ").strip().encode(errors="replace")
        refusal: TollgateError = Unauthorized("missing or wrong token: send `Authorization: Bearer TOKEN`")
        for right in (*allowed, *get_args(Right)):
            try:
                tokens = self._named(right)
            except Unavailable as error:
                refusal, tokens = error, {}
            for token, name in tokens.items():
                if hmac.compare_digest(shown, token.encode()):
                    if right not in allowed:
                        raise Forbidden(f"this needs the {allowed[0]} token, and yours is the {right} token")
                    return Caller(name or f"the {right} token", right)
        raise refusal


def _parse(line: str) -> tuple[str, str]:
    token, _, comment = line.partition("#")
    named = NAME.match(comment)
    return token.strip(), named[1].strip() if named else ""
