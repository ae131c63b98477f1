# A worker that was killed left its installation linked to a cache

**Found by** the project's own review, as a known issue.

**How it showed.** A worker died while it [replaced hard links with copies](new-gate-linked-to-a-cache.md). The next one copied nothing, and jobs could write the remaining files through uv's cache.

**Cause.** A worker looks only at the modules that it has loaded, to tell whether there is work to do. Those could be copied before the rest.

**Fix.** They are copied last, so a link among them remains until all others have gone. A file that marks the work as done was weighed: a new install into the same environment would leave it standing. A look at every file took 0.38 s for 15,000 of them, which each start would pay.

**Test.** `test_the_next_worker_finishes_the_copying_of_one_that_was_killed`.

**Cost.** None. An installation that an earlier release left half copied must be installed again.
