# An edit landed without main's jobs after its waiver had ended

**Found by** an independent, model-run tester.

**How it showed.** An edit of the jobs and its undoing were queued ahead of a waived edit. That one landed though it failed main's job, and showed no waiver.

**Cause.** Its candidate counted as waived because the jobs ahead of it equalled main's. The first landing then ended the waiver, and left the candidate as it was.

**Fix.** A candidate counts as waived only if no edit is ahead of it. Voiding it at that landing would not have done, since one push can hold all three changes.

**Test.** `test_a_waiver_ends_with_an_edit_ahead_even_if_another_undoes_that`.

**Cost.** None was found.
