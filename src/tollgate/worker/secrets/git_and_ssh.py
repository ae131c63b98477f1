"""Asks git and ssh for the account's settings, and sorts those that lead to a credential from the rest.

Ssh is asked with `ssh -G`, which connects to nothing.
"""

import contextlib
import os
import pwd
import re
import shlex
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from tollgate.worker.secrets.files import files_named_in, is_public, secret_variables_in

_SECRET = re.compile(
    r"^(credential\.|core\.(sshcommand|askpass)\n)|\.(extraheader|cookiefile|(proxy)?ssl(key|cert))\n"
    r"|^[^\n]*(token|pass)[^.\n]*\n|https?://[^/\s]*@|\.proxy\n.*@"
)
_INCLUDE = re.compile(r"include(if\..*)?\.path")
_STORE_HELPER = re.compile(r"^store\b|credential-store\b")

ANSWER_SECONDS = 10
_READ = re.compile(r"Reading configuration data (.*?)\r?$", re.MULTILINE)
_NAMING = re.compile(
    r"""^\s*(?:identityfile|identityagent|controlpath)[\s=]+["']?(.*?)["']?(?:[ \t]+#.*)?\s*$""", re.I | re.M
)
_PROXY_COMMAND = re.compile(r"^\s*proxycommand[\s=]+(.*)", re.I | re.M)


class _Setting(NamedTuple):
    is_system: bool
    # None if it comes from the environment.
    file: Path | None
    key: str
    value: str


class GitSettings:
    """A conditional include counts whatever its condition, since the gate's repository may meet it."""

    def __init__(self) -> None:
        # Those that jobs must neither read nor write, and those that the settings in them name.
        self.files: set[Path] = set()
        self.named: set[Path] = set()
        self.variables: set[str] = set()
        # Git replaces these at every use.
        self.stores: set[Path] = set()
        self.ssh_commands: list[str] = []
        self._included: set[Path] = set()
        in_force = list(_listed("--includes"))
        for setting in in_force:
            self._note(setting)
        self._harmless = [
            setting
            for setting in in_force
            if not (_is_secret(setting) or _INCLUDE.fullmatch(setting.key))
            if not setting.is_system or setting.file in self.files
        ]

    def harmless(self) -> str:
        """What the hidden files hold but for credentials, such as a name and a proxy, in git's own format."""
        lines = []
        for setting in self._harmless:
            section, *subsection, name = setting.key.split(".")
            heading = f"{section} {_quoted('.'.join(subsection))}" if subsection else section
            lines.append(f"[{heading}]\n\t{name} = {_quoted(setting.value)}\n")
        return "".join(lines)

    def _note(self, setting: _Setting) -> None:
        if setting.file and (_is_secret(setting) or not setting.is_system):
            self.files.add(setting.file)
        if _INCLUDE.fullmatch(setting.key):
            self._include(setting)
        elif _is_secret(setting):
            self.named |= (named := files_named_in(setting.value))
            self.variables |= secret_variables_in(setting.value)
            if setting.key.endswith(".helper") and _STORE_HELPER.search(setting.value):
                self.stores |= named or {Path.home() / ".git-credentials"}
            if setting.key.endswith(".helper") and (program := _helper_program(setting.value)):
                self.named |= files_named_in(program)
                self.variables |= secret_variables_in(program)
            if setting.key == "core.sshcommand":
                self.ssh_commands.append(setting.value)

    def _include(self, setting: _Setting) -> None:
        name = ask_git("-c", f"x.path={setting.value}", "config", "--type=path", "x.path").rstrip("\n")
        file = Path(os.path.realpath((setting.file or Path("/")).parent / name))
        if name and file not in self._included:
            self._included.add(file)
            if not setting.is_system:
                self.files.add(file)
            for included in _listed("--file", str(file)):
                self._note(included._replace(is_system=setting.is_system))


def ask_git(*arguments: str) -> str:
    return os.fsdecode(subprocess.run(["git", *arguments], cwd="/", capture_output=True).stdout)


