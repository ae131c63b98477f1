# A late copy of `take-over` replaced the live gate

**Found by** an independent, model-run tester.

**How it showed.** A proxy held the request back. Meanwhile another gate took the branch, and the copy then took it away again.

**Cause.** The fix of [215](215-late-request-through-proxy.md) left this request out of those that are dated.

**Fix.** It is turned away if it is older than the leader's term or the last take-over. A gate that is replaced always begins a new term.

**Test.** `tests/coordinator/test_late_take_over.py`.

**Cost.** The command makes one more round trip.
