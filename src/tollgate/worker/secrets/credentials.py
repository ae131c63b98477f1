"""Finds what would let a job act as the worker's account: its keys, agents, and logins for git and clouds."""

import contextlib
import os
import shlex
from collections.abc import Iterator
from pathlib import Path

from tollgate.runtime.tokens import SESSIONS_FOLDER
from tollgate.worker.reaper.services import socket_files
from tollgate.worker.secrets.files import files_named_in, is_within, secret_variables_in
from tollgate.worker.secrets.git_and_ssh import GitSettings, SshSettings, account_homes
from tollgate.worker.secrets.registry_logins import login_files

# The gate's settings, and the ways in which git and the forges' clients find credentials or a repository.
WITHHELD_VARIABLES = (
    *("TOLLGATE_", "GIT_", "SSH_AUTH_SOCK", "SSH_ASKPASS", "CREDENTIALS_DIRECTORY"),
    *("DBUS_SESSION_BUS_ADDRESS", "GH_TOKEN", "GH_ENTERPRISE_TOKEN", "GITHUB_TOKEN"),
    *("GITEA_TOKEN", "GITLAB_TOKEN", "SSHPASS"),
)
# These of git's say who commits and whom to trust, and hold no secret.
HARMLESS_VARIABLES = ("GIT_AUTHOR_", "GIT_COMMITTER_", "GIT_SSL_CA", "GIT_SSL_NO_VERIFY", "GIT_EXEC_PATH")
# Their values name files that hold or hand out a credential.
_NAMING_VARIABLES = (
    *("GIT_ASKPASS", "GIT_SSH", "GIT_SSH_COMMAND", "GIT_SSL_KEY", "SSH_ASKPASS", "SSH_AUTH_SOCK"),
    *("GIT_SSL_CERT", "DBUS_SESSION_BUS_ADDRESS", "NETRC"),
)
_IN_HOME = (
    *(".screen", ".ansible/cp", ".1password"),
    *(".ssh", ".gnupg", ".netrc", ".git-credentials", ".git-credential-cache", ".cache/git/credential"),
    *(
        ".local/share/keyrings",
        ".bash_history",
        ".zsh_history",
        ".histfile",
        ".local/share/fish/fish_history",
    ),
)
# The logins of clouds, clusters and their registries.
_CLOUDS_IN_HOME = (
    *(".aws", ".azure", ".config/gcloud", ".gsutil", ".boto", ".s3cfg", ".oci", ".aliyun", ".bluemix"),
    *(".kube", ".minikube/profiles", ".talos", ".vault-token"),
    *(".terraform.d/credentials.tfrc.json", ".pulumi/credentials.json"),
)
_CLOUDS_IN_CONFIG_HOME = (
    *("gcloud", "doctl", "hcloud", "openstack", "rclone", "argocd", "helm/registry", "containers/auth.json"),
)
_CLUSTERS = (
    *("/etc/kubernetes", "/etc/rancher/k3s/k3s.yaml", "/etc/rancher/rke2/rke2.yaml"),
    *("/run/secrets/kubernetes.io", "/run/secrets/eks.amazonaws.com", "/run/secrets/azure"),
)
# These say where some of those are instead.
_PLACING_VARIABLES = (
    *("GH_CONFIG_DIR", "GLAB_CONFIG_DIR", "GNUPGHOME", "HISTFILE", "AWS_SHARED_CREDENTIALS_FILE"),
    *("AWS_CONFIG_FILE", "AZURE_CONFIG_DIR", "CLOUDSDK_CONFIG", "KUBECONFIG", "REGISTRY_AUTH_FILE"),
    *("HELM_REGISTRY_CONFIG", "BOTO_CONFIG", "OCI_CLI_CONFIG_FILE", "TALOSCONFIG", "RCLONE_CONFIG"),
    *("OS_CLIENT_CONFIG_FILE", "HCLOUD_CONFIG", "PGPASSFILE", "MYSQL_TEST_LOGIN_FILE"),
)
_IN_CONFIG_HOME = ("git", "gh", "glab-cli", "tea", SESSIONS_FOLDER)
_LINKED = ("git/credentials", "gh/hosts.yml", "glab-cli/config.yml", "tea/config.yml")
_LINKED_IN_HOME = (".aws/credentials", ".kube/config", ".config/gcloud/application_default_credentials.json")
# These start programs outside the sandbox for whoever asks.
_SERVICES = (
    *("/run/docker.sock", "/run/containerd", "/run/podman", "/run/systemd/private", "/run/dbus"),
    "/run/screen",
)


