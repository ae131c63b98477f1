# On GitHub, a reader's `/try` kept a maintainer's from starting

**Found by.** An independent, model-run tester of the work on 0.8.0, on the stand-in for GitHub.

**How it showed.** With 30% of the hour's quota used, no try started on that pull request in 90 s, and nothing said why.

**Cause.** The refusal of a reader is a minor comment, which waits while the quota is short. That wait ended the whole look at the pull request. A try's acceptance, which is minor too, held up the results of later tries in the same way.

**Fix.** A comment that must wait is noted, and the look goes on. A look answers only ten commands, so those that only wait for their comment now take the last places.

**Test.** `test_when_the_quota_is_short_no_refusal_that_must_wait_holds_up_a_try`.

**Cost.** A refusal may appear after the result of a later try.
