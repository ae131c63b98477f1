"""What keeps a change from landing without a job that its diff calls for."""

from tests.mutations.mutation import Mutation

TREES, STORIES, CLUSTER = (
    "tests/git/test_touched.py",
    "tests/stories/test_paths.py",
    "tests/cluster/test_paths.py",
)

LISTED = {
    ("base/paths.py", TREES): [
        (
            "an unmatched file runs every job",
            "return matched if matched & self._vouched else self._all",
            "return matched",
        ),
        ("only a voting job vouches for a file", "(self._vouched if job.voting else 0)", "self._vouched"),
        ("a wildcard takes a folder", "if has_wildcard(pattern):", "if False:"),
        ("an edit of the jobs runs them all", "[(jobs_file, self._all)] if jobs_file else ()", "()"),
        ("an empty diff runs every job", "(marks or self._all) | self._always", "marks | self._always"),
    ],
    ("git/touched.py", TREES): [
        ("a file's old name counts", "{old.mode, new.mode} - {ABSENT.mode}", "{new.mode or stat.S_IFDIR}"),
        ("a submodule may hold any file", "if SUBMODULE in modes:", "if False:"),
    ],
    ("coordinator/merging/job_choice.py", CLUSTER): [
        ("a change that is undone counts", "await touched.jobs(*pairs)", "await touched.jobs(pairs[0])"),
    ],
    ("core/selection/scopes.py", STORIES): [
        ("a new approval runs the job that failed", "chain(owed.failed_in, ", "chain("),
        ("so does an equal tree", "twins = [each for each in others if", "twins = [each for each in () if"),
        ("a rebuild runs its verdict's jobs", "return appeal.skipped if", "return () if"),
        (
            "a retry runs the jobs that have failed",
            "if (may_fail or other.may_have_failed) and",
            "if False and",
        ),
    ],
    ("core/state.py", STORIES): [
        ("a narrower pass carries no failure", " and build.runs_jobs_of(other)", "")
    ],
    ("audit/job_checks.py", "tests/audit/test_job_paths.py"): [
        (
            "the audit finds a skipped job",
            '"jobs", not missing, f"{what}, which skipped {\',',
            '"jobs", True, f"{what}, which skipped {\',',
        ),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
