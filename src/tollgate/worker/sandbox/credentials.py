"""Finds what would let a job act as the worker's account: its keys, agents, and git's credentials."""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

# The gate's settings, and the ways in which git and the forges' clients find credentials or a repository.
WITHHELD_VARIABLES = (
    *("TOLLGATE_", "GIT_", "SSH_AUTH_SOCK", "SSH_ASKPASS", "CREDENTIALS_DIRECTORY"),
    *("DBUS_SESSION_BUS_ADDRESS", "GH_TOKEN", "GH_ENTERPRISE_TOKEN", "GITHUB_TOKEN"),
    *("GITEA_TOKEN", "GITLAB_TOKEN"),
)
# Their values name files that hold or hand out a credential.
_NAMING_VARIABLES = (
    *("GIT_ASKPASS", "GIT_SSH", "GIT_SSH_COMMAND", "GIT_SSL_KEY", "SSH_ASKPASS", "SSH_AUTH_SOCK"),
    "DBUS_SESSION_BUS_ADDRESS",
)
_IN_HOME = (
    *(".ssh", ".gnupg", ".netrc", ".git-credentials", ".git-credential-cache", ".cache/git/credential"),
    *(".local/share/keyrings", ".bash_history", ".zsh_history"),
)
_IN_CONFIG_HOME = ("git", "gh", "glab-cli", "tea")
# These start programs outside the sandbox for whoever asks.
_SERVICES = (
    *("/run/docker.sock", "/run/containerd", "/run/podman", "/run/systemd/private", "/run/dbus"),
    "/run/screen",
)
_SECRET_SETTING = re.compile(
    r"^(credential\.|core\.(sshcommand|askpass)\n)|\.(extraheader|cookiefile|sslkey|sslcert)\n"
    r"|^[^\n]*(token|pass)[^.\n]*\n|https?://[^/\s]*@"
)
_FILE_NAME = re.compile(r"""(?<=["'])[~/][^"']*|(?<![^\s=!])[~/][^\s"',;]*""")
_SYSTEM_FOLDERS = ("/usr/", "/bin/", "/dev/")


class Credentials:
    """Those of this process's account. Git's settings are read once."""

    def __init__(self) -> None:
        self._home = Path.home()
        self._config_home = Path(os.environ.get("XDG_CONFIG_HOME") or self._home / ".config")
        self._git_files = {self._home / ".gitconfig"}
        self._harmless: list[tuple[str, str]] = []
        # Git replaces these at every use.
        self.stores: set[Path] = set()
        for scope, file, setting in _git_settings():
            key, has_value, value = setting.partition("\n")
            if secret := _SECRET_SETTING.search(setting):
                self._git_files.update(named := set(_files_named_in([value])))
                if key.endswith(".helper") and value.split()[:1] == ["store"]:
                    self.stores |= named or {self._home / ".git-credentials"}
            elif key.startswith("include"):
                self._git_files.update(_files_named_in([value]))
            else:
                self._harmless.append((key, value if has_value else "true"))
            if file and (secret or scope == "global"):
                self._git_files.add(Path(file))

    def reserve_names(self) -> None:
        """Only what exists can be hidden, and the gate's git would obey settings that a job put here."""
        for folder in (self._home / ".ssh", self._config_home / "git"):
            with contextlib.suppress(OSError):
                folder.mkdir(mode=0o700, parents=True)
        with contextlib.suppress(OSError):
            (self._home / ".gitconfig").touch(exist_ok=False)

    def paths(self) -> set[Path]:
        naming = [os.environ.get(name, "") for name in _NAMING_VARIABLES]
        with contextlib.suppress(OSError):
            ssh_settings = (self._home / ".ssh/config").read_text(errors="replace")
            naming += re.findall(r"(?im)^\s*identity(?:file|agent)\b(.*)", ssh_settings)
        return {
            *self._git_files,
            *_files_named_in(naming),
            *(self._home / name for name in _IN_HOME),
            *(self._config_home / name for name in _IN_CONFIG_HOME),
            *map(Path, filter(None, [os.environ.get("CREDENTIALS_DIRECTORY"), *_SERVICES])),
            *_own_session_folders(),
        }

    def harmless_git_settings(self) -> str:
        """The rest of the account's git configuration, such as its name and proxy, in git's own format."""
        lines = []
        for key, value in self._harmless:
            section, *subsection, name = key.split(".")
            heading = f"{section} {_quoted('.'.join(subsection))}" if subsection else section
            lines.append(f"[{heading}]\n\t{name} = {_quoted(value)}\n")
        return "".join(lines)


def _own_session_folders() -> Iterator[Path]:
    """Where ssh agents and tmux listen. Anyone can make such a name, as a link to what jobs need."""
    for entry in os.scandir("/tmp"):
        with contextlib.suppress(OSError):
            if entry.name.startswith(("ssh-", "tmux-")) and os.lstat(entry).st_uid == os.getuid():
                yield Path(entry)


def _git_settings() -> Iterator[tuple[str, str, str]]:
    """Each setting's scope, its file, and its key and value with a newline between them."""
    command = ["git", "config", "--list", "--null", "--show-scope", "--show-origin"]
    fields = os.fsdecode(subprocess.run(command, cwd="/", capture_output=True).stdout).split("\0")
    for scope, origin, setting in zip(fields[0::3], fields[1::3], fields[2::3], strict=False):
        yield scope, origin.partition("file:")[2], setting


def _files_named_in(texts: Iterable[str]) -> Iterator[Path]:
    for text in texts:
        for name in (text, *_FILE_NAME.findall(text)):
            name = os.path.expanduser(name)  # noqa: PTH111
            # Unlike Path's, these accept any text.
            is_file = os.path.exists(name) and not os.path.isdir(name)  # noqa: PTH110, PTH112
            if is_file and name.startswith("/") and not name.startswith(_SYSTEM_FOLDERS):
                yield Path(name)


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'
