# A parent that was withdrawn while its child was being pinned landed inside the child

Found by an independent, model-run tester of the clients.

**How it showed.** On GitHub a pin waits up to 10 s for its push. The bottom was withdrawn in that time, and the top was recorded with no dependency.

**Cause.** The bridge checked the stack and passed nothing on. Admission worked out `needs` after the push, from what was queued then.

**Fix.** The bridge names the changes that clear the commits beneath, and admission stores them whatever has become of them. For API clients, admission settles `needs` before the push.

**Test.** `test_the_top_follows_a_corrected_bottom_and_falls_with_it` in `tests/forge/test_stacks.py`, and `tests/coordinator/test_what_is_approved.py`.

**Cost.** None.
