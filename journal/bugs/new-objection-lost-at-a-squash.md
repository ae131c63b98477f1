# A stack landed the commits of a cancelled pull request that was squashed by hand

**Found by** an independent, model-run tester.

**How it showed.** The top brought the bottom's secret into main's history if the `/cancel` came after the squash, was deleted, or was followed by a request that did not count. A removed label did not stop it either.

**Cause.** `stacks.py` had its own, simpler reading of a timeline. It got the bare events, from a cache that took a merged pull request for final.

**Fix.** That reading is gone. The bottom is read anew, and judged by `Timeline` with the stored objections, as if it were still open.

**Test.** `test_nor_once_it_is_cancelled_after_its_squash` and the test after it, in `tests/forge/test_stack_rules.py`.

**Cost.** Each look at such a top reads its bottom again. A `/merge` after the squash no longer lifts a `/cancel`, so the top must then be rebased.

**That fix blocked good tops.** The next tester showed that a top was refused if its bottom's `/cancel` had been lifted before one more push, and withdrawn if the label was tidied off the merged bottom. The rule counted every stop ever made, unless a request stood for the last head.
Now a sound request for a former head also lifts the stops before it, and a label that is removed after the merge counts for nothing. A dismissed review lifts them too if a push followed, since a rule may dismiss all reviews at a push. Our first try lacked that, and still failed on a real Gitea.
The tests are `test_a_cancel_that_was_lifted_stays_so_after_a_push` and the one after it.
That rule let [void requests](new-void-request-lifts-cancel.md) through, and was replaced.

A later tester noticed that the manual still counted a label that is removed after the merge. That withdraws a queued bottom with its tops, and a new request can queue a top again. The manual now says so, since to bar the top for good would bring the regression back.

**Since 0.7.0** [a simpler rule](../returns-after-a-check.md#squashes-by-hand) has replaced this, and its tests have changed with it.
