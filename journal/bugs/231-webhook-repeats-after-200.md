# A webhook that got 200 with a slow body was repeated for ever

**Found by** an independent, model-run tester.

**How it showed.** A receiver sent 200 at once, and ended its body 12 s later. It got the first event again and again, and never the second. A body that was wrongly marked as gzip did the same.

**Cause.** The gate read the body within the time limit, only so that the connection could be used again. An error there outweighed the status.

**Fix.** The status alone decides, and the body is never read (`coordinator/webhooks/receiver.py`).

**Test.** `test_a_200_counts_whatever_its_body_does`.

**Cost.** A receiver whose body does not come with its headers needs a new connection for each event. That was not timed.
