# An undone operator went unseen beside a renamed word

**Found by** an independent, model-run tester of the clients and connectors.

**How it showed.** Under `squash`, a parent turned `spent < limit` into `spent > limit`, and one commit on main made that `total < limit`. The child was merged.

**Cause.** One word came back and one went, so the counts of [the check](../undone-work.md) tied. Its search for words that have come back looked only at names.

**Fix.** That search takes every word, operators too.

**Test.** The story "an operator, as a name changes" in `tests/git/test_undone_work.py`.

**Cost.** A child must also merge main if a rewriting brings back a sign, such as a bracket, that its parent took out of that passage. How often was not measured.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), and the code that compared words is gone. The story is still refused.
