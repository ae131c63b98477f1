"""What keeps an edit of the jobs file from weakening its own test, or from blaming another change."""

from tests.mutations.mutation import Mutation

PARSING, STORIES, GIT, AUDIT = (
    "tests/test_jobs_file.py",
    "tests/stories/test_job_edits.py",
    "tests/coordinator/test_jobs_file.py",
    "tests/audit/test_jobs_file.py",
)

LISTED = {
    ("base/jobs_file.py", PARSING): [
        ("the server bounds the shards", "if shards > limits.max_shards:", "if False:"),
        ("the server bounds labels and runners", "if each not in allowed", "if False"),
        ("the server must allow an unsealed job", "job.asks_for_seal or limits.unsealed", "True"),
        (
            "several gates know each other's secrets",
            "if is_shared and each not in limits.secrets",
            "if False",
        ),
        ("the server's secrets are masked", "{*job.secrets, *limits.secrets}", "{*job.secrets}"),
    ],
    ("git/merge/jobs_files.py", GIT): [
        (
            "a merge that edits the file is read",
            "if (entry := made.watched) is None:",
            "if (entry := made.watched) is not None and not made.is_saved:\n            return None\n"
            "        if entry is None:",
        ),
        ("a link is no jobs file", "if not stat.S_ISREG(entry.mode):", "if not entry.id:"),
    ],
    ("core/selection/job_edits.py", STORIES): [
        ("a companion must pass", 'and each.state == "passed" for each in builds', "for each in builds"),
        ("each build has its own companion", "any(each.beside == build.id and", "any(each.beside and"),
        ("a waiver is for the jobs that main had", " and change.waiver.jobs == ahead", ""),
        ("a build on a wrong guess is replaced", "build.live and build.job != candidate.jobs", "False"),
        ("only a waived change repairs the file", "head and head.waiver and", "head and"),
    ],
    ("core/gate.py", STORIES): [
        ("an edit passes both sets", " and self._job_edits.may_pass(build)", ""),
        ("a push of other jobs is followed", " and job == self.state.job:", ":"),
        (
            "new limits void builds",
            "(state.job_rules, state.merge_method) ==",
            "(self._job_digest, state.merge_method) ==",
        ),
    ],
    ("core/state.py", STORIES): [
        (
            "no pass carries an edit",
            "return not candidate.replaces and candidate.jobs in",
            "return candidate.jobs in",
        ),
        (
            "a waived edit carries nobody",
            " and candidate.jobs in self.sets_of(self.candidates[build.candidate])",
            "",
        ),
    ],
    ("core/apply.py", STORIES): [
        ("a withdrawal ends a waiver", "state.waivers.pop(change.commit, None)", "pass")
    ],
    ("core/model.py", STORIES): [
        ("a companion's failure keeps the base", " or self.companion_may_have_failed", ""),
        (
            "a companion's job is not told that it is a hint",
            '"chain" if self.beside else self.kind',
            "self.kind",
        ),
    ],
    ("core/proof/full_planner.py", "tests/stories/test_full_proof.py"): [
        (
            "a policy's tries can't starve the controls",
            "len(self._proof.failures) >= full_proof.MOST_FAILURES and",
            "False and",
        )
    ],
    ("core/appeals/rebuilds.py", STORIES): [
        ("an edit's control runs the jobs from before it", "if is_control and appeal.control_job", "if False")
    ],
    ("audit/job_checks.py", AUDIT): [
        ("the audit demands main's jobs too", "after if is_waived else before + after", "after"),
        ("the audit counts only a companion that passed", ' if each.state == "passed")]', ")]"),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
