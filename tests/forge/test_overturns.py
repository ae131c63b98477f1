"""A pull request whose failure was not its own comes back by itself, unless somebody has taken it back.

The first rebuild comes a minute after a verdict at the soonest, so each story has several pull requests.
"""

import contextlib

import pytest

from tests.cluster.harness import until
from tests.cluster.holds import holding, wait_for_leave
from tests.forge.team import seconds_pass


class Outage:
    """A service is down that only a file named `*.db` needs.

    A rebuild waits for its end. One that met it would put off the overturn until the next round.
    """

    def __init__(self, folder):
        self._folder, self._down, self._ending = folder, folder / "down", contextlib.ExitStack()
        self.test = (
            f"if ls *.db; then {wait_for_leave(folder)}; "
            f"if test -e {self._down}; then echo service down; exit 1; fi; fi"
        )

    def begin(self, team):
        self._ending.enter_context(holding("rebuild", self._folder, lambda: team.api))
        self._down.touch()
        self._ending.callback(self._down.unlink)

    def end(self):
        self._ending.close()


@pytest.fixture
def outage(tmp_path):
    yield (outage := Outage(tmp_path))
    outage.end()


def start(team, outage, *options, **settings):
    team.gate.job = f"{outage.test}; {team.gate.job}"
    team.start("--workers", 12, *options, connected=True, **settings)
    outage.begin(team)
    first = team.open("first")
    first.say("/merge", team.reviewer)
    first.merged()


def fails(pull):
    """Returns the change once its verdict has had the full proof."""

    def proven():
        failed = (each for each in pull.changes() if each["state"] == "failed")
        return next((each for each in failed if not each["awaits_proof"]), None)

    return until(proven)


def now(team, change):
    return team.api.change(change["id"])


def overturned(team, change):
    return until(lambda: (found := now(team, change))["confirmation"] == "overturned" and found)


def test_a_pull_request_and_its_stack_land_with_nobody_acting_though_the_leader_dies(new_team, outage):
    team = new_team
    start(team, outage, "--coordinators", 3, "--store", "etcd")
    bottom = team.open("a.db")
    top = team.open("top", on=bottom.commit)
    by_token, broken = team.open("b.db"), team.open("broken")
    team.gate.hold()
    for pull in (bottom, top, broken):
        pull.say("/merge", team.reviewer)
        pull.queued()
    assert by_token.approve_by_token()[0] == 201
    team.gate.release()
    failed = {pull: fails(pull) for pull in (bottom, top, by_token, broken)}
    assert [each["confirmation"] for each in failed.values()] == ["confirmed", None, "confirmed", "confirmed"]
    assert all(each["may_return"] for each in failed.values())
    assert "queues it again by itself" in bottom.is_told("**Failed.**")
    team.gate.kill(team.api.status()["leader"])
    outage.end()

    for pull in (bottom, top, by_token):
        landed, old = pull.merged(), now(team, failed[pull])
        assert (old["state"], old["retried_as"], landed["retry_of"]) == ("failed", landed["id"], old["id"])
        assert f"change {landed['id']}" in pull.is_told(
            "**Queued again.**" if pull is top else "**Overturned.**"
        )
    assert now(team, failed[bottom])["confirmation"] == "overturned"
    assert now(team, failed[broken])["confirmation"] == "confirmed" and "broken" not in team.main()
    assert team.api.get("/v1/report")["total"]["overturned"] == 2
    assert team.api.ask("DELETE", f"/v1/changes/{failed[bottom]['id']}")[0] == 409
    assert "was overturned" in team.gate.cli("show", failed[bottom]["id"]).stdout
    assert "Overturned as wrong: 2 " in team.gate.cli("report").stdout
    team.gate.check_promises()


