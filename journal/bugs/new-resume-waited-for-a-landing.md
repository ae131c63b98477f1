# A resume failed while the landing that it let go was waiting

**Found by** the test suite, after the fix of bug 216.

**How it showed.** `tollgate resume` exited with 1 and said that the origin had not taken the order, though the origin was well.

**Cause.** The order went to the origin in the landing's push. That push waited for the forge, for a server of content or for the host's hooks, and no other could be made meanwhile. Drains, promotions and withdrawals could already get 503 in this way. A resume had hidden it, by answering without the origin.

**Fix.** A request that waits for the origin gets a push of its own before a landing. It never takes two turns in a row from landings. A landing that waits for another server is called off within a second if it holds up a request, and its question is dropped. It is then proposed again and asks anew, so the forge's answer still comes just before the push.

Pushing beside the open question was considered and not tried. Under a pace, the forge's answer would then be a whole turn old.

**Test.** `test_requests_are_confirmed_while_a_landing_waits_for_another_server` and `test_a_resume_is_confirmed_though_the_push_that_it_lets_go_is_slow`.

**Cost.** Such a request delays a landing by one push, or by one turn under a pace. That was not timed.

**What remains.** A request that comes after a landing's push has begun waits for that push, and may get 503. Under a pace, an approval still waits to share the push of a landing that is asking the forge.
