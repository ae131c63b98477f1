"""What release 0.1.0 archived can be searched."""

from tests.upgrade.old_data import OldData


def test_the_archive_of_format_1_answers_the_new_commands(tmp_path, request):
    old = OldData(tmp_path, 1, "sqlite")
    gate, ids = old.gate, old.ids
    request.addfinalizer(gate.down)
    old.install()
    gate.cli("up")
    events = gate.api.get("/v1/events?limit=10000")["events"]
    archived = {id for event in events if event["type"] == "archived" for id in event["changes"]}
    assert {ids["merged"], ids["broken"], ids["withdrawn"]} <= archived

    for change in old.answers["changes"]:
        if change["id"] in archived:
            for words in (change["title"].split(), [change["commit"][:7]], [change["id"]]):
                found = gate.json("search", *words, "--author", change["author"])["changes"]
                assert change["id"] in [each["id"] for each in found]
    assert gate.json("flakes") == []
    # The fixture's origin has lost the branch, as one does after a clean-up.
    assert "is not on the origin: push it first" in gate.refusal("retry", ids["withdrawn"])
