"""A pull request lands past a quarantined test, and one that edits that test is told why it did not."""


def test_only_the_pull_request_that_edits_the_test_fails_and_it_is_told_why(new_team):
    team = new_team
    team.gate.job = 'test ! -e flaky || grep -x TestNet "$TOLLGATE_QUARANTINE"'
    team.start(connected=True)
    team.gate.cli("quarantine", "add", "TestNet", "--reason", "Times out")
    flaky, edit = team.open("flaky"), team.open("edit", {"net_test.go": "func TestNet("})
    flaky.review()
    flaky.merged()
    edit.review()
    edit.is_told("TestNet is quarantined, but this change edits its file")
    team.gate.check_promises()
