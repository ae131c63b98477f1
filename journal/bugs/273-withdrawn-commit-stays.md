# A withdrawn commit stayed on the origin while its verdict was pending

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** 200 s after its withdrawal, a commit that might hold a secret was still under `@failed/`.

**Cause.** The ref was kept on purpose until the proof had ended, which the manual did not say.

**Fix.** The ref goes at the next sweep. The proof still goes on, from the leader's disk, since giving it up would call a broken change overturned.

**Test.** `test_a_withdrawn_commit_leaves_the_origin_while_its_verdict_is_pending` in `tests/coordinator/test_returns.py`.

**Cost.** Workers still build that tree until the proof ends. A new leader that lacks the commit lets the proof lapse.
