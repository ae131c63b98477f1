# A parent that was withdrawn during its child's approval landed

**Found by** reading the code, while fixing [bug 148](148-rebase-forgets-failed-tests.md). No release had it.

**How it showed.** In a test, a parent was withdrawn while the gate read what its child owed. The child was queued with no parent, and landed the withdrawn commit.

**Cause.** The first fix of bug 148 put a read of the store between the look for withdrawn parents and the look for queued ones. A parent that left in between was in neither.

**Fix.** Both looks are made in one turn of the event loop again, before that read.

**Test.** `test_a_parent_that_is_withdrawn_while_its_childs_debts_are_read_does_not_land`.

**Cost.** None.
