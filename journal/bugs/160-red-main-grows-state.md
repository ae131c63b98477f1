# The state grew without bound while main was red

**Found by** an independent, model-run reviewer.

**How it showed.** With one queued change and failures that take 10 seconds, the reviewer measured 1,353 builds in the state after 16 hours.

**Cause.** The first change was tried as often as main was, and a queued change's builds are never archived. Main's own retests stayed too if that change had ever had a ladder.

**Fix.** After 16 tries the wait between them doubles. Main's failed retests stay only while a ladder stands.

**Test.** `test_the_state_does_not_grow_while_main_is_red`.

**Cost.** A fix that has failed 16 times in a row is tried again later than before.
