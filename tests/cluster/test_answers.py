"""What authors and operators can find out, and do about it, from the command line."""

import re
import shlex
import subprocess
import time

from tests.cluster.harness import ENVIRONMENT, TOLLGATE, tollgate, until

NAMES_TESTS = "[[jobs]]\nname = 'unit'\nfailure_pattern = '^FAILED (?P<test>\\S+)'\n"


def test_a_failure_names_the_other_change_and_a_stack_is_retried_in_one_go(gate, tmp_path):
    project, outage = gate.project, tmp_path / "outage"
    outage.touch()
    gate.job = f"test -e base -a -e {outage} && echo FAILED test_base && exit 1; {gate.job}"
    api = gate.up("--workers", 4, settings=NAMES_TESTS)
    gate.hold()
    base = api.approve(commit := project.branch("base"), author="ann", title="Lay the base")
    middle = api.approve(project.branch("middle", on=commit))
    top = api.approve(project.branch("top"), after=middle)
    gate.release()
    assert api.endings(base, middle, top) == ["failed"] * 3
    assert [api.change(id)["because_of"] for id in (base, middle, top)] == [[], [base], [base, middle]]
    assert f"It depends on change {base}, which failed in build" in gate.cli("show", top).stdout
    assert "failed test_base in shard 0" in gate.json("show", base)["evidence"][0]

    assert "no change 99" in gate.refusal("retry", base, 99)
    again = gate.json("retry", base, "--wait", status=1)
    assert [(each["title"], each["reason"]) for each in again] == [
        ("Lay the base", "tests"), ("Add middle", "parent"), ("Add top", "parent"),
    ]  # fmt: skip
    outage.unlink()
    again = gate.json("retry", middle, "--wait")
    assert [each["state"] for each in again] == ["merged"] * 3
    assert (again[0]["author"], again[2]["after"]) == ("ann", again[1]["id"])
    assert project.files() == {"base", "middle", "top"}
    assert f"has merged, in change {again[0]['id']}" in gate.refusal("retry", base)
    assert "it has merged" in gate.refusal("retry", again[0]["id"])
    gate.check_promises()


def test_a_conflict_names_its_rival(gate):
    api, project = gate.up("--workers", 4), gate.project
    rival, between = (api.approve(project.branch(name)) for name in ("shared", "between"))
    loser = api.approve(project.branch("other", {"shared": "mine\n"}))
    assert api.endings(rival, between, loser) == ["merged", "merged", "failed"]
    assert api.change(loser)["because_of"] == [rival]
    shown = gate.cli("show", loser).stdout
    assert f"it conflicts with change {rival}" in shown
    assert "Add shared" in shown and "conflict in shared" in shown


def test_search_finds_a_title_an_author_a_commit_and_an_id_in_pages(gate):
    api, project = gate.up("--workers", 4), gate.project
    gate.hold()
    titles = ['Größe: fix "100%" AND (more)', "Add a widget", "Drop the widget"]
    commits = [project.branch(f"b{number}", title=title) for number, title in enumerate(titles)]
    first, second, third = (
        api.approve(commit, author=name) for commit, name in zip(commits, ("Ann", "bo", "Ann"), strict=True)
    )
    gate.cli("withdraw", third)

    def found(*words):
        return [change["id"] for change in gate.json("search", *words)["changes"]]

    def check_every_way():
        assert (
            found("GRÖSSE")
            == found('"100%"', "AND")
            == found(commits[0][:7])
            == found(f"#{first}")
            == [first]
        )
        assert found("widget") == [second, third]
        assert found("widget", "ann") == found("idge", "--author", "an") == [third]
        assert found("bo") == found("--author", "bo") == [second]
        assert found("widget*") == found("author:ann") == []

    check_every_way()
    gate.release()
    merged_as = api.verdict(second)["merged_as"]
    check_every_way()
    assert second in found(merged_as)
    # The last to be approved was the first to end.
    assert [change["id"] for change in gate.json("status", "--ended")["changes"]] == [second, first, third]
    assert "Page 1 of 2, of 3 changes. For more, add --page 2" in gate.cli("search", "--limit", 2).stdout
    assert found("--limit", 2, "--page", 2) == [third]
    assert gate.cli("search", "nothing").stdout == "No change matches.\n"


def test_flakes_lists_the_flaky_test_and_not_the_broken_one_and_the_report_adds_up(gate, tmp_path):
    project, flaked = gate.project, shlex.quote(str(tmp_path / "flaked"))
    unmended = f"test ! -e {flaked}"
    gate.job = f"sleep 0.3; test -e shop/cart && {unmended} && echo FAILED test_clock && exit 1; {gate.job}"
    api = gate.up("--workers", 4, "--policy", "classic", settings=NAMES_TESTS)
    assert gate.json("flakes") == [] and "Nothing has ended" in gate.cli("report").stdout
    bad = api.approve(project.branch("bad", {"broken": "FAILED test_real\n"}))
    assert api.endings(bad) == ["failed"]
    unlucky = api.approve(project.branch("cart", {"shop/cart": "1\n"}))
    assert api.endings(unlucky) == ["failed"] and gate.json("flakes") == []
    failures = sum(
        each["kind"] == "chain" and each["state"] == "failed"
        for each in api.get(f"/v1/changes/{unlucky}/story")["builds"]
    )
    (tmp_path / "flaked").touch()
    gate.cli("retry", unlucky, "--wait")

    (flake,) = gate.json("flakes")
    assert (flake["test"], flake["failures"], flake["since_change"]) == ("test_clock", failures, unlucky)
    assert flake["proven"] and flake["wasted_runs"] == failures > 1
    assert flake["worker_seconds"] >= 0.6 and flake["wait_seconds"] >= 0.3
    assert f"change {unlucky}" in gate.cli("flakes").stdout

    report = gate.json("report")
    projects = {each["name"]: each for each in report["projects"]}
    assert [(projects[name]["merged"], projects[name]["failed"]) for name in ("shop", "(top level)")] == [
        (1, 1),
        (0, 1),
    ]
    assert projects["shop"]["worker_seconds"]["useful"] >= 0.6 and projects["shop"]["wait_p50_seconds"] >= 0.3
    assert sum(day["merged"] + day["failed"] for day in report["days"]) == 3 and report["slow_now"] == []

    gate.hold()
    for name in "abcdefgh":
        api.approve(project.branch(name))
    until(lambda: {each["cause"] for each in api.get("/v1/report")["slow_now"]} >= {"tests", "workers"})
    gate.cli("pause", "--reason", "release freeze")
    text = gate.cli("report").stdout
    assert (
        text.index("Merging is paused: release freeze") < text.index("too few workers") < text.index("shop")
    )


