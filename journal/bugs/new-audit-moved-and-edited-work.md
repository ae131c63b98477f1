# `audit` passed work that was dropped from a moved file or an edited line

**Found by** the project's own notes, as a limit of [the first fix](098-audit-missed-breaches.md).

**How it showed.** On real processes, 0.3.0 squashed a parent, a commit that undid it, and then the parent's child. The undoing moved one file, and added a comment in the other. The audit found no breach.
The seeded stories below also showed a false alarm, for right landings too: a parent moved a file, and someone then deleted one of its older lines.

**Cause.** Any move excused a file, and a file that the parent had moved counted as all its own work. Lines were compared only as wholes.

**Fix.** A file is judged under the name that the landing has for it, and against what it was under its first name. A rewritten line counts as undone if it is like the old one, and a run of its words is back as it was.
A line that is edited and then deleted counts as deleted, and one that is edited while its neighbour goes does not. The rules for text are in `audit/lines.py`, and share no code with the gate's.

**Test.** `tests/audit/test_dropped_work.py`, of which 21 cases failed before the fix. The audit now names both files of the real run, and none if nothing is undone.

These are alarms on the [teller's stories](../undone-work.md#options) for seeds 70,000 to 71,199. The rules were tuned on those seeds.

| Stories | Before | After |
| --- | --- | --- |
| 444 undone | 331 | 384 |
| 676 not undone, which the gate lands | 8 | 0 |
| 80 not undone, which the gate refuses | 6 | 1 |

**Left open in 0.4.0.** In most of the misses that were read, a deleted line came back with another word, or an appended word gave way to a comment. The same bytes come from someone's own edit. The gate refuses in doubt, but an audit
that did so would report right landings. `test_a_deleted_line_that_is_back_with_another_word_is_a_breach` was expected to fail.

**Cost.** A few more runs of git for each file in which a squashed line is missing, and one pass over the commits since the fork if the parent deleted a file. Not timed.

**A failed attempt.** The first rule for words asked only that two words be neighbours again, in any lines of the passage. On 7,109 pairs of edits in this project's history it took many a reformatted line for an undoing, and fired twice
where the gate lands. Lines are now paired only where their number is unchanged, and no such alarm is left there.

An independent, model-run tester of this fix found a false alarm. A file that the parent had only moved counted as deleted, so moving it back and on looked like an undoing. `test_a_file_that_the_parent_moved_may_be_moved_back_and_on` failed before the repair.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), and the audit asks it the same. A deleted line that is back with another word is a breach, and the code that compared words is gone.
