"""Which groups of failed commits one push replaces."""

from types import SimpleNamespace

from tollgate.git.origin.failed_commits import MOST_REPLACED, SMALL_GROUP, FailedCommits, Keeping


def test_a_withdrawn_commit_does_not_wait_for_emptier_groups():
    groups = {f"group-{n}": tuple(f"{n}.{each}" for each in range(2 * SMALL_GROUP)) for n in range(10)}
    failed = FailedCommits(SimpleNamespace(failed_folder=""))
    failed.apply(groups)
    (withdrawn, *_), *others = groups.values()
    expired = {commit for held in others for commit in held[:5]}
    failed.apply(edits := failed.edits(Keeping(spare={withdrawn, *expired}, unwanted={withdrawn})))
    assert withdrawn not in failed.commits
    assert len(edits.keys() & groups) == MOST_REPLACED + 1
