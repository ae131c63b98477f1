"""Which commit a name on the command line stands for."""

import pytest

from tests.cluster.harness import Project
from tollgate.base.errors import TollgateError
from tollgate.cli.changes import resolve


@pytest.mark.parametrize("rev", ["fix", "fix~0"])
def test_a_name_of_both_a_branch_and_a_tag_is_refused(tmp_path, monkeypatch, rev):
    project = Project(tmp_path)
    commit = project.branch("fix")
    project.git("tag", "fix", project.root)
    project.git("config", "core.warnAmbiguousRefs", "false")
    monkeypatch.chdir(project.git("rev-parse", "--show-toplevel"))

    with pytest.raises(TollgateError, match="more than one ref"):
        resolve(rev)
    assert resolve("heads/fix") == (commit, "refs/heads/fix")


def test_a_branch_may_be_named_like_a_short_id(tmp_path, monkeypatch):
    project = Project(tmp_path)
    commit = project.branch(name := project.root[:8])
    monkeypatch.chdir(project.git("rev-parse", "--show-toplevel"))
    assert resolve(name) == (commit, f"refs/heads/{name}")
