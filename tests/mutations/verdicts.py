"""The checks on what a diff shows and on what a verdict needs, each with the one file that should notice."""

from tests.mutations.mutation import Mutation

DIFFS, BORROWED = "tests/coordinator/test_diffs.py", "tests/stories/test_borrowed_files.py"
DERIVED = "tests/coordinator/test_derived_bases.py"
LISTED = {
    ("coordinator/merging/job_bases.py", DIFFS): [
        (
            "a borrowed change forks from squashes too",
            "self._beyond(span.new, span.old, main)",
            "self._since_fork(span.new, span.old)",
        ),
        ("a proof's controls show a moved file", "and_moves=not has_failed_so", "and_moves=True"),
        ("a late scout shows what has landed in it", "elif self._mirror.has(each[0]):", "elif False:"),
        ("a landing shows all that its changes touch", "if self._merger.has(each.commit):", "if False:"),
        (
            "a change is compared anew once main has part of it",
            "change.commit, change.times_reached)",
            "change.commit, 0)",
        ),
    ],
    ("coordinator/restore/lost_diffs.py", "tests/coordinator/test_restored_verdicts.py"): [
        ("a restore recalls widened diffs", "told.widened if told else {}", "{}"),
        ("a take-over shows a base that was shared", "*lent, *shared)", "*lent)"),
        ("what a restore guesses blames nobody", "replace(span, is_guess=True)", "span"),
        ("a restore shows who may have overtaken a change", "if each.id > change.id)", "if False)"),
    ],
    ("coordinator/restore/lost_diffs.py", "tests/upgrade/test_old_landings.py"): [
        ("an old approval does not date the upgrade", "each.title_given is not None", "True"),
    ],
    ("coordinator/restore/recovery.py", "tests/coordinator/test_restored_verdicts.py"): [
        ("a restore goes by today's jobs", "if state.runs_all_tests:", "if False:"),
    ],
    ("base/config.py", "tests/stories/test_runs_all_tests.py"): [
        ("it takes every job to end the debts", "all(job.runs_all_tests", "any(job.runs_all_tests"),
    ],
    ("coordinator/merging/probes.py", DIFFS): [
        (
            "a probe shows what its change touches",
            "await self._bases.base_of_probe(build, probe, merged.tree, self._main())",
            "build.base",
        ),
    ],
    ("git/merge/hidden.py", DERIVED): [
        (
            "a hidden path stays so until it is touched",
            "if path not in leaves}\n        for",
            "if False}\n        for",
        ),
        (
            "a path that a merge leaves as it was may be hidden",
            "(work, _Files(Folders(",
            "([], _Files(Folders(",
        ),
        ("landings may undo each other", "        if work:\n", "        if False:\n"),
        ("a new main's files are its own", "files[each.path] = as_file(each.new)", "pass"),
        ("a path that is newly hidden needs all who touched it", "if paths <= below.paths:", "if True:"),
    ],
    ("coordinator/merging/job_bases.py", DERIVED): [
        ("a stretch is reused only as it was cut", " and known[0] == cut", ""),
        ("a swept base is written again", "self._sweeps != self._mirror.maintenance.sweeps or ", ""),
    ],
    ("git/merge/moves.py", "tests/git/test_selection.py"): [
        ("an edit follows its file", "edit._replace(path=path) if path else edit", "edit"),
    ],
    ("git/merge/stand_ins.py", "tests/git/test_selection.py"): [
        ("a new file at the top shows itself", 'chosen if b"/" in path else', "chosen if path else"),
    ],
    ("git/merge/selection.py", "tests/git/test_selection.py"): [
        ("what blocks a path shows for it", "path, entry = blocker, ABSENT", "return"),
        ("a neighbour comes from the fork", "StandIns(objects, fork)", "StandIns(objects, tested)"),
        ("a file that differs keeps its status", " if start.entry(path) == tested.entry(path)", ""),
        ("the widest base keeps what is modified", ".write_edited(kept)", ".write_edited({})"),
    ],
    ("core/diffs/apply_debts.py", "tests/stories/test_selective_jobs.py"): [
        ("a retry keeps what failed", "        keep_failed_with(state, change.commit, spans)", ""),
        ("a retry shows those that were queued ahead", "change, state.queue) if", "change, ()) if"),
        ("a failure binds what it borrowed", "    if failed.also:", "    if False:"),
        ("it bars a pass in another future", "_refresh(state, id, but=candidate)", "pass"),
        ("what landed before a push is shown", "state.queue[: last + 1] if spans else ()", "()"),
        ("a withdrawn change stays owed", "if not has_landed and any(", "if False and any("),
        ("a pushed part stays owed once it is forced off", "debts.merged(*owed.values())", "()"),
        ("so it does for a retry", "debts.merged(spans, _as_landed(state, others))", "spans"),
    ],
    ("coordinator/landing/lander.py", DIFFS): [
        ("the core is told of a forced push", "forced = await self._lacks_the_last(main)", "forced = False"),
    ],
    ("core/diffs/apply_debts.py", "tests/simulation"): [
        ("a second push keeps them too", "debts.merged(debt.spans, spans)", "debts.merged(spans)"),
    ],
    ("core/diffs/apply_debts.py", DIFFS): [
        ("a pushed part of a change stays owed", "if state.debts and state.main:", "if False:"),
        ("so does one that lands before a retry", "* (len(own) > 1)", "* False"),
    ],
    ("core/diffs/debts.py", "tests/stories/test_selective_jobs.py"): [
        ("a change that is left out stays owed", "left_out.ids()", "()"),
        ("so does one that is overtaken", "if is_promoted or each", "if each"),
    ],
    ("coordinator/merging/job_bases.py", "tests/cluster/test_selective_jobs.py"): [
        (
            "the last control of all files lacks what its suspect deletes",
            "if subject and ALL_FILES in build.also:",
            "if False:",
        ),
    ],
    ("core/diffs/debts.py", "tests/stories/test_pauses.py"): [
        ("a fix shows what the fixes ahead owe", "candidate), *carried)", "candidate))"),
    ],
    ("core/diffs/debts.py", BORROWED): [
        ("main passes every file first", " and _main_passes_all_files(state, candidate)", ""),
        ("borrowed files fail nobody", "return ALL_FILES in also if", "return True or ALL_FILES in also if"),
        (
            "only a change that passes by itself gets a wider diff",
            " and not is_widened and passes_by_itself(state, candidate)",
            " and not is_widened",
        ),
    ],
    ("core/verdicts/proof.py", "tests/stories/test_control_rules.py"): [
        ("the plain proof takes many runs", "by_ladder or not any(lacking(order))", "True"),
        ("a doubt calls for more failures", " + MORE_FAILURES * doubts", ""),
        ("so does a test that has flaked", "UNSTEADY) if share else 0", "UNSTEADY) if False else 0"),
    ],
    ("core/state.py", "tests/stories/test_endings.py"): [
        (
            "a lucky pass lands nothing",
            "if not 0 < limits.outvoted_from <=",
            "if not 0 > limits.outvoted_from <=",
        ),
    ],
    ("core/apply.py", "tests/stories/test_endings.py"): [
        ("only a whole pass proves a machine", "if not state.thresholds.whole_results:", "if True:"),
    ],
    ("core/rules.py", "tests/stories/test_endings.py"): [
        ("ladders give way to the plain proof", "ended.void_tries > 0 or ", ""),
        ("one machine's timeouts count in the end", " or len(seats) >= TIMEOUTS_ON_ONE_MACHINE", ""),
    ],
    ("core/verdicts/partner_search.py", DIFFS): [
        ("a probe shows what the failed build did", "also=verdict.also,", ""),
    ],
}
MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
