"""Keeps the account's logins for package registries from jobs. The other settings in those files stay.

A value that only names a variable stays too: it is no secret, and the operator may give jobs that variable.
"""

import contextlib
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path

from tollgate.worker.sandbox.ssh_settings import account_homes

# These hold nothing else.
_LOGINS_ALONE = (
    *(".pgpass", ".my.cnf", ".mylogin.cnf"),
    *(".pypirc", ".cargo/credentials", ".cargo/credentials.toml", ".gem/credentials"),
    *(".local/share/gem/credentials", ".local/share/uv/credentials", ".m2/settings-security.xml"),
    *(".ivy2/.credentials", ".sbt/.credentials", ".sbt/1.0/credentials.sbt", ".composer/auth.json"),
    *(".config/composer/auth.json", ".config/pypoetry/auth.toml", ".config/dart/pub-credentials.json"),
    *(".pub-cache/credentials.json", ".cache/huggingface/token", ".cache/huggingface/stored_tokens"),
)
_SECRET_WORDS = r"(?i:token|password|passwd|passphrase|pwd|secret|_auth|key|(?<![a-z])pass)|Pass"
# With its continuation lines, even in a comment.
_PROPERTY = re.compile(rf"(?m)^[#;! \t]*[^\s=]*(?:{_SECRET_WORDS})[ \t]*[=:](?!registry=)(?:.*\\\r?\n)*.*\n?")
_YARNS_LINE = re.compile(r"(?m)^\S*_(?:authToken|auth|password)\"?[ \t].*\n?")
_TOML_VALUE = re.compile(r"""(\b(?:token|password)[ \t]*=[ \t]*)("[^"\n]*"|'[^'\n]*')""")
_YAML_VALUE = re.compile(r"(\b(?:npmAuthToken|npmAuthIdent|password):[ \t]+)(\S.*)")
_BUNDLERS_LINE = re.compile(r"(?m)^BUNDLE_\w+__(?:COM|ORG|NET|IO|DEV|\w+(?=: \"?[^\s\"/]+:[^/\s]))/?: .*\n?")
_XML_VALUE = re.compile(rf"(<[\w.-]*(?:{_SECRET_WORDS})\s*>)([^<]+)")
_XML_LOGIN = re.compile(r"(?s)<(server|packageSourceCredentials|apikeys)\s*>.*?</\1\s*>")
_MAVENS_SECRET = re.compile(r"<(?:password|passphrase|privateKey|value)\s*>\s*(?!\s|\$\{)")
_LOGIN_IN_URL = re.compile(r"(https?://)[^/\s\"'<,|]+@")
_VARIABLE = re.compile(r"\$\{[\w.:-]+\}|[\"']\$\w+[\"']")


def _replace(pattern: re.Pattern[str], by: str, text: str) -> str:
    return pattern.sub(lambda found: found[0] if _VARIABLE.search(found[0]) else found.expand(by), text)


def _urls(text: str) -> str:
    return _replace(_LOGIN_IN_URL, r"\1", text)


def _properties(text: str) -> str:
    return _urls(_replace(_YARNS_LINE, "", _replace(_PROPERTY, "", text)))


def _toml(text: str) -> str:
    return _urls(_replace(_TOML_VALUE, r'\1""', text))


def _yaml(text: str) -> str:
    return _urls(_replace(_BUNDLERS_LINE, "", _replace(_YAML_VALUE, r'\1""', text)))


def _xml(text: str) -> str:
    def kept(login: re.Match[str]) -> str:
        return login[0] if login[1] == "server" and not _MAVENS_SECRET.search(login[0]) else ""

    return _urls(_replace(_XML_VALUE, r"\1", _XML_LOGIN.sub(kept, text)))


_AMONG_SETTINGS: dict[Callable[[str], str], tuple[str, ...]] = {
    _urls: (".pip/pip.conf", ".config/pip/pip.conf", ".config/go/env", ".condarc", ".gemrc"),
    _properties: (".npmrc", ".yarnrc", ".config/pnpm/rc", ".gradle/gradle.properties"),
    _toml: (
        *(".cargo/config", ".cargo/config.toml", ".config/uv/uv.toml", ".config/pdm/config.toml"),
        *(".bunfig.toml", ".terraformrc"),
    ),
    _yaml: (".yarnrc.yml", ".bundle/config", ".config/helm/repositories.yaml"),
    _xml: (".m2/settings.xml", ".nuget/NuGet/NuGet.Config", ".config/NuGet/nuget.config"),
}
_MOVED_BY = {".cargo": "CARGO_HOME", ".gradle": "GRADLE_USER_HOME", ".config": "XDG_CONFIG_HOME"}


def login_files() -> list[Path]:
    return [path for name in _LOGINS_ALONE for path in _places_of(name)]


def settings_without_logins() -> Iterator[tuple[Path, str]]:
    """Each file of settings that holds a login, and its text without that."""
    for without_logins, names in _AMONG_SETTINGS.items():
        for path in (path for name in names for path in _places_of(name)):
            with contextlib.suppress(OSError):
                text = os.fsdecode(path.read_bytes())
                if (harmless := without_logins(text)) != text:
                    yield path, harmless


def _places_of(name: str) -> set[Path]:
    top, _, rest = name.partition("/")
    places = {home / name for home in account_homes()}
    if (moved := os.environ.get(_MOVED_BY.get(top, ""), "")).startswith("/"):
        places.add(Path(moved, rest))
    return places
