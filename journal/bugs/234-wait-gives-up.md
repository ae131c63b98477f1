# `--wait` gave up though the change merged

**Found by** an independent, model-run tester.

**How it showed.** It exited with 1 if an outage caught the request itself, if a revert merged before it was sent again, or at the 404 of a coordinator that had yet to hear of the gate. `--timeout` overran while coordinators were frozen.

**Cause.** Sending had a patience of its own, any 4xx was final, and the deadline was looked at only between reads.

**Fix.** With `--wait`, a request is sent until it is answered or the timeout is over. A resent revert that gets 409 looks for the one that it made. A 404 counts only from every coordinator. The deadline cuts a read short, though not an attempt to send the approval.

**Test.** The tests of waiting, the timeout and the revert in `tests/cli/test_odd_answers.py`.

**Cost.** With a wrong address, `--wait` goes on trying.
