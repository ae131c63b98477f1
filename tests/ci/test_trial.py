"""`tollgate check` finds the usual mistakes in a CI. Here the CI is a function of each pushed commit."""

from collections import Counter
from dataclasses import dataclass, field

import pytest

from tests.git.rig import Host, open_leaders
from tollgate.api.schemas import CheckReport
from tollgate.base.config import Ci
from tollgate.base.errors import TollgateError
from tollgate.ci import trial
from tollgate.ci.cached_results import check_caches
from tollgate.ci.one_run import AFTER_A_PASS
from tollgate.forge.ci_reports import TWO_RUNS, CheckResult, state_of

TEST = "assert True\n"


@dataclass
class FakeCi:
    host: Host
    # What it reports for a sound tree, for a garbled one, and for any whose diff is empty.
    sound: str | None = "success"
    garbled: str | None = "failure"
    no_diff: str | None = ""
    cancelled: list[str] = field(default_factory=list)

    async def expect(self, commit):
        return True

    async def read(self, commit):
        assert commit in self.host.git("for-each-ref", "refs/heads/tollgate-ci")
        is_garbled = "garbled" in self.host.git("diff", "main", commit)
        said = self.garbled if is_garbled else self.sound
        if self.no_diff != "" and not self.host.git("diff", f"{commit}^", commit):
            said = self.no_diff
        return (
            [CheckResult(name="test", state=state_of(said, error_is_failure=False), said=said)]
            if said
            else []
        )

    async def strays(self, commit):
        return ["bob reported `tests`"]

    async def cancel(self, commit, branch):
        self.cancelled.append(branch)


@pytest.fixture
def host(tmp_path, monkeypatch):
    monkeypatch.setattr(trial, "POLL_SECONDS", 0)
    host = Host(tmp_path / "origin.git")
    host.set_main(host.commit(host.first, {"tests/test_a.py": TEST, "test.sh": "pytest\n"}))
    return host


@pytest.fixture
async def mirror(tmp_path, host):
    async with open_leaders(tmp_path, host) as leaders:
        yield (await leaders.standby()).mirror


async def findings(mirror, ci, timeout_seconds=0.01, **kind):
    settings, main = Ci(checks=("test",), timeout_seconds=timeout_seconds, **kind), await mirror.refresh()
    found = {}
    for name, judge in (await trial.CiTrial(settings, mirror, main, ci).run()).items():
        try:
            found[name] = f"ok: {await judge()}"
        except TollgateError as error:
            found[name] = f"wrong: {error}"
    assert (ci.host.refs("refs/heads/tollgate-ci"), ci.host.main) == ([], main.commit)
    return found


async def test_a_sound_ci_passes(host, mirror):
    found = await findings(mirror, ci := FakeCi(host))
    assert [each[:3] for each in found.values()] == ["ok:"] * 3
    assert "the 1 test file" in found["failures"] and not ci.cancelled


@pytest.mark.parametrize(
    ("habits", "finding", "words"),
    [
        ({"sound": None, "garbled": None}, "builds", "bob reported `tests`. Have the CI build every push"),
        ({"sound": "skipped"}, "builds", "ended as skipped"),
        ({"sound": "pending"}, "builds", "did not end within ci.timeout_seconds"),
        ({"no_diff": None}, "controls", "remove the CI's path filter"),
        ({"no_diff": "skipped"}, "controls", "remove the CI's path filter"),
        ({"sound": "failure"}, "controls", "fails on the tree of main"),
        ({"no_diff": "success"}, "failures", "not select them by the diff"),
        ({"garbled": "success"}, "failures", "a control passed"),
        ({"garbled": "error"}, "failures", "set ci.error_is_failure"),
    ],
)
async def test_a_mistake_is_named(host, mirror, habits, finding, words):
    found = (await findings(mirror, FakeCi(host, **habits)))[finding]
    assert found.startswith("wrong: ") and words in found


@pytest.mark.parametrize(
    ("base", "kind", "expected"),
    [("{}^", {}, "wrong: "), ("main", {}, "ok: "), ("{}^", {"runs_all_tests": True}, "not tried")],
    ids=["its parent", "its merge base", "a real parent"],
)
async def test_a_rule_that_every_file_would_satisfy_is_named(host, mirror, base, kind, expected):
    host.set_main(host.commit(host.main, {"news/first.md": ""}))
    ci = FakeCi(host)

    async def read(commit):
        changed = host.git("diff", "--name-only", base.format(commit), commit)
        lacks_news = changed and "news/" not in changed
        return [CheckResult(name="test", state="failed")] if lacks_news else await FakeCi.read(ci, commit)

    ci.read = read
    found = (await findings(mirror, ci, **kind)).get("rules", "not tried")
    assert found.startswith(expected) and ("always passes" in found) == (expected == "wrong: ")


