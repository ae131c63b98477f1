# A flake is proven only by a pass of the same tree on the same base

**Partly superseded** by [bug 255](bugs/255-flakes-in-controls.md). A test that flakes in controls is now listed too.

A test counted as flaky if its change later merged unaltered. After one change of a pair was reverted and the other retried, the pair's
test was listed, though no tree had both failed and passed it.

| Option | Why not, or why |
| --- | --- |
| List only tests that failed and passed on one tree | In a busy queue a flake is usually carried by the next pass, and its tree never runs again. The list would miss those. |
| Keep the guess, unless a partner was named | The search for a partner takes hours, and the revert may come first. |
| List guesses apart, and make fewer (chosen) | A guess needs a single failure, in a build whose changes all merged without being approved again. |

The base must match too, since a job that selects by diff may skip the test on a newer one. Controls get a base of their own, so they prove
nothing either way. Failures that a red main or an outage excused are left out. No figures were taken: the tests hold each case.