class Credentials:
    """The credentials of this process's account.

    `origin` is the gate's repository, if the worker knows it.
    """

    def __init__(self, origin: str | None) -> None:
        self._home = Path.home()
        self._config_home = Path(os.environ.get("XDG_CONFIG_HOME") or self._home / ".config")
        self._origin = origin
        self.git_file = self._home / ".gitconfig"
        self._read_settings()

    def refresh(self) -> None:
        # Someone may have cleared them.
        self._reserve_names()
        if self._stamps() != self._stamps_when_read:
            self._read_settings()

    def _reserve_names(self) -> None:
        """Only what exists can be hidden. The gate's git reads these, and a job might write them for good."""
        cache_home = Path(os.environ.get("XDG_CACHE_HOME") or self._home / ".cache")
        self._socket_folder = cache_home / "git/credential"
        settings = (self._config_home / name for name in ("git", SESSIONS_FOLDER))
        for folder in (self._home / ".ssh", *settings, self._socket_folder):
            with contextlib.suppress(OSError):
                folder.mkdir(mode=0o700, parents=True)
        outside_home = (file for file in self.git.files if not file.is_relative_to(self._home.resolve()))
        for file in (self.git_file, *outside_home):
            with contextlib.suppress(OSError):
                file.parent.mkdir(parents=True, exist_ok=True)
                file.touch(exist_ok=False)

    def public_ssh_files(self) -> set[Path]:
        """The system's own settings, which jobs need."""
        return {file for file in self._ssh.files if file.is_relative_to("/etc")}

    def paths(self) -> set[Path]:
        named = self._named | self.git.files | self.git.named | self._ssh.named
        named |= self._ssh.files - self.public_ssh_files()
        places = (place for name in _PLACING_VARIABLES for place in _places_in(name))
        placed = (Path(place) for place in places if place.startswith("/"))
        keys = (path for name in (".ssh", ".gnupg") for path in _linked_from(self._home / name))
        linked = [self._config_home / name for name in _LINKED] + [
            self._home / name for name in _LINKED_IN_HOME
        ]
        paths = {
            *(
                path
                for path in (*placed, *keys)
                if not self._home.resolve().is_relative_to(os.path.realpath(path))
            ),
            # Unlike Path's, this accepts any name.
            *(path for path in named if not os.path.isdir(path)),  # noqa: PTH112
            *(home / name for home in account_homes() for name in (*_IN_HOME, *_CLOUDS_IN_HOME)),
            *(self._config_home / name for name in (*_IN_CONFIG_HOME, *_CLOUDS_IN_CONFIG_HOME)),
            # Hiding a folder does not hide where its links lead, such as into a repository of settings.
            *(link.resolve() for link in linked if os.path.islink(link)),  # noqa: PTH114
            *map(Path, filter(None, [os.environ.get("CREDENTIALS_DIRECTORY"), *_SERVICES, *_CLUSTERS])),
            *_own_session_folders(),
            *login_files(),
            self._socket_folder,
        }
        # Such a file is often switched off by a link.
        return {path for path in paths if os.path.realpath(path) != os.devnull}

    def paths_kept_from(self, home: Path) -> set[Path]:
        """The paths to hide from jobs that run as the account with that `home`.

        It keeps its own files and services, and shared settings.
        """
        settings = self.git.files | self._ssh.files
        shared = {file for file in settings if not is_within(file, account_homes())}
        paths = self.paths() - shared - set(map(Path, _SERVICES))
        kept = {path for path in paths if home == Path("/") or not is_within(path, [home])}
        # In that account's cache, a job could replace this for good, and listen for the worker's passwords.
        return kept | {self._socket_folder}

    def _read_settings(self) -> None:
        self.git = GitSettings()
        self._reserve_names()
        variables = [os.environ.get("GIT_SSH_COMMAND"), shlex.join(filter(None, [os.environ.get("GIT_SSH")]))]
        self._ssh = SshSettings([*self.git.ssh_commands, *filter(None, variables)], self._origin)
        values = [os.environ.get(name, "") for name in _NAMING_VARIABLES]
        self._named = {path for value in values for path in files_named_in(value)}
        self.variables = self.git.variables.union(*map(secret_variables_in, values))
        self._stamps_when_read = self._stamps()

    def _stamps(self) -> dict[Path, int]:
        usual = [self.git_file, self._config_home / "git/config", self._home / ".ssh/config"]
        stamps = {}
        for file in (*usual, *self.git.files, *self._ssh.files):
            with contextlib.suppress(OSError):
                stamps[file] = file.stat().st_mtime_ns if file.is_file() else 0
        return stamps


def _places_in(variable: str) -> list[str]:
    value = os.getenv(variable, "")
    return value.split(os.pathsep) if variable == "KUBECONFIG" else [value]


def _linked_from(folder: Path) -> Iterator[Path]:
    for parent, folders, files in os.walk(folder):
        links = filter(os.path.islink, (Path(parent, name) for name in (*folders, *files)))
        targets = map(Path, map(os.path.realpath, links))
        # Jobs need the system's own files.
        yield from (target for target in targets if not str(target).startswith(("/etc/", "/usr/", "/dev/")))


def _own_session_folders() -> Iterator[Path]:
    """Where ssh agents and tmux listen. Anyone can make such a name, as a link to what jobs need.

    An agent that has gone leaves its socket, and the next job may need that name.
    """
    sockets = (path for path in socket_files() if str(path).startswith("/tmp/ssh-"))
    for path in {Path(f"/tmp/tmux-{os.getuid()}"), *(Path(*each.parts[:3]) for each in sockets)}:
        with contextlib.suppress(OSError):
            if path.lstat().st_uid == os.getuid():
                yield path
