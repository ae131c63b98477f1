"""Who may enter a node's folder."""

import getpass
import stat

import pytest

from tollgate.runtime.folders import close_folder
from tollgate.runtime.private_paths import remember_private


def test_a_cell_that_shares_a_workers_folder_leaves_it_open_to_the_job_user(tmp_path):
    close_folder(tmp_path, getpass.getuser())
    close_folder(tmp_path)
    assert tmp_path.stat().st_mode & stat.S_IXGRP
    close_folder(tmp_path, is_workers=True)
    assert not tmp_path.stat().st_mode & stat.S_IXGRP


@pytest.mark.parametrize("starts", ["cell worker", "worker cell", "cell worker cell"])
def test_so_does_one_whose_folder_holds_the_workers(tmp_path, starts):
    (worker := tmp_path / "cell/machines/one").mkdir(parents=True)
    (tokens := tmp_path / "tokens").mkdir()
    tmp_path.chmod(0o700)
    for node in starts.split():
        folder, user = (worker, getpass.getuser()) if node == "worker" else (tmp_path / "cell", None)
        close_folder(folder, user)
        remember_private(tokens, folder, [folder])
    assert [stat.S_IMODE(each.stat().st_mode) for each in (tmp_path, tmp_path / "cell")] == [0o700, 0o710]
