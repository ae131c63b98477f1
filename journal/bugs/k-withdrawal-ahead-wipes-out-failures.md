# A withdrawal ahead wiped out a change's failures

**Found by** reading the project's own list of limits.

**How it showed.** A change failed three times behind one that had passed. That one was withdrawn, and the change landed on its next pass.

**Cause.** Failures were kept only around a promotion and a push from outside, and only for the first change that had not passed.

**Fix.** The one function that voids candidates keeps the failures of each whose prefix had passed. There are two exceptions. A change that failed without one which has since landed may need it, and a waiver says that the jobs were at fault.

**Test.** `test_a_withdrawal_ahead_wipes_out_only_the_failures_that_it_may_explain`, `test_a_change_owes_nothing_for_failing_without_one_that_has_since_landed`.

**Cost.** A change that failed only together with the withdrawn one needs up to seven passes. Passes of the trees on top count, so that takes time only in a quiet queue.

A new commit still starts afresh, since it may be the fix. So does a change behind one that fails. Nothing but a second run of every change would stop a lucky first pass.
