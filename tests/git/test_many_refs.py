"""The check of a host names the refs that slow every push, and the setting that hides them."""

from tollgate.git.origin import host_check


async def test_the_advice_names_each_crowded_folder_until_pushes_no_longer_list_it(host, leader, monkeypatch):
    monkeypatch.setattr(host_check, "MANY_REFS", 3)
    for number in range(3):
        assert await leader.host_check.advice_on_refs() == []
        host.git("update-ref", f"refs/changes/{number}/head", host.first)
    (advice,) = await leader.host_check.advice_on_refs()
    assert "3 refs in refs/changes" in advice and "`git config --add receive.hideRefs refs/changes`" in advice
    host.git("config", "--add", "receive.hideRefs", "refs/changes")
    assert await leader.host_check.advice_on_refs() == []
    host.change("a")
    refs = host.git("for-each-ref")
    (advice,) = await leader.host_check.advice_on_refs()
    assert "3 refs in refs/heads" in advice and "hideRefs" not in advice
    assert host.git("for-each-ref") == refs


async def test_it_never_advises_hiding_the_refs_that_gitea_pushes_to(host, leader, monkeypatch):
    monkeypatch.setattr(host_check, "MANY_REFS", 3)
    for number in range(3):
        host.git("update-ref", f"refs/pull/{number}/head", host.first)
    (advice,) = await leader.host_check.advice_on_refs()
    assert "3 refs in refs/pull" in advice and "hideRefs" not in advice and "Gitea" in advice
