"""The checks that keep a CI's statuses and check runs from giving a false pass or failure."""

from tests.mutations.mutation import Mutation

LISTED = {
    "forge/ci_reports.py": [
        ("an unknown ending is no pass", '_STATES.get(said, "error")', '_STATES.get(said, "passed")'),
        ("a failure outlasts a rerun", "in history if each.rules_out_a_pass", "in history if False"),
        ("a status begins once", " and not starts_again", ""),
        ("and is queued once", " and len(queued) <= 1", ""),
        ("only a run's own job is its queue", " and first.groups() == then.groups()", ""),
        ("and passes once", "all(each.url == passed.url for each in own) and ", ""),
        ("a pass needs a start", 'if queued or "running" in states', "if True"),
        ("every run must have passed", 'if each.state == "running"', "if False"),
    ],
    "forge/ci_checks.py": [
        ("a reading counts one account", "if is_by(each, self._account)]", "]"),
        ("so does a webhook", " and is_by(result, self._account)", ""),
        ("a webhook passes nothing", 'if result.doubt or result.state == "passed":', "if result.doubt:"),
        ("an overwritten failure lasts", " | lasting", ""),
    ],
    "forge/jenkins.py": [
        ("a run that still builds has not passed", "if run.building or run.result", "if run.result"),
        ("its login goes nowhere else", "if not page.startswith(self._url) or", "if"),
    ],
    "forge/gitea/ci_source.py": [
        ("the whole history is read", "if status.id == 1 and len", "if len"),
        ("a cancelled job has not failed", '"cancel": "cancelled", ', ""),
        ("a skipped job has not passed", ', "skip": "skipped"', ""),
        ("a link names no account", "writer.login if writer else", "writer.login if writer and not job else"),
        ("a rerun spoils its workflow", "rerun.add(each.run)", "pass"),
        ("Jenkins's first status is no ending", "not earlier or ", ""),
    ],
    "forge/gitea/action_runs.py": [
        ("every job of a name must pass", " and all(job.conclusion for job in jobs)", ""),
        ("one workflow may write a status", "if len(files) > 1", "if False"),
    ],
    "forge/gitea/workflows.py": [
        ("a file that can't be parsed may run", "return _Unparsed(text)", "return _Workflow()"),
        ("a job's name may be merged in", '(":merge", ":null")', '":null"'),
        ("a filter may name one kind of build", " or each.startswith(CI_BRANCHES)", ""),
    ],
    "forge/github/ci_source.py": [
        ("replaced check runs are read", "?filter=all", ""),
        ("only the first attempt passes", "source.run_attempt == 1", "True"),
        ("only a push's run passes", 'self.event == "push" and ', ""),
        ("only on the gate's branch", ".startswith(CI_BRANCHES)", ""),
        ("a check run can be overwritten", "self._ci.check_runs_are_final", "True"),
        ("a fork reports nothing", " and self._api.is_own(news.repository.full_name)", ""),
    ],
}

MUTATIONS = {
    Mutation(file, *check): ["tests/forge/test_ci_checks.py", "tests/forge/test_ci_runs.py"]
    for file, checks in LISTED.items()
    for check in checks
}
