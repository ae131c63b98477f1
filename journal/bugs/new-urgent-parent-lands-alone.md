# In a pause, a parent lands for an urgent change that then fails

**Found by** an independent, model-run tester of the clients. It is open.

**How it shows.** An urgent change takes its queued parent along through a freeze. The change conflicts with main, or is broken. The parent passes and lands, and only then does the change fail.

**Cause.** A change fails only once all ahead of it have ended, and until then it counts as able to land.

**Left to try.** No fix was tried. Such a parent could land only in one landing with its child. The child's verdict would then have to come while its parent is still queued, which promise 3 forbids, so the stack would have to lose its urgency instead.

**Test.** `test_a_parent_does_not_land_in_a_pause_for_an_urgent_change_that_fails` is a strict expected failure.
