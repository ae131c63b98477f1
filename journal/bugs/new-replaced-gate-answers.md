# A replaced gate answered from its stale store while the origin was away

**Found by** an independent, model-run tester.

**How it showed.** After a take-over, the old gate was restarted with the origin out of reach. It called a merged change queued.

**Cause.** A leader that can't reach the origin answers from its store, and a refusal was forgotten with the term.

**Fix.** A refusal is stored, until a later comparison with the origin succeeds.

**Test.** `test_a_gate_that_was_replaced_gives_no_answers_while_the_origin_is_away`.

**Cost.** One more read in each term.

A store that has never seen the refusal, or that is on an old or empty disk, needed [another fix](new-uncompared-store-answers.md).
