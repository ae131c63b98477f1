"""Pull requests edit the jobs of a real gate."""

import tomlkit

from tests.cluster.harness import until

FILE = ".tollgate.toml"


def jobs(**commands):
    return "".join(f"[[jobs]]\nname = '{name}'\ncommand = '''{each}'''\n" for name, each in commands.items())


def start(team, *options, **commands):
    """The first pull request lands the file, and the gate then goes over to it."""
    team.start(*options, connected=True)
    first = team.open("jobs", {FILE: jobs(**commands)})
    first.say("/merge")
    team.project.root = first.merged()["commit"]
    settings = team.gate.folder / "tollgate.toml"
    config = tomlkit.parse(settings.read_text())
    del config["jobs"]
    config["repo"]["jobs_file"] = FILE
    settings.write_text(config.as_string())
    team.gate.cli("up")


def jobs_of(team, change):
    return [shard["job"] for shard in team.api.get(f"/v1/builds/{change['build']}")["shards"]]


def weakens_its_own_test(team):
    start(team, "--workers", 2, strict="! test -e broken")
    pull = team.open("weak", {FILE: jobs(weak="true"), "broken": "\n"})
    pull.say("/merge")
    pull.shows("Failed")
    return pull


def test_a_pull_request_is_told_why_its_edit_failed_and_of_a_waiver(new_team):
    team = new_team
    weak = weakens_its_own_test(team)
    assert "must also pass" in weak.is_told("**Failed.**")
    greedy = team.open("greedy", {FILE: jobs(strict="true") + "labels = ['prod']\n"})
    greedy.say("/merge")
    assert "jobs[0].labels: job strict asks for prod" in greedy.is_told("**Failed.**")
    team.gate.cli("waive", weak.changes()[0]["id"], "--reason", "It is meant to go")
    weak.say("/merge")
    assert jobs_of(team, weak.merged()) == ["weak"]
    assert "It is meant to go" in weak.is_told("**Merged.**")
    team.gate.check_promises()


def test_an_edit_lands_among_other_changes_while_the_leader_is_killed(gitea_team):
    team, gate = gitea_team, gitea_team.gate
    start(team, "--workers", 12, "--coordinators", 3, "--store", "etcd", test=gate.job)
    pulls = [team.open(f"work-{number}") for number in range(6)]
    pulls.insert(3, team.open("edit", {FILE: jobs(new=gate.job, lint="true")}))
    gate.hold()
    for pull in pulls:
        pull.say("/merge")
        pull.queued()
    until(lambda: pulls[4].queued()["id"] in gate.chain_builds(1))
    gate.kill(team.api.status()["leader"])
    gate.release()
    changes = [pull.merged() for pull in pulls]
    assert [jobs_of(team, each) for each in changes[4:]] == [["new", "lint"]] * 3
    assert team.api.status()["jobs_file"]["jobs"] == ["new", "lint"]
    gate.check_promises()
