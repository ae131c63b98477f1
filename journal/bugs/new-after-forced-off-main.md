# A change landed though the one in its `after` had been forced off main

Found by an independent, model-run tester of the core.

**How it showed.** The first change landed and was rewound. The second landed without it.

**Cause.** The condition was forgotten once it had been met.

**Fix.** Before each merge, main must still hold that change. A retry keeps the condition.

**Test.** `test_a_change_does_not_land_once_main_has_lost_the_one_that_it_must_follow` in `tests/coordinator/test_what_is_approved.py`.

**Cost.** A read of the archive for each merge of such a change. Not measured.
