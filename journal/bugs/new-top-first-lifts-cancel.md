# A cancelled commit landed if the top's pull request was opened first

**Found by** an independent, model-run tester of the fix for requests that lift a `/cancel`. It was a gap in that fix, and 0.5.0 has it too.

**How it showed.** A bottom was cancelled for a key, and a clean rewrite was approved. The old head was forced back and squashed by hand. The top then landed the key's commit.

**Cause.** The rewrite's approval does not lift the cancel for commits of the bottom's own that it left out. A commit counted as its own only if no other pull request had held it first.

**Fix.** Every commit that was known by then counts, whoever held it first.

**Failed attempt.** We first counted only commits that had been the bottom's head. Another tester amended that head, and its lower commit landed.

**Test.** `test_nor_does_it_if_the_top_held_those_commits_first` fails without the fix. Both testers' cases now hold.

**Cost.** A bottom that takes in an older commit after a lifted cancel, and is squashed by hand, may need its top to be rebased.

**A regression that stays.** That tester showed this cost on real Gitea, with a stack's middle that was fast-forwarded into its bottom. The good top is refused, even after `/merge`. The older bug landed a cancelled commit, which is worse. Left to try: have a claim say when each pull request got the commit. `test_a_lifted_cancel_stays_lifted_when_the_middle_is_folded_into_the_bottom` is a strict expected failure.

**Since 0.7.0** [a simpler rule](../returns-after-a-check.md#squashes-by-hand) has replaced this, and its tests have changed with it.
