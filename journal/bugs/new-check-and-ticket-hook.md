# `check` failed a host that wants a ticket in each commit

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** A hook asked for a ticket in the title of each commit on main, merges excepted. The gate landed changes there, but `check` and a first `up` said that it may not push.

**Cause.** The doomed push to main held a plain commit with the gate's own title, which no landing does.

**Fix.** Under `merge`, its second parent is main's own parent. Under `squash`, or if main has one commit, the plain commit has main's title.

**Test.** `test_the_check_passes_a_host_that_wants_a_ticket_in_each_authors_commit`.

**Cost.** None. Under `squash`, such a host is still refused while main's tip has no ticket itself.

An independent, model-run tester of this fix found two such hosts that still failed: one that wants the ticket in merges too, and one whose main ends in a merge by hand.
Every probe now has the title of the latest commit that is no merge (`test_the_check_passes_a_host_that_wants_a_ticket_in_merges_too`). That costs one more run of git for each check.
