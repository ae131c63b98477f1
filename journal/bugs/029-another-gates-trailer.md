# A gate named its own innocent change for another gate's landing

Found by an independent, model-run tester of the core.

**How it showed.** A release branch was cut from a gated main. A conflict with main's change 1 was blamed on the release gate's change 1.

**Cause.** Ids were taken from any commit with trailers.

**Fix.** Conflicts, the search for a partner and a revert's refusal name a change only if the record has it as merged, with that commit.

**Test.** `test_another_gates_trailer_names_none_of_this_gates_changes` in `tests/coordinator/test_what_is_approved.py`.

**Cost.** A read of the archive for each landing that is named or searched. Not measured.
