# A push that timed out was sent again unchanged, with no pause shown

**Found by** an independent, model-run tester.

**How it showed.** After a freeze, one push of 80 landings outlasted a slow hook of the host. The gate sent it again and again, and `paused` read null.

**Cause.** Only a refusal made the next push smaller. A push with no answer was settled by moving the fence, which remembered nothing.

**Fix.** After a push that got no answer and did not happen, the next holds half as many landings, and a pause says so (`core/pauses.py`). That also covers a proxy that breaks a push off. Each success raises the limit by a quarter. A push of many endings is halved likewise. A single commit that carries changes is [taken apart](223-refusal-names-innocent-change.md).

**Test.** `test_a_push_that_is_too_large_to_be_answered_gets_smaller_and_status_says_so` and `test_a_push_of_too_many_endings_gets_smaller`.

**Cost.** One lost push delays the next by a second, and the limit takes up to 23 pushes to grow back to 500. A new leader learns it anew.
