# Under squash, the search for a partner blamed the change's own parent

Found by an independent, model-run tester of the core.

**How it showed.** A probe kept a file that the child deleted, and so failed from the parent's landing on.

**Cause.** Probes merged with an earlier main itself, and not with its history of squashes.

**Fix.** They merge with the history as it was at that commit.

**Test.** `test_a_probe_for_a_partner_merges_as_a_landing_would` in `tests/coordinator/test_squashed_work.py`.

**Cost.** One more walk for each probe. Not measured.
