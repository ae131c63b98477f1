"""However git's or ssh's settings name a credential, a job can't read it. All of them are made up."""

import os
import pwd
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.worker.jobs import run, shell_runner
from tests.worker.test_sandbox import SECRET, home, output_of, write  # noqa: F401
from tollgate.base.config_file import parse_config
from tollgate.base.errors import TollgateError
from tollgate.local.preflight import check_isolation
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.secrets.credentials import Credentials

needs_ssh = pytest.mark.skipif(not shutil.which("ssh"), reason="needs ssh")
STORE = "[credential]\nhelper = store --file $HOME/keys/login\n"
OWN_SSH = "[core]\nsshCommand = ssh -F $HOME/ssh-settings\n"
GIT = {
    "a variable": {".gitconfig": STORE},
    "braces": {".gitconfig": "[credential]\nhelper = store --file=${HOME}/keys/login\n"},
    "quotes": {".gitconfig": '[core]\nsshCommand = ssh -i \\"$HOME\\"/keys/login\n'},
    "a function": {".gitconfig": '[credential]\nhelper = "!f() { echo password=$(cat ~/keys/login); }; f"\n'},
    "a script": {".gitconfig": "[core]\naskPass = ~/ask\n", "ask": "#!/bin/sh\ncat $HOME/keys/login\n"},
    "a default": {".gitconfig": '[credential]\nhelper = "!cat ${UNSET_FOLDER:-${HOME}/keys}/login"\n'},
    "a joined option": {".gitconfig": "[core]\nsshCommand = sshpass -f$HOME/keys/login ssh\n"},
    "a helper's short name": {
        ".gitconfig": "[credential]\nhelper = corp --quiet\n",
        "bin/git-credential-corp": "#!/bin/sh\ncat ~/keys/login\n",
    },
    "a command": {".gitconfig": "[core]\naskPass = ask\n", "bin/ask": "#!/bin/sh\ncat ~/keys/login\n"},
    "a script's script": {
        ".gitconfig": "[credential]\nhelper = !~/bin/outer\n",
        "bin/outer": "#!/bin/sh\nexec ~/bin/inner ~/bin/outer\n",
        "bin/inner": "#!/bin/sh\ncat ~/keys/login\n",
    },
    "an interpreter": {".gitconfig": "[credential]\nhelper = !sh ~/ask.sh\n", "ask.sh": "cat ~/keys/login\n"},
    "a change of folder": {".gitconfig": '[credential]\nhelper = "!cd ~/keys && cat login"\n'},
    "a change to the home": {
        ".gitconfig": "[core]\naskPass = ~/ask\n",
        "ask": "#!/bin/sh\ncd\ncat keys/login\n",
    },
    "a proxy's key": {".gitconfig": "[http]\nproxySSLKey = ~/keys/login\n"},
    "an include": {".gitconfig": "[include]\npath = a/b\n", "a/b": "[include]\npath = c\n", "a/c": STORE},
    "a condition": {".gitconfig": '[includeIf "gitdir:/srv/"]\npath = ~/a/b\n', "a/b": STORE},
    "a file that holds it": {
        ".gitconfig": '[includeIf "hasconfig:remote.*.url:**"]\npath = keys/login\n',
        "keys/login": f"[http]\nextraHeader = Bearer {SECRET}\n",
    },
}
SSH = {
    "the home token": {".ssh/config": "IdentityFile %d/keys/login\n"},
    "a variable in braces": {".ssh/config": "Host forge\n  IdentityFile=${HOME}/keys/login\n"},
    "a comment": {".ssh/config": "Host forge\nIdentityFile '~/keys/login' # For the gate.\n"},
    "a jump host": {".ssh/config": "Host forge\nProxyCommand ssh -i ~/keys/login -W %h:%p jump\n"},
    "a public half": {".ssh/config": 'IdentityFile "~/keys/login.pub"\n'},
    "an include of ssh's": {".ssh/config": "Include HOME/more/*\n", "more/a": "IdentityFile ~/keys/login\n"},
    "other settings": {".gitconfig": OWN_SSH, "ssh-settings": "Host forge\nIdentityFile HOME/keys/login\n"},
    "the origin's host": {
        ".gitconfig": OWN_SSH,
        "ssh-settings": "Match host forge\nHostName keys\nIdentityFile HOME/%h/%r\n",
        "../tollgate.toml": '[repo]\nurl = "login@forge:repo"\n[[jobs]]\ncommand = "x"\n',
    },
    "an option": {".gitconfig": "[core]\nsshCommand = ssh -oIdentityFile=%d/keys/login\n"},
}


