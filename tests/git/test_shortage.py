"""A check that runs short of memory or files says nothing of the mirror."""

import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from tollgate.git.command import GitFailed


@pytest.mark.parametrize("end", ["kill -KILL $$", "echo 'fatal: Out of memory, malloc failed' >&2; exit 128"])
async def test_a_check_that_git_does_not_finish_keeps_the_mirror(host, leader, tmp_path, monkeypatch, end):
    await leader.origin.read_main()
    (programs := tmp_path / "programs").mkdir()
    (programs / "git").write_text(f"#!/bin/sh\n{end}\n")
    (programs / "git").chmod(0o755)
    with monkeypatch.context() as starved, pytest.raises(GitFailed):
        starved.setenv("PATH", str(programs))
        await leader.mirror.maintenance.repair()
    assert leader.mirror.has(host.first)


async def test_a_check_with_no_file_descriptors_keeps_the_mirror(host, leader):
    await leader.origin.read_main()
    error = OSError(errno.EMFILE, os.strerror(errno.EMFILE))
    with mock.patch.object(Path, "open", side_effect=error), pytest.raises(GitFailed):
        await leader.mirror.maintenance.repair()
    assert leader.mirror.has(host.first)
