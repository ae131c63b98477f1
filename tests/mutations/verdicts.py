"""The checks on what a diff shows and on what a verdict needs, each with the one file that should notice."""

from tests.mutations.mutation import Mutation

DIFFS = "tests/coordinator/test_diffs.py"
EVERY_FILE = "tests/worker/test_every_file.py"
LUCK = "tests/stories/test_lucky_passes.py"
LISTED = {
    ("git/every_file.py", EVERY_FILE): [
        ("a plain file shows", "Entry(EXECUTABLE, base.id)", "base"),
        ("a change of mode alone still shows", "if base != tested and", "if base.id != tested.id and"),
        ("a submodule shows", "SUBMODULE:\n        return ABSENT", "SUBMODULE:\n        return entry"),
        ("a script shows", 'content + b"\\n"', "content"),
        ("a script of the base still runs", 'content.startswith(b"#!")', "False"),
        ("other contents stay true", 'content.startswith(b"#!")', "True"),
    ],
    ("worker/checkout/contents.py", EVERY_FILE): [
        ("a worker shows every file", "if ticket.every_file:", "if False:"),
    ],
    ("pool/commands.py", "tests/pool/test_kinds_of_job.py"): [
        (
            "an undeclared job sees every file",
            "every_file = is_undeclared(job) and",
            "every_file = False and",
        ),
        ("only a selector gets a made base", "if job.selects_tests:", "if not is_undeclared(job):"),
    ],
    ("ci/preparer.py", "tests/ci/test_diffs.py"): [
        ("an undeclared CI sees every file", "(is_undeclared(self._ci) and", "(False and"),
        ("a sweep spares its parents", "self._recent.append(base)", "pass"),
        ("or they are made again", "if self._made_in == self._mirror_now():", "if True:"),
    ],
    ("coordinator/merging/job_bases.py", DIFFS): [
        ("a control shows its suspect's files", "if not edits:", "if True:"),
        ("a new file takes every file", "or not all(_is_modified(", "and not all(_is_modified("),
        ("an LFS pointer keeps its spelling", "parse_pointer(content) is None", "True"),
        ("a moved file shows wherever it may be", '"--find-copies"', '"--find-renames"'),
        ("an undone file shows", "if candidate.void:", "if True:"),
        ("a carrier shows it too", "state.root.depth), self._max_carry)", "state.root.depth), 1)"),
        ("so does a rebuild", 'if build.purpose in ("rebuild", "proof", "partner"):', "if False:"),
        ("and a search for a partner", '"proof", "partner"):', '"proof"):'),
        ("an undone new file takes every file", "every_file = True", "pass"),
    ],
    ("core/model.py", "tests/stories/test_selective_jobs.py"): [
        (
            "a named failure counts before its build ends",
            " or any(symptom.test for symptom in self.symptoms)",
            "",
        ),
    ],
    ("core/gate.py", "tests/stories/test_selective_jobs.py"): [
        (
            "an upgrade voids narrow passes",
            "config.repo.merge_method, *self._kinds_of_job",
            "config.repo.merge_method, *on_record[2:]",
        ),
    ],
    ("migrate/endings.py", "tests/upgrade/test_old_landings.py"): [
        ("an old approval does not date the upgrade", "each.title_given is not None", "True"),
    ],
    ("base/config.py", "tests/stories/test_runs_all_tests.py"): [
        ("one undeclared job is enough", "any(map(is_undeclared", "all(map(is_undeclared"),
    ],
    ("core/proof/full_proof.py", "tests/stories/test_control_rules.py"): [
        ("the full proof takes many runs", " or any(lacking(proof)) or", " or"),
        ("a doubt calls for more failures", " + MORE_FAILURES * against", ""),
        ("so does a test that has flaked", "UNSTEADY) if share else 0", "UNSTEADY) if False else 0"),
    ],
    ("core/state.py", "tests/stories/test_endings.py"): [
        ("a lucky pass lands nothing", "if not (of_tree and candidate.tree):", "if True:"),
    ],
    ("core/proof/four_steps.py", "tests/stories/test_control_rules.py"): [
        (
            "a greeting must come from a later leader",
            "greeted_by > failed.ended_in",
            "greeted_by >= failed.ended_in",
        ),
    ],
    ("core/proof/full_proof.py", "tests/stories/test_hangs_in_turn.py"): [
        ("a confirmation takes six timeouts", "TIMEOUTS, PASSES = 8, 6, 6", "TIMEOUTS, PASSES = 8, 3, 6"),
    ],
    ("core/landing/tally.py", LUCK): [
        ("a new failure takes two passes", "1 if _is_known_flake(each, flaky) else", "1 if True else"),
        ("a failure with no name is no known flake", "return bool(build.named_at) and not", "return not"),
        ("a scout's failure counts", "scouts = _failed_scouts(own, limits)", "scouts = []"),
    ],
    ("core/apply.py", LUCK): [
        (
            "a retry inherits failures",
            "if earlier := state.indexes.ended.get(change.commit):",
            "if earlier := ():",
        ),
        ("one pass makes no known flake", '"chain" or not state.lacks_passes(candidate)', '"chain" or True'),
    ],
    ("core/model.py", "tests/stories/test_lucky_passes.py"): [
        ("failures outlast a promotion", "items() if each != tree)", "items() if False)"),
    ],
    ("coordinator/storage/archive.py", "tests/coordinator/test_inherited_failures.py"): [
        ("the archive keeps what a commit owes", "if change.handed_on.passes:", "if False:"),
    ],
    ("core/apply.py", "tests/stories/test_endings.py"): [
        (
            "only a whole pass proves a machine",
            "        apply_health.shard_passed(",
            "        _prove_machines(state, build)\n        apply_health.shard_passed(",
        ),
    ],
    ("core/rules.py", "tests/stories/test_endings.py"): [
        ("one machine's timeouts count in the end", " or len(seats) >= TIMEOUTS_ON_ONE_MACHINE", ""),
    ],
}
MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
