"""What a verdict by a ladder needs, and the audit's check of each part."""

from tests.mutations.mutation import Mutation

RULES, STORIES = "tests/stories/test_ladder_rules.py", "tests/stories/test_ladders.py"
AUDIT, SHORT = "tests/audit/test_ladders.py", "tests/stories/test_short_ladders.py"
SHARED = "tests/stories/test_shared_proofs.py"
LISTED = {
    ("core/verdicts/proof.py", "tests/stories/test_hangs_in_turn.py"): [
        ("two timeouts follow a silence", "max(0, AFTER_A_SILENCE - timeouts)", "max(0, 1 - timeouts)"),
        ("two passes follow a silence", "AFTER_A_SILENCE - len(passed_at)", "1 - len(passed_at)"),
        ("a third turn follows a silence", ", not has_third_turn", ", 0"),
        ("a silence lasts until the timeout", " and is_unbroken", ""),
    ],
    ("core/verdicts/ladder.py", SHARED): [
        ("bare main is no late witness", " and not witness.of_main", ""),
    ],
    ("core/verdicts/controls.py", SHARED): [
        ("stand-ins need the declaration", " if state.runs_all_tests else []", ""),
    ],
    ("core/apply.py", SHARED): [
        (
            "shared sentries count for every ladder",
            "if ladder.is_open and not ladder.setup.short:",
            "if False:",
        ),
    ],
    ("core/verdicts/ladder_planner.py", SHARED): [
        (
            "shared sentries need the declaration",
            "self._state.runs_all_tests and evidence.run",
            "evidence.run",
        ),
        ("a doubtful prefix gets its own sentries", "evidence.doubt or ", ""),
    ],
    ("core/verdicts/apply_doubt.py", SHARED): [
        ("a red main excuses what fails as it does", " or any(map(ladder.told_by, tests))", ""),
    ],
    ("core/verdicts/ladder.py", RULES): [
        ("a witness did not overtake the first failure", " or self._has_overtaken_first(early)", ""),
        ("it takes twelve failures", "len(self.failures) >= self.failures_needed", "self.failures"),
        ("a failed control calls for more", " + MORE_PER_FAILED_CONTROL * failed", ""),
        (
            "only like failures count",
            "filter(ladder.told_by, self.with_it)",
            "e for e in self.with_it if e.binds",
        ),
        ("enough passes end a ladder", "if self.is_cleared:", "if False:"),
        ("a pass calls for passes without the suspect", " and not self.lacking_without()", ""),
        ("two sentries end a ladder", "told(one) and told(other)", "False"),
        ("the second failure follows a control", "control.ended_index < second.started_index", "True"),
        ("silence alone is no hang", "not self._has_hung_twice(control)", "False"),
        ("the timeouts began apart", ">= apart * control.seconds", ">= 0"),
        ("further apart if a sentry was silent", "any(each.silent_index for each in self.sentries)", "False"),
        ("the early witness began well after", "began + MARGIN * witness.seconds", "began"),
        ("the late witness began after the opening", "witness.started_index > ladder.opened_index", "True"),
        ("the second failure follows its witnesses", "if is_later and is_apart", "if is_apart"),
        ("the second failure began well after its control", "if is_later and is_apart", "if is_later"),
    ],
    ("core/verdicts/ladder_trial.py", RULES): [
        ("a control began after the opening", "suspect, ladder.opened_index)", "suspect, 0)"),
        ("a control runs the ladder's tests", "_runs_its_tests(state, each, ladder) and ", ""),
        ("the deciding build fails alike", " and self._told(each)]", "]"),
        ("the deciding build began with the control", "filter(self._is_in_time, self._alike)", "self._alike"),
        ("two builds fail outright", "if self._outright >= LEAST_FAILURES else", "if True else"),
        ("an outage did not strike the deciding build", "follows_one or not is_struck", "True"),
        ("the last control passes later", "each.ended_index > self._told(deciding)", "True"),
    ],
    ("core/verdicts/short_ladder.py", SHORT): [
        ("a short run must itself fail", 'each.reason == "tests" and each.told_of', "each.told_of"),
        ("a test that flakes takes more", " + self._flakes if self._flakes else", " if False else"),
        ("short runs fail on several machines", "is_beyond_chance and self.is_spread", "is_beyond_chance"),
        ("each turn follows the last", "found[-1].ended_index < each.started_index", "True"),
        ("short runs are many", ">= self.runs_needed", ">= 1"),
        ("a known flake fails more often in place", "flakes >= UNSTEADY_SHARE", "False"),
        ("so does one that flakes alone", "beyond_chance(SHARE_IF_MIXED) if self._flakes else 0", "0"),
        ("a failed sentry in place calls for more", " + MORE_PER_FAILED_CONTROL * struck", ""),
        ("one short pass ends it", "any(each.confirms(test) for each in self.with_it)", "False"),
        ("two short sentries end it", "any(map(all, pairwise(told)))", "False"),
    ],
    ("core/verdicts/short_trial.py", SHORT): [
        ("a whole build fails that test", "self._failed if each.told_of(self._test)", "self._failed"),
        ("two whole builds fail it", "LEAST_FAILURES - len(told)", "0"),
        ("it fails often in its place", " or self.lacking_in_place() > 0", ""),
        ("one of them after a sentry's pass", "max(told, default=0) < passed_at", "0"),
        ("a sentry passes after that", "each.ended_index > deciding.told_of(self._test)", "True"),
        ("short runs need a green main", " or self._is_main_in_doubt:", ":"),
    ],
    ("core/verdicts/leads.py", RULES): [
        ("a first failure held the suspect", " and state.holds(each.build, suspect)", ""),
        ("a first failure is one", "if build.told_of(cause) and ", "if "),
    ],
    ("core/verdicts/watch.py", RULES): [
        ("witnesses need the declaration", "self._state.runs_all_tests and is_whole_pass", "is_whole_pass"),
        ("a witness ran every shard", "build.only or build.focus or ", ""),
        ("a policy's build of main is no witness", ' and build.kind != "main"', ""),
    ],
    ("core/verdicts/ladder_planner.py", RULES): [
        ("a new ladder counts against the budget", "builds else FAILURES", "builds else 0"),
        ("a clock that went back puts no rung off", "elif went_back or ", "elif "),
    ],
    ("core/verdicts/ladder_planner.py", STORIES): [
        ("a red spell ends a complete ladder", "= not ladder.setback and (", "= ladder.is_open and ("),
    ],
    ("core/verdicts/proof.py", SHORT): [
        ("runs in turn heed short ones that went against the failure", " * bool(ladder.setup.short)", " * 0"),
        ("runs in turn heed a flake in short ones", "shares.append(SHARE_IF_MIXED)", "pass"),
    ],
    ("core/model.py", SHORT): [
        (
            "a sentry confirms the test",
            "any(test in result.confirmed for result in self.results)",
            "bool(self.results)",
        ),
    ],
    ("core/planner.py", RULES): [
        ("a ladder that no control can serve ends", "trial.is_outdated or ", ""),
    ],
    ("core/rules.py", RULES): [
        ("a large pool demands a ladder", "found or needs_ladder(state, head, capacity)", "found"),
    ],
    ("core/rules.py", "tests/stories/test_ladders.py"): [
        ("a pool that shrinks keeps its ladders", " or bool(ladder and ladder.whole_tries)", ""),
    ],
    ("audit/ladders.py", AUDIT): [
        ("the verdict cites its ladder", "is_on_record and cited ==", "is_on_record or cited =="),
        ("its failures are beyond chance", "        self._beyond_chance()\n", ""),
        ("it repeats a failure after a control", "        self._repeat(first, control, second)\n", ""),
        ("it hung twice", "if HUNG in self._causes:", "if False:"),
        ("it has witnesses", "if _passed_at(control) > _began(second)[0]:", "if False:"),
        ("whole builds decide", "        self._whole_builds(control, last)\n", ""),
    ],
}

MUTATIONS = {
    Mutation(file, *mutation): [suite]
    for (file, suite), mutations in LISTED.items()
    for mutation in mutations
}
