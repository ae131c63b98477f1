"""What a verdict by a ladder needs, and the audit's check of each part."""

from tests.mutations.mutation import Mutation

RULES, STORIES = "tests/stories/test_ladder_rules.py", "tests/stories/test_ladders.py"
AUDIT = "tests/audit/test_ladders.py"
LISTED = {
    ("core/verdicts/ladder.py", RULES): [
        ("it takes twelve failures", "len(self.failures) >= self.failures_needed", "self.failures"),
        ("a failed control calls for more", " + MORE_FAILURES * len(self._struck)", ""),
        ("only like failures count", " if each.reason in reasons or not each.only", ""),
        ("enough passes end a ladder", "if self._is_cleared:", "if False:"),
        ("a pass calls for passes without the suspect", " and not self.lacking_without()", ""),
        ("two sentries end a ladder", "any(map(all, pairwise(sentries)))", "False"),
        ("a control began after the opening", "suspect, self.ladder.opened_index)", "suspect)"),
    ],
    ("core/verdicts/ladder_planner.py", RULES): [
        ("a new ladder counts against the budget", "builds else FAILURES", "builds else 0"),
        ("a clock that went back puts no rung off", "elif went_back or ", "elif "),
    ],
    ("core/verdicts/ladder_planner.py", STORIES): [
        ("a red spell ends a complete ladder", "= not ladder.setback and (", "= ladder.is_open and ("),
    ],
    ("core/rules.py", RULES): [
        ("a large pool demands a ladder", "if not needs_ladder(state, head, bar):", "if True:"),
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
