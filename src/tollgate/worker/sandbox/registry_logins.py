"""Keeps the account's logins for package registries from jobs. The other settings in those files stay."""

import contextlib
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path

from tollgate.worker.sandbox.ssh_settings import account_homes

# These hold nothing else.
_LOGINS_ALONE = (
    *(".pypirc", ".pgpass", ".cargo/credentials", ".cargo/credentials.toml", ".gem/credentials"),
    *(".local/share/gem/credentials", ".local/share/uv/credentials", ".m2/settings-security.xml"),
    *(".ivy2/.credentials", ".sbt/.credentials", ".composer/auth.json", ".config/composer/auth.json"),
    *(".config/pypoetry/auth.toml", ".config/dart/pub-credentials.json", ".pub-cache/credentials.json"),
)
_SECRET_LINE = re.compile(
    r"(?im)^[^=\n#]*(token|password|passphrase|secret|_auth|authident|api_?key|signing\.?key)[\w.-]*[\"']?\s*[=:].*\n?"
    r"|^\W*\S*_(authtoken|auth|password)\W*\s.*\n?"
)
# A reference to a variable is no secret, and the operator may have given jobs that variable.
_NAMES_A_VARIABLE = re.compile(r"\$\{[\w.]+\}|[=:]\s*\"?\$\w+\"?\s*$")
_LOGIN_IN_URL = re.compile(r"(?<=://)[^/\s@]+@")
_BUNDLERS_LOGIN = re.compile(r"(?m)^BUNDLE_\w+__(COM|ORG|NET|IO|DEV|\w+/?): \"?[^\s\"/]+:[^/\s].*\n?")
_SECRET_ELEMENT = re.compile(r"(?s)<(server|packageSourceCredentials|apikeys)\s*>.*?</\1\s*>")
_MAVENS_SECRET = re.compile(r"<(password|passphrase|privateKey|value)\s*>\s*(?!\s|\$\{)")


def _without_secret_lines(text: str) -> str:
    text = _SECRET_LINE.sub(lambda line: line[0] if _NAMES_A_VARIABLE.search(line[0]) else "", text)
    return _LOGIN_IN_URL.sub(lambda login: login[0] if "${" in login[0] else "", text)


def _without_bundlers_logins(text: str) -> str:
    return _without_secret_lines(_BUNDLERS_LOGIN.sub("", text))


def _without_secret_elements(text: str) -> str:
    def kept(element: re.Match[str]) -> str:
        return element[0] if element[1] == "server" and not _MAVENS_SECRET.search(element[0]) else ""

    return _LOGIN_IN_URL.sub("", _SECRET_ELEMENT.sub(kept, text))


_AMONG_SETTINGS: dict[str, Callable[[str], str]] = {
    **dict.fromkeys((".npmrc", ".yarnrc", ".yarnrc.yml", ".config/pnpm/rc"), _without_secret_lines),
    **dict.fromkeys((".pip/pip.conf", ".config/pip/pip.conf", ".config/uv/uv.toml"), _without_secret_lines),
    **dict.fromkeys(
        (".cargo/config", ".cargo/config.toml", ".gradle/gradle.properties"), _without_secret_lines
    ),
    **dict.fromkeys((".m2/settings.xml", ".nuget/NuGet/NuGet.Config"), _without_secret_elements),
    ".bundle/config": _without_bundlers_logins,
}
_MOVED_BY = {".cargo": "CARGO_HOME", ".gradle": "GRADLE_USER_HOME", ".config": "XDG_CONFIG_HOME"}


def login_files() -> list[Path]:
    return [path for name in _LOGINS_ALONE for path in _places_of(name)]


def settings_without_logins() -> Iterator[tuple[Path, str]]:
    """Each file of settings that holds a login, and its text without that."""
    for name, without_logins in _AMONG_SETTINGS.items():
        for path in _places_of(name):
            with contextlib.suppress(OSError):
                text = os.fsdecode(path.read_bytes())
                if (harmless := without_logins(text)) != text:
                    yield path, harmless


def _places_of(name: str) -> set[Path]:
    top, _, rest = name.partition("/")
    moved = os.environ.get(_MOVED_BY.get(top, ""), "")
    return {home / name for home in account_homes()} | (
        {Path(moved, rest)} if moved.startswith("/") else set()
    )
