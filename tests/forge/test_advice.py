"""A pull request hears of its jobs that do not vote, even after it has merged."""

JOBS = """command = "true"
[[jobs]]
name = "spelling"
voting = false
command = "true"
[[jobs]]
name = "lint"
voting = false
test_pattern = "^bad: (?P<test>.+)"
command = '''{held}; echo bad: @style; exit 1'''
"""


def merges_before_its_lint_fails(team):
    team.gate.hold()
    team.start("--workers", 4, job=JOBS.format(held=team.gate.job), connected=True)
    pull = team.open("first")
    pull.say("/merge", team.reviewer)
    pull.merged()
    assert "`lint` has no result yet" in pull.is_told("`spelling` passed")
    team.gate.release()
    return pull


def test_one_comment_tells_of_them_all_and_the_status_stays_green(new_team):
    pull = merges_before_its_lint_fails(new_team)
    assert "```text\n@style\n```" in pull.is_told("`lint` **failed**")
    assert sum("Jobs that do not vote" in each for each in pull.comments()) == 1
    assert pull.shows("Merged as")["status"] == "success"
