"""Keeps the account's logins for package registries from jobs. The other settings in those files stay.

A value that only names a variable stays too: it is no secret, and the operator may give jobs that variable.
"""

import contextlib
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path

from tollgate.worker.secrets.git_and_ssh import account_homes

# These hold nothing else.
_LOGINS_ALONE = (
    *(".pgpass", ".my.cnf", ".mylogin.cnf", ".docker/config.json"),
    *(".continuum/anaconda-client/tokens", ".config/binstar", ".mamba/auth"),
    *(".pypirc", ".cargo/credentials", ".cargo/credentials.toml", ".gem/credentials"),
    *(".local/share/gem/credentials", ".local/share/uv/credentials", ".m2/settings-security.xml"),
    *(".ivy2/.credentials", ".sbt/.credentials", ".sbt/1.0/credentials.sbt", ".composer/auth.json"),
    *(".config/composer/auth.json", ".config/pypoetry/auth.toml", ".config/dart/pub-credentials.json"),
    *(".pub-cache/credentials.json", ".cache/huggingface/token", ".cache/huggingface/stored_tokens"),
)
_SECRET_WORDS = r"(?i:token|password|passwd|passphrase|pwd|secret|_auth|key|(?<![a-z])pass)|Pass"
# This matches a secret property with its continuation lines, even in a comment.
_PROPERTY = re.compile(rf"(?m)^[#;! \t]*[^\s=]*(?:{_SECRET_WORDS})[ \t]*[=:](?!registry=)(?:.*\\\r?\n)*.*\n?")
_YARNS_LINE = re.compile(r"(?m)^\S*_(?:authToken|auth|password)\"?[ \t].*\n?")
_TOML_VALUE = re.compile(r"""(\b(?:token|password)[ \t]*=[ \t]*)("[^"\n]*"|'[^'\n]*')""")
_YAML_VALUE = re.compile(r"(\b(?:npmAuthToken|npmAuthIdent|password):[ \t]+)(\S.*)")
_BUNDLERS_LINE = re.compile(r"(?m)^BUNDLE_\w+__(?:COM|ORG|NET|IO|DEV|\w+(?=: \"?[^\s\"/]+:[^/\s]))/?: .*\n?")
_XML_VALUE = re.compile(rf"(<[\w.-]*(?:{_SECRET_WORDS})\s*>)([^<]+)")
_XML_LOGIN = re.compile(r"(?s)<(server|packageSourceCredentials|apikeys)\s*>.*?</\1\s*>")
_MAVENS_SECRET = re.compile(r"<(?:password|passphrase|privateKey|value)\s*>\s*(?!\s|\$\{)")
# This matches a string of Groovy or Kotlin. Strings are matched whole, so that no search begins inside one.
_STRING = r""""(?:[^"\\\n]|\\.)*"|'(?:[^'\\\n]|\\.)*'"""
_SCRIPTS_WORDS = r"(?i:password|passwd|passphrase|token|secret|(?:api|access|secret)_?key)"
_NAMES_A_SECRET = re.compile(
    rf"""(?:{_SCRIPTS_WORDS}(?:["']\]?[ \t]*[=,]|[ \t]*[=:]?|\.set\()"""
    rf"""|\b(?:set\w*)?{_SCRIPTS_WORDS}\()[ \t]*\Z"""
)
_NAMES_A_HEADERS_VALUE = re.compile(r"[cC]redentials[^{}\n]*\{[^{}]*\bvalue[ \t=(]*\Z")
# A part that the script works out. Groovy takes it literally between single quotes.
_TEMPLATE = re.compile(r'"[^"]*(?<!\\)\$[\w{]')
_LOGIN_IN_URL = re.compile(r"(https?://)[^/\s\"'<,|]+@")
_CONDAS_TOKEN = re.compile(r"(https?://[^\s\"']+?)/t/[^/\s\"',]+")
_VARIABLE = re.compile(r"\$\{[\w.:-]+\}|[\"']\$\w+[\"']")


def _replace(pattern: re.Pattern[str], by: str, text: str) -> str:
    return pattern.sub(lambda found: found[0] if _VARIABLE.search(found[0]) else found.expand(by), text)


