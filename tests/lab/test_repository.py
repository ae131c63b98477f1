import pygit2
import pytest

from tollgate.audit.shell import Git
from tollgate.base.errors import TollgateError
from tollgate.lab.bench.fake_job import MarkerReader
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, OutsidePush, Workload

BAD_PUSH = OutsidePush(at=5, id="p1", edits=((3, 0, 0),))
REVERT = OutsidePush(at=6, id="p2", edits=((3, 1, 0),), reverts="p1")
WORKLOAD = Workload(
    Header(workload="few", components=60, files=2, slots=3),
    (
        Approve(at=1, id="a", edits=((55, 0, 0),)),
        Approve(at=2, id="neighbour", edits=((55, 0, 1),)),
        Approve(at=3, id="rival", edits=((1, 1, 1), (55, 0, 0))),
        Approve(at=4, id="child", edits=((2, 0, 0),), after="a"),
        BAD_PUSH,
        REVERT,
    ),
)


@pytest.fixture
def repository(tmp_path):
    return Repository(tmp_path / "authors.git", WORKLOAD)


def markers(git: Git, revision: str) -> set[str]:
    tree = pygit2.Repository(str(git.folder)).revparse_single(revision).peel(pygit2.Tree)
    return set(MarkerReader(WORKLOAD).changes_in(tree))


def test_two_builds_of_a_workload_give_the_same_commits(repository, tmp_path):
    assert Repository(tmp_path / "again.git", WORKLOAD).commits == repository.commits
    assert len(repository.git.lines("ls-tree", "-r", repository.first)) == 121


def test_edits_conflict_only_in_the_same_slot(repository):
    def merges(other: str) -> bool:
        commits = repository.commits
        return not repository.git.attempt(
            "merge-tree", "--write-tree", commits["a"], commits[other]
        ).returncode

    assert merges("neighbour")
    assert not merges("rival")


def test_the_changes_of_a_tree_are_read_from_the_tree(repository):
    reader, objects = MarkerReader(WORKLOAD), pygit2.Repository(str(repository.git.folder))
    for name, held in (("child", {"a", "child"}), ("neighbour", {"neighbour"}), ("a", {"a"})):
        assert reader.changes_in(objects[repository.commits[name]].peel(pygit2.Tree)) == held


def test_a_push_goes_past_the_gate_and_a_revert_removes_its_marker(repository, tmp_path):
    origin = tmp_path / "origin.git"
    repository.make_origin(origin)
    repository.require_fresh(str(origin))
    repository.push_past_the_gate(str(origin), BAD_PUSH)
    assert markers(Git(origin), "main") == {"p1"}
    repository.push_past_the_gate(str(origin), REVERT)
    assert markers(Git(origin), "main") == {"p2"}
    with pytest.raises(TollgateError, match="not this workload's first commit"):
        repository.require_fresh(str(origin))