@pytest.mark.parametrize(
    "files",
    [*GIT.values(), *(pytest.param(each, marks=needs_ssh) for each in SSH.values())],
    ids=[*GIT, *SSH],
)
async def test_a_credential_that_the_settings_lead_to_is_hidden(tmp_path, home, monkeypatch, files):  # noqa: F811
    monkeypatch.setenv("PATH", f"{home}/bin:{os.environ['PATH']}")
    write(home / "keys/login")
    write(home / "keys/unnamed", "shown")
    for name, text in files.items():
        write(home / name, text.replace(" HOME/", f" {home}/")).chmod(0o700 if "bin/" in name else 0o600)
    assert await output_of(tmp_path, "cat ~/keys/login 2>&-; cat ~/keys/unnamed") == "shown"


@pytest.mark.parametrize(
    ("helper", "variable"),
    [
        ("!echo password=${FOR_PUSHES} $LANG", "FOR_PUSHES"),
        ("!~/ask.py $LANG", "BOT_TOKEN"),
        ("", "SSHPASS"),
        ("!echo $WORD $LANG | unlock", "WORD"),
    ],
)
async def test_a_variable_that_git_signs_in_with_is_withheld(tmp_path, home, monkeypatch, helper, variable):  # noqa: F811
    for name, value in {variable: SECRET, "LANG": "C", "OWN_TOKEN": "own"}.items():
        monkeypatch.setenv(name, value)
    write(home / ".gitconfig", f"[credential]\nhelper = {helper}\n")
    write(home / "ask.py", "print(os.environ['BOT_TOKEN'])")
    assert await output_of(tmp_path, f"echo ${variable} $LANG $OWN_TOKEN") == "C own\n"


@pytest.mark.parametrize("way", ["a link", "NETRC"])
async def test_a_usual_file_of_logins_is_hidden_in_another_place(tmp_path, home, monkeypatch, way):  # noqa: F811
    login = write(home / "keys/login")
    if way == "NETRC":
        monkeypatch.setenv("NETRC", str(login))
    else:
        write(home / ".config/git/config", "").with_name("credentials").symlink_to(login)
    assert await output_of(tmp_path, "cat ~/keys/login 2>&- || echo absent") == "absent\n"


CLOUD_LOGINS = [
    ".aws/credentials",
    ".config/gcloud/credentials.db",
    ".azure/accessTokens.json",
    ".kube/config",
]


async def test_cloud_logins_are_hidden_unless_the_operator_shows_them(tmp_path, home):  # noqa: F811
    for name in CLOUD_LOGINS:
        write(home / name, name)
    command = f"cd; cat {' '.join(CLOUD_LOGINS)} 2>&-; true"
    assert await output_of(tmp_path, command) == ""
    shown = Isolation(show=(home / ".aws", home / ".kube/config"))
    assert await output_of(tmp_path, command, isolation=shown) == ".aws/credentials.kube/config"


async def test_so_are_those_that_a_link_or_a_variable_moves(tmp_path, home, monkeypatch):  # noqa: F811
    write(home / ".aws/config", "").with_name("credentials").symlink_to(write(home / "keys/aws"))
    monkeypatch.setenv("KUBECONFIG", f"{write(home / 'keys/one')}:{write(home / 'keys/two')}")
    assert await output_of(tmp_path, "ls ~/keys") == ""


async def test_a_key_that_is_named_after_the_worker_started_is_hidden(tmp_path, home):  # noqa: F811
    runner, output = shell_runner(tmp_path, "cat ~/keys/login; true"), bytearray()
    write(home / "keys/login")
    os.utime(write(home / ".gitconfig", STORE), (1, 1))
    await run(runner, output.extend)
    assert SECRET.encode() not in output


@pytest.mark.parametrize("scheme", ["", "socks5://"])
async def test_a_proxy_with_a_login_is_left_out_of_the_jobs_settings(tmp_path, home, scheme):  # noqa: F811
    write(home / ".gitconfig", f"[http]\nproxy = {scheme}gate:{SECRET}@proxy:3128\n[user]\nname = Gate\n")
    assert await output_of(tmp_path, "git config --global --list") == "user.name=Gate\n"


