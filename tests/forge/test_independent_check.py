import sys

from tests.cluster.harness import ROOT, run
from tests.forge.gitea_server import PASSWORD
from tests.verification.test_live import wrapper


def test_only_what_was_cleared_lands_and_all_of_that(gitea, tmp_path):
    (admin := tmp_path / "admin").write_text(f"{gitea.owner.name}:{PASSWORD}")
    options = "--gitea", gitea.url, "--admin-file", admin, "--tollgate", wrapper(tmp_path)
    done = run([sys.executable, "-m", "verification", "forge", tmp_path / "trial", *options], cwd=ROOT)
    assert done.stdout.splitlines() == ["only_cleared: ok", "all_cleared: ok", "true_endings: ok"]
