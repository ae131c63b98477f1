from tests.git.rig import Host
from tollgate.audit.origin import Origin
from tollgate.audit.shell import Git


def test_a_merge_on_which_git_aborts_is_a_conflict_and_the_others_are_answered(tmp_path):
    host = Host(tmp_path / "origin.git")
    base = host.commit(host.first, {"a/f": "f\n" * 9, "c": "c\n" * 9})
    ours, theirs = (host.commit(base, {}, extra=moves) for moves in ("R c a/c\n", "R a/f c\nR c a\n"))
    trees = Origin(Git(host.path)).merge_each([(base, ours), (ours, theirs), (base, theirs)])
    assert trees == [host.tree(ours), None, host.tree(theirs)]


def test_series_of_merges_share_their_processes_and_a_conflict_ends_only_its_own(tmp_path, monkeypatch):
    host = Host(tmp_path / "origin.git")
    a, b, c, rival = (host.commit(host.first, {name[0]: name}) for name in ("a", "b", "c", "a too"))
    both, all_three = (host.commit(a, {name: name for name in names}) for names in ("b", "bc"))
    series = [(a, [b]), (host.first, [a, rival, b]), (host.first, [a, b, c]), (b, [c, a])]
    git, commands = Git(host.path), []
    attempt = git.attempt
    monkeypatch.setattr(
        git, "attempt", lambda *words, **how: commands.append(words) or attempt(*words, **how)
    )
    trees = Origin(git).merge_series(series * 20)
    assert trees == [host.tree(both), None, host.tree(all_three), host.tree(all_three)] * 20
    assert len(commands) <= 12