async def test_nor_one_that_a_variable_or_a_link_puts_elsewhere(tmp_path, home, monkeypatch):  # noqa: F811
    for name in ("GH_CONFIG_DIR", "GLAB_CONFIG_DIR", "GNUPGHOME"):
        monkeypatch.setenv(name, str(write(home / name / "login", SECRET).parent))
    monkeypatch.setenv("HISTFILE", str(write(home / "typed", SECRET)))
    write(home / ".local/share/fish/fish_history", SECRET)
    write(home / ".ssh/config", "").with_name("deploy").symlink_to(write(home / "dotfiles/deploy", SECRET))
    write(home / ".gnupg/gpg.conf", "").with_name("keys").symlink_to(write(home / "gpg/key", SECRET).parent)
    (home / ".ssh/everything").symlink_to(home)
    write(home / "plain", "hush")
    assert await output_of(tmp_path, "grep -rls hush ~; true") == f"{home}/plain\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
async def test_a_job_of_another_account_gets_its_own_credentials_and_not_the_workers(monkeypatch):
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        folder = Path(name)
        helper = f"!cat {folder}/login {folder}/theirs/.netrc; echo $FORGE_PASSWORD"
        settings = f'[credential]\nhelper = "{helper}"\n[include]\npath = {folder}/common\n'
        write(folder / "ours/.gitconfig", settings)
        for file in ("ours/.ssh/id", "ours/.netrc", "login"):
            write(folder / file)
        write(folder / "theirs/.netrc", "its own\n")
        write(folder / "common", "[user]\nname = shared\n")
        for path in (folder, *folder.rglob("*")):
            path.chmod(0o755 if path.is_dir() else 0o644)
        account = pwd.struct_passwd((*pwd.getpwnam("nobody")[:5], f"{folder}/theirs", "/bin/sh"))
        monkeypatch.setattr(pwd, "getpwnam", lambda _: account)
        monkeypatch.setenv("HOME", f"{folder}/ours")
        monkeypatch.setenv("FORGE_PASSWORD", SECRET)
        command = "cd $OUTSIDE; cat ours/.ssh/id ours/.netrc ours/.gitconfig login ~/.netrc common 2>&-"
        output = await output_of(
            folder, f"{command}; echo $FORGE_PASSWORD", isolation=Isolation(user="nobody", show=(folder,))
        )
    assert output == "its own\n[user]\nname = shared\n\n"


@pytest.fixture
def shared_home(monkeypatch):
    """The home of the jobs' account, which is the worker's HOME too."""
    if os.geteuid() != 0:
        pytest.skip("only root can run a job as another account")
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        (folder := Path(name)).chmod(0o755)
        (theirs := folder / "theirs").mkdir()
        account = pwd.struct_passwd((*pwd.getpwnam("nobody")[:5], str(theirs), "/bin/sh"))
        os.chown(theirs, account.pw_uid, account.pw_gid)
        monkeypatch.setattr(pwd, "getpwnam", lambda _: account)
        monkeypatch.setenv("HOME", str(theirs))
        for kind in ("CACHE", "CONFIG", "STATE"):
            monkeypatch.delenv(f"XDG_{kind}_HOME", raising=False)
        yield theirs


@pytest.mark.parametrize("enabled", [False, True])
@pytest.mark.parametrize("name", ["HOME", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_STATE_HOME"])
def test_a_gate_refuses_to_start_in_the_home_of_the_jobs_account(shared_home, monkeypatch, name, enabled):
    monkeypatch.setenv("HOME", str(shared_home.parent / "ours"))
    monkeypatch.setenv(name, str(shared_home))
    text = 'repo.url = "x"\njobs = [{command = "x"}]\nsecurity.job_user = "nobody"\n'
    with pytest.raises(TollgateError, match=f"{name} is .* belongs to nobody.*root's own HOME"):
        check_isolation(parse_config(text, "test"))
    with pytest.raises(TollgateError, match="root's own HOME"):
        Sandbox(Isolation(enabled=enabled, user="nobody"), shared_home.parent, shared_home.parent / "tokens")
    assert not list(shared_home.iterdir())


def test_the_folder_of_the_workers_cached_passwords_is_reserved_again_once_it_is_cleared(shared_home):
    credentials = Credentials(None)
    shutil.rmtree(shared_home / ".cache")
    credentials.refresh()
    assert (shared_home / ".cache/git/credential").is_dir()


async def test_a_job_cannot_replace_that_folder_in_a_shared_home_that_is_not_refused(shared_home):
    os.chown(shared_home, 0, 0)
    (cache := shared_home / ".cache").mkdir()
    shutil.chown(cache, "nobody")
    command = "mv ~/.cache/git ~/.cache/moved; mkdir -p ~/.cache/git/credential; touch ~/.cache/new"
    await output_of(
        shared_home.parent, command, isolation=Isolation(user="nobody", show=(cache,)), sealed=False
    )
    assert (cache / "new").exists()
    assert (cache / "git/credential").stat().st_uid == 0