def test_the_record_names_who_asked_and_a_waiting_author_hears_of_the_pause(gate):
    api, project = gate.up("--workers", 2), gate.project
    for right, name in (("approver", "Ann Lee"), ("admin", "bo")):
        with (gate.folder / "tokens" / right).open("a") as file:
            file.write(f"{right}-secret  # name: {name}\n")
    ann, bo = (
        {"TOLLGATE_URL": api.urls[0], "TOLLGATE_TOKEN": f"{right}-secret"} for right in ("approver", "admin")
    )
    gate.hold()
    tollgate("pause", "--reason", "release freeze", **bo)
    command = [*TOLLGATE, "approve", project.branch("one"), "--wait"]
    with subprocess.Popen(
        command, env=ENVIRONMENT | ann, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as waiting:
        try:
            assert "Merging is paused: release freeze" in waiting.stderr.readline()
            shown = gate.cli("show", 1).stdout
            assert "Merging is paused: release freeze" in shown and "Ann Lee" in shown
            assert gate.json("status")["paused_by"] == "bo"
            second = api.approve(project.branch("two"))
            tollgate("promote", second, **bo)
            assert "by Ann Lee" in tollgate("withdraw", second, **ann).stdout
        finally:
            tollgate("resume", **bo)
            gate.release()
            waiting.communicate()
    assert waiting.returncode == 0
    events = api.get("/v1/events?after=0")["events"]
    who = [(each["type"], by) for each in events if (by := each.get("approval", each).get("by"))]
    assert who == [
        ("paused", "bo"), ("approved", "Ann Lee"), ("approved", "the admin token"),
        ("promoted", "bo"), ("withdrawn", "Ann Lee"), ("resumed", "bo"),
    ]  # fmt: skip


def test_ending_one_pause_leaves_the_others(gate, project):
    api = gate.up()
    incident, freeze, _ = (gate.json("pause", "--reason", why)["pause_id"] for why in ("fire", "ice", "move"))
    alike = gate.json("pause", "--reason", "ice")["pause_id"]
    assert "ice" in gate.json("resume", alike)["paused"]
    assert re.search(rf"pause {incident} +fire \(by the admin token\)", gate.cli("status").stdout)
    assert f"none was ended: {incident} (fire), {freeze} (ice)" in gate.refusal("resume")
    assert "no pause 999 is in force" in gate.refusal("resume", 999)
    status, refusal = api.ask("POST", "/v1/resume")
    assert (status, [each["reason"] for each in refusal["pauses"]]) == (409, ["fire", "ice", "move"])
    assert api.ask("POST", "/v1/resume", {"pause": freeze, "all": True})[0] == 400
    assert [each["reason"] for each in gate.json("resume", freeze)["pauses"]] == ["fire", "move"]
    id = api.approve(project.branch("one"))
    assert api.ask("POST", "/v1/resume", {"all": True})[1]["pauses"] == []
    assert api.endings(id) == ["merged"]
    gate.check_promises()


def test_the_expected_time_is_a_range_that_stays_ahead_of_an_overdue_build(gate):
    api = gate.up("--workers", 2)
    api.verdict(api.approve(gate.project.branch("quick")))
    gate.hold()
    late = api.approve(gate.project.branch("late"))
    until(lambda: api.change(late)["overdue"])
    asked_at, change = time.time(), api.change(late)
    assert asked_at < change["expected_from"] <= change["expected_at"] < change["expected_by"]
    assert re.search(r"expected +in .*s \(its build is overdue\)", gate.cli("show", late).stdout)
    gate.cli("pause")
    assert re.search("expected +after the pause", gate.cli("show", late).stdout)


def test_a_red_main_names_its_build_job_and_test_and_nobody_is_shown_as_failing(gate):
    project = gate.project
    project.branch("red", {"broken": "FAILED test_old\n"})
    project.git("push", "origin", "red:main")
    api = gate.up("--workers", 2, settings=NAMES_TESTS)
    bystander = api.approve(project.branch("bystander"))
    failure = until(lambda: api.status()["main_failure"])
    assert (failure["job"], failure["test"]) == ("unit", "test_old")
    assert api.get(f"/v1/builds/{failure['build']}")["kind"] == "main"
    for command in (["status"], ["show", bystander]):
        assert "of main alone failed in job unit, shard 0, at test_old" in gate.cli(*command).stdout
    change = until(lambda: "repaired" in (change := api.change(bystander))["waiting_for"] and change)
    assert (change["phase"], change["suspect"]) == ("waiting", False)
