# A refused push that carried a change showed no pause

**Found by** an independent, model-run tester of the core, who counted 291 refused pushes in 15 s.

**How it showed.** The host refused pushes to main, and the first change was to be carried by the pass behind it. `status` said "merging yes", and the push was repeated at once.

**Cause.** A refusal was forgotten, with its back-off, unless the first change had a pass of its own. A carried change has none.

**Fix.** The refusal now lasts while the candidate that the push's first commit would have landed is still valid, and the first change is the same (`core/pauses.py`).

**Test.** `test_a_refused_push_that_carries_a_change_pauses_and_backs_off`.

**Cost.** None.
