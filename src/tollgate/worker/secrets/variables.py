"""Tells which values are secret, a job's or a gate's, and the forms in which a job may print them."""

import base64
import contextlib
import os
import re
import shlex
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from urllib.parse import unquote

from tollgate.base.config import CONFIG_FILE
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.gates import Tenant
from tollgate.runtime.logins import login_secrets
from tollgate.runtime.tokens import Tokens

# Masking a shorter password would garble ordinary words. In a URL it is masked all the same.
SHORTEST_SECRET = 6
_SECRET_NAME = re.compile(
    r"""(?:TOKEN|SECRETS?|PASSWORD|PASSWD|PASSPHRASE|CREDENTIALS?|WEBHOOK
        | (?:API|ACCESS|ACCOUNT|PRIVATE|SECRET|SIGNING)(?:KEY|_?KEYS)
        | (?<![a-z])(?:KEY|PASS|PAT|PW|AUTH|AUTHORIZATION|CREDS|DSN) | _PWD)(?![a-z])""",
    re.VERBOSE | re.IGNORECASE,
)
# These say where a secret is, or how it is used.
_ABOUT_A_SECRET = re.compile(r"_(?:FILE|PATH|DIR|SOCK|NAME|USER|USERNAME|TYPE|METHOD|MODE)$", re.IGNORECASE)
_ASSIGNMENT = re.compile(r"""(?<![\w-])(\w+)=(?:'([^']*)'|"([^"$`]*)"|([^\s"'$`;&|()]+))""")
_PASSWORD_FIELD = re.compile(
    r"""(?:password|passwd|passphrase|secret|token|signature|(?<=[;&?])(?:sig|[ ]?pwd)|(?-i:Pwd)
        | (?:api|access|account|private|secret)[_-]?key)[ ]?=[ ]?
        (?!["']?[$`])(?:'((?:[^'\\]|\\.|'')*)'|"((?:[^"]|"")*)"|\{((?:[^}]|\}\})*)\}
        | (?=([^;\n]{1,200}))([^\s;]*?)(?=[\s;]|&\w+=|\Z))""",
    re.VERBOSE | re.IGNORECASE,
)
# As Go's driver for MySQL and Oracle's for Java take them.
_BEFORE_A_HOST = re.compile(r"(?<![^\s=\"'])[\w.-]+:(\S+)@(?:tcp|unix)\(|jdbc:oracle:\w+:[\w.-]+/([^\s@]+)@")
# A shorter form would turn up in any base64.
SHORTEST_IN_BASE64 = 4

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
    return is_secret(name, tenant.withheld) or any(passwords_in(value))


def secrets_among(variables: Mapping[str, str], listed: Collection[str]) -> Iterator[str]:
    for name, value in variables.items():
        if is_secret(name, listed):
            # A program may indent a value's lines, or end them differently.
            for line in filter(None, map(str.strip, value.splitlines())):
                if len(line) >= SHORTEST_SECRET or (name in listed and line == value.strip()):
                    yield from _forms(line)
        yield from _forms_of_long(passwords_in(value))


def passwords_in(value: str) -> set[str]:
    """Those of the URLs, connection strings and options in it."""
    fields = set(map("".join, _BEFORE_A_HOST.findall(value)))
    for *quoted, with_spaces, bare in _PASSWORD_FIELD.findall(value):
        # Only among fields that end at a semicolon can a bare one have spaces.
        fields |= {*quoted, bare, bare.rstrip("\"'"), unquote(bare), with_spaces.strip() * (";" in value)}
    logins = {secret for url in _urls_in(value) for secret in login_secrets(url) if secret}
    return logins | {each for each in fields if len(each) >= SHORTEST_SECRET and not _is_a_path(each)}


def _urls_in(value: str) -> Iterator[str]:
    """Each word, both whole and as a list of URLs, since a password may have any separator in it."""
    for word in value.split():
        yield word
        for rest in word.split("://")[1:]:
            yield (url := f"://{rest}")
            if any(login_secrets(url)):
                # Some lists name their scheme only once.
                yield from (f"://{server}" for server in rest.split(","))


def _is_a_path(text: str) -> bool:
    return text.startswith("/") and os.path.lexists(text)


def passwords_in_command(command: str) -> set[str]:
    try:
        words = shlex.split(command)
    except ValueError:
        words = command.split()
    return {password for word in words for password in passwords_in(word)}


def assignments_in(command: str) -> list[tuple[str, str]]:
    """The values that a shell command spells out."""
    return [(name, "".join(value)) for name, *value in _ASSIGNMENT.findall(command)]


def secrets_set_by(command: str, listed: Collection[str]) -> Iterator[str]:
    for name, value in assignments_in(command):
        yield from secrets_among({name: value}, listed)
    yield from _forms_of_long(passwords_in_command(command))


def _forms_of_long(passwords: Iterable[str]) -> Iterator[str]:
    return (form for each in passwords if len(each) >= SHORTEST_SECRET for form in _forms(each))


def _forms(secret: str) -> Iterator[str]:
    """As it is, and in the forms that are more than an escape of single characters."""
    yield from (
        secret,
        secret.replace("'", r"'\''"),
        secret.replace("'", """'"'"'"""),
        secret.replace(" ", "+"),
    )
    # In base64, as in a login's header, a value has one of three forms, by the length of what precedes it.
    for before in range(3):
        data = bytes(before) + os.fsencode(secret)
        for encode in (base64.b64encode, base64.urlsafe_b64encode):
            # Only these digits do not depend on what is around it.
            digits = encode(data)[(0, 2, 3)[before] : len(data) * 4 // 3]
            if len(digits) >= SHORTEST_IN_BASE64:
                yield digits.decode()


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
