"""What is kept from a job stays so however the machine has mounted it. Each test has mounts of its own."""

import socket
import tempfile

import pytest

from tests.worker import own_host
from tests.worker.test_sealed_network import needs_root, python

pytestmark = [needs_root, pytest.mark.parametrize("account", own_host.ACCOUNTS)]

DISK = """mount -t tmpfs tmpfs /mnt; mkdir "/mnt/a disk"; mount -t tmpfs tmpfs "/mnt/a disk"; cd "/mnt/a disk"
attach() { mkdir -p "$2"; mount --bind ${3:-} "$1" "$2"; }
"""
WITH_SECRETS = f"""{DISK}
mkdir -p home/.ssh/keys home/.aws gate/tokens elsewhere
for file in home/.ssh/keys/id home/.netrc gate/tokens/admin elsewhere/config; do echo made-up >$file; done
echo //a/:_authToken=made-up >home/.npmrc; echo harmless >home/notes; echo harmless >notes
attach home /mnt/home; export HOME=/mnt/home; attach gate "$OLDPWD/0"
attach home/.ssh/keys /mnt/part; attach elsewhere /mnt/home/.aws; attach . /mnt/again "-o ro"
touch /mnt/file; mount --bind home/.netrc /mnt/file
"""


@pytest.mark.parametrize("kind", [{"is_try": True}, {}, {"sealed": False}], ids=["try", "sealed", "unsealed"])
def test_a_secret_is_hidden_at_each_of_its_paths(tmp_path, account, kind):
    look = "grep -rls made-up /mnt; cat /mnt/*/notes /mnt/*/home/notes"
    output = own_host.output_on_own_host(tmp_path, look, account=account, first=WITH_SECRETS, **kind)
    assert output.split() == ["harmless"] * 5


def test_a_hidden_folder_does_not_hide_the_system_that_is_mounted_in_it(tmp_path, account):
    first = f"""{DISK}
    mkdir home; export HOME=$PWD/home; echo harmless >home/notes
    for folder in /usr "$HOME"; do attach "$folder" "home/.aws$folder"; done
    touch home/.netrc; mount --bind /dev/null home/.netrc"""
    look = "test -c /dev/null; cat ~/notes"
    assert own_host.output_on_own_host(tmp_path, look, account=account, first=first) == "harmless\n"


REACH = """
for path in "/mnt/ro/s", "/mnt/ro/inner/s", "/mnt/file", "/mnt/ro/file", "/var/lib/s":
    print(socket.socket(socket.AF_UNIX).connect_ex(path) == 0)
print(*(open(path).read() for path in ("/mnt/ro/text", "/mnt/ro/inner/text", "/var/lib/text")), end="")
"""


@pytest.mark.parametrize("is_try", [False, True])
def test_a_try_reaches_no_socket_of_another_network(tmp_path, account, is_try):
    with (
        tempfile.TemporaryDirectory() as volume,
        socket.create_server(f"{volume}/s", family=socket.AF_UNIX),
    ):
        first = f"""(cd {volume}; mkdir inner; touch file; echo text >text); {DISK}
        for folder in /mnt/ro /mnt/ro/inner /var/lib; do attach {volume} $folder "-o ro"; done
        touch /mnt/file; for file in /mnt/file /mnt/ro/file; do mount --bind {volume}/s $file; done"""
        options = {"account": account, "first": first, "is_try": is_try}
        output = own_host.output_on_own_host(tmp_path, python(REACH), **options).split()
    assert ("True" in output, output[5:]) == (not is_try, ["text"] * 3)


@pytest.mark.parametrize("folder", ["/usr/local/etc", "/usr/local/share"])
def test_a_try_does_not_get_a_token_that_is_kept_among_the_systems_files(tmp_path, account, folder):
    first = f"mount -t tmpfs tmpfs {folder}; echo made-up >{folder}/token; echo harmless >{folder}/notes"
    look = f"cat {folder}/token {folder}/notes 2>&-"
    assert (
        own_host.output_on_own_host(tmp_path, look, account=account, first=first, is_try=True) == "harmless\n"
    )
