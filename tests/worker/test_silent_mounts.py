"""A mount whose server never answers. Each test has it in namespaces of its own."""

import sys

import pytest

from tests.worker import own_host
from tests.worker.test_sealed_network import needs_root

pytestmark = [needs_root, pytest.mark.parametrize("account", own_host.ACCOUNTS)]

# The shell keeps the server's end open, and never reads it.
HOME = """mount -t tmpfs tmpfs /mnt; mkdir /mnt/home; export HOME=/mnt/home; echo harmless >/mnt/notes
exec 7<>/dev/fuse
kill_mount() {
    mkdir -p "$1"; "$0" -c 'import ctypes, sys
options = b"fd=7,rootmode=40000,user_id=0,group_id=0,allow_other"
assert not ctypes.CDLL(None).mount(b"archive", sys.argv[1].encode(), b"fuse", 0, options)' "$1"
}
"""
KINDS = {"try": {"is_try": True}, "sealed": {}, "unsealed": {"sealed": False}}
EVERYWHERE = f"""{HOME}
mount -t tmpfs tmpfs /run; kill_mount /mnt/archive
for place in /mnt/home/remote /mnt/home/.gvfs /run/share; do
    mkdir $place; {sys.executable} -c 'import ctypes, sys
assert not ctypes.CDLL(None).mount(b"/mnt/archive", sys.argv[1].encode(), b"", 4096, None)' $place
done
ln -s ../archive/old /mnt/home/.old; ln -s /mnt/archive /mnt/home/link
"""


@pytest.mark.parametrize("kind", KINDS)
def test_a_job_that_does_not_use_it_runs_and_is_told_of_it(tmp_path, account, kind):
    options = {"account": account, "first": EVERYWHERE, **KINDS[kind]}
    output = own_host.output_on_own_host(tmp_path, "cat /mnt/notes", **options).splitlines()
    assert "[tollgate: the mount at /mnt/archive does not answer]" in output
    assert output[-1] == "harmless"


@pytest.mark.parametrize(("kind", "seen"), [("sealed", "fuse ro"), ("try", "tmpfs ro")])
def test_a_job_finds_it_read_only_and_a_try_finds_it_empty(tmp_path, account, kind, seen):
    look = """awk '$2 ~ "archive$" { print $3, substr($4, 1, 2) }' /proc/self/mounts"""
    options = {"account": account, "first": f"{HOME}kill_mount /mnt/archive", **KINDS[kind]}
    assert own_host.output_on_own_host(tmp_path, look, **options).splitlines()[-1] == seen
