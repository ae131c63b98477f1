# A take-over drops the endings that the old gate had not delivered to a webhook

**Found by** an independent, model-run tester. It is open.

**How it shows.** A receiver is down while a change lands, and the gate is then replaced with no backup. The receiver never hears of that landing.

**Cause.** Only the old store says how far each receiver had got. The feed takes another gate's history for no news.

**Why the new gate can't tell.** The origin is the same whether or not the receiver answered. Sending the whole history would announce every past landing again, under ids that the receiver has not seen.

**What is left to try.** The old gate could keep each receiver's place on the origin, with the ids of the endings after it. That is more data for the origin, and was not built.

**Test.** `test_an_ending_that_was_not_delivered_is_sent_after_a_take_over` is an expected failure.