def test_nothing_returns_that_was_taken_back_and_each_author_is_told(new_team, outage):
    team = new_team
    start(team, outage)
    names = ("cancelled", "withdrawn", "closed", "moved", "dismissed", "refused")
    pulls = {name: team.open(f"{name}.db") for name in names}
    reviews = {name: pull.review() for name, pull in pulls.items()}
    failed = {name: fails(pull) for name, pull in pulls.items()}
    seconds_pass()
    cancel = pulls["cancelled"].say("/cancel")
    pulls["cancelled"].is_told("will not queue")
    pulls["cancelled"].delete(cancel)
    for _ in range(2):
        status, reply = team.api.ask("DELETE", f"/v1/changes/{failed['withdrawn']['id']}")
        assert (status, reply["state"], reply["called_off"], reply["may_return"]) == (
            200,
            "failed",
            True,
            False,
        )
    pulls["closed"].edit(state="closed")
    pulls["moved"].push({"other.db": "another version\n"})
    pulls["dismissed"].dismiss(reviews["dismissed"])
    team.require(checks=("lint",))
    team.report(pulls["refused"].commit, "lint", "failure")
    team.restart()
    outage.end()

    reasons = ("cancelled it", "withdrawn on request", "was closed", "was pushed", "was dismissed", "lint")
    for name, why in zip(names, reasons, strict=True):
        change = overturned(team, failed[name])
        assert change["retried_as"] is None and why in change["no_return"]
        assert why in pulls[name].is_told("**Overturned.**")
    assert pulls["refused"].shows("Overturned")["status"] == "pending"
    assert team.api.status()["queued"] == 0 and not any(name.endswith(".db") for name in team.main())
    team.gate.check_promises()


def test_a_withdrawal_or_a_cancel_passes_on_to_the_change_that_returned(new_team, outage):
    team = new_team
    start(team, outage)
    pulls = [team.open(f"{name}.db") for name in ("withdrawn", "cancelled", "deleted")]
    requests = [pull.say("/merge", team.reviewer) for pull in pulls]
    failed = [fails(pull) for pull in pulls]
    team.gate.cli("pause", "--reason", "so that they stay queued")
    outage.end()
    returned = [overturned(team, each)["retried_as"] for each in failed]

    assert f"Change {returned[0]} was withdrawn" in team.gate.cli("withdraw", failed[0]["id"]).stdout
    pulls[1].say("/cancel")
    pulls[2].delete(requests[2])
    team.gate.cli("resume", "--all")
    assert team.api.endings(*returned) == ["withdrawn"] * 3
    pulls[1].say("/merge", team.reviewer)
    pulls[1].merged()
    team.gate.check_promises()


def test_it_returns_though_the_jobs_are_edited(github_team, outage):
    team = github_team
    start(team, outage)
    pull = team.open("a.db")
    pull.say("/merge", team.reviewer)
    failed = fails(pull)
    config = team.gate.folder / "tollgate.toml"
    config.write_text(config.read_text().replace("service down", "no service"))
    team.restart()
    outage.end()
    assert overturned(team, failed)["retried_as"] and pull.merged()
    team.gate.check_promises()


def test_one_that_changed_while_the_gate_was_blind_stays_out_and_holds_nobody_up(new_team, outage):
    team = new_team
    start(team, outage)
    touched, bottom = team.open("touched.db"), team.open("bottom.db")
    top = team.open("top", on=bottom.commit)
    team.gate.hold()
    for pull in (touched, bottom, top):
        pull.say("/merge", team.reviewer)
        pull.queued()
    team.gate.release()
    failed = fails(touched)
    # The gate's comment on the top names the bottom, which moves that one's date on Gitea.
    for pull in (touched, bottom, top):
        pull.is_told("**Failed.**")
    seconds_pass()
    team.gate.kill("coordinator-1")
    touched.delete(touched.say("/cancel"))
    team.gate.cli("up")
    outage.end()

    assert overturned(team, failed)["retried_as"] is None
    # A webhook that is tried again may still tell of it.
    said = touched.is_told("**Overturned.**")
    assert "could not see it" in said or "cancelled it" in said
    top.merged()
    team.gate.check_promises()


def test_one_that_has_landed_by_a_retry_is_not_told_how_to_ask_again(github_team, outage):
    team = github_team
    start(team, outage)
    pull = team.open("a.db")
    pull.say("/merge", team.reviewer)
    failed = fails(pull)
    outage.end()
    seconds_pass()
    pull.say("/merge", team.reviewer)
    pull.merged()
    assert overturned(team, failed)["retried_as"] is None
    assert "/merge" not in pull.is_told("**Overturned.**")


def test_a_commit_that_has_used_its_return_is_promised_no_other(github_team, outage):
    team = github_team
    start(team, outage)
    pull = team.open("a.db")
    pull.say("/merge", team.reviewer)
    failed = fails(pull)
    team.gate.cli("pause", "--reason", "so that it stays queued")
    outage.end()
    returned = overturned(team, failed)["retried_as"]
    outage.begin(team)
    team.gate.cli("resume", "--all")
    assert team.api.endings(returned) == ["failed"]
    seconds_pass()
    pull.say("/merge", team.reviewer)
    third = until(lambda: next((each for each in pull.changes() if each["id"] > returned), None))
    assert team.api.endings(third["id"]) == ["failed"] and not now(team, third)["may_return"]
