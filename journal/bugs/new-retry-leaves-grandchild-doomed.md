# `retry` replaced one queued child, and left the next to fail

**Found by** an independent, model-run tester of the core. In 0.5.0 both children failed.

**How it showed.** The middle of a stack of three had been approved again, so it was queued behind the top. A retry of the bottom replaced the middle, exited with 0, and said nothing of the top.

**Cause.** It went through the queue once, and met the top before the middle.

**Fix.** It looks again after each replacement, until it finds no more.

**Test.** `test_a_grandchild_that_is_queued_ahead_of_the_child_is_replaced_too` fails without the fix. The tester's case now holds.

**Cost.** One more look through the queue, if a child was replaced.
