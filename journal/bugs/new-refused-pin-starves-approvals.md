# One commit whose pin the host refused kept all approvals out

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** Under a limit on pushes, while a client repeated that request, a good approval got 503 in 20 tries of 20.

**Cause.** All who waited shared one push, and its refusal was given to them all.

**Fix.** After a refusal the next push pins half as many, and after a success twice as many. Only an approval that was pushed alone is refused.

**Test.** `test_a_commit_whose_pin_the_host_refuses_keeps_no_other_out`, in `tests/coordinator/test_admission.py`.

**Cost.** While the host refuses every pin, each waiting approval costs a push before it gets its 503. A client that repeats a refused request costs the others a few pushes each time.
