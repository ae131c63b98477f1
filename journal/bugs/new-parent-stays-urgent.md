# The parent of a withdrawn urgent change landed in a freeze

**Found by** an independent, model-run tester.

**How it showed.** In an admin's pause, a child was promoted with `--urgent`, and then withdrawn. Its parent, which nobody had named, merged with the pause in force.

**Cause.** A promotion marked the parents urgent just as it did the named change, and nothing took that back.

**Fix.** The record and the fence say which changes were only taken along. They are urgent while a named change that can still land needs them (`core/urgency.py`). That alone would have brought back [bug 12](012-urgent-behind-plain-promote.md), since the parent is then an ordinary change ahead of other urgent ones. So the gate moves those ahead of it, with a promotion on record. A push of the parent that has already begun is not called off.

**Test.** `test_a_parent_is_urgent_only_while_the_named_change_can_land`, and the three after it in `tests/stories/test_pauses.py`.

**Cost.** The queue is searched once when an urgent change ends.

## Across releases

Another such tester landed the parent across an upgrade, and across a roll-back. A promotion by an earlier release does not say which change was named. So every urgent change that another urgent one needs now counts as taken along, at the upgrade and in an old fence. If an admin had named it too, it waits for a new promotion.
The end of a parent's urgency now counts as an order, so the origin learns of it. The tests are `test_a_parent_that_an_earlier_release_promoted_is_urgent_only_for_its_child` and the two after it.
A parent whose child had left the queue before the upgrade stays urgent, since nothing shows that it was not named.
