"""Who may enter a node's folder."""

import getpass
import stat

import pytest

from tollgate.runtime.folders import close_folder


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell does not know of a worker's job_user")
def test_a_cell_that_shares_a_workers_folder_leaves_it_open_to_the_job_user(tmp_path):
    close_folder(tmp_path, getpass.getuser())
    close_folder(tmp_path)
    assert tmp_path.stat().st_mode & stat.S_IXGRP
