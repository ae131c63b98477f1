# A proxy's error ended `--wait`, and odd inputs got wrong errors

**Found by** independent, model-run testers of the clients and of the operator's tools.

**How it showed.** `approve --wait` exited 1 at one 500, 404 or 429 from a load balancer. A huge log offset got 503 for ever. A body that falsely claimed gzip got a plain 500. `timeout_seconds = 1e9` ended `up` in a traceback.

**Cause.** Every status but 502 to 504 counted as the gate's answer. The others reached a system call or a library unchecked.

**Fix.** A client repeats a request after 408, 429 or a 5xx that is not the gate's, and `--wait` ends only at the gate's own refusal. An offset stops at the log's end. The body gets 400, and the configuration's numbers have bounds.

**Test.** `tests/cli/test_odd_answers.py`, and one test each in `tests/test_net.py`, `tests/test_config.py` and `tests/dashboard/test_browser.py`.

**Cost.** None.
