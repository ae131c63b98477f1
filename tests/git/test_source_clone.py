"""The leader's clone of another repository outlives a git that was killed in it."""

import contextlib
import time

import pytest

from tests.git.rig import run_git
from tollgate.base.errors import Unavailable
from tollgate.packs.publish.addresses import Address
from tollgate.packs.publish.clone import Clone


@pytest.mark.parametrize("leftover", ["known", "unknown"])
async def test_a_leftover_does_not_stop_later_fetches(host, tmp_path, monkeypatch, leftover):
    git_dir, address = tmp_path / "source.git", Address(str(host.path), None, trusted=False)
    clone = Clone(git_dir, 30, None)
    await clone.require(address, host.main)
    run_git(git_dir, "update-ref", "refs/tags/gone", host.main)
    run_git(git_dir, "pack-refs", "--all")
    (git_dir / "packed-refs.new").touch()
    if leftover == "unknown":
        monkeypatch.setattr("tollgate.packs.publish.clone.lock_files", lambda _: [])
        with contextlib.suppress(Unavailable):
            await clone.tags(address, host.main, time.time())
    assert await clone.tags(address, host.main, time.time()) == b""
