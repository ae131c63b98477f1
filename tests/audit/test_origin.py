from tests.git.rig import Host
from tollgate.audit.origin import Origin
from tollgate.audit.shell import Git


def test_a_merge_on_which_git_aborts_is_a_conflict_and_the_others_are_answered(tmp_path):
    host = Host(tmp_path / "origin.git")
    base = host.commit(host.first, {"a/f": "f\n" * 9, "c": "c\n" * 9})
    ours, theirs = (host.commit(base, {}, extra=moves) for moves in ("R c a/c\n", "R a/f c\nR c a\n"))
    trees = Origin(Git(host.path)).merge_each([(base, ours), (ours, theirs), (base, theirs)])
    assert trees == [host.tree(ours), None, host.tree(theirs)]
