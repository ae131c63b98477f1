"""The audit's check of each part of a ladder, in the record of an earlier release."""

from tests.mutations.mutation import Mutation

AUDIT = "tests/audit/test_ladders.py"
LISTED = {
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
