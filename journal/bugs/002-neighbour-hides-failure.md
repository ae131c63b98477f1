# A change that had failed landed on a pass that skipped its test

**Found by** the project's own journal, as an argument, and shown by an independent, model-run tester of the core.

**How it showed.** B broke a test of A's, with a broken or withdrawn change between them. Once A had landed, B was rebuilt on the new main, skipped that test and landed.

**Cause.** A failure lived on its candidate, and was rescued at only some of the ways in which a candidate dies. Commit 6c6a9d5 had also removed a check, for speed.

**Fix.** A failure binds its changes at the moment that a shard fails or names a failed test, even if an outage later excuses it (`apply_bases.bind`). `State.can_land` checks that again.
The paths of a change that was ahead in the failed build stay in the diff too. See [the design](../what-a-diff-shows.md).

**Tests.** `tests/stories/test_selective_jobs.py`. The referee now compares the whole diff of every landing with that of each earlier failure, void or not.

**Cost.** No change in simulated waits. A slow change costs more: see [its entry](014-crawl-behind-slow-change.md).