def _listed(*options: str) -> Iterator[_Setting]:
    fields = ask_git("config", *options, "--list", "--null", "--show-scope", "--show-origin").split("\0")
    for scope, origin, setting in zip(fields[0::3], fields[1::3], fields[2::3], strict=False):
        key, has_value, value = setting.partition("\n")
        file = origin.partition("file:")[2]
        yield _Setting(scope == "system", Path(file) if file else None, key, value if has_value else "true")


def _helper_program(value: str) -> str | None:
    """Git takes a plain name as short for this one."""
    name = re.match(r"[\w.-]+", value)
    return shutil.which(f"git-credential-{name[0]}") if name else None


def _is_secret(setting: _Setting) -> bool:
    return bool(_SECRET.search(f"{setting.key}\n{setting.value}"))


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'


def account_homes() -> set[Path]:
    """Ssh goes by the account's entry, and most other programs by $HOME."""
    with contextlib.suppress(KeyError):
        return {Path.home(), Path(pwd.getpwuid(os.getuid()).pw_dir)}
    return {Path.home()}


class SshSettings:
    """`commands` are those that git may run as ssh."""

    def __init__(self, commands: Iterable[str], origin: str | None) -> None:
        self.files: set[Path] = set()
        self.named: set[Path] = set()
        self._destination = _destination(origin)
        own_settings = Path.home() / ".ssh/config"
        plain = ["ssh", *([f"ssh -F {shlex.quote(str(own_settings))}"] if own_settings.exists() else [])]
        for command in {*plain, *commands}:
            answer, remarks = self._ask(command, "-v")
            self.files |= (files := set(map(Path, _READ.findall(remarks))))
            # The answer covers one host, and a worker may not know which host is the origin's.
            texts = [answer, *map(_text_of, files)]
            for name in {name for text in texts for name in _NAMING.findall(text)}:
                self.named.update(self._expanded(command, name))
            for proxy in {proxy for text in texts for proxy in _PROXY_COMMAND.findall(text)}:
                self.named.update(path for path in files_named_in(proxy) if not is_public(path))
        # Ssh also takes the name of a key's public half.
        self.named |= {path.with_suffix("") for path in self.named if path.suffix == ".pub"}

    def _expanded(self, command: str, name: str) -> Iterator[Path]:
        yield from (home / re.sub(r"^(~|%d)/+", "", name) for home in account_homes())
        if re.search(r"[%$]|^~\w", name):
            # Ssh prints a key's name as it is written. It expands this setting, by the same rules.
            answer, _ = self._ask(command, "-o", f'UserKnownHostsFile="{name}"')
            yield from map(Path, re.findall(r"^userknownhostsfile (/.*)", answer, re.MULTILINE))

    def _ask(self, command: str, *options: str) -> tuple[str, str]:
        arguments = ["sh", "-c", f'{command} "$@"', command, "-G", *options, *self._destination]
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = subprocess.run(arguments, cwd="/", input=b"", capture_output=True, timeout=ANSWER_SECONDS)
            return os.fsdecode(done.stdout), os.fsdecode(done.stderr)
        return "", ""


def _destination(origin: str | None) -> list[str]:
    """Ssh's arguments for the origin's host."""
    # A URL with a password is not ssh's, and other accounts can read a command's arguments.
    if origin and not re.match(r"\w+://[^/]*:[^/]*@|https?://[^/]*@", origin):
        url = ask_git("ls-remote", "--get-url", "--", origin).strip()
        with contextlib.suppress(ValueError):
            if "ssh" in (parts := urlsplit(url)).scheme and parts.netloc:
                return ["--", f"ssh://{parts.netloc}"]
        if short := re.match(r"([^/]+?):(?!//)", url):
            return ["--", short[1]]
    return ["localhost"]


def _text_of(file: Path) -> str:
    with contextlib.suppress(OSError):
        return os.fsdecode(file.read_bytes())
    return ""