def _urls(text: str) -> str:
    return _replace(_LOGIN_IN_URL, r"\1", text)


def _condarc(text: str) -> str:
    return _urls(_replace(_CONDAS_TOKEN, r"\1", text))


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


def _script(text: str) -> str:
    """A script may work a login out in any way. This finds those that it writes down by a secret's name."""

    def kept(string: re.Match[str]) -> str:
        before = text[max(string.start() - 500, 0) : string.start()]
        is_secret = _NAMES_A_SECRET.search(before) or _NAMES_A_HEADERS_VALUE.search(before)
        return string[0][0] * 2 if is_secret and not _TEMPLATE.match(string[0]) else string[0]

    return _urls(re.sub(_STRING, kept, text))


_AMONG_SETTINGS: dict[Callable[[str], str], tuple[str, ...]] = {
    _urls: (".pip/pip.conf", ".config/pip/pip.conf", ".config/go/env", ".gemrc"),
    _condarc: (".condarc", ".conda/.condarc", ".conda/condarc", ".config/conda/.condarc", ".mambarc"),
    _properties: (".npmrc", ".yarnrc", ".config/pnpm/rc", ".gradle/gradle.properties"),
    _toml: (
        *(".cargo/config", ".cargo/config.toml", ".config/uv/uv.toml", ".config/pdm/config.toml"),
        *(".bunfig.toml", ".terraformrc"),
    ),
    _yaml: (".yarnrc.yml", ".bundle/config", ".config/helm/repositories.yaml"),
    _xml: (".m2/settings.xml", ".nuget/NuGet/NuGet.Config", ".config/NuGet/nuget.config"),
    _script: (".gradle/init.gradle", ".gradle/init.gradle.kts", ".gradle/init.d"),
}
# Each variable says where that file or folder of the home is instead.
_MOVES = {
    "XDG_CONFIG_HOME": ".config",
    "XDG_DATA_HOME": ".local/share",
    "XDG_CACHE_HOME": ".cache",
    "BUNDLE_USER_CONFIG": ".bundle/config",
    "BUNDLE_USER_HOME": ".bundle",
    "CARGO_HOME": ".cargo",
    "COMPOSER_HOME": ".composer",
    "CONDARC": ".condarc",
    "DOCKER_CONFIG": ".docker",
    "GOENV": ".config/go/env",
    "GRADLE_USER_HOME": ".gradle",
    "HELM_CONFIG_HOME": ".config/helm",
    "HELM_REPOSITORY_CONFIG": ".config/helm/repositories.yaml",
    "HF_HOME": ".cache/huggingface",
    "MAMBARC": ".mambarc",
    "NPM_CONFIG_USERCONFIG": ".npmrc",
    "npm_config_userconfig": ".npmrc",
    "PDM_CONFIG_FILE": ".config/pdm/config.toml",
    "PIP_CONFIG_FILE": ".pip/pip.conf",
    "POETRY_CONFIG_DIR": ".config/pypoetry",
    "TF_CLI_CONFIG_FILE": ".terraformrc",
    "UV_CONFIG_FILE": ".config/uv/uv.toml",
}


def login_files() -> list[Path]:
    return [path for name in _LOGINS_ALONE for path in _places_of(name)]


def settings_without_logins() -> Iterator[tuple[Path, str]]:
    """Each file of settings that holds a login, and its text without that."""
    for without_logins, names in _AMONG_SETTINGS.items():
        for path in (path for name in names for place in _places_of(name) for path in _files_at(place)):
            with contextlib.suppress(OSError):
                text = os.fsdecode(path.read_bytes())
                if (harmless := without_logins(text)) != text:
                    yield path, harmless


def _files_at(place: Path) -> list[Path]:
    with contextlib.suppress(OSError):
        return [*place.iterdir()]
    return [place]


def _places_of(name: str) -> set[Path]:
    places = {home / name for home in account_homes()}
    for variable, usual in _MOVES.items():
        if f"{name}/".startswith(f"{usual}/") and (moved := os.environ.get(variable, "")).startswith("/"):
            places.add(Path(moved + name.removeprefix(usual)))
    return places
