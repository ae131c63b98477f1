"""Reads the operator's `git-credentials`: one URL a line, which may hold a login."""

import base64
import os
import re
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import unquote

from yarl import URL

from tollgate.runtime.tokens import Tokens

CREDENTIALS_FILE = "git-credentials"
SCHEMES = ("https", "http", "ssh", "git")
HOST = re.compile(r"[\w:][\w.:-]*", re.ASCII)
# In a URL, a name this long with no password is a token.
SHORTEST_TOKEN = 16
_WRITTEN_LOGIN = re.compile(r"://([^:/]*)(?::(?!\d*/)(.*))?@")
_SCP_LIKE = re.compile(r"(?P<host>(?:[^/:@]+@)?(?:\[[^/]+\]|[^/:]+)):(?!//)(?P<path>.*)")
# A # with an @ in the same word may be part of a password, so it begins no comment.
_COMMENT = re.compile(r"(^|\s)#.*|#[^@]*$")


class Logins(NamedTuple):
    urls: list[URL]
    # Names the lines that are left out, and never quotes them.
    problem: str | None


def read_logins(tokens: Tokens) -> Logins:
    urls, malformed = [], []
    for number, line in enumerate(tokens.text(CREDENTIALS_FILE).splitlines(), 1):
        if text := _COMMENT.sub("", line).strip():
            if url := _well_formed(text):
                urls.append(url)
            else:
                malformed.append(str(number))
    problem = (
        f"line {', '.join(malformed)} of {CREDENTIALS_FILE} is malformed: it must be one URL, with each"
        " # / ? or space in its user and password written as %23 %2F %3F or %20"
    )
    return Logins(urls, problem if malformed else None)


def login_secrets(url: str) -> Iterator[str]:
    """The password or token in a URL, even a malformed one: as written, decoded, and as HTTP sends it."""
    if login := _WRITTEN_LOGIN.search(url):
        user, password = login[1], login[2] or ""
        secrets = [password, user if len(user) >= SHORTEST_TOKEN and "@" not in unquote(user) else ""]
        yield from (*secrets, *map(unquote, secrets))
        if any(secrets):
            yield base64.b64encode(os.fsencode(f"{unquote(user)}:{unquote(password)}")).decode()


def parse_url(text: str) -> URL | None:
    """None for a path. Raises ValueError."""
    if text.startswith("file://") or ":" not in text.partition("/")[0]:
        return None
    if short := _SCP_LIKE.fullmatch(text):
        text = f"ssh://{short['host']}/{short['path'].removeprefix('/')}"
    url = URL(text)
    site_of(url)
    return url


def site_of(url: URL) -> tuple[str, str | None, int | None]:
    return url.scheme, url.host, url.port or {"ssh": 22, "git": 9418}.get(url.scheme)


def host_of(url: URL) -> tuple[str | None, int | None]:
    """The same for a host's SSH, HTTP and HTTPS on their usual ports."""
    usual = site_of(url) == site_of(url.with_port(None))
    return url.host, None if usual else url.port


def _well_formed(text: str) -> URL | None:
    try:
        url = parse_url(text)
    except ValueError:
        return None
    if not url or url.scheme not in SCHEMES or not HOST.fullmatch(url.raw_host or ""):
        return None
    # An @ after the host means that a part of the login was taken for the host.
    return None if re.search(r"[\s#?]", text) or "@" in url.path else url