async def test_a_second_job_that_starts_after_the_first_has_passed_is_named(host, mirror):
    ci, reads = FakeCi(host), Counter()

    async def read(commit):
        reads[commit] += 1
        results = await FakeCi.read(ci, commit)
        return [each.as_no_pass(TWO_RUNS) for each in results] if reads[commit] > 1 else results

    ci.read = read
    assert (await findings(mirror, ci))["builds"] == f"wrong: `test` can't count: {TWO_RUNS}"


@pytest.mark.parametrize("early_reads", [1, 5])
async def test_a_ci_that_reports_a_pass_before_its_tests_end_is_named(host, mirror, early_reads):
    ci, reads = FakeCi(host), Counter()

    async def read(commit):
        reads[commit] += 1
        early = [CheckResult(name="test", state="passed")]
        return early if reads[commit] <= early_reads else await FakeCi.read(ci, commit)

    ci.read = read
    found = await findings(mirror, ci, timeout_seconds=120)
    assert found["failures"].startswith(f"wrong: `test` {AFTER_A_PASS}. A pass must be the last word")


async def test_a_posted_pass_is_not_hidden_from_the_trial_by_the_failure_that_follows(site, ci):
    inbox, commit = (await site.elect()).leader.pool.inbox, "a" * 40
    name = inbox.trial(commit).checks[0].name
    for state in ("running", "passed", "failed", "failed"):
        await inbox.report(CheckReport(commit=commit, name=name, state=state, run="1"))
    assert inbox.trial(commit).check(name).said == AFTER_A_PASS


async def test_runs_that_have_not_ended_are_cancelled(host, mirror):
    await findings(mirror, ci := FakeCi(host, sound="pending"))
    assert [branch.split("/")[1] for branch in ci.cancelled] == ["chain", "main"]


async def test_a_project_with_no_test_files_is_told_what_was_not_tried(host, mirror):
    host.set_main(host.first)
    assert (await findings(mirror, FakeCi(host)))["failures"].startswith("ok: not tried")


async def test_a_host_that_refuses_the_branches_or_their_deletion_is_named(host, mirror):
    hook = host.hook("pre-receive", "exit 1")
    with pytest.raises(TollgateError, match="let the gate push branches under tollgate-ci/"):
        await findings(mirror, FakeCi(host))
    hook.unlink()
    host.git("config", "receive.denyDeletes", "true")
    with pytest.raises(TollgateError, match="let the gate delete branches under tollgate-ci/"):
        await findings(mirror, FakeCi(host))


async def test_so_is_one_whose_rule_on_paths_refuses_a_parent_that_shows_every_file(host, mirror):
    changed = "git log --format= --name-only $new --not --all 2>&-"
    host.hook("pre-receive", f"while read _ new _; do {changed} | grep -x README && exit 1; done; exit 0")
    assert (await findings(mirror, FakeCi(host), runs_all_tests=True))["builds"].startswith("ok: ")
    with pytest.raises(TollgateError, match="rule on paths or sizes"):
        await findings(mirror, FakeCi(host), sees_every_file=True)


@pytest.mark.parametrize(
    ("path", "command", "switch"),
    [
        (".github/workflows/ci.yml", "- run: go test ./...", "-count=1"),
        (".gitea/workflows/ci.yaml", "- run: npx turbo run test", "TURBO_FORCE=true"),
        ("Jenkinsfile", "sh './gradlew check'", "--rerun-tasks"),
        ("Makefile", "\tbazel test //...", "--nocache_test_results"),
    ],
)
async def test_a_tool_that_keeps_results_needs_its_switch(host, mirror, path, command, switch):
    host.set_main(host.commit(host.main, {path: f"{command}\n  # {switch}\n"}))
    with pytest.raises(TollgateError, match=switch):
        await check_caches(mirror.git, (await mirror.refresh()).commit)
    host.set_main(host.commit(host.main, {path: f"{command} {switch}\n"}))
    assert "no tool" in await check_caches(mirror.git, (await mirror.refresh()).commit)
    assert "not checked" in await check_caches(mirror.git, host.first)


@pytest.mark.parametrize("command", ["jest --changedSince=main", "git diff origin/main... --name-only | run"])
async def test_a_selection_by_the_diff_needs_a_case_for_controls(host, mirror, command):
    host.set_main(host.commit(host.main, {"ci/test": command}))
    with pytest.raises(TollgateError, match="may select tests by the diff"):
        await check_caches(mirror.git, (await mirror.refresh()).commit)
    host.set_main(
        host.commit(host.main, {"ci/test": f"case $1 in tollgate-ci/main/*) all;; *) {command};; esac"})
    )
    assert "no tool" in await check_caches(mirror.git, (await mirror.refresh()).commit)
