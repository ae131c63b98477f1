"""Tells which values are secret, a job's or a gate's, and the forms in which a job may print them."""

import base64
import contextlib
import json
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from urllib.parse import quote, quote_plus

from tollgate.base.config import CONFIG_FILE
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.gates import Tenant
from tollgate.runtime.logins import login_secrets
from tollgate.runtime.tokens import Tokens

# Masking a shorter password would garble ordinary words. In a URL it is masked all the same.
SHORTEST_SECRET = 6
_SECRET_NAME = re.compile(
    r"""(?:TOKEN|SECRETS?|PASSWORD|PASSWD|PASSPHRASE|CREDENTIALS?|WEBHOOK|(?:API|ACCESS|PRIVATE|SECRET)KEY
        | (?<![a-z])(?:KEY|PASS|PAT|PW|AUTH|AUTHORIZATION|CREDS|DSN) | _PWD)(?![a-z])""",
    re.VERBOSE | re.IGNORECASE,
)
# These say where a secret is, or how it is used.
_ABOUT_A_SECRET = re.compile(r"_(?:FILE|PATH|DIR|SOCK|NAME|USER|USERNAME|TYPE|METHOD|MODE)$", re.IGNORECASE)
_ASSIGNMENT = re.compile(r"""(?<![\w-])(\w+)=(?:'([^']*)'|"([^"$`]*)"|([^\s"'$`;&|()]+))""")
# What encoders leave as it is in a URL: strict ones, Python's default, Java's and JavaScript's.
_KEPT_IN_URLS = ("", "/", "*", "!'()*")
# What they escape in JSON, though they need not: most nothing, PHP's, and Go's.
_ESCAPED_IN_JSON: tuple[dict[int, str], ...] = (
    {},
    {ord("/"): r"\/"},
    {code: rf"\u{code:04x}" for code in b"<>&"},
)

# A shorter secret may be part of an ordinary word, so it counts only as a word of its own.
SHORTEST_UNIQUE = 10


def is_secret(name: str, listed: Collection[str]) -> bool:
    return name in listed or (speaks_of_a_secret(name) and not _ABOUT_A_SECRET.search(name))


def speaks_of_a_secret(name: str) -> bool:
    return bool(_SECRET_NAME.search(name))


def is_anothers(name: str, value: str, tenant: Tenant) -> bool:
    """Whether a worker's variable is a secret of another repository.

    A secret that no job lists belongs to the default gate's repository.
    """
    if not tenant.id or name in tenant.secrets:
        return name in tenant.withheld
    return is_secret(name, tenant.withheld) or any(any(login_secrets(word)) for word in value.split())


def secrets_among(variables: Mapping[str, str], listed: Collection[str]) -> Iterator[str]:
    for name, value in variables.items():
        if is_secret(name, listed):
            # A program may indent a value's lines, or end them differently.
            for line in filter(None, map(str.strip, value.splitlines())):
                if len(line) >= SHORTEST_SECRET or (name in listed and line == value.strip()):
                    yield from _forms(line)


def assignments_in(command: str) -> list[tuple[str, str]]:
    """The values that a shell command spells out."""
    return [(name, "".join(value)) for name, *value in _ASSIGNMENT.findall(command)]


def secrets_set_by(command: str, listed: Collection[str]) -> Iterator[str]:
    for name, value in assignments_in(command):
        yield from secrets_among({name: value}, listed)


def _forms(secret: str) -> Iterator[str]:
    """As it is, and as a shell, Python, JSON and a URL quote it."""
    raw = os.fsencode(secret)
    yield from (secret, secret.replace("'", r"'\''"), secret.replace("'", """'"'"'"""))
    yield from (repr(secret)[1:-1], repr(raw)[2:-1])
    for kept in _KEPT_IN_URLS:
        for in_url in (quote(raw, kept), quote_plus(raw, kept)):
            yield from (in_url, in_url.replace("~", "%7E"))
    for in_json in (json.dumps(secret), json.dumps(secret, ensure_ascii=False)):
        yield from (in_json[1:-1].translate(escapes) for escapes in _ESCAPED_IN_JSON)
    # In base64, as in a login's header, a value has one of three forms, by the length of what precedes it.
    for skipped in range(3):
        whole_groups = raw[skipped : len(raw) - (len(raw) - skipped) % 3]
        if len(whole_groups) >= SHORTEST_SECRET:
            yield base64.b64encode(whole_groups).decode()
            yield base64.urlsafe_b64encode(whole_groups).decode()


def gate_secrets(tokens_dir: Path) -> set[str]:
    """Both `up` and `init` keep the configuration, which has the origin's URL, beside the tokens."""
    tokens, words = Tokens(tokens_dir), list[str]()
    for path in tokens_dir.glob("*"):
        with contextlib.suppress(OSError, ValueError, Unavailable):
            words += (line.split()[0] for line in tokens.lines(path.name))
            # A password in a malformed line may hold what looks like a comment.
            words += (word for word in tokens.text(path.name).split() if "://" in word)
    with contextlib.suppress(TollgateError):
        for url in load_config(tokens_dir.parent / CONFIG_FILE).origins:
            words += login_secrets(url)
    return {
        secret for word in words for secret in (login_secrets(word) if "://" in word else [word]) if secret
    }


def holds_any(value: str, secrets: Iterable[str]) -> bool:
    words = {value, *re.split(r"[\s=@:,;\"']|//", value)}
    is_path = value.startswith("/")
    return any(
        secret in words or (len(secret) >= SHORTEST_UNIQUE and secret in value and not is_path)
        for secret in secrets
    )
