"""A pull request from a fork has its LFS content only there. The real git-lfs pushes it and reads it back."""

import shutil

import pytest

from tests.cluster.harness import run
from tests.worker.content_server import LFS_ATTRIBUTES, pointer

pytestmark = pytest.mark.skipif(not shutil.which("git-lfs"), reason="git-lfs is not on PATH")


def open_with_lfs(team, files):
    """An earlier commit has another version of the first file."""
    project = team.project
    project.git("lfs", "install", "--local")
    project.git("config", "lfs.locksverify", "false")
    project.git("config", "lfs.allowincompletepush", "true")
    draft = project.branch("art", {".gitattributes": LFS_ATTRIBUTES, min(files): "draft"}, push=False)
    return team.open_from_fork("art", files, on=draft), draft


def test_its_lfs_files_reach_the_origin_before_it_lands(new_team, tmp_path):
    team = new_team
    team.gate.job = f"grep -q 'picture 0' 0.bin && {{ {team.gate.job}; }}"
    team.start(connected=True)
    files = {f"{number}.bin": f"picture {number}" for number in range(101)}
    # No server has what this one seems to point to.
    pull, draft = open_with_lfs(team, files | {"example.txt": pointer(b"made up")})
    pull.review()
    pull.shows("which the gate may not read: give the gate read access")
    assert pull.changes() == []
    team.share_fork()
    pull.merged()

    clone = tmp_path / "fresh"
    run(["git", "clone", "--quiet", team.project.git("remote", "get-url", "origin"), clone])
    run(["git", "lfs", "install", "--local"], clone)
    run(["git", "lfs", "pull", "--exclude", "example.txt"], clone)
    assert {name: (clone / name).read_text() for name in files} == files
    run(["git", "checkout", "--quiet", draft], clone)
    assert (clone / "0.bin").read_text() == "draft"


def test_a_dry_run_copies_nothing(github_team):
    team = github_team
    team.start(repo="dry_run = true", connected=True)
    pull, _ = open_with_lfs(team, {"0.bin": "picture"})
    team.share_fork()
    status, reply = pull.approve_by_token()
    assert status == 409 and "a dry run copies nothing" in reply["error"]
