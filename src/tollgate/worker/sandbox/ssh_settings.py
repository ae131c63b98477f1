"""Asks ssh which settings it reads, and which keys and sockets they name. `ssh -G` connects to nothing."""

import contextlib
import os
import pwd
import re
import shlex
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

from tollgate.worker.sandbox.git_settings import ask_git
from tollgate.worker.sandbox.named_files import files_named_in, is_public

ANSWER_SECONDS = 10
_READ = re.compile(r"Reading configuration data (.*?)\r?$", re.MULTILINE)
_NAMING = re.compile(
    r"""^\s*(?:identityfile|identityagent|controlpath)[\s=]+["']?(.*?)["']?(?:[ \t]+#.*)?\s*$""", re.I | re.M
)
_PROXY_COMMAND = re.compile(r"^\s*proxycommand[\s=]+(.*)", re.I | re.M)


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
