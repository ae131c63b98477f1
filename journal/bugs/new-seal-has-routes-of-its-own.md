# A seal had routes that the machine lacked, and refuses late

**Found by** an independent, model-run tester, who tried to break the fixes of bugs 322 and 323.

## Fixed: an address took its subnet

**How it showed.** An interface that was switched off still had an address. A sealed job's calls to that subnet timed out, and a good change failed. The fix of bug 323 had brought this in.

**Cause.** The seal copies each address and brings its link up, and the job's kernel then adds a route to the subnet by itself.

**Fix.** No address makes a route. A job gets only the routes that the machine has.

**Test.** `test_a_job_has_the_machines_routes_and_no_others`.

**Cost.** It was not timed. It sends the same number of requests to the kernel.

## Open

Neither had an attempt. Each is an expected failure in `tests/worker/test_same_network.py`.

| How it showed | Cause |
| --- | --- |
| A non-blocking call to a closed port of the loopback has not yet failed when `connect` returns. It had in 50 of 50 calls in a clone, and in 0 or 1 in a seal, by the tester's count. | Since the fix of bug 322, the machine is asked before a call is refused, in case a NAT rule serves that port. The old bug could land a broken change, so that fix stays. |
| A machine whose only addresses are on its loopback gives its jobs no route. Release 0.7.0 does the same. | A seal gets only the links that have a global address. |
