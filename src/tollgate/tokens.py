"""Bearer tokens: one file per right, one token per line. `#` starts a comment.

A process presents the first line and accepts any. Files are read again when they change, so a token
is rotated by adding the new one everywhere, moving it to the top, and deleting the old one.
"""

import hmac
import secrets
from pathlib import Path
from typing import Literal, get_args

from tollgate.errors import TollgateError

# `cluster` is what coordinators, cells and store guards show each other.
Right = Literal["viewer", "approver", "admin", "worker", "cluster"]


def create_tokens(folder: Path) -> None:
    """Gives each right that has no token yet a new one, which only the owner can read."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    for right in get_args(Right):
        if not (folder / right).exists():
            write_token(folder / right)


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
        self._cache: dict[str, tuple[tuple[int, ...], list[str]]] = {}
        self._own: dict[str, str] = {}

    def lines(self, name: str) -> list[str]:
        path = self._folder / name
        try:
            stat = path.stat()
        except FileNotFoundError:
            return []
        version = (stat.st_ino, stat.st_mtime_ns, stat.st_size)
        if name not in self._cache or self._cache[name][0] != version:
            lines = (
                line.partition("#")[0].strip() for line in path.read_text(encoding="utf-8-sig").splitlines()
            )
            self._cache[name] = (version, list(filter(None, lines)))
        return self._cache[name][1]

    def own(self, name: str) -> str:
        # A file may be empty for a moment while an editor saves it.
        if lines := self.lines(name):
            self._own[name] = lines[0]
        if name not in self._own:
            raise TollgateError(f"{self._folder / name} is missing or empty: put the {name} token there")
        return self._own[name]

    def header(self, right: Right) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.own(right)}"}

    def require(self, authorization: str | None, *allowed: Right) -> Right:
        """Returns the first of `allowed` that the Authorization header proves."""
        shown = (authorization or "").removeprefix("Bearer ").strip().encode(errors="replace")
        for right in (*allowed, *get_args(Right)):
            if any(hmac.compare_digest(shown, token.encode()) for token in self.lines(right)):
                if right not in allowed:
                    raise Forbidden(f"this needs the {allowed[0]} token, and yours is the {right} token")
                return right
        raise Unauthorized("missing or wrong token: send `Authorization: Bearer TOKEN`")
