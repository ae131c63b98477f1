# A plain promote held an urgent fix behind the pause

**Found by** an independent, model-run tester who worked as a new user would.

**How it showed.** In a freeze, an admin promoted a fix with `--urgent`, and then an ordinary change. That one went first, the pause held it, and the fix waited behind it.

**Cause.** A promotion went to the very front, whatever was there.

**Fix.** A plain promotion goes behind the urgent changes (`core/requests.py`). Doing so only during a pause would have left the same trap when the pause comes last. Refusing it would have broken scripts that work today.

**Test.** `test_a_plain_promotion_does_not_put_an_urgent_change_behind_the_pause`.

**Cost.** To pass an urgent change, an admin needs `--urgent`. The `promoted` event lists the urgent changes that stay ahead too.
